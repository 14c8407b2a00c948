//! The result of a run as JSON.

use super::stats::{FAULTS, Group, PopulationStats, Second, Timings};
use super::{Results, Sample};
use crate::phones::clock::{MS, Micros, NEVER, SECOND, to_secs};
use crate::phones::supervisor::Usage;
use crate::phones::workload::Kind;
use serde_json::{Map, Value, json};
use std::ops::Range;

const EXAMPLES_MAX: usize = 12;

fn round(value: f64) -> f64 {
    (value * 1e4).round() / 1e4
}

fn percentiles<const DIGITS: u8>(timings: &Timings<DIGITS>) -> Value {
    let at = |quantile| timings.quantile_ms(quantile);
    json!({ "count": timings.count(), "p50": at(0.5), "p99": at(0.99), "p999": at(0.999), "max": at(1.0) })
}

fn delays(stats: &PopulationStats) -> Value {
    let kinds = Kind::ALL.map(|kind| (kind.name(), percentiles(&stats.delay[kind as usize])));
    [("all", percentiles(&stats.message_delay()))].into_iter().chain(kinds).collect()
}

fn longest_waits(stats: &PopulationStats) -> Value {
    let streams = Kind::ALL.into_iter().filter(|&kind| kind != Kind::Datagram);
    streams.map(|kind| (kind.name(), stats.longest_wait[kind as usize] / MS)).collect()
}

fn all_gateways(sample: &Sample) -> Usage {
    sample.gateways.iter().copied().sum()
}

/// The user and system cores that `which` processes used between two samples.
fn cores(from: &Sample, to: &Sample, which: impl Fn(&Sample) -> Usage) -> [f64; 2] {
    let (before, after) = (which(from), which(to));
    [after.user_s - before.user_s, after.system_s - before.system_s].map(|used| used / to_secs(to.at - from.at))
}

impl Results {
    pub fn summary(&self, name: &str) -> Value {
        let Self { world, record, stats, verdict } = self;
        let workload = world.workload;
        let rate = |count: u64| (count as f64 / workload.duration_s).round() as u64;
        let total = |field: fn(&Second) -> u64| rate(stats.seconds().iter().map(field).sum());
        let ends = record.samples.first().zip(record.samples.last());
        let gained = |field: fn(&Sample) -> u64| ends.map_or(0, |(first, last)| field(last) - field(first));
        let handshakes = |outcome| stats.of(Group::Handshake, outcome);
        let everybody = stats.everybody();
        let by_cause = FAULTS.iter().map(|&(group, name)| (name.to_owned(), self.causes(group)));
        let each_gateway = (0..record.before.gateways.len()).map(|index| self.cost(Some(index)));
        let handshake_figures = json!({
            "per_s": total(|second| second.handshakes),
            "time_ms": percentiles(&stats.handshake),
            "longest_gap_ms": verdict.accept_gap / MS,
            "started": handshakes("started"),
            "succeeded": handshakes("succeeded"),
            "resumed": handshakes("resumed"),
            "refused": handshakes("refused"),
            "timed_out": handshakes("timed_out"),
            "failed": stats.total(Group::FailedHandshake),
            "cut_off_by_event": handshakes("cut_off_by_event"),
            "bad": self.causes(Group::BadHandshake),
        });
        let generator = json!({
            "threads": world.shards.len(),
            "cores": ends.map(|(first, last)| round(cores(first, last, |sample| sample.own).iter().sum())),
            "rss": ends.map(|(_, last)| last.own.rss),
            "send_lag_ms": percentiles(&stats.send_lag),
            "socket_drops": gained(|sample| sample.own_drops),
        });
        let mut summary = json!({
            "workload": name,
            "phones": world.roles.len(),
            "gateway_count": world.targets.len().max(record.before.gateways.len()),
            "leaves_s": Vec::from_iter(record.leaves.iter().map(|it| (it.end != NEVER).then(|| round(to_secs(it.end - it.start))))),
            "duration_s": workload.duration_s,
            "valid": verdict.invalid.is_empty(),
            "promises_kept": verdict.broken.is_empty(),
            "within_budget": verdict.within_budget,
            "broken": verdict.broken,
            "invalid": verdict.invalid,
            "wrong": stats.total(Group::Wrong),
            "stalled": stats.total(Group::Stalled),
            "hung": stats.total(Group::Hung),
            "unexpected_closes": stats.total(Group::UnexpectedClose),
            "unexpected_stream_resets": stats.total(Group::UnexpectedReset),
            "by_cause": Map::from_iter(by_cause),
            "expected_ends": self.causes(Group::ExpectedEnd),
            "sent_per_s": total(|second| second.sent),
            "delivered_per_s": rate(verdict.delay.count()),
            "packets_to_gateway_per_s": rate(gained(|sample| sample.packets_out)),
            "packets_from_gateway_per_s": rate(gained(|sample| sample.packets_in)),
            "download_bytes_per_s": total(|second| second.download_bytes),
            "delay_ms": delays(&everybody),
            "late": {
                "over_rtt_plus_50ms": verdict.delay.count_above(workload.round_trip() + 50 * MS),
                "over_1s": verdict.delay.count_above(SECOND),
                "over_1s_on_a_clean_path": self.causes(Group::Late),
            },
            "tick_slip_ms": percentiles(&stats.tick_slip),
            "handshakes": handshake_figures,
            "activity": self.causes(Group::Activity),
            "ramp_s": round(to_secs(record.ramp)),
            "ramp_complete": record.ramp_complete,
            "drain_s": round(to_secs(record.drain)),
            "fewest_in_service": record.samples.iter().map(|sample| sample.in_service).min(),
            "kills": self.recoveries(),
            "failover": self.failover(),
            "gateway": self.cost(None),
            "gateways": each_gateway.collect::<Value>(),
            "generator": generator,
            "examples": Vec::from_iter(stats.examples.values().take(EXAMPLES_MAX)),
        });
        // One `json!` cannot take more keys.
        (summary["longest_wait_ms"], summary["populations"]) = (longest_waits(&everybody), self.populations());
        summary["take_overs"] = self.take_overs();
        if stats.datagrams_sent > 0 {
            summary["datagrams"] = json!({ "sent": stats.datagrams_sent, "lost": stats.datagrams_lost() });
        }
        summary
    }

    fn populations(&self) -> Value {
        let idle = PopulationStats::default();
        let figures = |(index, name): (usize, &str)| {
            let stats = self.stats.populations.get(index).unwrap_or(&idle);
            json!({
                "name": name,
                "phones": self.world.roles.iter().filter(|role| role.part.population_index == index).count(),
                "delay_ms": delays(stats),
                "longest_wait_ms": longest_waits(stats),
            })
        };
        let names = self.world.workload.population.iter().map(|population| &*population.name);
        names.chain(self.world.setting.tcp_share.map(|_| "on TCP")).enumerate().map(figures).collect()
    }

    fn causes(&self, group: Group) -> Value {
        self.stats.causes(group).collect()
    }

    /// What one of the gateways that were started here used, or all of them together.
    fn cost(&self, gateway: Option<usize>) -> Option<Value> {
        let [first, .., last] = &self.record.samples[..] else { return None };
        first.gateways.first()?;
        let which = |sample: &Sample| gateway.map_or_else(|| all_gateways(sample), |index| sample.gateways[index]);
        let [user, system] = cores(first, last, which);
        let (before, with_phones) = (which(&self.record.before).rss, which(first).rss);
        let mut cost = json!({
            "cores": round(user + system),
            "user_cores": round(user),
            "system_cores": round(system),
            "rss_before": before,
            "rss_with_phones": with_phones,
            "rss_at_end": which(last).rss,
            "rss_peak": which(last).rss_peak,
        });
        if let Some(index) = gateway {
            cost["address"] =
                self.world.setting.balanced.as_ref().unwrap_or(&self.world.setting.gateways)[index].to_string().into();
        } else {
            let used_us = (user + system) * (last.at - first.at) as f64;
            cost["us_per_delivered"] = round(used_us / self.verdict.delay.count() as f64).into();
            cost["bytes_per_phone"] = (with_phones.saturating_sub(before) / first.in_service.max(1) as u64).into();
        }
        Some(cost)
    }

    /// A match that is still apart counts as over 3 s, but has no time.
    fn failover(&self) -> Option<Value> {
        let matches = self.world.matches.as_ref()?.lock();
        let (apart, still_apart) = (&matches.apart, matches.still_apart());
        let (parted, quick) = (apart.count() + still_apart, apart.count() - apart.count_above(3 * SECOND));
        Some(json!({
            "matches": {
                "parted": parted,
                "still_apart": still_apart,
                "together_within_3_s": (parted > 0).then(|| round(quick as f64 / parted as f64)),
            },
            "apart_ms": percentiles(apart),
            "senders_back_ms": percentiles(&matches.senders_back),
            "rooms_back_ms": percentiles(&matches.rooms_back),
            "phones": self.causes(Group::Failover),
        }))
    }

    /// For each kill, how long after the restart its gateway's phones were back in service.
    fn recoveries(&self) -> Vec<Value> {
        let mut recoveries = Vec::new();
        for (gateway, target) in self.world.targets.iter().enumerate().filter(|_| !self.world.setting.failover) {
            for (index, kill) in target.history.lock().kills.iter().enumerate() {
                let returns = self.stats.returns.iter().filter(|back| (back.gateway, back.kill) == (gateway, index));
                let percentile = |mut waits: Vec<Micros>, percent: usize| {
                    waits.sort_unstable();
                    waits.get((self.world.workload.phones * percent).div_ceil(100) - 1).map(|&at| round(to_secs(at)))
                };
                let back =
                    |percent| percentile(returns.clone().map(|it| it.at.saturating_sub(kill.end)).collect(), percent);
                let since_first_packet = returns.clone().map(|it| it.at.saturating_sub(it.first_send)).collect();
                recoveries.push(json!({
                    "gateway": gateway,
                    "at_s": round(to_secs(kill.start - self.stats.window.start)),
                    "back_50_s": back(50),
                    "back_99_s": back(99),
                    "back_100_s": back(100),
                    "since_first_packet_99_s": percentile(since_first_packet, 99),
                }));
            }
        }
        recoveries
    }

    /// For each take-over, the worst of the whole seconds from the new process's start until 2 s after the old one's end.
    fn take_overs(&self) -> Value {
        let since_start = |at: Micros| at.saturating_sub(self.stats.window.start);
        let figures = |(gateway, span): &(usize, Range<Micros>)| {
            let [first, last] = [span.start, span.end].map(|at| (since_start(at) / SECOND) as usize);
            let mut worst = Second::default();
            self.stats.seconds().iter().take(last + 3).skip(first).for_each(|second| worst.add(second));
            json!({
                "gateway": gateway,
                "at_s": round(to_secs(since_start(span.start))),
                "took_s": (span.end != NEVER).then(|| round(to_secs(span.end - span.start))),
                "worst_delay_ms": worst.delay.quantile_ms(1.0),
                "worst_tick_slip_ms": worst.worst_tick_slip as f64 / 1e3,
                "worst_handshake_ms": worst.worst_handshake as f64 / 1e3,
                "own_worst_lag_ms": worst.worst_lag as f64 / 1e3,
            })
        };
        self.record.take_overs.iter().map(figures).collect()
    }

    pub fn timeline(&self) -> Value {
        let idle = Second::default();
        let row = |(index, [from, to]): (usize, &[Sample; 2])| {
            let second = self.stats.seconds().get(index).unwrap_or(&idle);
            let is_supervised = !to.gateways.is_empty();
            json!({
                "second": index,
                "in_service": to.in_service,
                "sent": second.sent,
                "delivered": second.delay.count(),
                "delay_ms": percentiles(&second.delay),
                "packets_to_gateway": to.packets_out - from.packets_out,
                "packets_from_gateway": to.packets_in - from.packets_in,
                "download_bytes": second.download_bytes,
                "handshakes": second.handshakes,
                "faults": second.faults,
                "gateway_cores": is_supervised.then(|| round(cores(from, to, all_gateways).iter().sum())),
                "gateway_rss": is_supervised.then(|| all_gateways(to).rss),
                "generator_worst_lag_ms": second.worst_lag as f64 / 1e3,
                "generator_socket_drops": to.own_drops - from.own_drops,
            })
        };
        self.record.samples.array_windows().enumerate().map(row).collect()
    }
}
