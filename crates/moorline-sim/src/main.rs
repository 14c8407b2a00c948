//! `moorline-sim`: runs seeds, and replays one with its trace.

// Outside the library, or every test of the core would link the rooms and all that they depend on.
mod resume;

use clap::{ArgGroup, Parser};
use moorline_sim::cluster::groups::Mode;
use moorline_sim::{
    Report, SENDS_ACCEPTED, SENDS_JUDGED, run_cluster, run_crowd, run_ferry, run_groups, run_knot, run_moves, run_room,
    run_seed,
};
use rayon::prelude::*;
use resume::{run_resume, run_resume_in_cluster};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Moorline's deterministic simulator. It exits with 1 if a promise is broken.
#[derive(Parser)]
#[command(group(ArgGroup::new("what").required(true)), group(ArgGroup::new("faults").requires("groups")))]
struct Arguments {
    /// Replays one seed and prints its trace
    #[arg(long, group = "what", value_name = "N")]
    seed: Option<u64>,
    /// Runs the seeds from A up to but not including B, on all cores
    #[arg(long, group = "what", value_name = "A..B", value_parser = parse_range)]
    seeds: Option<Range<u64>>,
    /// Plays crowds: hundreds of phones that overload one gateway. Each seed takes seconds
    #[arg(long)]
    crowd: bool,
    /// Plays rooms: one group whose members publish, stall and move
    #[arg(long, conflicts_with = "crowd")]
    room: bool,
    /// Plays clusters: gateways that are killed, paused and cut off, and the links between them
    #[arg(long, conflicts_with_all = ["crowd", "room"])]
    cluster: bool,
    /// Plays moves: phones whose connections keep changing gateway, in a cluster with faults
    #[arg(long, conflicts_with_all = ["crowd", "room", "cluster"])]
    moves: bool,
    /// Plays groups that span a cluster, whose members move while its gateways come and go
    #[arg(long, conflicts_with_all = ["crowd", "room", "cluster", "moves"])]
    groups: bool,
    /// Gives those groups exactly one kill, pause or cut, which may cost only its victim's members
    #[arg(long, group = "faults")]
    one_fault: bool,
    /// The same, while a gateway takes its rooms back or hands them over
    #[arg(long, group = "faults")]
    succession: bool,
    /// Gives those groups one pause or cut of several gateways, which may cost no phone a message
    #[arg(long, group = "faults")]
    split: bool,
    /// Takes one copy of a room away and kills another, amid faults of whoever takes their places
    #[arg(long, group = "faults")]
    orphans: bool,
    /// Has two of a room's copies fail at once, which may cost only their own members
    #[arg(long, group = "faults")]
    two_faults: bool,
    /// The same for one zone of three
    #[arg(long, group = "faults")]
    zone: bool,
    /// Plays ferries: phones whose UDP is blocked, on ordered links to a cluster
    #[arg(long, conflicts_with_all = ["crowd", "room", "cluster", "moves"])]
    ferry: bool,
    /// Plays knots: last calls in any order, to a peer that reads only once it can write or has an outcome
    #[arg(long, conflicts_with_all = ["crowd", "room", "cluster", "moves", "groups", "ferry"])]
    knots: bool,
    /// Plays sessions and rooms that resume, on a lone gateway, or with --cluster on a cluster
    #[arg(long, conflicts_with_all = ["crowd", "room", "moves", "groups", "ferry", "knots"])]
    resume: bool,
    /// Starts no more seeds once this many have failed
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    failures_max: u32,
}

/// Plays a seed, with or without a trace.
type Run = fn(u64, bool) -> Report;

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or_else(|| "expected two numbers with A below B, such as 0..1000".into())
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let mut out = io::stdout().lock();
    let run: Run = match arguments {
        Arguments { crowd: true, .. } => |seed, _| run_crowd(seed),
        Arguments { room: true, .. } => |seed, _| run_room(seed),
        Arguments { resume: true, cluster: true, .. } => run_resume_in_cluster,
        Arguments { resume: true, .. } => run_resume,
        Arguments { cluster: true, .. } => |seed, _| run_cluster(seed),
        Arguments { moves: true, .. } => |seed, _| run_moves(seed),
        Arguments { one_fault: true, .. } => |seed, _| run_groups(Mode::OneFault, seed),
        Arguments { succession: true, .. } => |seed, _| run_groups(Mode::Succession, seed),
        Arguments { split: true, .. } => |seed, _| run_groups(Mode::Split, seed),
        Arguments { orphans: true, .. } => |seed, _| run_groups(Mode::Orphans, seed),
        Arguments { two_faults: true, .. } => |seed, _| run_groups(Mode::TwoFaults, seed),
        Arguments { zone: true, .. } => |seed, _| run_groups(Mode::Zone, seed),
        Arguments { groups: true, .. } => |seed, _| run_groups(Mode::Mixed, seed),
        Arguments { ferry: true, .. } => |seed, _| run_ferry(seed),
        Arguments { knots: true, .. } => |seed, _| run_knot(seed),
        _ => run_seed,
    };
    let passed = match (arguments.seed, arguments.seeds) {
        (Some(seed), _) => replay(&mut out, run, seed),
        (None, seeds) => sweep(&mut out, run, seeds.unwrap_or_default(), arguments.failures_max as usize),
    };
    // The only error is a closed standard output, whose reader has seen enough.
    if passed.unwrap_or(false) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(out: &mut impl Write, run: Run, seed: u64) -> io::Result<bool> {
    let report = run(seed, true);
    out.write_all(report.trace.as_bytes())?;
    match &report.violation {
        Some(violation) => writeln!(out, "seed {seed} failed: {violation}")?,
        None => writeln!(out, "seed {seed} passed")?,
    }
    Ok(report.violation.is_none())
}

#[derive(Default)]
struct Tally {
    passed: u64,
    slowest: (Duration, u64),
    failures: BTreeMap<u64, moorline_sim::Violation>,
    /// For each event: the seeds that reached it, and the times in all.
    reached: BTreeMap<&'static str, (u64, u64)>,
}

fn sweep(out: &mut impl Write, run: Run, seeds: Range<u64>, failures_max: usize) -> io::Result<bool> {
    let (started, failed, tally) = (Instant::now(), AtomicUsize::new(0), Mutex::new(Tally::default()));
    // Seeds start in order, so the lowest that fails is always among those reported.
    seeds.take_while(|_| failed.load(Relaxed) < failures_max).par_bridge().for_each(|seed| {
        let began = Instant::now();
        let report = run(seed, false);
        let (took, mut tally) = (began.elapsed(), tally.lock().unwrap());
        tally.slowest = tally.slowest.max((took, seed));
        for (event, times) in report.reached {
            let counts = tally.reached.entry(event).or_default();
            *counts = (counts.0 + u64::from(times > 0), counts.1 + times);
        }
        match report.violation {
            Some(violation) => _ = tally.failures.insert(seed, violation),
            None => tally.passed += 1,
        }
        failed.store(tally.failures.len(), Relaxed);
    });
    let Tally { passed, slowest: (longest, slowest), failures, reached } = tally.into_inner().unwrap();
    writeln!(out, "{:>8} {:>12}  event", "seeds", "times")?;
    for (event, (seeds, times)) in &reached {
        writeln!(out, "{seeds:>8} {times:>12}  {event}")?;
    }
    if let [Some((_, accepted)), Some((_, judged))] = [SENDS_ACCEPTED, SENDS_JUDGED].map(|event| reached.get(event)) {
        writeln!(out, "P1's deadline was judged for {}% of {accepted} sends", 100 * judged / accepted)?;
    }
    for (seed, violation) in &failures {
        writeln!(out, "seed {seed} failed: {violation}")?;
    }
    let (failed, took) = (failures.len(), started.elapsed());
    writeln!(out, "{passed} passed and {failed} failed in {took:.1?}; the slowest, {slowest}, took {longest:.1?}")?;
    Ok(failures.is_empty())
}
