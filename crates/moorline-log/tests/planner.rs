//! The planner's rules that the simulation's faults do not pin down.

use moorline_log::{
    Change, End, GONE_AFTER, Id, Member, Micros, Plan, Planner, Report, Row, SILENT_AFTER, Sighting, State,
};

const SECOND: Micros = 1_000_000;
const TICK: Micros = 20_000;

fn id(number: u16) -> Id {
    Id { number, process: 1 }
}

/// Every recruit is ready at the next tick, unless they `lag`.
struct Cluster {
    plan: Plan,
    planner: Planner,
    reports: Vec<Report>,
    /// Those that are not heard at all.
    silent: Vec<u16>,
    /// One that has stopped beating, and when.
    dying: Option<(u16, Micros)>,
    lag: bool,
    now: Micros,
    rows_changed: usize,
}

impl Cluster {
    fn new(count: u16) -> Self {
        let address = ([127, 0, 0, 1], 1).into();
        let member = |number| Member { id: id(number), since: 0, zone: 0, address, lease_s: 30, state: State::Up };
        let mut plan = Plan::new(60);
        plan.apply(1, &Change { members: (0..count).map(member).collect(), ..Change::default() });
        let reports = vec![Report::default(); count.into()];
        let (silent, dying, lag, now, rows_changed) = Default::default();
        let mut cluster = Self { plan, planner: Planner::new(1), reports, silent, dying, lag, now, rows_changed };
        cluster.run(SECOND);
        cluster
    }

    /// Returns how many rows changed.
    fn run(&mut self, duration: Micros) -> usize {
        self.rows_changed = 0;
        for _ in 0..duration / TICK {
            self.now += TICK;
            for (number, report) in (0..).zip(&mut self.reports) {
                let rows = (0..).zip(&self.plan.rows).filter(|(_, row)| row.leader() == Some(id(number)));
                report.ready = rows
                    .filter(|(_, row)| row.recruit.is_some() && !self.lag)
                    .map(|(shard, row)| (shard, row.epoch))
                    .collect();
            }
            let heard = (0..).zip(&self.reports).filter(|(number, _)| !self.silent.contains(number));
            let silence = |number| self.dying.filter(|it| it.0 == number).map_or(0, |it| self.now - it.1);
            let sightings: Vec<_> = heard
                .map(|(number, report)| Sighting { id: id(number), silence_us: silence(number), report })
                .collect();
            if let Some(change) = self.planner.plan(&self.plan, self.now, &sightings) {
                self.plan.apply(self.plan.version + 1, &change);
                self.rows_changed += change.rows.len();
                let confirms_alone =
                    |row: &&Row| row.copies.len() < 2 && row.closed.is_empty() && !self.plan.has_lost(row);
                assert_eq!(self.plan.rows.iter().find(confirms_alone), None);
            }
        }
        self.rows_changed
    }

    fn load(&self, number: u16) -> usize {
        self.plan.rows.iter().filter(|row| row.names(id(number))).count()
    }

    fn fewest_copies(&self) -> usize {
        self.plan.rows.iter().map(|row| row.copies.len()).min().unwrap()
    }

    fn finish(&mut self, numbers: std::ops::Range<usize>) {
        self.reports[numbers].fill(Report { is_leaving: true, is_finished: true, ..Report::default() });
    }

    fn state(&self, number: u16) -> State {
        self.plan.members[&number].state
    }
}

#[test]
fn a_member_lapses_a_whole_lease_after_the_last_new_planner_saw_it_silent() {
    let mut cluster = Cluster::new(4);
    cluster.silent = vec![3];
    cluster.run(SILENT_AFTER + 25 * SECOND);
    assert_eq!((cluster.state(3), cluster.load(3)), (State::Silent, 0));
    cluster.planner = Planner::new(2);
    cluster.run(30 * SECOND);
    assert_eq!(cluster.state(3), State::Silent);
    cluster.run(2 * TICK);
    assert_eq!(cluster.state(3), State::Lapsed);
    cluster.silent.clear();
    cluster.run(SECOND);
    assert_eq!((cluster.state(3), cluster.load(3)), (State::Up, 45));
}

#[test]
fn a_log_is_replaced_only_once_a_copy_has_ended_and_the_rest_have_long_been_silent() {
    let mut cluster = Cluster::new(6);
    let old = cluster.plan.rows[0].clone();
    cluster.silent = old.copies.iter().map(|id| id.number).collect();
    for (ended, wait) in [(&[][..], 300 * SECOND), (&old.copies[..1], 39 * SECOND)] {
        cluster.plan.apply(cluster.plan.version + 1, &Change { ended: ended.to_vec(), ..Change::default() });
        cluster.run(wait);
        let row = &cluster.plan.rows[0];
        assert_eq!((row.log, &row.copies, row.is_stranded), (old.log, &old.copies, true));
    }
    cluster.run(2 * SECOND);
    assert_eq!(cluster.plan.rows[0].log, old.log, "a gateway may still be sending to it");
    cluster.run(2 * SECOND);
    let row = &cluster.plan.rows[0];
    assert!(row.log != old.log && row.copies.len() == 3 && !row.is_stranded, "{row:?}");
}

#[test]
fn the_next_log_outwaits_the_lease_of_a_gateway_that_does_not_know_of_the_end() {
    let mut cluster = Cluster::new(6);
    let old = cluster.plan.rows[0].clone();
    cluster.plan.apply(cluster.plan.version + 1, &Change { ended: old.copies.to_vec(), ..Change::default() });
    cluster.reports.iter_mut().for_each(|report| report.version = cluster.plan.version);
    let late = *cluster.plan.members.keys().next().unwrap();
    cluster.reports[usize::from(late)].version -= 1;
    cluster.run(2 * SECOND);
    assert_eq!(cluster.plan.rows[0].log, old.log);
    cluster.run(TICK);
    assert_ne!(cluster.plan.rows[0].log, old.log);
}

#[test]
fn one_accuser_is_believed_after_a_second_and_a_bench_doubles() {
    let mut cluster = Cluster::new(6);
    for lasts in [5 * SECOND, 10 * SECOND] {
        cluster.reports[0].late = vec![id(5)];
        assert_eq!(cluster.run(SECOND), 0);
        cluster.run(5 * TICK);
        cluster.reports[0].late.clear();
        cluster.run(lasts - 2 * TICK);
        assert_eq!((cluster.load(0), cluster.load(5)), (36, 0));
        cluster.run(SECOND);
        assert_eq!(cluster.load(5), 30);
    }
}

#[test]
fn nobody_is_benched_while_over_a_third_are_slow() {
    let mut cluster = Cluster::new(6);
    for report in &mut cluster.reports[..3] {
        (report.is_slow, report.late) = (true, vec![id(5)]);
    }
    assert_eq!(cluster.run(10 * SECOND), 0);
}

/// Two gateways find those late for `late`, and then have their answers. Returns how many rows changed.
fn accuse(cluster: &mut Cluster, accused: std::ops::Range<u16>, late: Micros, calm: Micros) -> usize {
    cluster.reports[..2].iter_mut().for_each(|report| report.late = accused.clone().map(id).collect());
    let changed = cluster.run(late);
    cluster.reports[..2].iter_mut().for_each(|report| report.late.clear());
    changed + cluster.run(calm)
}

#[test]
fn while_over_a_third_are_blamed_only_dead_links_are_benched() {
    let mut cluster = Cluster::new(9);
    (0..10).for_each(|_| assert_eq!(accuse(&mut cluster, 5..9, 2 * SECOND, TICK), 0));
    accuse(&mut cluster, 8..9, 4 * SECOND, TICK);
    assert_eq!((0..9).filter(|&number| cluster.load(number) == 0).collect::<Vec<_>>(), [8]);
}

#[test]
fn more_than_two_are_benched_only_if_they_are_late_often() {
    let mut cluster = Cluster::new(9);
    (0..10).for_each(|_| assert_eq!(accuse(&mut cluster, 6..9, SECOND / 2, 3 * SECOND), 0));
    (0..4).for_each(|_| _ = accuse(&mut cluster, 6..9, SECOND / 2, SECOND / 2));
    assert_eq!([6, 7, 8].map(|number| cluster.load(number)), [0; 3]);
}

#[test]
fn those_that_find_most_others_late_are_not_believed() {
    let mut cluster = Cluster::new(6);
    for report in &mut cluster.reports[..2] {
        report.late = (3..6).map(id).collect();
    }
    cluster.reports[2].late = vec![id(0), id(1)];
    cluster.run(3 * SECOND);
    assert_eq!([0, 1, 2, 3, 4, 5].map(|number| cluster.load(number)), [0, 0, 45, 45, 45, 45]);
}

#[test]
fn leavers_and_a_benched_gateway_come_to_rest_on_two_copies() {
    let mut cluster = Cluster::new(6);
    for report in &mut cluster.reports[..4] {
        (report.is_leaving, report.is_finished, report.late) = (true, true, vec![id(5)]);
    }
    cluster.run(SECOND);
    assert_eq!([0, 1, 2, 3, 4, 5].map(|number| cluster.load(number)), [0, 0, 0, 0, 60, 60]);
    assert!(cluster.plan.rows.iter().all(|row| row.leader() == Some(id(4))));
    cluster.reports.iter_mut().for_each(|report| report.late.clear());
    assert_eq!(cluster.run(SECOND), 0);

    // One whose links are dead would stop every room, so leavers stand in for it.
    accuse(&mut cluster, 5..6, 2 * SECOND, 0);
    assert_eq!((cluster.load(4), cluster.load(5), cluster.fewest_copies()), (60, 0, 2));
}

#[test]
fn logs_are_closed_only_while_all_that_are_heard_have_finished_beside_a_silent_gateway() {
    let mut cluster = Cluster::new(4);
    let sealed = |cluster: &Cluster| cluster.plan.rows.iter().filter(|row| row.is_sealed).count();
    cluster.reports.fill(Report { is_leaving: true, is_finished: true, ..Report::default() });
    cluster.run(SECOND);
    assert_eq!(sealed(&cluster), 0);
    (cluster.silent, cluster.reports[3]) = (vec![3], Report::default());
    cluster.run(30 * SECOND);
    assert_eq!(sealed(&cluster), 0, "it may be only paused");
    cluster.run(2 * SECOND);
    assert_eq!(sealed(&cluster), 60);

    let report_ends = |cluster: &mut Cluster| {
        for (shard, row) in (0..).zip(&cluster.plan.rows) {
            let end = End { log: row.log, epoch: row.epoch, taken: Vec::new() };
            cluster.reports[usize::from(row.copies[0].number)].ends.push((shard, end));
        }
    };
    report_ends(&mut cluster);
    cluster.reports[0].is_finished = false;
    cluster.run(SECOND);
    assert_eq!(sealed(&cluster), 0);
    cluster.reports[0].is_finished = true;
    cluster.run(SECOND);
    assert_eq!(sealed(&cluster), 60, "an end from before the log went on is void");
    report_ends(&mut cluster);
    cluster.run(SECOND);
    assert!(cluster.plan.rows.iter().all(|row| row.copies.is_empty() && row.closed.len() == 1));

    // The ends outlast new logs, but not the last process that may have used the old ones.
    cluster.reports.fill(Report::default());
    cluster.run(SECOND);
    assert!(cluster.plan.rows.iter().all(|row| row.copies.len() == 3 && row.closed.len() == 1));
    let ended = Vec::from_iter((0..4).map(id));
    let members = Vec::from_iter((4..7).map(|number| Member { id: id(number), ..cluster.plan.members[&0] }));
    cluster.plan.apply(cluster.plan.version + 1, &Change { ended, members, rows: Vec::new() });
    cluster.reports.resize(7, Report::default());
    cluster.run(SECOND);
    assert!(cluster.plan.rows.iter().all(|row| row.copies.len() == 3 && row.closed.is_empty()));
}

#[test]
fn two_that_a_snapshot_makes_late_for_each_other_keep_their_copies_until_it_stops_coming() {
    let mut cluster = Cluster::new(5);
    (cluster.reports[0].late, cluster.reports[0].copying_from) = (vec![id(1)], vec![id(1)]);
    (cluster.reports[1].late, cluster.reports[1].copying_from) = (vec![id(0)], vec![id(0)]);
    assert_eq!(cluster.run(20 * SECOND), 0);
    // The recruit's workers stick, so it repeats its last report.
    cluster.reports[0].copying_from.clear();
    cluster.run(2 * SECOND);
    assert_eq!(cluster.load(1), 0);
}

#[test]
fn a_silent_or_slow_copy_stays_listed_until_its_replacement_is() {
    for (silent, slow) in [(vec![4], 5..5), (vec![3, 4], 5..5), (vec![], 4..5)] {
        let mut cluster = Cluster::new(5);
        let before = cluster.plan.rows.clone();
        (cluster.silent, cluster.lag) = (silent, true);
        accuse(&mut cluster, slow, 2 * SECOND, 0);
        for (old, row) in before.iter().zip(&cluster.plan.rows).filter(|(old, _)| old.names(id(4))) {
            assert!(row.recruit.is_some() && old.copies.iter().all(|id| row.copies.contains(id)), "{row:?}");
            assert_ne!(row.leader(), Some(id(4)));
        }
        cluster.lag = false;
        for _ in 0..10 {
            cluster.run(TICK);
            assert_eq!(cluster.fewest_copies(), 3);
        }
        assert_eq!(cluster.load(4), 0);
    }
}

#[test]
fn of_three_gateways_two_go_on_at_once() {
    let mut cluster = Cluster::new(3);
    (cluster.silent, cluster.lag) = (vec![2], true);
    cluster.run(TICK);
    assert_eq!([0, 1, 2].map(|number| cluster.load(number)), [60, 60, 0]);
}

#[test]
fn a_leaver_stands_in_for_a_silent_gateway_until_that_is_back() {
    let mut cluster = Cluster::new(3);
    cluster.finish(1..2);
    cluster.run(SECOND);
    assert_eq!(cluster.load(1), 0);
    cluster.silent = vec![2];
    cluster.run(GONE_AFTER - SECOND);
    assert_eq!([0, 1, 2].map(|number| cluster.load(number)), [60, 60, 0]);
    cluster.silent.clear();
    cluster.run(SECOND);
    assert_eq!([0, 1, 2].map(|number| cluster.load(number)), [60, 0, 60]);
}

#[test]
fn leavers_give_nothing_to_a_gateway_that_has_died_and_still_looks_heard() {
    let mut cluster = Cluster::new(3);
    cluster.dying = Some((2, cluster.now));
    cluster.finish(0..2);
    cluster.run(SECOND);
    assert_eq!([0, 1, 2].map(|number| cluster.load(number)), [60, 60, 0]);
}

#[test]
fn an_overload_keeps_no_log_within_one_zone() {
    let mut cluster = Cluster::new(3);
    cluster.reports.iter_mut().for_each(|report| report.is_slow = true);
    let members =
        Vec::from_iter((3..7).map(|it| Member { id: id(it), zone: it as u8 % 2 + 1, ..cluster.plan.members[&0] }));
    cluster.plan.apply(cluster.plan.version + 1, &Change { members, ..Change::default() });
    cluster.reports.resize(7, Report { is_slow: true, ..Report::default() });
    cluster.run(SECOND);
    assert!(cluster.plan.rows.iter().all(|row| row.copies.iter().any(|id| id.number >= 3)));
}

#[test]
fn the_last_that_is_heard_waits_for_a_silent_copy_if_the_leaver_has_already_ended() {
    let mut cluster = Cluster::new(3);
    cluster.finish(1..2);
    cluster.run(SECOND);
    cluster.silent = vec![1, 2];
    cluster.run(10 * SECOND);
    assert_eq!([0, 1, 2].map(|number| cluster.load(number)), [60, 0, 60]);
}

#[test]
fn a_stop_does_not_wait_for_a_gateway_that_has_been_silent_since_before_its_logs() {
    let mut cluster = Cluster::new(3);
    // As a recovery leaves it.
    cluster.plan.rows.fill(Row::default());
    cluster.plan.members.values_mut().for_each(|member| member.state = State::Silent);
    (cluster.silent, cluster.planner) = (vec![2], Planner::new(2));
    cluster.run(SECOND);
    cluster.finish(0..2);
    cluster.run(SECOND);
    assert!(cluster.plan.rows.iter().all(|row| row.is_sealed));
}

#[test]
fn the_last_gateway_that_stays_gets_every_shard_before_the_others_have_finished() {
    let mut cluster = Cluster::new(6);
    cluster.reports[..5].iter_mut().for_each(|report| report.is_leaving = true);
    cluster.run(SECOND);
    assert_eq!((cluster.load(5), cluster.fewest_copies()), (60, 3));
    assert_eq!(cluster.run(SECOND), 0);
}

#[test]
fn a_new_planner_takes_an_older_gateways_word_that_a_member_is_gone() {
    let mut cluster = Cluster::new(3);
    cluster.silent = vec![2];
    cluster.run(SECOND);
    cluster.planner = Planner::new(2);
    cluster.finish(0..2);
    cluster.reports[1].late = vec![id(2)];
    cluster.run(SECOND);
    assert!(cluster.plan.rows.iter().all(|row| !row.is_sealed), "by an older plan it is only late");
    cluster.reports[1].version = cluster.plan.version;
    cluster.run(SECOND);
    assert!(cluster.plan.rows.iter().all(|row| row.is_sealed));
}

/// Returns the most snapshots that one gateway takes while rooms wait, after the first of so many in three zones has died.
fn snapshots_after_a_death(count: u16) -> usize {
    let mut cluster = Cluster::new(count);
    let members =
        Vec::from_iter(cluster.plan.members.values().map(|it| Member { zone: it.id.number as u8 % 3, ..*it }));
    cluster.plan.apply(cluster.plan.version + 1, &Change { members, ..Change::default() });
    cluster.run(2 * SECOND);
    (cluster.silent, cluster.lag) = (vec![0], true);
    cluster.run(SECOND);
    let waits_for =
        |number| cluster.plan.rows.iter().filter(|row| row.names(id(0)) && row.recruit == Some(id(number))).count();
    let most = (1..count).map(waits_for).max().unwrap();
    cluster.lag = false;
    cluster.run(2 * SECOND);
    assert_eq!(cluster.load(3), 60, "the zones are spread again");
    most
}

#[test]
fn all_gateways_share_the_snapshots_that_rooms_wait_for() {
    assert!((1..=10).contains(&snapshots_after_a_death(6)));
}

/// With full histories those rooms wait for over the promised second.
#[test]
#[should_panic(expected = "one gateway takes 30")]
fn known_issue_among_four_gateways_one_takes_all_of_those_snapshots() {
    let most = snapshots_after_a_death(4);
    assert!(most <= 10, "one gateway takes {most}");
}
