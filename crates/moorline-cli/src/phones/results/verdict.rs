//! Decides whether promises were kept, the delay budget was met, and the delays can be trusted.

use super::Record;
use super::accepting::{Gap, gaps};
use super::stats::{FAULTS, Group, Stats, Timings};
use crate::phones::clock::{Micros, NEVER, SECOND, to_secs};
use crate::phones::workload::{Action, Network};
use crate::phones::world::World;

/// Limits on p99 and p99.9, in milliseconds.
const DELAY_BUDGET: [f64; 2] = [10.0, 50.0];
/// Our own lag is part of every delay, so it may use only a fifth of the budget.
const SEND_LAG_LIMIT: [f64; 2] = [2.0, 10.0];
/// The share of packets that the phones' own sockets may lose.
const OWN_LOSS_LIMIT: f64 = 1e-4;
/// The share of datagrams that may stay away on a path that loses nothing. Some leave with their phones.
const DATAGRAM_LOSS_LIMIT: f64 = 0.01;
/// Accepting has stopped when this many handshakes begin and none succeeds for this long.
const ACCEPT_STOPPED: Gap = Gap { length: 2 * SECOND, attempts: 10 };

pub struct Verdict {
    pub broken: Vec<String>,
    /// Why the delays may be the phones' fault and not the gateway's.
    pub invalid: Vec<String>,
    pub within_budget: bool,
    /// Of all messages but downloads.
    pub delay: Timings,
    pub accept_gap: Micros,
    pub accepting_stopped: bool,
}

fn is_within(timings: &Timings, [p99, p999]: [f64; 2]) -> bool {
    timings.quantile_ms(0.99) <= p99 && timings.quantile_ms(0.999) <= p999
}

impl Verdict {
    pub fn new(world: &World, record: &Record, stats: &Stats) -> Self {
        let delay = stats.everybody().message_delay();
        let is_prompt = is_within(&delay, DELAY_BUDGET);

        let faults = FAULTS.iter().map(|&(group, name)| (name, stats.total(group))).chain([
            ("phones that were never judged", record.unjudged as u64),
            ("audit repairs in the phones", record.own_audit_repairs),
            ("panics in the phones", record.own_panics),
        ]);
        let mut broken: Vec<_> =
            faults.filter(|fault| fault.1 > 0).map(|(name, count)| format!("{name}: {count}")).collect();
        broken.extend(record.crash.clone());
        if record.take_overs.iter().any(|(_, span)| span.end == NEVER) {
            broken.push("a take-over did not end".into());
        }
        if record.leaves.iter().any(|span| span.end == NEVER) {
            broken.push("a gateway had not left 30 s after its SIGTERM".into());
        }
        if record.samples.iter().all(|sample| sample.in_service == 0) {
            broken.push("no phone was served".into());
        }

        if stats.datagrams_sent > 0 && stats.datagrams_lost() == stats.datagrams_sent {
            broken.push("no datagram came back".into());
        }

        let unloaded = accept_gap(world, stats, &[Action::Flood, Action::Surge], !is_prompt);
        let is_long = unloaded.length > ACCEPT_STOPPED.length + 2 * world.workload.round_trip();
        let accepting_stopped =
            is_long && unloaded.attempts >= ACCEPT_STOPPED.attempts && !world.setting.expect_outages;
        if accepting_stopped {
            broken.push(format!("accepting stopped for {:.1} s", to_secs(unloaded.length)));
        }

        let fell_behind = stats.of(Group::ExpectedEnd, "reader_fell_behind") > 0;
        let is_lossless = !world.workload.networks().any(Network::loses_packets) && world.workload.events.is_empty();
        let drops_datagrams =
            is_lossless && stats.datagrams_lost() as f64 > DATAGRAM_LOSS_LIMIT * stats.datagrams_sent as f64;
        Self {
            within_budget: is_prompt && !drops_datagrams && broken.is_empty() && !fell_behind && record.ramp_complete,
            accept_gap: accept_gap(world, stats, &[], false).length,
            invalid: own_failings(record, stats),
            accepting_stopped,
            broken,
            delay,
        }
    }
}

/// The longest gap of any gateway, outside its kills and pauses and the `excused` events. With `may_shed`, a gateway
/// that is visibly overloaded may refuse everybody.
fn accept_gap(world: &World, stats: &Stats, excused: &[Action], may_shed: bool) -> Gap {
    let by_gateway = |moments: &[(usize, Micros)]| {
        let mut lists = vec![Vec::new(); world.targets.len()];
        moments.iter().for_each(|&(gateway, at)| lists[gateway].push(at));
        lists
    };
    let (attempts, accepts) = (by_gateway(&stats.attempts), by_gateway(&stats.accepts));
    let events =
        world.workload.events.iter().filter(|event| excused.contains(&event.action) && !stats.window.is_empty());
    let gaps = world.targets.iter().enumerate().flat_map(|(gateway, target)| {
        let history = target.history.lock();
        let outages = history.kills.iter().chain(&history.pauses).cloned();
        let spans: Vec<_> = events.clone().map(|event| event.span(stats.window.start)).chain(outages).collect();
        let strain = stats.strains.get(gateway).filter(|_| may_shed);
        let is_shed = move |since: Micros, gap| {
            strain.is_some_and(|it| it.excuses(since.saturating_sub(stats.window.start), gap))
        };
        let gaps = gaps(&attempts[gateway], &accepts[gateway], &spans).into_iter();
        gaps.filter_map(move |(since, gap)| (!is_shed(since, gap)).then_some(gap))
    });
    // A long gap with hardly an attempt in it must not hide another gateway's real one.
    gaps.max_by_key(|gap| (gap.attempts >= ACCEPT_STOPPED.attempts, gap.length)).unwrap_or_default()
}

fn own_failings(record: &Record, stats: &Stats) -> Vec<String> {
    let mut failings = Vec::new();
    if !is_within(&stats.send_lag, SEND_LAG_LIMIT) {
        let [p99, p999] = SEND_LAG_LIMIT;
        failings.push(format!("the phones' own send lag passed {p99} ms at p99 or {p999} ms at p99.9"));
    }
    if let [first, .., last] = &record.samples[..] {
        let drops = last.own_drops - first.own_drops;
        if drops as f64 > OWN_LOSS_LIMIT * (last.packets_in - first.packets_in) as f64 {
            failings.push(format!("the phones' own sockets lost {drops} packets"));
        }
    }
    failings
}
