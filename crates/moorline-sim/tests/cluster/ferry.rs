//! Phones that come through ferries.

use moorline_sim::{run_ferry, run_ferry_closes};
use rayon::prelude::*;

#[test]
fn a_fixed_set_of_seeds_keeps_every_rule_and_reaches_the_rare_events() {
    let reports: Vec<_> = (0..24).into_par_iter().map(run_ferry).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "replay with `moorline-sim --ferry --seed {seed}`");
    }
    let moves = ["another network", "another IP version", "from UDP to TCP", "from TCP to UDP"];
    for event in moves.into_iter().chain(["restored with a player's address", "a new path", "reload", "an evacuation"])
    {
        assert!(reports.iter().any(|report| report.reached.contains_key(event)), "no seed reached {event:?}");
    }
    assert_eq!(run_ferry(3), reports[3]);
}

#[test]
fn a_members_close_over_tcp_is_delivered_in_and_just_after_a_gateways_pause_or_cut() {
    let reports: Vec<_> = (0..24).into_par_iter().map(run_ferry_closes).collect();
    reports.iter().for_each(|report| assert_eq!(report.violation, None, "{}", report.trace));
    assert!(reports.iter().any(|report| report.reached.contains_key("a reset stream")), "no cut led to code 3");
}
