mod seats;

use super::holds::HOLD_TIME;
use super::*;
use crate::{Rations, Source};
use std::collections::BTreeMap;

const SPENT: Rations = Rations { old_len: 0, recent_len: 0, owed: 0, ..Rations::AMPLE };
const A: Source = Source(1);
const B: Source = Source(2);
const GRACE: u32 = 30_000;

/// One copy, and what each gateway has heard from it.
struct Bench {
    ledger: Ledger,
    step: Step,
    limits: HistoryLimits,
    heard: BTreeMap<Source, Vec<String>>,
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn show(entry: Entry<'_>) -> String {
    match entry {
        Entry::Message(message) => text(message),
        Entry::Joined(member) => format!("+{}", text(member)),
        Entry::Left(member) => format!("-{}", text(member)),
        other => format!("{other:?}"),
    }
}

fn describe(event: Event<'_>) -> String {
    match event {
        Event::Entry { index, author: None, entry } => format!("{index} {}", show(entry)),
        Event::Entry { index, author: Some(turn), entry } => format!("{index} {} by {turn}", show(entry)),
        Event::Welcome(it) => {
            let mut words =
                vec![format!("welcome {}: seat {} count {} at {}", it.turn, it.seat, it.count, it.start.index)];
            words.extend(it.has_gap.then(|| "gap".into()));
            words.extend(it.present.iter().map(|name| format!("@{}", text(name))));
            words.extend(it.replay.map(|it| format!("[{}{}]", show(it.entry), if it.is_own { " own" } else { "" })));
            words.extend(it.end.map(|end| format!("{end:?}")));
            words.join(" ")
        }
        other => format!("{other:?}"),
    }
}

fn first(turn: Turn, member: &str) -> Join<'_> {
    let (member, start) = (member.as_bytes(), Start::Seat);
    Join {
        turn,
        member,
        instance: 1,
        attempt: turn,
        is_first: true,
        replaces: 0,
        start,
        sees_past: true,
        is_announced: true,
        grace_ms: GRACE,
    }
}

impl Bench {
    fn new(room: RoomId) -> Self {
        let step = Step { room, log: 77, index: 1, now: 0, source: None };
        Self { ledger: Ledger::new(&step), step, limits: HistoryLimits::default(), heard: BTreeMap::new() }
    }

    /// Ada has turn 1 on A and Bo turn 2 on B, and the room is at index 2.
    fn pair() -> Self {
        let mut bench = Self::new(RoomId::Players(7));
        bench.run(A, Command::Join(first(1, "ada")));
        bench.run(B, Command::Join(first(2, "bo")));
        assert_eq!(bench.take(A), ["welcome 1: seat 1 count 0 at 1 @ada", "2 +bo"]);
        assert_eq!(bench.take(B), ["welcome 2: seat 2 count 0 at 2 @ada @bo"]);
        bench
    }

    fn apply(&mut self, source: Option<Source>, command: &[u8]) {
        let mut effects = Effects::default();
        (self.step.source, self.step.index) = (source, self.step.index + 1);
        self.ledger.apply(&self.step, command, &self.limits, &mut effects);
        for reader in [A, B] {
            let mut item = Vec::new();
            effects.item(reader, &mut item);
            let events = Events::read(&item, (source == Some(reader)).then_some(command));
            self.heard.entry(reader).or_default().extend(events.map(describe));
        }
    }

    fn run(&mut self, source: Source, command: Command<'_>) {
        let mut bytes = Vec::new();
        command.encode(&mut bytes);
        self.apply(Some(source), &bytes);
    }

    fn say(&mut self, source: Source, turn: Turn, number: u64, message: &str) {
        self.run(source, Command::Say { turn, number, lifetime_ms: 0, message: message.as_bytes() });
    }

    fn again<'a>(&self, turn: Turn, member: &'a str, index: u64) -> Join<'a> {
        Join { is_first: false, start: Start::After(Position { log: self.ledger.log, index }), ..first(turn, member) }
    }

    fn resume(&mut self, source: Source, turn: Turn, member: &str, index: u64) -> Vec<String> {
        self.take(source);
        self.run(source, Command::Join(self.again(turn, member, index)));
        self.take(source)
    }

    fn pass(&mut self, time: Millis, gone: Option<Source>) {
        self.step.now += time;
        let mut command = Vec::new();
        let silence = &|source| if Some(source) == gone { Millis::MAX } else { 0 };
        let sweep = Sweep { now: self.step.now, rations: Rations::AMPLE, stalls: &[], silence };
        self.ledger.upkeep(&sweep, &mut command);
        if !command.is_empty() {
            self.apply(None, &command);
        }
        self.ledger.trim(&sweep, &self.limits);
    }

    /// Returns what is owed.
    fn trim_with_no_memory(&mut self, now: Millis) -> usize {
        self.ledger.trim(&Sweep { now, rations: SPENT, stalls: &[], silence: &|_| 0 }, &self.limits).owed
    }

    fn take(&mut self, source: Source) -> Vec<String> {
        self.heard.remove(&source).unwrap_or_default()
    }

    fn saved(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.ledger.save(&mut bytes);
        bytes
    }
}

#[test]
fn a_resume_fences_the_old_turn_and_replays_what_was_missed() {
    let mut bench = Bench::pair();
    bench.say(A, 1, 1, "one");
    bench.run(A, Command::Refuse { turn: 1, number: 2 });
    bench.say(B, 2, 1, "two");
    assert_eq!(bench.take(A), ["3 one by 1", "4 Refused by 1", "5 two"]);
    assert_eq!(bench.resume(B, 3, "ada", 2), ["welcome 3: seat 1 count 2 at 2 [one own] [Refused own] [two]"]);
    bench.say(A, 1, 3, "late");
    assert_eq!(bench.take(A), ["Ended(1, Fenced)", "Ended(1, Fenced)"]);
    bench.say(B, 3, 2, "repeated");
    bench.say(B, 3, 3, "three");
    assert_eq!((bench.take(A), bench.take(B)), (vec![], vec!["Repeat(3)".into(), "6 three by 3".into()]));
}

#[test]
fn a_late_join_leaves_the_live_turn_alone() {
    let mut bench = Bench::pair();
    bench.resume(B, 5, "ada", 2);
    assert_eq!(bench.resume(A, 4, "ada", 2), ["Ended(4, Fenced)"]);
    bench.say(B, 5, 1, "here");
    assert_eq!(bench.take(B), ["3 here by 5"]);
}

#[test]
fn a_gateway_cannot_speak_with_the_turn_of_another() {
    let mut bench = Bench::pair();
    bench.say(B, 1, 1, "forged");
    bench.run(B, Command::Leave(1));
    assert_eq!(bench.take(B), ["Ended(1, Fenced)", "Ended(1, Fenced)"]);
    assert!(bench.take(A).is_empty());
}

#[test]
fn a_missing_number_ends_the_turn() {
    let mut bench = Bench::pair();
    bench.say(A, 1, 2, "second");
    bench.say(A, 1, 1, "first");
    assert_eq!(bench.take(A), ["Ended(1, Fenced)", "Ended(1, Fenced)"]);
    assert!(bench.take(B).is_empty());
}

#[test]
fn a_second_device_replaces_the_first_for_good() {
    let mut bench = Bench::pair();
    bench.say(A, 1, 1, "old");
    bench.take(B);
    bench.run(B, Command::Join(Join { instance: 2, attempt: 1, ..first(8, "ada") }));
    assert_eq!(bench.take(B), ["Ended(8, Contested(1))"]);
    bench.run(B, Command::Join(Join { instance: 2, attempt: 2, replaces: 1, start: Start::Oldest, ..first(9, "ada") }));
    assert_eq!(bench.take(A), ["3 old by 1", "Ended(1, Replaced)"]);
    assert_eq!(bench.take(B), ["4 -", "welcome 9: seat 3 count 0 at 0 [+ada] [+bo] [old] [-]"]);
    assert_eq!(bench.resume(A, 3, "ada", 3), ["Ended(3, Replaced)"]);
}

#[test]
fn the_late_joins_of_a_dead_session_leave_the_living_one_its_seat() {
    let mut bench = Bench::pair();
    bench.run(A, Command::Join(Join { instance: 3, replaces: 1, ..first(3, "ada") }));
    bench.run(A, Command::Detach(3));
    bench.heard.clear();
    // The second had been told of the seat before the living session took it.
    for (turn, replaces) in [(4, 0), (5, 1)] {
        bench.run(B, Command::Join(Join { instance: 2, replaces, ..first(turn, "ada") }));
        assert_eq!(bench.take(B), [format!("Ended({turn}, Contested(3))")]);
    }
    bench.run(A, Command::Join(Join { instance: 3, ..bench.again(6, "ada", 3) }));
    assert_eq!(bench.take(A), ["welcome 6: seat 3 count 0 at 3"]);
}

#[test]
fn a_player_leaves_once_after_the_grace_and_can_still_resume() {
    let mut bench = Bench::pair();
    bench.say(A, 1, 1, "one");
    bench.pass(1000, Some(A));
    assert_eq!(bench.take(A), ["3 one by 1", "Ended(1, Fenced)"]);
    bench.pass(Millis::from(GRACE) - 1, Some(A));
    assert_eq!(bench.take(B), ["3 one"]);
    bench.pass(1, None);
    bench.run(B, Command::Tick);
    assert_eq!(bench.take(B), ["4 -ada"]);
    assert_eq!(bench.resume(A, 3, "ada", 2), ["welcome 3: seat 1 count 1 at 2 [one own] [-ada] [+ada]"]);
}

#[test]
fn a_resume_within_the_grace_is_not_announced() {
    let mut bench = Bench::pair();
    bench.run(A, Command::Detach(1));
    bench.pass(5000, None);
    bench.resume(A, 3, "ada", 2);
    bench.pass(100_000, None);
    assert!(bench.take(B).is_empty());
}

#[test]
fn a_player_that_is_kicked_while_away_learns_its_fates_and_hears_nothing_later() {
    let mut bench = Bench::pair();
    bench.say(A, 1, 1, "rude");
    bench.run(B, Command::Kick(b"ada"));
    bench.say(A, 1, 2, "ruder");
    bench.say(B, 2, 1, "secret");
    assert_eq!(bench.take(A), ["3 rude by 1", "Ended(1, Kicked)", "Ended(1, Fenced)"]);
    assert_eq!(bench.take(B), ["3 rude", "4 -ada", "5 secret by 2"]);
    assert_eq!(bench.resume(A, 3, "ada", 2), ["welcome 3: seat 1 count 1 at 2 [rude own] Kicked"]);
    assert_eq!(bench.resume(A, 4, "ada", 4), ["welcome 4: seat 1 count 1 at 3 gap @ada @bo Kicked"]);
    bench.say(A, 4, 2, "back");
    assert!(bench.take(B).is_empty());
}

#[test]
fn a_close_ends_all_at_one_position_and_the_room_is_then_forgotten() {
    let mut bench = Bench::pair();
    bench.run(A, Command::Close);
    assert_eq!((bench.take(A), bench.take(B)), (vec!["Ended(1, Closed)".into()], vec!["Ended(2, Closed)".into()]));
    bench.pass(VERDICT_TIME - 1, None);
    assert!(!bench.ledger.is_over());
    bench.pass(1, None);
    assert!(bench.ledger.is_over() && bench.ledger.bytes_held() == 0);

    let old = bench.again(3, "ada", 1);
    bench.ledger = Ledger::new(&bench.step);
    bench.run(A, Command::Join(old));
    assert_eq!(bench.take(A), ["welcome 3: seat 1 count 0 at 1 gap @ada"]);
}

#[test]
fn a_late_joiner_is_told_who_was_present_at_its_start_and_only_if_it_may_see_the_past() {
    let mut bench = Bench::pair();
    bench.run(B, Command::Leave(2));
    bench.run(B, Command::Post(b"news"));
    assert_eq!(bench.take(B), ["Ended(2, Left)"]);
    bench.run(B, Command::Join(Join { is_first: true, ..bench.again(3, "cy", 2) }));
    bench.run(B, Command::Join(Join { sees_past: false, is_announced: false, ..bench.again(4, "spy", 2) }));
    let cy = "welcome 3: seat 3 count 0 at 2 @ada @bo [-bo] [news] [+cy]";
    assert_eq!(bench.take(B), [cy, "welcome 4: seat 4 count 0 at 5 gap @ada @cy"]);
}

#[test]
fn a_brief_message_is_replayed_only_within_its_lifetime() {
    let mut bench = Bench::pair();
    bench.run(B, Command::Say { turn: 2, number: 1, lifetime_ms: 500, message: b"here" });
    bench.pass(500, None);
    assert_eq!(bench.resume(A, 3, "ada", 2), ["Ended(1, Fenced)", "welcome 3: seat 1 count 0 at 2 [here]"]);
    bench.pass(1, None);
    assert_eq!(bench.resume(A, 4, "ada", 2)[1], "welcome 4: seat 1 count 0 at 2 [Stale]");
    assert_eq!(bench.resume(A, 5, "bo", 2), ["welcome 5: seat 2 count 1 at 2 [here own]"]);
}

/// Posts 40-byte messages for 130 s. Returns the seconds of them that are kept, and the bytes that each takes.
fn kept(room: RoomId, per_second: u64) -> (u64, usize) {
    let mut bench = Bench::new(room);
    bench.run(A, Command::Join(Join { is_announced: false, ..first(1, "ada") }));
    for _ in 0..130 {
        for _ in 0..per_second {
            bench.step.now += 1000 / per_second;
            bench.run(B, Command::Post(&[b'x'; 40]));
        }
        bench.take(A);
        bench.pass(0, None);
    }
    let history = &bench.ledger.history;
    let count = history.head() - history.oldest();
    (count / per_second, history.footprint() / count as usize)
}

#[test]
fn history_is_packed_and_lasts_from_ten_seconds_to_two_minutes() {
    assert!(matches!(kept(RoomId::Players(1), 20), (120..=125, ..=48)));
    assert!(matches!(kept(RoomId::Players(1), 100), (55..=60, ..=48)));
    assert!(matches!(kept(RoomId::Players(1), 1000), (10..=11, ..=48)));
    assert!(matches!(kept(RoomId::Group(1), 20), (10..=15, _)));
}

const MOVER: u64 = 77;

#[test]
fn a_raw_group_keeps_its_history_for_a_member_that_is_moving() {
    let mut bench = Bench::new(RoomId::Group(7));
    bench.run(A, Command::Join(Join { is_announced: false, ..first(1, "a") }));
    bench.run(A, Command::Hold(MOVER));
    bench.run(A, Command::Detach(1));
    bench.run(A, Command::Post(b"meanwhile"));
    bench.pass(Millis::from(GRACE) - 1, None);
    bench.run(B, Command::Join(Join { is_announced: false, is_first: true, ..bench.again(2, "b", 0) }));
    assert_eq!(bench.take(B), ["welcome 2: seat 2 count 0 at 0 [meanwhile]"]);
    bench.run(B, Command::Leave(2));
    [1, GROUP_SEAT_TIME].into_iter().for_each(|time| bench.pass(time, None));
    assert!(bench.ledger.is_over());
}

#[test]
fn a_move_finds_its_history_however_short_memory_is() {
    let mut bench = Bench::new(RoomId::Group(7));
    let trim_after = |bench: &mut Bench, time| {
        bench.step.now += time;
        bench.trim_with_no_memory(bench.step.now);
    };
    bench.run(A, Command::Join(Join { is_announced: false, ..first(1, "a") }));
    bench.run(B, Command::Post(b"ahead of the hold"));
    trim_after(&mut bench, 100);
    bench.run(A, Command::Hold(MOVER));
    trim_after(&mut bench, 5000);
    bench.run(B, Command::Join(Join { is_announced: false, is_first: true, ..bench.again(2, "b", 0) }));
    assert_eq!(bench.take(B), ["welcome 2: seat 2 count 0 at 0 [ahead of the hold]"]);
}

#[test]
fn so_does_a_move_where_history_is_kept_for_ever() {
    let mut bench = Bench::new(RoomId::Group(7));
    bench.limits.time_min = Millis::MAX;
    bench.run(A, Command::Join(Join { is_announced: false, ..first(1, "a") }));
    bench.run(B, Command::Post(b"long ago"));
    bench.pass(2 * HOLD_TIME, None);
    bench.run(A, Command::Hold(MOVER));
    bench.pass(0, None);
    assert_eq!(bench.ledger.history.oldest(), 0);
}

#[test]
fn so_does_a_quick_move_in_a_loud_room() {
    let mut bench = Bench::new(RoomId::Group(7));
    bench.run(A, Command::Join(Join { is_announced: false, ..first(1, "a") }));
    for (command, time) in [(Command::Mark, 100), (Command::Hold(MOVER), 800)] {
        bench.run(A, command);
        (0..40).for_each(|_| bench.run(B, Command::Post(&[b'.'; 8000])));
        bench.step.now += time;
        bench.trim_with_no_memory(bench.step.now);
    }
    assert_eq!(bench.ledger.history.oldest(), 0);
    bench.trim_with_no_memory(bench.step.now + 1000);
    assert!(bench.ledger.history.footprint() <= bench.limits.long_len_max);
}

#[test]
fn history_is_owed_only_until_every_mover_has_joined() {
    let (hold, join) = (|source, instance| (source, instance, false), |target, instance| (target, instance, true));
    for (steps, is_owed) in [
        (&[hold(A, 1)][..], true),
        (&[hold(A, 1), join(B, 1)], false),
        (&[join(B, 1), hold(A, 1)], false),
        (&[hold(A, 1), hold(A, 1), join(B, 1)], false),
        (&[hold(A, 1), hold(A, 2), join(B, 1)], true),
        (&[hold(A, 2), join(B, 1)], true),
        // A refused move is tried again, and one whose source died before its `Hold` left is followed by another.
        (&[join(B, 1), hold(A, 1), hold(A, 1)], true),
        (&[join(B, 1), hold(B, 1)], true),
    ] {
        let mut bench = Bench::new(RoomId::Group(7));
        bench.run(A, Command::Join(first(1, "a")));
        for &(source, instance, is_join) in steps {
            let join = Join { instance, is_first: true, ..bench.again(2, "b", 0) };
            bench.run(source, if is_join { Command::Join(join) } else { Command::Hold(instance) });
        }
        assert_eq!(bench.trim_with_no_memory(bench.step.now) > 0, is_owed, "{steps:?}");
        assert_eq!(bench.trim_with_no_memory(bench.step.now + HOLD_TIME), 0);
    }
}

/// A copy must bound its memory, and cannot know that the mover's target is only slow.
#[test]
#[should_panic(expected = "the mover has a gap")]
fn known_issue_a_slow_move_in_a_loud_room_loses_its_place() {
    let mut bench = Bench::new(RoomId::Group(7));
    bench.run(A, Command::Join(Join { is_announced: false, ..first(1, "a") }));
    bench.run(A, Command::Hold(MOVER));
    (0..600).for_each(|_| bench.run(B, Command::Post(&[b'.'; 8000])));
    assert_eq!(bench.ledger.history.oldest(), 0, "the mover has a gap");
}

#[test]
fn history_yields_to_its_limit_and_to_the_budget_with_a_gap() {
    let mut bench = Bench::pair();
    bench.limits.len_max = 20_000;
    (1..=10).for_each(|number| bench.say(B, 2, number, &"x".repeat(6000)));
    assert!(bench.ledger.history.footprint() <= 21_000);
    assert_eq!(bench.resume(A, 3, "ada", 2)[1], "welcome 3: seat 1 count 0 at 12 gap @ada @bo");
    assert!(bench.resume(A, 4, "ada", 11)[1].contains("at 11 [xxx"));
    bench.trim_with_no_memory(1000);
    assert_eq!(bench.ledger.history.footprint(), 0);
    assert!(bench.resume(A, 5, "ada", 11)[1].contains("at 12 gap"));
    assert!(bench.resume(A, 6, "ada", 12)[1].ends_with("at 12"));
}

#[test]
fn a_member_that_asks_for_replays_in_a_loop_gets_gaps_and_no_other_does() {
    let mut bench = Bench::pair();
    bench.limits.len_max = 20_000;
    bench.say(B, 2, 1, &"x".repeat(15_000));
    let has_gap = |bench: &mut Bench, turn, member| bench.resume(A, turn, member, 2).pop().unwrap().contains("gap");
    assert_eq!([3, 4, 5, 6, 7].map(|turn| has_gap(&mut bench, turn, "ada")), [false, false, false, true, true]);
    let call = 1 << 32;
    bench.run(A, Command::Join(Join { start: Start::Oldest, attempt: call, ..first(8, "ada") }));
    assert_eq!(bench.take(A)[1], "welcome 8: seat 3 count 0 at 3 gap @ada @bo");
    assert!(!bench.resume(A, call + 9, "ada", 3)[1].contains("gap") && !has_gap(&mut bench, 10, "bo"));
    bench.pass(3000, None);
    assert!(!has_gap(&mut bench, call + 11, "ada"));
}

#[test]
fn every_range_of_a_history_of_many_chunks_is_replayed_exactly() {
    let mut bench = Bench::pair();
    let message = |number: u64| number.to_string().repeat(1 + number as usize * 37 % 500);
    (1..=60).for_each(|number| bench.say(B, 2, number, &message(number)));
    for (from, to) in (0..=60).flat_map(|from| (from..=60).map(move |to| (from, to))) {
        let mut packed = Vec::new();
        let replay = Replay::new(bench.ledger.history.copy(from + 2, to + 2, &mut packed), &packed, 0, 1);
        let expected = Vec::from_iter((from + 1..=to).map(|number| (number + 2, message(number))));
        assert_eq!(Vec::from_iter(replay.map(|it| (it.index, show(it.entry)))), expected);
    }
}

/// The second copy is restored before every command. The rooms grow past the size at which seats are indexed.
#[test]
fn a_restored_copy_goes_on_as_the_original_does() {
    for seed in 0..20 {
        let mut state = seed << 32;
        let mut below = |bound: u64| (state += 1, mix(state) % bound).1;
        let [mut original, mut copy] = [(); 2].map(|()| Bench::new(RoomId::Players(7)));
        let mut counts = BTreeMap::<Turn, u64>::new();
        for attempt in 1..600 {
            let (turn, source) = (below(30), [A, A, A, B][below(4) as usize]);
            let name = format!("{turn}").repeat(1 + turn as usize);
            let number = counts.entry(turn).or_default();
            let command = match below(20) {
                0..=2 => (*number = 0, Command::Join(Join { attempt, instance: below(2), ..first(turn, &name) })).1,
                3 => Command::Join(Join { attempt, ..original.again(turn, &name, below(attempt)) }),
                4 => Command::Detach(turn),
                5 => [Command::Leave(turn), Command::Kick(name.as_bytes()), Command::Gone(B)][below(3) as usize],
                6 => Command::Tick,
                _ => Command::Say { turn, number: (*number += 1, *number).1, lifetime_ms: turn as u32, message: b"hi" },
            };
            copy.ledger = Ledger::restore(&copy.saved()).unwrap();
            let time = below(4000);
            for bench in [&mut original, &mut copy] {
                bench.step.now += time;
                bench.run(source, command);
            }
            assert_eq!((original.take(A), original.take(B)), (copy.take(A), copy.take(B)));
        }
        assert_eq!(original.saved(), copy.saved());
        assert!(original.ledger.seats.all().len() > 16 && original.ledger.history.head() > 100);
    }
}

#[test]
fn a_history_that_was_copied_ahead_is_left_out_and_joined_up_again() {
    for later in [0, 1, 30] {
        let (mut bench, mut ahead, mut histories) = (Bench::pair(), Vec::new(), Histories::default());
        let message = |number: u64| number.to_string().repeat(100);
        (1..=30).for_each(|number| bench.say(B, 2, number, &message(number)));
        bench.ledger.copy_ahead(&mut ahead);
        (31..31 + later).for_each(|number| bench.say(B, 2, number, &message(number)));
        let (saved, original) = (bench.saved(), bench.resume(A, 3, "ada", 2));
        assert!(saved.len() < 100 + 210 * later as usize && original[1].len() > 5000);

        bench.ledger = Ledger::restore(&saved).unwrap();
        assert!(bench.resume(A, 3, "ada", 2)[1].contains("gap"));
        bench.ledger = Ledger::restore(&saved).unwrap();
        histories.add(&ahead).unwrap();
        histories.complete(&mut bench.ledger);
        assert_eq!(bench.resume(A, 3, "ada", 2), original);
    }
}

#[test]
fn version_1_stays_readable_and_a_damaged_room_is_refused() {
    const SAMPLE: &[u8] = b"\x01\xc3\x8e\xc2\x9a\xdb\xb9\xeb\xda\x8a\x01\x00\x02\x02\
        \x03ada\x00\x01\x01\x01\x01\x01\x01\x01\x00\xb0\xea\x01\x01\
        \x02bo\x03\x00\x03\xc0\xcf$\x01\x02\x02\x02\x00\x00\xb0\xea\x01\x01\
        \xc0\xcf$\x00\x00\x00\x04\x1b\x00\x00ada\x13\x00\x00bo\x18\x01\x00one\x14\x00\x00bo";
    let mut bench = Bench::pair();
    bench.say(A, 1, 1, "one");
    bench.run(B, Command::Leave(2));
    assert_eq!(bench.saved().escape_ascii().to_string(), SAMPLE.escape_ascii().to_string());
    bench.ledger = Ledger::restore(SAMPLE).unwrap();
    assert_eq!(bench.resume(B, 3, "bo", 2), ["welcome 3: seat 2 count 0 at 2 [one] Left"]);
    assert!((0..SAMPLE.len()).all(|len| Ledger::restore(&SAMPLE[..len]).is_none()));
    assert!(Ledger::restore(&[&[2], &SAMPLE[1..]].concat()).is_none());
}
