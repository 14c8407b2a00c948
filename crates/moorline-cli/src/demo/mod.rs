//! `moorline demo`: the whole job in about 35 seconds, with no set-up.

mod promises;

use crate::fleet::Fleet;
use crate::fleet::counters::Counters;
use crate::output::print;
use crate::phones::conductor::{News, Outage};
use crate::phones::results::Record;
use crate::phones::results::stats::Second;
use crate::phones::session::{Tuning, describe};
use crate::phones::supervisor::Placement;
use crate::phones::workload::{Action, Event, Workload};
use crate::phones::world::World;
use anyhow::Result;
use moorline::Metric;
use std::num::NonZeroUsize;
use std::process::ExitCode;

const GATEWAYS: usize = 3;
const GATEWAY_FLAGS: [&str; 6] =
    ["--rotate-reset-key-every", "2s", "--update-keys-every-packets", "200", "--shuffle-per-s", "50"];

pub fn run() -> Result<ExitCode> {
    let workload = Workload::parse(include_str!("workload.toml"))?;
    let network = &workload.network;
    print(&format!(
        "Starting a cluster of {GATEWAYS} gateways as separate processes, and {} phones for each, over real UDP on loopback.\n\
         The phones' network loses {}% of packets, reorders and duplicates some, and has a {} ms round trip.\n\
         One gateway will be killed, another will leave, and all will be flooded with handshakes. Every byte is checked.\n\n",
        workload.phones,
        network.loss * 100.0,
        network.delay_ms * 2.0,
    ))?;
    let fleet = Fleet {
        gateways: GATEWAYS,
        workers: 2,
        flags: GATEWAY_FLAGS.map(Into::into).into(),
        placement: Placement::default(),
        tuning: Tuning { threads: NonZeroUsize::new(1), cluster: true, ..Tuning::default() },
    };
    let kill = Outage { gateway: 1, event: Event::outage(Action::Kill, 1.2, 1.0) };
    let leave = Outage { gateway: 2, event: Event::outage(Action::Leave, 8.2, 9.8) };
    let (results, counters) = fleet.play(workload, vec![kill, leave], show_progress)?;

    let workload = Workload::parse(include_str!("matches.toml"))?;
    print(&format!(
        "\nNow {} players for each gateway play matches by sessions that resume, and one gateway is killed.\n\n",
        workload.phones
    ))?;
    let kill = Outage { gateway: 0, event: Event::outage(Action::Kill, 1.5, workload.duration_s - 1.5) };
    let fleet = Fleet { tuning: Tuning { rooms: true, failover: true, ..fleet.tuning }, ..fleet };
    let (matches, _) = fleet.play(workload, vec![kill], show_progress)?;

    let lines = promises::of_transport(&results, &counters).into_iter().chain([promises::of_rooms(&matches)]);
    promises::print(&[results, matches], &Vec::from_iter(lines))
}

/// If the output fails, printing the verdict says so.
fn show_progress(news: News<'_>, world: &World, record: &Record, counters: &mut Counters) {
    _ = print(&(progress(news, world, record, counters) + "\n"));
}

fn progress(news: News<'_>, world: &World, record: &Record, counters: &mut Counters) -> String {
    if let Some(line) = describe(news, world, record) {
        return format!("     -- {line}");
    }
    let Some(index) = record.samples.len().checked_sub(2) else {
        return format!("{:-^16}{:-^38}{:-^52}\n", "", " in this second ", " so far ")
            + "time      phones  messages  p99 ms  handshakes  faults  rebinds  rotations  key updates   moves   resets";
    };
    let mut second = Second::default();
    for shard in &world.shards {
        shard.stats.lock().seconds().get(index).inspect(|part| second.add(part));
    }
    for gateway in 0..GATEWAYS {
        // One that is down keeps its last figures.
        _ = counters.refresh(gateway);
    }
    let [rebinds, rotations, updates, moves, resets] = [
        Metric::PathChanges,
        Metric::ResetKeyRotations,
        Metric::KeyUpdates,
        Metric::PartitionMoves,
        Metric::ResetsSent,
    ]
    .map(|metric| counters.total(metric));
    format!(
        "{:>2} s{:>12}{:>10}{:>8.1}{:>12}{:>8}{rebinds:>9}{rotations:>11}{updates:>13}{moves:>8}{resets:>9}",
        index + 1,
        world.in_service(),
        second.delay.count(),
        second.delay.quantile_ms(0.99),
        second.handshakes,
        second.faults,
    )
}
