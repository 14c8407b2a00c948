//! Short stories of a few nodes, whose every byte the test carries by hand.

mod common;

use common::{Act, Chain, Command, Told};
use moorline_log::{
    Budget, Change, Event, Id, LinkError, Member, Micros, Node, Part, Plan, RestoreError, RoomId, Row, State,
};

const SECOND: Micros = 1_000_000;
const ROOM: RoomId = RoomId::Players(7);
const ONE_SHARD: Part = Part { index: 0, count: 1, shards: 1 };
const HISTORY_MS: u64 = 60_000;

#[derive(Clone, Debug, PartialEq)]
enum Heard {
    /// The command's ID, and the room's count with it.
    Item(u64, u64),
    Dropped,
    Gap,
    Lost,
    Unanswered(u64, Option<bool>),
    Stranded(bool),
    BadLink(LinkError),
}

fn flush(node: &mut Node<Chain>, now: Micros, heard: &mut Vec<Heard>) {
    node.flush(now, &mut |event| {
        heard.push(match event {
            Event::Item { bytes, .. } => match postcard::from_bytes(bytes).unwrap() {
                Told { command: Command { act: Act::Drop(_), .. }, .. } => Heard::Dropped,
                Told { command, count, .. } => Heard::Item(command.id, count),
            },
            Event::Gap { .. } => Heard::Gap,
            Event::Lost { .. } => Heard::Lost,
            Event::Unanswered { own, is_logged, .. } => Heard::Unanswered(own.token, is_logged),
            Event::Stranded { is_stranded, .. } => Heard::Stranded(is_stranded),
            Event::BadLink { error, .. } => Heard::BadLink(error),
        });
    });
}

fn submit(node: &mut Node<Chain>, room: RoomId, id: u64, act: Act, padding: usize) {
    node.submit(room, id, |out| {
        postcard::to_io(&Command { id, act }, &mut *out).unwrap();
        out.resize(out.len() + padding, 1);
    });
}

fn id(number: usize) -> Id {
    Id { number: number as u16, process: 1 }
}

struct Cluster {
    plan: Plan,
    nodes: Vec<Node<Chain>>,
    heard: Vec<Vec<Heard>>,
    now: Micros,
}

impl Cluster {
    fn new(count: usize, shards: u16, copies: &[usize]) -> Self {
        let address = ([127, 0, 0, 1], 1).into();
        let member = |number| Member { id: id(number), since: 0, zone: 0, address, lease_s: 60, state: State::Up };
        let mut plan = Plan::new(shards);
        plan.apply(1, &Change { members: (0..count).map(member).collect(), ..Change::default() });
        let nodes = (0..count).map(|number| Node::new(id(number), Part { shards, ..ONE_SHARD }, HISTORY_MS)).collect();
        let mut cluster = Self { plan, nodes, heard: vec![Vec::new(); count], now: 0 };
        cluster.place(1, copies, None, &Vec::from_iter(0..count));
        cluster.nodes.iter_mut().for_each(|node| node.note_current(0));
        cluster
    }

    /// Gives all shards that row, and tells only the gateways in `told`.
    fn place(&mut self, log: u64, copies: &[usize], recruit: Option<usize>, told: &[usize]) {
        let row =
            Row { log, copies: copies.iter().copied().map(id).collect(), recruit: recruit.map(id), ..Row::default() };
        let rows = (0..self.plan.rows.len() as u16).map(|shard| (shard, row.clone())).collect();
        self.plan.apply(self.plan.version + 1, &Change { rows, ..Change::default() });
        told.iter().for_each(|&number| self.nodes[number].adopt(&self.plan, self.now));
    }

    fn submit(&mut self, number: usize, id: u64, act: Act) {
        submit(&mut self.nodes[number], ROOM, id, act, 0);
    }

    /// Flushes `from`, and takes what it has for `to`.
    fn take(&mut self, from: usize, to: usize) -> Vec<u8> {
        flush(&mut self.nodes[from], self.now, &mut self.heard[from]);
        let mut taken = Vec::new();
        self.nodes[from].drain(|peer, bytes| {
            taken.extend(if peer == id(to) { bytes } else { &[] });
            if peer == id(to) { bytes.len() } else { 0 }
        });
        taken
    }

    fn pass(&mut self, from: usize, to: usize) -> usize {
        let bytes = self.take(from, to);
        self.nodes[to].receive(id(from), &bytes);
        bytes.len()
    }

    /// Runs those gateways until they have nothing to say to each other.
    fn settle(&mut self, among: &[usize]) {
        let pairs = || among.iter().flat_map(|&from| among.iter().map(move |&to| (from, to)));
        while pairs().map(|(from, to)| self.pass(from, to)).sum::<usize>() > 0
            || among.iter().any(|&number| self.nodes[number].deadline() == Some(0))
        {}
    }

    fn run(&mut self, among: &[usize], duration: Micros) {
        for _ in 0..duration / 100_000 {
            self.now += 100_000;
            self.settle(among);
        }
    }

    fn is_recruit_ready(&self, leader: usize) -> bool {
        !self.nodes[leader].report(self.now).ready.is_empty()
    }
}

/// Seeds seldom find this. The new leader does not know that its last entry was committed.
#[test]
fn a_recruit_must_reach_the_end_of_the_inherited_log() {
    let mut cluster = Cluster::new(3, 1, &[0, 1]);
    cluster.submit(0, 1, Act::Join);
    cluster.settle(&[0, 1]);
    assert_eq!(cluster.heard[0], [Heard::Item(1, 1)]);
    assert_eq!(cluster.nodes[1].rooms().count(), 0, "it has not heard of the commit");

    cluster.place(1, &[1, 0], Some(2), &[1, 2]);
    let mut bytes = cluster.take(1, 2).into_iter();
    while cluster.pass(2, 1) == 0 {
        cluster.nodes[2].receive(id(1), &[bytes.next().unwrap()]);
    }
    cluster.take(1, 0);
    assert!(!cluster.is_recruit_ready(1), "it has only the snapshot");

    cluster.nodes[2].receive(id(1), bytes.as_slice());
    cluster.settle(&[1, 2]);
    assert!(cluster.is_recruit_ready(1));
    cluster.place(1, &[2], None, &[2]);
    cluster.submit(2, 2, Act::Join);
    cluster.settle(&[2]);
    assert_eq!(cluster.heard[2], [Heard::Item(2, 2)]);
}

#[test]
fn a_ready_recruit_is_awaited_before_any_row_lists_it() {
    let mut cluster = Cluster::new(3, 1, &[0, 1]);
    cluster.place(1, &[0, 1], Some(2), &[0, 1, 2]);
    cluster.settle(&[0, 1, 2]);
    assert!(cluster.is_recruit_ready(0));
    cluster.submit(0, 1, Act::Join);
    cluster.settle(&[0, 1]);
    assert_eq!(cluster.heard[0], []);
    cluster.settle(&[0, 2]);
    assert_eq!(cluster.heard[0], [Heard::Item(1, 1)]);
}

#[test]
fn a_recruits_word_does_not_outlast_its_epoch() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    cluster.submit(0, 1, Act::Join);
    cluster.place(1, &[0], Some(1), &[0, 1]);
    cluster.pass(0, 1);
    let late = cluster.take(1, 0);
    cluster.place(1, &[0], Some(1), &[0, 1]);
    let snapshot = cluster.take(0, 1);
    cluster.nodes[0].receive(id(1), &late);
    cluster.take(0, 0);
    assert!(!cluster.is_recruit_ready(0));
    cluster.nodes[1].receive(id(0), &snapshot);
    cluster.settle(&[0, 1]);
    assert!(cluster.is_recruit_ready(0));
}

#[test]
fn a_gateway_that_is_up_may_be_most_of_a_minute_behind() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    cluster.submit(1, 1, Act::Join);
    cluster.pass(1, 0);
    cluster.run(&[0], 55 * SECOND);
    (0..2).for_each(|number| cluster.nodes[number].link_reset(id(1 - number)));
    cluster.settle(&[0, 1]);
    assert_eq!(cluster.heard[1], [Heard::Item(1, 1)]);
}

/// The plan cannot change while the control has no majority, and rooms go on meanwhile.
#[test]
fn a_gateway_is_gone_only_if_its_links_are_silent_too() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    (0..2).for_each(|number| cluster.submit(number, 1, Act::Join));
    let silent = Member { state: State::Silent, ..cluster.plan.members[&1] };
    cluster.plan.apply(5, &Change { members: vec![silent], ..Change::default() });
    cluster.nodes[0].adopt(&cluster.plan, 0);
    cluster.run(&[0, 1], 30 * SECOND);
    cluster.run(&[0], 8 * SECOND);
    assert!(!cluster.heard[0].contains(&Heard::Dropped));
    cluster.run(&[0], 4 * SECOND);
    assert!(cluster.heard[0].contains(&Heard::Dropped));
}

#[test]
fn a_new_leader_drops_the_half_of_an_entry_that_it_has() {
    let mut cluster = Cluster::new(2, 1, &[0, 1]);
    cluster.settle(&[0, 1]);
    submit(&mut cluster.nodes[0], ROOM, 1, Act::Say, 50_000);
    let bytes = cluster.take(0, 1);
    cluster.nodes[1].receive(id(0), &bytes[..20_000]);
    assert!(cluster.pass(1, 0) > 0, "it has taken the first frame");
    cluster.place(1, &[1], None, &[1]);
    cluster.submit(1, 2, Act::Join);
    cluster.settle(&[1]);
    assert_eq!(cluster.heard[1], [Heard::Item(2, 1)]);
}

#[test]
fn a_deposed_leader_commits_nothing_and_learns_of_it_from_its_followers() {
    let mut cluster = Cluster::new(3, 1, &[0, 1, 2]);
    cluster.submit(0, 1, Act::Join);
    cluster.settle(&[0, 1, 2]);
    cluster.place(1, &[1, 2], None, &[1, 2]);
    cluster.submit(1, 2, Act::Join);
    cluster.settle(&[1, 2]);
    cluster.submit(0, 3, Act::Say);
    cluster.settle(&[0, 1, 2]);
    assert_eq!(cluster.heard[0], [Heard::Item(1, 1), Heard::Item(2, 2), Heard::Item(3, 3)]);
    assert!(!cluster.nodes[0].holds_copies());
}

#[test]
fn a_gateway_that_is_long_behind_is_told_of_the_gap_and_of_what_was_logged() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    cluster.submit(1, 1, Act::Join);
    cluster.run(&[0, 1], 2 * SECOND);
    cluster.nodes[1].note_current(cluster.now);
    cluster.submit(1, 2, Act::Say);
    cluster.pass(1, 0);
    cluster.take(0, 1);
    cluster.submit(1, 3, Act::Say);
    cluster.run(&[0], 63 * SECOND);
    (0..2).for_each(|number| cluster.nodes[number].link_reset(id(1 - number)));
    cluster.settle(&[0, 1]);
    assert_eq!(cluster.heard[1], [Heard::Item(1, 1), Heard::Gap, Heard::Unanswered(2, Some(true)), Heard::Item(3, 3)]);
}

#[test]
fn what_a_lost_log_left_unanswered_goes_to_no_other() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    cluster.submit(1, 1, Act::Join);
    while !cluster.take(1, 0).is_empty() {}
    let stranded = Row { is_stranded: true, ..cluster.plan.rows[0].clone() };
    cluster.plan.apply(5, &Change { rows: vec![(0, stranded)], ..Change::default() });
    cluster.nodes[1].adopt(&cluster.plan, 0);
    cluster.run(&[1], 20 * SECOND);
    assert_eq!(cluster.heard[1], [Heard::Stranded(true)]);
    assert_eq!(cluster.nodes[1].waiting_since(0), Some(0));

    cluster.place(2, &[1], None, &[1]);
    cluster.settle(&[1]);
    cluster.submit(1, 2, Act::Join);
    cluster.settle(&[1]);
    assert_eq!(
        cluster.heard[1][1..],
        [Heard::Lost, Heard::Unanswered(1, None), Heard::Stranded(false), Heard::Item(2, 1)]
    );
}

#[test]
fn what_a_lost_log_was_never_sent_is_not_in_doubt() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    submit(&mut cluster.nodes[1], ROOM, 1, Act::Join, 100_000);
    cluster.submit(1, 2, Act::Say);
    // The link takes nothing more, so it fills.
    cluster.take(1, 0);
    cluster.run(&[1], SECOND);
    cluster.place(2, &[1], None, &[1]);
    cluster.settle(&[1]);
    assert_eq!(cluster.heard[1], [Heard::Lost, Heard::Unanswered(1, None), Heard::Unanswered(2, Some(false))]);
}

#[test]
fn nor_is_what_waited_for_a_link_that_never_came() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    cluster.submit(1, 1, Act::Join);
    cluster.run(&[1], SECOND);
    cluster.place(2, &[1], None, &[1]);
    cluster.settle(&[1]);
    assert_eq!(cluster.heard[1], [Heard::Lost, Heard::Unanswered(1, Some(false))]);
}

/// The leader answers it, and cannot commit, since the log has gone on without both.
#[test]
fn a_gateway_whose_lease_has_run_out_sends_a_deposed_leader_nothing() {
    let mut cluster = Cluster::new(3, 1, &[0, 2]);
    cluster.submit(1, 1, Act::Join);
    cluster.run(&[0, 1], 2 * SECOND);
    cluster.submit(1, 2, Act::Say);
    cluster.run(&[0, 1], SECOND);
    cluster.place(2, &[1], None, &[1]);
    cluster.settle(&[1]);
    assert_eq!(cluster.heard[1], [Heard::Lost, Heard::Unanswered(1, None), Heard::Unanswered(2, Some(false))]);
}

#[test]
fn a_gateway_that_knows_of_its_leaders_end_sends_it_nothing_under_a_lease() {
    let mut cluster = Cluster::new(3, 1, &[0]);
    // It hears of this leader only in the plan that has ended it.
    cluster.place(1, &[2], None, &[]);
    cluster.plan.apply(5, &Change { ended: vec![id(2)], ..Change::default() });
    cluster.nodes[1].adopt(&cluster.plan, 0);
    cluster.submit(1, 1, Act::Join);
    cluster.settle(&[1]);
    assert_eq!(cluster.nodes[1].report(0).version, 5);
    cluster.place(2, &[1], None, &[1]);
    cluster.settle(&[1]);
    assert_eq!(cluster.heard[1], [Heard::Lost, Heard::Unanswered(1, Some(false))]);
}

#[test]
fn commands_get_through_although_each_commit_outlasts_a_lease() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    cluster.now += 3 * SECOND;
    for number in 1..=4 {
        cluster.submit(1, number, if number == 1 { Act::Join } else { Act::Say });
        cluster.pass(1, 0);
        cluster.now += 3 * SECOND;
        cluster.pass(0, 1);
    }
    cluster.take(1, 1);
    assert_eq!(cluster.heard[1], [1, 2, 3].map(|number| Heard::Item(number, number)));
}

#[test]
fn a_busy_gateway_never_waits_for_a_lease_although_its_plan_grows_old() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    for number in 1..20 {
        cluster.now += SECOND / 2;
        cluster.submit(1, number, Act::Join);
        if number == 1 {
            // The link opens.
            cluster.pass(1, 0);
        }
        cluster.pass(1, 0);
        cluster.pass(0, 1);
        cluster.take(1, 1);
        assert_eq!(cluster.heard[1].pop(), Some(Heard::Item(number, number)));
    }
}

#[test]
fn a_closed_log_tells_a_gateway_that_was_away_which_of_its_commands_it_took() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    cluster.submit(1, 1, Act::Join);
    submit(&mut cluster.nodes[1], ROOM, 2, Act::Say, 20_000);
    cluster.pass(1, 0);
    let sent = cluster.take(1, 0);
    // The second command is cut short, and the rest of it comes too late.
    let (early, late) = sent.split_at(17_000);
    cluster.nodes[0].receive(id(1), early);
    cluster.take(0, 1);
    let sealed = Row { is_sealed: true, ..cluster.plan.rows[0].clone() };
    cluster.plan.apply(5, &Change { rows: vec![(0, sealed)], ..Change::default() });
    cluster.nodes[0].adopt(&cluster.plan, 0);
    cluster.take(0, 1);
    let ends = cluster.nodes[0].report(0).ends;
    cluster.nodes[1].adopt(&cluster.plan, 0);
    cluster.nodes[0].receive(id(1), late);
    cluster.pass(1, 0);
    cluster.take(0, 1);
    assert_eq!(cluster.nodes[0].report(0).ends, ends);

    let closed = Row { closed: vec![ends[0].1.clone()], ..Row::default() };
    cluster.plan.apply(6, &Change { rows: vec![(0, closed)], ..Change::default() });
    cluster.nodes[1].adopt(&cluster.plan, 0);
    cluster.take(1, 0);
    assert_eq!(cluster.heard[1], [Heard::Lost, Heard::Unanswered(1, Some(true)), Heard::Unanswered(2, Some(false))]);
}

#[test]
fn a_long_message_fills_its_own_queue_and_shares_the_link() {
    let mut cluster = Cluster::new(2, 2, &[0]);
    let other = (0..).map(RoomId::Players).find(|room| room.shard(2) != ROOM.shard(2)).unwrap();
    submit(&mut cluster.nodes[1], ROOM, 1, Act::Say, 4 << 20);
    assert!(cluster.pass(1, 0) < 100_000);
    assert!(!cluster.nodes[1].has_room(ROOM) && cluster.nodes[1].has_room(other));
    submit(&mut cluster.nodes[1], other, 2, Act::Say, 0);
    assert!(cluster.pass(1, 0) < 100_000);
    cluster.pass(0, 1);
    cluster.take(1, 1);
    assert_eq!(cluster.heard[1], [Heard::Item(2, 1)]);
    cluster.settle(&[0, 1]);
    assert_eq!(cluster.heard[1], [Heard::Item(2, 1), Heard::Item(1, 1)]);
    assert!(cluster.nodes[1].has_room(ROOM));

    cluster.run(&[0, 1], 6 * SECOND);
    assert!(cluster.nodes.iter().all(|node| node.bytes_held() < 20_000 && node.deadline().is_none()));
}

#[test]
fn a_long_message_is_held_once_for_all_its_readers() {
    let (mut cluster, all) = (Cluster::new(20, 1, &[0]), Vec::from_iter(0..20));
    all.iter().for_each(|&number| cluster.submit(number, 1, Act::Join));
    cluster.nodes[0].set_settings(0);
    cluster.settle(&all);
    submit(&mut cluster.nodes[1], ROOM, 2, Act::Say, 1 << 20);
    cluster.submit(1, 3, Act::Say);
    cluster.run(&[0, 1], 4 * SECOND);
    assert!(cluster.nodes[0].bytes_held() < 4 << 20, "{}", cluster.nodes[0].bytes_held());
    cluster.settle(&all);
    assert!(cluster.heard.iter().all(|heard| heard.ends_with(&[Heard::Item(2, 21), Heard::Item(3, 22)])));
}

#[test]
fn a_flood_goes_at_the_pace_of_a_slower_reader_but_not_of_a_dead_one() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    cluster.submit(1, 1, Act::Join);
    cluster.nodes[0].set_settings(0);
    cluster.settle(&[0, 1]);
    // Returns how many were answered in a second, in which the link takes so many bytes each 10 ms.
    let flood = |cluster: &mut Cluster, link_bytes: usize| {
        cluster.heard[0].clear();
        for _ in 0..100 {
            cluster.now += 10_000;
            while cluster.nodes[0].has_room(ROOM) {
                submit(&mut cluster.nodes[0], ROOM, 2, Act::Say, 10_000);
            }
            let [leader, reader] = &mut cluster.nodes[..] else { unreachable!() };
            flush(leader, cluster.now, &mut cluster.heard[0]);
            leader.drain(|_, bytes| {
                reader.receive(id(0), &bytes[..bytes.len().min(link_bytes)]);
                bytes.len().min(link_bytes)
            });
            cluster.pass(1, 0);
        }
        cluster.heard[0].len()
    };
    let answered = [(); 90].map(|()| flood(&mut cluster, 10_000));
    assert!(!cluster.heard[1].contains(&Heard::Gap));
    assert!((90..110).contains(&answered[89]), "{answered:?}");
    assert!(cluster.nodes[0].bytes_held() < 20 << 20);
    assert!(flood(&mut cluster, 0) > 500);
}

#[test]
fn a_snapshot_comes_in_short_steps_while_its_rooms_change() {
    let (mut cluster, rooms) = (Cluster::new(2, 1, &[0]), || (0..2000).map(RoomId::Players));
    for room in rooms() {
        submit(&mut cluster.nodes[0], room, 1, Act::Join, 0);
        submit(&mut cluster.nodes[0], room, 2, Act::Say, 1000);
    }
    cluster.settle(&[0]);
    cluster.place(1, &[0], Some(1), &[0, 1]);
    let mut steps = 0;
    while !cluster.is_recruit_ready(0) {
        rooms().step_by(100).for_each(|room| submit(&mut cluster.nodes[0], room, 3, Act::Say, 0));
        assert!(cluster.pass(0, 1) < 100_000);
        cluster.pass(1, 0);
        steps += 1;
    }
    assert!(steps > 20, "{steps}");
    cluster.settle(&[0, 1]);
    cluster.place(1, &[1], None, &[1]);
    rooms().for_each(|room| submit(&mut cluster.nodes[1], room, 4, Act::Say, 0));
    cluster.settle(&[1]);
    let counts = rooms().map(|room| Heard::Item(4, if room.name() % 100 == 0 { 3 + steps } else { 3 }));
    assert_eq!(cluster.heard[1], counts.collect::<Vec<_>>());
}

#[test]
fn history_yields_to_the_budget_and_grows_back() {
    let mut cluster = Cluster::new(2, 1, &[0, 1]);
    cluster.submit(0, 1, Act::Join);
    let talk = |cluster: &mut Cluster, seconds| {
        for _ in 0..10 * seconds {
            submit(&mut cluster.nodes[0], ROOM, 2, Act::Say, 10_000);
            cluster.run(&[0, 1], 100_000);
        }
        [0, 1].map(|number| cluster.nodes[number].bytes_held())
    };
    assert!(talk(&mut cluster, 40).iter().all(|&held| held > 3_900_000));
    cluster.nodes[1].set_budget(Budget::of(1_000_000));
    talk(&mut cluster, 2);
    for _ in 0..20 {
        let held = talk(&mut cluster, 1);
        assert!(held[0] > 4_000_000 && (500_000..1_150_000).contains(&held[1]), "{held:?}");
    }
    cluster.nodes[1].set_budget(Budget::of(usize::MAX));
    assert!(talk(&mut cluster, 30)[1] > 3_000_000);
    assert!(cluster.heard[0].iter().all(|heard| matches!(heard, Heard::Item(..))));
}

#[test]
fn the_last_seconds_of_history_have_a_budget_of_their_own() {
    let mut cluster = Cluster::new(1, 1, &[0]);
    cluster.submit(0, 1, Act::Join);
    cluster.nodes[0].set_budget(Budget { old: 0, ..Budget::of(usize::MAX) });
    for tick in 0..200 {
        submit(&mut cluster.nodes[0], ROOM, 2, Act::Say, 10_000);
        cluster.run(&[0], 100_000);
        let held = cluster.nodes[0].bytes_held();
        assert!(tick < 100 || (350_000..700_000).contains(&held), "{held}");
    }
}

/// Whether a gateway that is paused for 8 s hears all that was said meanwhile, ten times a second.
fn outlasts_a_pause_with_no_memory(padding: usize) -> bool {
    let mut cluster = Cluster::new(2, 1, &[0]);
    cluster.submit(1, 1, Act::Join);
    cluster.nodes[0].set_budget(Budget::of(0));
    cluster.run(&[0, 1], 10 * SECOND);
    for id in 0..80 {
        submit(&mut cluster.nodes[0], ROOM, id, Act::Say, padding);
        cluster.run(&[0], 100_000);
    }
    // As the link of a paused gateway does.
    (0..2).for_each(|number| cluster.nodes[number].link_reset(id(1 - number)));
    cluster.settle(&[0, 1]);
    cluster.heard[1].len() == 81 && !cluster.heard[1].contains(&Heard::Gap)
}

#[test]
fn a_paused_gateway_misses_nothing_of_a_quiet_room_however_short_memory_is() {
    assert!(outlasts_a_pause_with_no_memory(500));
}

/// The copy must drop that feed, or stop the room for all, or pass its budget.
#[test]
#[should_panic(expected = "it has a gap")]
fn known_issue_it_misses_a_part_of_a_loud_one() {
    assert!(outlasts_a_pause_with_no_memory(5000), "it has a gap");
}

#[test]
fn another_version_or_part_is_a_clear_error_and_a_reset_mends_the_link() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    cluster.submit(1, 1, Act::Join);
    for (place, byte, error) in
        [(7, 1, LinkError::Version(1)), (8, 5, LinkError::Shard(5)), (9, 99, LinkError::Malformed)]
    {
        let mut bytes = cluster.take(1, 0);
        bytes[place] = byte;
        cluster.nodes[0].receive(id(1), &bytes);
        cluster.take(0, 1);
        assert_eq!(cluster.heard[0].pop(), Some(Heard::BadLink(error)));
        (0..2).for_each(|number| cluster.nodes[number].link_reset(id(1 - number)));
    }
    cluster.settle(&[0, 1]);
    assert_eq!(cluster.heard[1], [Heard::Item(1, 1)]);
}

#[test]
fn a_message_allocates_nothing() {
    let mut cluster = Cluster::new(4, 1, &[0, 1, 2]);
    (0..4).for_each(|number| cluster.submit(number, 1, Act::Join));
    cluster.settle(&[0, 1, 2, 3]);
    let (mut wire, mut items) = (Vec::with_capacity(1 << 20), 0);
    let mut talk = || {
        for _ in 0..10_000 {
            cluster.now += 1000;
            // A `Say` would add to the room's own history.
            submit(&mut cluster.nodes[3], ROOM, 2, Act::Drop(moorline_log::Source(0)), 40);
            for (from, to) in (0..4).flat_map(|from| (0..4).map(move |to| (from, to))) {
                cluster.nodes[from].flush(cluster.now, &mut |_| items += 1);
                wire.clear();
                cluster.nodes[from].drain(|peer, bytes| {
                    wire.extend(if peer == id(to) { bytes } else { &[] });
                    if peer == id(to) { bytes.len() } else { 0 }
                });
                cluster.nodes[to].receive(id(from), &wire);
            }
        }
    };
    talk();
    let allocations = allocation_counter::measure(talk).count_total;
    assert!(items > 79_000 && allocations < 100, "{allocations} allocations for {items} items");
}

#[test]
fn a_lone_node_answers_in_one_flush_and_then_sleeps() {
    let (mut node, mut heard) = (Node::<Chain>::lone(Part::new(0, 1), 5, HISTORY_MS), Vec::new());
    submit(&mut node, ROOM, 1, Act::Join, 0);
    submit(&mut node, ROOM, 2, Act::Leave, 0);
    flush(&mut node, SECOND, &mut heard);
    assert_eq!(heard, [Heard::Item(1, 1), Heard::Item(2, 2)]);
    assert!(!node.has_unsent());
    let mut wakes = 0;
    while let Some(deadline) = node.deadline() {
        flush(&mut node, deadline.max(SECOND), &mut heard);
        wakes += 1;
        assert!(wakes < 30);
    }
    assert_eq!(node.rooms().count(), 0);
}

/// A lone node of one shard, in which `ROOM` has had a join and a message.
const SAVED_V1: &[u8] = &[
    1, 0, 1, 1, 1, 220, 139, 237, 245, 219, 167, 216, 223, 182, 1, 2, 208, 15, 1, 1, 7, 22, 2, 231, 223, 141, 172, 213,
    188, 212, 254, 253, 1, 1, 128, 128, 4, 1, 0, 3, 3, 0, 0, 0,
];

#[test]
fn a_lone_node_passes_to_another_process_with_its_rooms_and_its_clock() {
    let (mut node, mut heard) = (Node::<Chain>::lone(ONE_SHARD, 5, HISTORY_MS), Vec::new());
    submit(&mut node, ROOM, 1, Act::Join, 0);
    submit(&mut node, ROOM, 2, Act::Say, 3);
    flush(&mut node, SECOND, &mut heard);
    let mut saved = Vec::new();
    node.save(3 * SECOND, &mut saved);
    assert_eq!(saved, SAVED_V1);

    let mut next = Node::<Chain>::restore(ONE_SHARD, SAVED_V1, HISTORY_MS, 900 * SECOND).unwrap();
    saved.clear();
    next.save(900 * SECOND, &mut saved);
    assert_eq!(saved[5..], SAVED_V1[5..], "all but the plan's version is the same");

    // The old process has ended, so the room drops it, which is the third command, and is forgotten.
    submit(&mut next, ROOM, 3, Act::Join, 0);
    let mut told = Vec::new();
    next.flush(901 * SECOND, &mut |event| {
        let Event::Item { bytes, .. } = event else { panic!("{event:?}") };
        told.push(postcard::from_bytes::<Told>(bytes).map(|it| (it.log, it.index, it.count, it.now)).unwrap());
    });
    assert_eq!(told, [(node.row(0).log, 4, 1, 3000)]);
}

#[test]
fn saved_rooms_that_cannot_be_read_are_refused() {
    let error = |part, bytes: &[u8]| Node::<Chain>::restore(part, bytes, HISTORY_MS, 0).err();
    assert_eq!(error(Part::new(0, 1), SAVED_V1), Some(RestoreError::Part));
    assert_eq!(error(ONE_SHARD, &[2]), Some(RestoreError::Version(2)));
    assert_eq!(error(ONE_SHARD, &[SAVED_V1, &[0]].concat()), Some(RestoreError::Malformed));
    (0..SAVED_V1.len()).for_each(|end| assert_eq!(error(ONE_SHARD, &SAVED_V1[..end]), Some(RestoreError::Malformed)));
}

#[test]
fn commands_that_wait_for_the_first_plan_keep_their_order_if_that_has_fewer_shards() {
    let mut node = Node::<Chain>::new(id(0), Part { index: 0, count: 1, shards: 64 }, HISTORY_MS);
    let (mut heard, room_of) = (Vec::new(), |command: u64| RoomId::Players(command % 20));
    (0..100).for_each(|command| submit(&mut node, room_of(command), command, Act::Join, 0));
    flush(&mut node, SECOND, &mut heard);

    let address = ([127, 0, 0, 1], 0).into();
    let members = vec![Member { id: id(0), since: 0, zone: 0, address, lease_s: 0, state: State::Up }];
    let rows = (0..3).map(|shard| (shard, Row { log: 1, copies: [id(0)][..].into(), ..Row::default() })).collect();
    let mut plan = Plan::new(3);
    plan.apply(1, &Change { members, rows, ..Change::default() });
    node.adopt(&plan, SECOND);
    flush(&mut node, 2 * SECOND, &mut heard);
    assert_eq!(heard.len(), 100);
    assert!((0..100).all(|command| heard.contains(&Heard::Item(command, command / 20 + 1))));
}

#[test]
fn a_leader_sees_for_itself_whether_its_snapshot_moves() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    for room in (0..500).map(RoomId::Players) {
        submit(&mut cluster.nodes[0], room, 1, Act::Join, 0);
        submit(&mut cluster.nodes[0], room, 2, Act::Say, 1000);
    }
    cluster.settle(&[0]);
    cluster.place(1, &[0], Some(1), &[0, 1]);
    let mut on_the_way = Vec::new();
    for is_stuck in [false, true] {
        for _ in 0..15 {
            cluster.now += SECOND / 10;
            on_the_way.extend(cluster.take(0, 1));
            if !is_stuck {
                cluster.nodes[1].receive(id(0), on_the_way.drain(..8000).as_slice());
                cluster.pass(1, 0);
            }
        }
        let report = cluster.nodes[0].report(cluster.now);
        assert_eq!((report.copying_from.is_empty(), report.late.is_empty()), (is_stuck, !is_stuck));
    }
}

/// For 10 ms the first node publishes up to 200 KB, and the second's link takes `link_len` bytes. Returns how many were confirmed.
fn flood(cluster: &mut Cluster, link_len: usize) -> usize {
    cluster.now += SECOND / 100;
    while cluster.nodes[0].unconfirmed() < 10 {
        submit(&mut cluster.nodes[0], ROOM, 1, Act::Say, 20_000);
    }
    let (mut taken, now) = (Vec::new(), cluster.now);
    for _ in 0..4 {
        flush(&mut cluster.nodes[0], now, &mut cluster.heard[0]);
        cluster.nodes[0].drain(|_, bytes| {
            let len = bytes.len().min(link_len - taken.len());
            taken.extend(&bytes[..len]);
            len
        });
    }
    if link_len > 0 {
        cluster.nodes[1].receive(id(0), &taken);
        cluster.pass(1, 0);
    }
    std::mem::take(&mut cluster.heard[0]).len()
}

#[test]
fn a_recruit_behind_a_slow_link_gains_on_a_flood_which_goes_on_meanwhile() {
    // It may have been dead for a while, with no majority to drop it.
    for stuck_steps in [0, 150] {
        let mut cluster = Cluster::new(2, 1, &[0]);
        cluster.nodes[0].set_settings(0);
        cluster.place(1, &[0], Some(1), &[0, 1]);
        flood(&mut cluster, 30_000);
        for step in 0..stuck_steps + 1500 {
            let confirmed = (0..5).map(|_| flood(&mut cluster, if step < stuck_steps { 0 } else { 30_000 }));
            assert!(confirmed.sum::<usize>() > 0 || step < stuck_steps, "the room stood still at step {step}");
            assert!(cluster.nodes[0].bytes_held() < 64 << 20, "the log is kept for it at step {step}");
            if step >= stuck_steps && cluster.is_recruit_ready(0) {
                break;
            }
        }
        assert!(cluster.is_recruit_ready(0));
    }
}

/// A quiet shard awaits the recruit at once, and its entries then queue behind the other shard's snapshot.
#[test]
#[should_panic(expected = "the quiet room waits")]
fn known_issue_a_long_snapshot_on_a_slow_link_holds_up_other_shards_and_excuses_that() {
    let mut cluster = Cluster::new(2, 2, &[0]);
    for room in (0..2000).map(RoomId::Players).filter(|room| room.shard(2) != ROOM.shard(2)) {
        submit(&mut cluster.nodes[0], room, 1, Act::Join, 0);
        submit(&mut cluster.nodes[0], room, 2, Act::Say, 1000);
    }
    cluster.settle(&[0]);
    cluster.place(1, &[0], Some(1), &[0, 1]);
    let mut on_the_way = Vec::new();
    for step in 0..50 {
        if step == 20 {
            cluster.heard[0].clear();
            cluster.submit(0, 3, Act::Join);
        }
        cluster.now += SECOND / 10;
        on_the_way.extend(cluster.take(0, 1));
        let arrived = Vec::from_iter(on_the_way.drain(..on_the_way.len().min(8000)));
        cluster.nodes[1].receive(id(0), &arrived);
        cluster.pass(1, 0);
    }
    let is_excused = !cluster.nodes[0].report(cluster.now).copying_from.is_empty();
    assert!(!cluster.heard[0].is_empty() || !is_excused, "the quiet room waits");
}

#[test]
fn a_member_that_the_plan_calls_silent_is_reported_only_once_it_is_gone() {
    let mut cluster = Cluster::new(2, 1, &[0]);
    let silent = Member { state: State::Silent, ..cluster.plan.members[&1] };
    cluster.plan.apply(5, &Change { members: vec![silent], ..Change::default() });
    cluster.nodes[0].adopt(&cluster.plan, 0);
    cluster.submit(0, 1, Act::Join);
    for (span, late) in [(30 * SECOND, vec![]), (2 * SECOND, vec![id(1)])] {
        cluster.run(&[0], span);
        assert_eq!(cluster.nodes[0].report(cluster.now).late, late);
    }
}
