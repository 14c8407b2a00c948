//! What real ledgers keep for players who come back, in nodes whose bytes the test carries.

use moorline_log::ledger::{self, Command, Events, HistoryLimits, Join, Ledger, Position, Start};
use moorline_log::{Budget, Change, Event, Id, Member, Micros, Node, Part, Plan, RoomId, Row, State};
use std::collections::HashMap;

const TICK: Micros = 100_000;
const ALL: &[usize] = &[0, 1, 2];

/// A welcome's start, whether that skips entries, and how many it replays.
type Answer = (Position, bool, usize);

struct Cluster {
    plan: Plan,
    nodes: Vec<Node<Ledger>>,
    now: Micros,
    attempt: u64,
    answers: HashMap<u64, Answer>,
}

fn id(number: usize) -> Id {
    Id { number: number as u16, process: 1 }
}

impl Cluster {
    /// The first `copies` of three gateways hold the one shard.
    fn new(copies: usize, limits: HistoryLimits) -> Self {
        let address = ([127, 0, 0, 1], 1).into();
        let member = |number| Member { id: id(number), since: 0, zone: 0, address, lease_s: 60, state: State::Up };
        let row = Row { log: 1, copies: (0..copies).map(id).collect(), ..Row::default() };
        let mut plan = Plan::new(1);
        plan.apply(1, &Change { members: (0..3).map(member).collect(), rows: vec![(0, row)], ..Change::default() });
        let part = Part { index: 0, count: 1, shards: 1 };
        let mut nodes = Vec::from_iter((0..3).map(|number| Node::new(id(number), part, limits)));
        nodes.iter_mut().for_each(|node| node.adopt(&plan, 0));
        Self { plan, nodes, now: 0, attempt: 0, answers: HashMap::new() }
    }

    fn submit(&mut self, gateway: usize, room: u64, command: Command<'_>) {
        self.nodes[gateway].submit(RoomId::Players(room), 0, |out| command.encode(out));
    }

    /// Returns the turn, once it has been answered.
    fn join(&mut self, gateway: usize, room: u64, member: &str, from: Option<Position>, among: &[usize]) -> u64 {
        self.attempt += 1;
        let join = Join {
            turn: self.attempt,
            member: member.as_bytes(),
            instance: 1,
            attempt: self.attempt,
            is_first: from.is_none(),
            replaces: 0,
            start: from.map_or(Start::Seat, Start::After),
            sees_past: true,
            is_announced: false,
            grace_ms: 30_000,
        };
        self.submit(gateway, room, Command::Join(join));
        self.settle(among);
        self.attempt
    }

    fn enter(&mut self, gateway: usize, room: u64, member: &str) -> (u64, Position) {
        let turn = self.join(gateway, room, member, None, ALL);
        (turn, self.answers[&turn].0)
    }

    fn resume(&mut self, room: u64, member: &str, from: Position, among: &[usize]) -> Answer {
        let turn = self.join(0, room, member, Some(from), among);
        self.answers[&turn]
    }

    fn settle(&mut self, among: &[usize]) {
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            for &from in among {
                self.nodes[from].note_current(self.now);
                self.nodes[from].flush(self.now, &mut |event| {
                    let Event::Item { bytes, own, .. } = event else { return };
                    for event in Events::read(bytes, own.map(|own| own.command)) {
                        if let ledger::Event::Welcome(it) = event {
                            self.answers.insert(it.turn, (it.start, it.has_gap, it.replay.count()));
                        }
                    }
                });
                let mut sent = Vec::new();
                self.nodes[from].drain(|to, bytes| {
                    let is_running = among.contains(&to.number.into());
                    sent.extend(is_running.then(|| (to, bytes.to_vec())));
                    if is_running { bytes.len() } else { 0 }
                });
                is_busy |= !sent.is_empty() || self.nodes[from].deadline() == Some(0);
                sent.into_iter().for_each(|(to, bytes)| self.nodes[usize::from(to.number)].receive(id(from), &bytes));
            }
        }
    }

    fn run(&mut self, seconds: u64, among: &[usize], mut each_tick: impl FnMut(&mut Self)) {
        for _ in 0..10 * seconds {
            self.now += TICK;
            each_tick(self);
            self.settle(among);
        }
    }

    /// Room 0 says 200 KB a second, so that only its last 10 s are kept.
    fn shout(&mut self, seconds: u64, among: &[usize]) {
        self.run(seconds, among, |cluster| cluster.submit(0, 0, Command::Post(&[0; 20_000])));
    }
}

/// The matches, card games and chats of workloads/harbor.toml, at a 64th of their number and of the logs' share of memory.
#[test]
fn loud_rooms_yield_first_so_quiet_ones_keep_two_minutes() {
    let (mut cluster, budget) = (Cluster::new(1, HistoryLimits::default()), 6 << 20);
    cluster.nodes[0].set_budget(Budget { old: budget, ..Budget::of(8 << 20) });
    let (matches, games, chats) = (0..35, 35..175, 175..275);
    let logs = Vec::from_iter((0..chats.end).map(|room| cluster.enter(0, room, "ada").1.log));
    let mut most_held = 0;
    cluster.run(200, &[0], |cluster| {
        let tick = cluster.now / TICK;
        let mut post = |room, len| cluster.submit(0, room, Command::Post(&[0; 200][..len]));
        matches.clone().for_each(|room| (0..6).for_each(|_| post(room, 100)));
        games.clone().filter(|room| (tick + room).is_multiple_of(10)).for_each(|room| post(room, 150));
        chats.clone().filter(|room| (tick + room).is_multiple_of(50)).for_each(|room| post(room, 100));
        most_held = most_held.max(cluster.nodes[0].memory().all);
    });
    assert!(most_held < budget + budget / 8, "{most_held} bytes were held");
    for (rooms, said, missed) in [(matches, 12_000, 590), (games, 200, 119), (chats, 40, 23)] {
        for room in rooms {
            let from = Position { log: logs[room as usize], index: said - missed };
            assert_eq!(cluster.resume(room, "ada", from, &[0]), (from, false, missed as usize), "room {room}");
        }
    }
}

/// Seats must be the same in every copy, so the leader's memory decides.
#[test]
fn rooms_that_players_have_left_stay_within_the_budget() {
    let (mut cluster, budget) = (Cluster::new(3, HistoryLimits::default()), 2 << 20);
    cluster.nodes.iter_mut().for_each(|node| node.set_budget(Budget::of(budget)));
    cluster.run(60, ALL, |cluster| {
        for _ in 0..10 {
            let (room, gateway) = (cluster.attempt, cluster.attempt as usize % 3);
            let (turn, _) = cluster.enter(gateway, room, "ada");
            cluster.submit(gateway, room, Command::Leave(turn));
        }
        let held = cluster.nodes.iter().map(|node| node.memory().all).max();
        assert!(held < Some(budget), "{held:?} bytes are held after {} rooms", cluster.attempt);
    });
}

#[test]
fn history_does_not_age_while_its_shard_stands_still() {
    // The leader waits for a follower, or is paused itself.
    for (copies, running) in [(3, &[0, 1][..]), (3, &[1, 2]), (1, &[])] {
        let mut cluster = Cluster::new(copies, HistoryLimits::default());
        let (_, from) = cluster.enter(0, 0, "ada");
        cluster.shout(3, ALL);
        cluster.run(1, running, |cluster| cluster.submit(0, 0, Command::Mark));
        cluster.run(150, running, |_| {});
        cluster.shout(3, ALL);
        assert_eq!(cluster.resume(0, "ada", from, ALL), (from, false, 60), "{running:?}");
        cluster.shout(9, ALL);
        assert!(cluster.resume(0, "ada", from, ALL).1, "it ages again afterwards");
    }
}

#[test]
fn history_waits_for_a_player_in_its_grace_and_no_longer() {
    for (seconds, has_gap) in [(28, false), (33, true)] {
        let mut cluster = Cluster::new(3, HistoryLimits { len_max: 16 << 20, ..HistoryLimits::default() });
        let (turn, from) = cluster.enter(1, 0, "ada");
        cluster.shout(8, ALL);
        cluster.submit(1, 0, Command::Detach(turn));
        cluster.shout(seconds, ALL);
        assert_eq!(cluster.resume(0, "ada", from, ALL).1, has_gap);
    }
}

/// Its turns end only after 10 s of silence, when their places would be gone.
#[test]
fn history_waits_for_the_players_of_a_silent_gateway() {
    let mut cluster = Cluster::new(2, HistoryLimits::default());
    let (_, from) = cluster.enter(2, 0, "ada");
    let silent = Member { state: State::Silent, ..cluster.plan.members[&2] };
    cluster.plan.apply(2, &Change { members: vec![silent], ..Change::default() });
    cluster.nodes.iter_mut().for_each(|node| node.adopt(&cluster.plan, cluster.now));
    cluster.shout(18, &[0, 1]);
    assert_eq!(cluster.resume(0, "ada", from, &[0, 1]), (from, false, 180));
}

/// The gateway has held both confirmations back, so the phone's position is from before them.
#[test]
fn a_player_that_has_lost_only_its_own_messages_hears_all_after_them() {
    let mut cluster = Cluster::new(1, HistoryLimits::default());
    let (turn, from) = cluster.enter(0, 0, "ada");
    (1..=2).for_each(|number| cluster.submit(0, 0, Command::Say { turn, number, lifetime_ms: 0, message: b"hi" }));
    cluster.run(9, ALL, |_| {});
    cluster.shout(4, ALL);
    assert_eq!(cluster.resume(0, "ada", from, ALL), (Position { index: 2, ..from }, true, 40));
}
