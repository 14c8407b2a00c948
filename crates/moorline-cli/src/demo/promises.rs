//! The demo's last lines: one for each promise, with the evidence.

use crate::fleet::counters::Counters;
use crate::phones::clock::{NEVER, to_secs};
use crate::phones::results::Results;
use crate::phones::results::stats::{FAULTS, Group};
use crate::phones::workload::Action;
use moorline::Metric;
use std::process::ExitCode;

pub struct PromiseReport {
    promise: &'static str,
    /// Whether the run met what the promise is about. Without that, having no faults shows nothing.
    was_tested: bool,
    faults: u64,
    evidence: String,
}

pub fn of_transport(results: &Results, counters: &Counters) -> [PromiseReport; 6] {
    let Results { world, stats, verdict, .. } = results;
    let [wrong, stalled, hung, closes, stream_resets, failed] = FAULTS.map(|(group, _)| stats.total(group));
    let [rotations, updates, moves, rebinds, repairs] = [
        Metric::ResetKeyRotations,
        Metric::KeyUpdates,
        Metric::PartitionMoves,
        Metric::PathChanges,
        Metric::AuditRepairs,
    ]
    .map(|metric| counters.total(metric));
    let (messages, bad) = (verdict.delay.count(), stats.total(Group::BadHandshake));
    let [reset, timed_out] =
        ["stateless_reset_after_kill", "idle_timeout_after_kill"].map(|cause| stats.of(Group::ExpectedEnd, cause));
    let [good, refused] = ["succeeded", "refused"].map(|outcome| stats.of(Group::Handshake, outcome));
    let floods = world.workload.events.iter().filter(|event| event.action == Action::Flood);
    let flooded = floods.flat_map(|flood| stats.seconds().iter().skip(flood.at_s as usize).take(flood.for_s as usize));
    let during_flood: u64 = flooded.map(|second| second.delay.count()).sum();
    let (moved, left) =
        (counters.total(Metric::ClusterMovesAdopted), results.record.leaves.iter().find(|it| it.end != NEVER));
    let left_s = left.map_or(f64::INFINITY, |span| to_secs(span.end - span.start));
    [
        PromiseReport {
            promise: "P1 bytes arrive in order, exactly once",
            was_tested: messages > 0,
            faults: wrong + stalled + stream_resets + repairs,
            evidence: format!("{messages} messages checked: {wrong} wrong, {stalled} stalled, {repairs} audit repairs"),
        },
        PromiseReport {
            promise: "P2 resets are genuine, nothing hangs",
            was_tested: reset > 0 && rotations > 0,
            faults: hung + closes,
            evidence: format!("the kill: {reset} reset, {timed_out} timed out, {hung} hung; {closes} other closes"),
        },
        PromiseReport {
            promise: "P3 changes of key or ID lose nothing",
            was_tested: updates > 0 && rebinds > 0 && moves > 0,
            faults: wrong + closes,
            evidence: format!("{updates} key updates, {rotations} rotations, {rebinds} rebinds, {moves} moves"),
        },
        PromiseReport {
            promise: "P4 a bad handshake harms only itself",
            was_tested: bad > 0 && good > 0,
            faults: failed + u64::from(verdict.accepting_stopped),
            evidence: format!("{bad} bad handshakes; {good} good ones succeeded, {failed} failed"),
        },
        PromiseReport {
            promise: "P5 a flood stalls no established stream",
            was_tested: during_flood > 0,
            faults: stalled,
            evidence: format!("{during_flood} messages delivered during it, {refused} incoming connections refused"),
        },
        PromiseReport {
            promise: "A gateway leaves, nobody is cut off",
            was_tested: left.is_some() && moved > 0,
            faults: closes + stream_resets,
            evidence: format!("gone in {left_s:.1} s, {closes} disconnected; {moved} moves between gateways in all"),
        },
    ]
}

/// A lost, repeated or misplaced message is wrong, and so are a gap and a fate other than `Confirmed`.
pub fn of_rooms(Results { stats, verdict, .. }: &Results) -> PromiseReport {
    let [wrong, stalled, ..] = FAULTS.map(|(group, _)| stats.total(group));
    let (messages, resumed) = (verdict.delay.count(), stats.of(Group::Activity, "rooms_resumed"));
    PromiseReport {
        promise: "A gateway is killed, no message is lost",
        was_tested: messages > 0 && resumed > 0,
        faults: FAULTS.iter().map(|&(group, _)| stats.total(group)).sum(),
        evidence: format!(
            "{resumed} players resumed; {messages} messages checked: {wrong} lost or wrong, {stalled} stalled"
        ),
    }
}

pub fn print(runs: &[Results], lines: &[PromiseReport]) -> anyhow::Result<ExitCode> {
    let mut text = String::from("\n");
    for results in runs {
        text.extend(results.stats.examples.values().map(|example| format!("fault: {example}\n")));
        text.extend(results.verdict.broken.iter().map(|broken| format!("broken: {broken}\n")));
    }
    for PromiseReport { promise, was_tested, faults, evidence } in lines {
        let verdict = match (faults, was_tested) {
            (1.., _) => "BROKEN",
            (0, false) => "UNTESTED",
            (0, true) => "kept",
        };
        text += &format!("{promise:<41}{verdict}  ({evidence})\n");
    }
    crate::output::print(&text)?;
    let is_whole = runs.iter().all(|results| results.verdict.broken.is_empty());
    Ok(if is_whole && lines.iter().all(|line| line.was_tested) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
