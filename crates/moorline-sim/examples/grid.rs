//! Runs a congestion controller over a grid of paths, alone and beside other flows.
//!
//! `cargo run --release -p moorline-sim --example grid -- clean loss-3 cubic-first`

use clap::{Parser, ValueEnum};
use moorline_core::CongestionControl;
use moorline_sim::grid::{self, Discipline, Flow, Path, Rate, quantile};
use moorline_sim::world::{MS, SECOND};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

/// Prints a row for each suite: its figure over all paths, the paths that miss their aim, loss, and tick delay.
#[derive(Parser)]
struct Arguments {
    /// The suites to run [default: all]
    suites: Vec<Suite>,
    /// Judge CUBIC in place of Keel
    #[arg(long)]
    cubic: bool,
    /// The bottleneck's rates
    #[arg(long, value_delimiter = ',', default_value = "1,4,20,100")]
    mbit: Vec<f64>,
    /// The round trips
    #[arg(long, value_delimiter = ',', default_value = "10,40,100,300")]
    rtt_ms: Vec<u64>,
    /// The buffers
    #[arg(long, value_delimiter = ',', default_value = "20,100,500,2000")]
    buffer_ms: Vec<u64>,
    /// Draw this many paths from between the least and the most of those lists, in place of their grid
    #[arg(long)]
    draw: Option<usize>,
    /// Changes every draw
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Play each path with this many seeds
    #[arg(long, default_value_t = 1)]
    runs: usize,
    /// Also print each run's figure, loss, and tick p50 and p99
    #[arg(long)]
    paths: bool,
}

impl Arguments {
    fn paths(&self) -> Vec<Path> {
        let Some(count) = self.draw else {
            let rows = self.mbit.iter().flat_map(|&mbit| self.rtt_ms.iter().map(move |&rtt| (mbit, rtt)));
            return rows
                .flat_map(|(mbit, rtt)| self.buffer_ms.iter().map(move |&it| Path::new(mbit, rtt, it)))
                .collect();
        };
        let mut rng = StdRng::seed_from_u64(self.seed);
        let mut draw = |list: &[f64]| {
            let [least, most] = [0.0, 1.0].map(|q| quantile(list.iter().copied(), q).ln());
            rng.random_range(least..=most).exp()
        };
        let [rtt_ms, buffer_ms] =
            [&self.rtt_ms, &self.buffer_ms].map(|it| Vec::from_iter(it.iter().map(|&ms| ms as f64)));
        (0..count).map(|_| Path::new(draw(&self.mbit), draw(&rtt_ms) as u64, draw(&buffer_ms) as u64)).collect()
    }
}

/// A lone flow's figure is its use of the link in 30 s. Beside CUBIC it is its share, and among its own kind Jain's
/// index, from 30 to 120 s.
#[derive(Clone, Copy, Debug, ValueEnum)]
enum Suite {
    Clean,
    Upload,
    #[value(name = "jitter-10")]
    Jitter10,
    #[value(name = "jitter-40")]
    Jitter40,
    Aggregation,
    Clumps,
    #[value(name = "loss-1")]
    Loss1,
    #[value(name = "loss-3")]
    Loss3,
    #[value(name = "loss-5")]
    Loss5,
    Bursts,
    LossAndJitter,
    Reordering,
    Policer,
    Steps,
    Fading,
    Detour,
    CubicLeaves,
    Cubic,
    CubicFirst,
    CubicLater,
    CubicJitter,
    CubicCodel,
    #[value(name = "own-2")]
    Own2,
    #[value(name = "own-4")]
    Own4,
    OwnClocks,
    OwnRtts,
}

struct Cell {
    figure: f64,
    misses: bool,
    loss: f64,
    ticks: [f64; 2],
}

impl Suite {
    fn trouble(self, path: Path) -> Path {
        match self {
            Self::Jitter10 | Self::CubicJitter => Path { jitter: 10 * MS, ..path },
            Self::Jitter40 => Path { jitter: 40 * MS, ..path },
            Self::Aggregation => Path { aggregation: 20 * MS, ..path },
            Self::Clumps => Path { aggregation: 50 * MS, loss: 0.01, ..path },
            Self::Loss1 => Path { loss: 0.01, ..path },
            Self::Loss3 => Path { loss: 0.03, ..path },
            Self::Loss5 => Path { loss: 0.05, ..path },
            Self::Bursts => Path { loss: 0.01, burst: 5.0, ..path },
            Self::LossAndJitter => Path { loss: 0.01, jitter: 10 * MS, ..path },
            Self::Reordering => Path { reordering: 0.02, ..path },
            Self::Policer => Path { discipline: Discipline::Policer, ..path },
            Self::CubicCodel => Path { discipline: Discipline::CoDel, ..path },
            Self::Steps => Path { rate: Rate::Steps(6 * SECOND), ..path },
            Self::Fading => Path { rate: Rate::Fading(200 * MS), ..path },
            Self::Detour => Path { detour: (10 * SECOND, 60 * MS), ..path },
            _ => path,
        }
    }

    fn flows(self, control: CongestionControl, path: &Path) -> Vec<Flow> {
        let ours = |start_s| Flow::new(control, start_s);
        let cubic = |start_s| Flow { has_ticks: false, ..Flow::new(CongestionControl::Cubic, start_s) };
        match self {
            Self::Upload => vec![Flow { is_upload: true, ..ours(1) }],
            Self::Cubic | Self::CubicJitter | Self::CubicCodel => vec![ours(1), cubic(1)],
            Self::CubicFirst => vec![cubic(1), ours(11)],
            Self::CubicLater => vec![ours(1), cubic(11)],
            Self::CubicLeaves => {
                let mut leaver = cubic(1);
                leaver.transfers[0].span.end = 30 * SECOND;
                vec![ours(1), leaver]
            }
            Self::Own2 => vec![ours(1), ours(11)],
            Self::Own4 => [1, 6, 11, 16].map(ours).into(),
            Self::OwnClocks => [(1, 0), (6, 50), (11, 17), (16, 33)]
                .map(|(start, ms)| Flow { clock_lag: ms * MS, ..ours(start) })
                .into(),
            Self::OwnRtts => vec![ours(1), Flow { extra_rtt: path.rtt, ..ours(11) }],
            _ => vec![ours(1)],
        }
    }

    fn run(self, control: CongestionControl, path: Path, seed: u64) -> Cell {
        let flows = self.flows(control, &path);
        let is_among_own = matches!(self, Self::Own2 | Self::Own4 | Self::OwnClocks | Self::OwnRtts);
        let is_alone = flows.len() == 1 || matches!(self, Self::CubicLeaves);
        let seconds = if flows.len() == 1 { 1..31 } else { 30..if is_alone { 60 } else { 120 } };
        let run = grid::run(self.trouble(path), &flows, seconds.end, seed);
        let judged = usize::from(matches!(self, Self::CubicFirst));
        let total: f64 = (0..flows.len()).map(|flow| run.share(flow, seconds.clone())).sum();
        let (figure, aim) = match is_alone {
            true => (total, 0.6..2.0),
            false if is_among_own => (run.fairness(seconds.clone()), 0.9..2.0),
            false => (run.share(judged, seconds.clone()) / total, 0.2..0.75),
        };
        let has_ended = run.outcomes.iter().any(|outcome| outcome.error.is_some());
        let ticks = [0.5, 0.99].map(|q| run.tick_ms(judged, seconds.clone(), q));
        Cell { figure, misses: has_ended || !aim.contains(&figure), loss: run.outcomes[judged].loss, ticks }
    }
}

fn main() {
    let arguments = Arguments::parse();
    let Arguments { ref suites, cubic, seed, runs, .. } = arguments;
    let control = if cubic { CongestionControl::Cubic } else { CongestionControl::Keel };
    let paths: Vec<_> = arguments.paths().into_iter().flat_map(|path| std::iter::repeat_n(path, runs)).collect();
    println!("suite           least  p10  med most  missed  loss % med most  over 3%  tick p50 med  p90  p99 med  p90");
    for &suite in if suites.is_empty() { Suite::value_variants() } else { suites } {
        let draws = |index: usize| seed << 16 | index as u64;
        let work = paths.par_iter().enumerate().with_max_len(1);
        let cells: Vec<_> = work.map(|(index, &path)| suite.run(control, path, draws(index))).collect();
        for (path, cells) in paths.iter().step_by(runs).zip(cells.chunks(runs)).filter(|_| arguments.paths) {
            print!("{:5.1} Mbit/s {:3} ms {:4} ms", path.mbit, path.rtt / MS, path.buffer / MS);
            for Cell { figure, misses, loss, ticks: [p50, p99] } in cells {
                print!(" | {figure:4.2}{} {:4.1}% {p50:4.0}/{p99:4.0}", if *misses { '!' } else { ' ' }, loss * 100.0);
            }
            println!();
        }
        let of = |value: fn(&Cell) -> f64, q| quantile(cells.iter().map(value), q);
        let [least, p10, median, most] = [0.0, 0.1, 0.5, 1.0].map(|q| of(|cell| cell.figure, q));
        let [loss, loss_most] = [0.5, 1.0].map(|q| of(|cell| cell.loss * 100.0, q));
        let [p50, p50_high] = [0.5, 0.9].map(|q| of(|cell| cell.ticks[0], q));
        let [p99, p99_high] = [0.5, 0.9].map(|q| of(|cell| cell.ticks[1], q));
        let missed = cells.iter().filter(|cell| cell.misses).count();
        let lossy = cells.iter().filter(|cell| cell.loss > 0.03).count();
        println!(
            "{:16} {least:4.2} {p10:4.2} {median:4.2} {most:4.2} {missed:7} {loss:11.1} {loss_most:4.1} {lossy:8} \
             {p50:13.0} {p50_high:4.0} {p99:8.0} {p99_high:4.0}",
            format!("{suite:?}"),
        );
    }
}
