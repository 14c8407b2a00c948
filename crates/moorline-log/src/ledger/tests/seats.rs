//! One call of `join` has one seat, and a verdict reaches its player.

use super::*;

/// The first JOIN of Ada's `call`th call of `join`, on that try.
fn call(turn: Turn, call: u64, tries: u64) -> Join<'static> {
    Join { attempt: (call << 32) + tries, ..first(turn, "ada") }
}

impl Bench {
    /// Bo has turn 2 on B. Ada's first call has turn 1 on A, and its welcome is lost.
    fn lost_welcome() -> Self {
        let mut bench = Self::new(RoomId::Players(7));
        bench.ask(B, Command::Join(first(2, "bo")));
        bench.ask(A, Command::Join(call(1, 1, 0)));
        bench.say(B, 2, 1, "deal");
        bench.run(A, Command::Detach(1));
        bench.heard.clear();
        bench
    }

    /// Returns the last thing that `source` hears of it.
    fn ask(&mut self, source: Source, command: Command<'_>) -> String {
        self.run(source, command);
        self.take(source).pop().unwrap_or_default()
    }

    fn lose_log(&mut self) {
        self.step.log += 1;
        self.ledger = Ledger::new(&self.step);
    }
}

#[test]
fn a_repeated_first_join_hears_all_since_it_was_announced() {
    let mut bench = Bench::lost_welcome();
    assert_eq!(bench.ask(A, Command::Join(call(3, 1, 1))), "welcome 3: seat 2 count 0 at 2 @ada @bo [deal]");
    assert_eq!(bench.ask(A, Command::Join(call(4, 2, 0))), "welcome 4: seat 3 count 0 at 3 @ada @bo");
}

#[test]
fn so_does_that_of_a_phone_which_does_not_count_its_calls() {
    let mut bench = Bench::pair();
    bench.say(B, 2, 1, "deal");
    assert_eq!(bench.ask(A, Command::Join(first(3, "ada"))), "welcome 3: seat 1 count 0 at 1 @ada [+bo] [deal]");
    bench.run(A, Command::Leave(3));
    assert_eq!(bench.ask(A, Command::Join(first(4, "ada"))), "welcome 4: seat 3 count 0 at 5 @ada @bo");
}

#[test]
fn or_is_told_of_a_gap_wherever_it_asked_to_begin() {
    for start in [Start::Seat, Start::Oldest] {
        let mut bench = Bench::lost_welcome();
        bench.trim_with_no_memory(2000);
        let repeat = Command::Join(Join { start, ..call(3, 1, 1) });
        assert_eq!(bench.ask(A, repeat), "welcome 3: seat 2 count 0 at 3 gap @ada @bo");
    }
}

#[test]
fn a_repeated_first_join_learns_of_a_close_or_a_kick() {
    for (order, end) in [(Command::Close, "Closed"), (Command::Kick(b"ada"), "Kicked")] {
        let mut bench = Bench::lost_welcome();
        bench.run(B, order);
        let answer = bench.ask(A, Command::Join(call(3, 1, 1)));
        assert_eq!(answer, format!("welcome 3: seat 2 count 0 at 2 @ada @bo [deal] {end}"));
    }
}

#[test]
fn a_gap_in_a_seat_that_has_ended_lists_who_was_present_at_its_end() {
    let mut bench = Bench::pair();
    bench.say(B, 2, 1, "gone");
    bench.trim_with_no_memory(2000);
    bench.run(B, Command::Kick(b"ada"));
    bench.run(B, Command::Join(first(3, "cy")));
    assert_eq!(bench.resume(A, 4, "ada", 2), ["welcome 4: seat 1 count 0 at 3 gap @ada @bo Kicked"]);
}

#[test]
fn the_next_match_hears_nothing_of_the_last_and_an_empty_room_keeps_no_post() {
    for ends in [&[(A, Command::Close)][..], &[(A, Command::Leave(1)), (B, Command::Leave(2))]] {
        let mut bench = Bench::pair();
        bench.say(B, 2, 1, "move");
        ends.iter().for_each(|&(source, end)| bench.run(source, end));
        bench.run(A, Command::Post(b"late"));
        let answer = bench.ask(A, Command::Join(Join { start: Start::Oldest, ..first(3, "cy") }));
        assert_eq!(answer, "welcome 3: seat 3 count 0 at 5 [+cy]");
        bench.ledger = Ledger::restore(&bench.saved()).unwrap();
        let forged = Join { is_first: true, ..bench.again(4, "dee", 2) };
        let is_refused = bench.ask(A, Command::Join(forged)) == "welcome 4: seat 4 count 0 at 7 gap @cy @dee";
        assert_eq!(is_refused, ends[0].1 == Command::Close, "only a close shuts positions out too");
        assert!(bench.resume(A, 5, "ada", 2)[0].contains("at 2 [move]"), "the last match's own players still do");
    }
}

#[test]
fn a_late_joiner_hears_from_its_snapshots_position_although_all_have_just_left() {
    let mut bench = Bench::pair();
    bench.say(B, 2, 1, "move");
    bench.run(B, Command::Leave(2));
    bench.run(A, Command::Leave(1));
    let late = Command::Join(Join { is_first: true, ..bench.again(3, "cy", 2) });
    assert_eq!(bench.ask(A, late), "welcome 3: seat 3 count 0 at 2 @ada @bo [move] [-bo] [-ada] [+cy]");
}

#[test]
fn the_last_player_to_leave_has_missed_nothing_when_it_joins_from_its_position() {
    let mut bench = Bench::pair();
    bench.run(B, Command::Leave(2));
    bench.run(A, Command::Leave(1));
    let again = Join { is_first: true, ..bench.again(3, "ada", 3) };
    assert_eq!(bench.ask(A, Command::Join(again)), "welcome 3: seat 3 count 0 at 3 @ada [-ada] [+ada]");
}

#[test]
fn a_repeated_first_join_does_not_take_its_seat_back_from_the_next_device() {
    let mut bench = Bench::lost_welcome();
    bench.run(B, Command::Join(Join { instance: 2, replaces: 2, ..call(3, 1, 0) }));
    bench.ledger = Ledger::restore(&bench.saved()).unwrap();
    assert_eq!(bench.ask(A, Command::Join(call(4, 1, 1))), "Ended(4, Replaced)");
    assert_eq!(bench.ask(A, Command::Join(call(5, 2, 0))), "Ended(5, Contested(3))");
}

#[test]
fn a_verdict_that_the_next_device_has_heard_still_waits_for_the_replaced_one() {
    for order in [Command::Close, Command::Kick(b"ada")] {
        let mut bench = Bench::pair();
        bench.run(B, Command::Join(Join { instance: 2, replaces: 1, ..first(3, "ada") }));
        bench.run(B, order);
        bench.run(B, Command::Told(Stay { instance: 2, attempt: 3, ..ADA }));
        bench.pass(2 * PLAYER_SEAT_TIME, None);
        assert!(bench.resume(A, 4, "ada", 2)[0].starts_with("Ended(4"));
    }
}

#[test]
fn each_kick_contests_the_joins_that_were_admitted_before_it() {
    let mut bench = Bench::new(RoomId::Players(7));
    bench.run(B, Command::Kick(b"ada"));
    assert_eq!(bench.ask(A, Command::Join(call(1, 1, 0))), "Ended(1, Contested(1))");
    bench.run(B, Command::Kick(b"ada"));
    bench.ledger = Ledger::restore(&bench.saved()).unwrap();
    assert_eq!(bench.ask(A, Command::Join(Join { replaces: 1, ..call(2, 1, 1) })), "Ended(2, Contested(2))");
    assert!(bench.ask(A, Command::Join(Join { replaces: 2, ..call(3, 1, 2) })).starts_with("welcome 3: seat 3"));

    // A second device had been told of that seat, and the same device calls `join` again.
    bench.run(B, Command::Kick(b"ada"));
    assert_eq!(
        bench.ask(A, Command::Join(Join { instance: 2, replaces: 3, ..call(4, 1, 1) })),
        "Ended(4, Contested(4))"
    );
    assert_eq!(bench.ask(A, Command::Join(call(5, 2, 0))), "Ended(5, Contested(4))");
}

#[test]
fn a_kick_or_a_close_in_a_new_log_ends_the_resumes_from_the_lost_one() {
    for (order, end) in [(Command::Close, "1 gap Closed"), (Command::Kick(b"ada"), "0 gap Kicked")] {
        let mut bench = Bench::pair();
        let resume = bench.again(3, "ada", 2);
        bench.lose_log();
        bench.run(B, order);
        assert_eq!(bench.ask(A, Command::Join(resume)), format!("welcome 3: seat 0 count 0 at {end}"));
    }
}

#[test]
fn a_verdict_waits_for_a_player_that_sleeps() {
    for (order, end) in [(Command::Close, "Closed"), (Command::Kick(b"ada"), "Kicked")] {
        let mut bench = Bench::pair();
        bench.run(B, order);
        (0..23).for_each(|_| bench.pass(3_600_000, None));
        assert!(bench.resume(A, 3, "ada", 2)[0].ends_with(end));
    }
}

/// The others stay, or are forgotten with the room, or one of them has come back to a new log.
#[test]
fn so_does_a_close_for_a_player_whose_seat_was_forgotten_before_it() {
    for (loses_room, bo_returns) in [(false, false), (true, false), (true, true)] {
        let mut bench = Bench::pair();
        let (ada, bo) = (bench.again(3, "ada", 2), bench.again(4, "bo", 2));
        bench.run(A, Command::Detach(1));
        [GRACE.into(), PLAYER_SEAT_TIME].into_iter().for_each(|time| bench.pass(time, None));
        if loses_room {
            bench.lose_log();
        }
        if bo_returns {
            bench.run(B, Command::Join(bo));
        }
        bench.ledger = Ledger::restore(&bench.saved()).unwrap();
        bench.run(B, Command::Close);
        bench.run(B, Command::Join(Join { is_announced: false, ..first(5, "cy") }));
        let next_match = bench.again(6, "cy", bench.ledger.history.head());
        bench.run(B, Command::Detach(5));
        (0..23).for_each(|_| bench.pass(3_600_000, None));
        assert!(bench.ask(A, Command::Join(ada)).contains("Closed"), "{loses_room} {bo_returns}");
        assert!(!bench.ask(B, Command::Join(next_match)).contains("Closed"), "the next match's sleeper is let in");
    }
}

#[test]
fn a_name_that_the_list_has_no_room_for_is_refused_unheard() {
    let mut bench = Bench::pair();
    let long = "x".repeat((1 << 20) - 40 - 5);
    bench.run(B, Command::Join(first(3, &long)));
    bench.heard.clear();
    assert_eq!(bench.ask(A, Command::Join(first(4, "y"))), "Ended(4, Full)");
    bench.say(A, 4, 1, "in");
    assert!(bench.take(B).is_empty());
    assert!(bench.resume(A, 5, "ada", 3)[1].starts_with("welcome 5"), "one that is listed still resumes");
}

#[test]
fn the_device_that_had_replaced_another_keeps_its_seat_when_the_log_is_lost() {
    for phone_is_first in [true, false] {
        let mut bench = Bench::pair();
        let phone = bench.again(4, "ada", 2);
        bench.run(B, Command::Join(Join { instance: 2, replaces: 1, ..first(3, "ada") }));
        assert_eq!(bench.take(A), ["Ended(1, Replaced)"]);
        let tablet = Join { instance: 2, ..bench.again(5, "ada", bench.ledger.history.head()) };
        bench.lose_log();
        let mut resumes = [(A, phone), (B, tablet)];
        resumes.rotate_left(usize::from(!phone_is_first));
        for (source, resume) in resumes {
            bench.run(source, Command::Join(resume));
            bench.ledger = Ledger::restore(&bench.saved()).unwrap();
        }
        assert_eq!(bench.take(A).pop().unwrap(), "Ended(4, Replaced)");
        assert!(bench.take(B).pop().unwrap().starts_with("welcome 5"));
    }
}

/// Nothing that is left tells this resume from one that must succeed: journal/bugs/chronicle-5-lost-log-forgets-kicks.md.
#[test]
#[should_panic(expected = "the kicked player is back")]
fn known_issue_a_lost_log_forgets_a_kick_that_its_player_had_not_heard_of() {
    let mut bench = Bench::pair();
    let resume = bench.again(3, "ada", 2);
    bench.run(B, Command::Kick(b"ada"));
    bench.lose_log();
    bench.run(A, Command::Join(resume));
    assert!(!bench.ledger.has_members(), "the kicked player is back");
}

/// Nothing orders two epochs.
#[test]
#[should_panic(expected = "the later device is out")]
fn known_issue_the_first_device_to_resume_wins_if_each_comes_from_another_log() {
    let mut bench = Bench::pair();
    let phone = bench.again(4, "ada", 2);
    bench.lose_log();
    bench.run(B, Command::Join(Join { instance: 2, ..first(3, "ada") }));
    let tablet = Join { instance: 2, ..bench.again(5, "ada", 1) };
    bench.lose_log();
    bench.run(A, Command::Join(phone));
    bench.run(B, Command::Join(tablet));
    assert_eq!(Vec::from_iter(bench.ledger.seats.readers()), [B], "the later device is out");
}

const ADA: Stay<'static> = Stay { member: b"ada", instance: 1, attempt: 1 };

#[test]
fn a_verdict_that_is_acknowledged_is_kept_like_a_leave() {
    let mut bench = Bench::pair();
    bench.run(B, Command::Close);
    bench.run(A, Command::Told(ADA));
    bench.run(B, Command::Told(Stay { member: b"bo", ..ADA }));
    bench.pass(PLAYER_SEAT_TIME, None);
    assert_eq!(Vec::from_iter(bench.ledger.seats.all().iter().map(|seat| text(&seat.member))), ["bo"]);
}

#[test]
fn a_denied_resume_ends_its_seat_and_learns_its_fates() {
    let mut bench = Bench::pair();
    bench.say(A, 1, 1, "one");
    let other_device = Join { instance: 2, ..first(3, "ada") };
    assert_eq!(bench.ask(A, Command::Deny(other_device)), "Ended(3, Kicked)");
    assert_eq!(bench.take(B), ["3 one"]);
    let denied = Command::Deny(bench.again(4, "ada", 2));
    assert_eq!(bench.ask(A, denied), "welcome 4: seat 1 count 1 at 2 [one own] Kicked");
    assert_eq!(bench.take(B), ["4 -ada"]);

    let mut bench = Bench::lost_welcome();
    assert_eq!(bench.ask(A, Command::Deny(call(3, 1, 1))), "Ended(3, Kicked)");
    assert_eq!(bench.take(B), ["4 -ada"]);
}

#[test]
fn a_kept_seat_stays_present_and_keeps_its_history_until_its_player_joins_again() {
    let mut bench = Bench::pair();
    assert_eq!(bench.ask(B, Command::Keep(3, Stay { attempt: 0, ..ADA })), "Ended(3, Fenced)");
    bench.say(B, 2, 1, "kept");
    bench.run(B, Command::Keep(4, ADA));
    assert_eq!(bench.take(A), ["3 kept", "Ended(1, Fenced)"]);
    bench.limits.time_max = bench.limits.time_min;
    let mut idle = Bench { ledger: bench.ledger.clone(), heard: BTreeMap::new(), ..bench };
    (0..70).for_each(|_| idle.pass(1000, Some(A)));
    assert_eq!(idle.resume(B, 5, "ada", 2)[1], "welcome 5: seat 1 count 0 at 3 gap @ada @bo", "but not for ever");
    (0..50).for_each(|_| bench.pass(1000, Some(A)));
    assert_eq!(bench.resume(B, 5, "ada", 2), ["Ended(4, Fenced)", "welcome 5: seat 1 count 0 at 2 [kept]"]);
}

#[test]
fn short_memory_forgets_leaves_first_then_absent_players_and_verdicts_last() {
    let mut bench = Bench::pair();
    bench.run(B, Command::Join(Join { grace_ms: 0, ..first(3, "cy") }));
    bench.run(B, Command::Join(first(4, "dee")));
    for command in [Command::Kick(b"ada"), Command::Leave(2), Command::Detach(3), Command::Tick] {
        bench.run(B, command);
    }
    let left_after = |bench: &mut Bench, time| {
        bench.step.now += time;
        bench.run(B, Command::Forget(crate::Fraction(u16::MAX / 10)));
        Vec::from_iter(bench.ledger.seats.all().iter().map(|seat| text(&seat.member))).join(" ")
    };
    let left = [5000, 2000, 60_000, 9_000_000].map(|time| left_after(&mut bench, time));
    assert_eq!(left, ["ada bo cy dee", "ada cy dee", "ada dee", "dee"]);
}
