//! A leader, a follower and a recruit talk over links that alter bytes. The `shards` fuzz target plays this too.

use moorline_log::ledger::{Command, HistoryLimits, Join, Ledger, Start};
use moorline_log::{Change, Event, Id, Member, Node, Part, Plan, RoomId, Row, State};

const ROOM: RoomId = RoomId::Players(1);

/// Each of `edits`, which ascend, replaces the byte at its place among all that the links carry. Returns how many there were,
/// and whether a link was refused.
pub fn play(edits: &[(usize, &[u8])]) -> (usize, bool) {
    let (ids, address) = ([0, 1, 2].map(|number| Id { number, process: 1 }), ([127, 0, 0, 1], 1).into());
    let members = ids.map(|id| Member { id, since: 0, zone: 0, address, lease_s: 60, state: State::Up }).into();
    let mut plan = Plan::new(1);
    plan.apply(1, &Change { members, ..Change::default() });
    let part = Part { index: 0, count: 1, shards: 1 };
    let mut nodes = ids.map(|id| Node::<Ledger>::new(id, part, HistoryLimits::default()));
    let (mut carried, mut is_refused) = (0, false);
    for round in 0..16 {
        let now = round * 400_000;
        let row = match round {
            0 => Some((&[0, 1][..], None)),
            4 => Some((&[0, 1][..], Some(ids[2]))),
            9 => Some((&[2, 1, 0][..], None)),
            _ => None,
        };
        if let Some((copies, recruit)) = row {
            let row = Row { log: 1, copies: copies.iter().map(|&it| ids[it]).collect(), recruit, ..Row::default() };
            plan.apply(plan.version + 1, &Change { rows: vec![(0, row)], ..Change::default() });
        }
        for from in 0..3 {
            let (member, start) = (&[from as u8][..], Start::Oldest);
            let (is_first, sees_past, is_announced) = (true, true, true);
            let join = Join {
                turn: 1,
                member,
                instance: 1,
                attempt: 1,
                is_first,
                start,
                replaces: 0,
                sees_past,
                is_announced,
                grace_ms: 0,
            };
            let command = if round == 0 { Command::Join(join) } else { Command::Post(b"hi") };
            if round % 5 == 0 {
                nodes[from].submit(ROOM, 0, |out| command.encode(out));
            }
            nodes[from].adopt(&plan, now);
            nodes[from].flush(now, &mut |event| is_refused |= matches!(event, Event::BadLink { .. }));
            let mut sends = Vec::new();
            nodes[from].drain(|to, bytes| {
                sends.push((to, bytes.to_vec()));
                bytes.len()
            });
            for (to, mut bytes) in sends {
                let places = carried..carried + bytes.len();
                carried = places.end;
                for (place, replacement) in edits.iter().rev().filter(|(place, _)| places.contains(place)) {
                    let here = place - places.start;
                    bytes.splice(here..=here, replacement.iter().copied());
                }
                nodes.get_mut(usize::from(to.number)).into_iter().for_each(|node| node.receive(ids[from], &bytes));
            }
        }
    }
    (carried, is_refused)
}
