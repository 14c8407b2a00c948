//! An endpoint's metrics in the Prometheus text format.

use moorline_core::{Endpoint, Histogram, Metric, Timing};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, prometheus_text::encode};
use prometheus_client::metrics::{MetricType, counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;

/// The gauges that are also given for each partition, as `moorline_partition_NAME{partition="0"}`.
const BY_PARTITION: [Metric; 3] = [Metric::Connections, Metric::LoadPermille, Metric::QueueDelayMicros];

type Labels = Vec<(&'static str, String)>;

/// Every [`Metric`] of `endpoint`, as a page for Prometheus to scrape.
///
/// Each is the sum over the partitions, except that load is their mean and queue delay their
/// largest. Those two and the number of connections also appear for each partition. Each [`Timing`] is a histogram.
pub fn prometheus(endpoint: &Endpoint) -> String {
    page(endpoint.partitions(), |partition, metric| endpoint.metrics(partition).get(metric), |it| endpoint.total(it))
        + &histograms(endpoint)
}

fn page(partitions: usize, read: impl Fn(usize, Metric) -> u64, total: impl Fn(Metric) -> u64) -> String {
    let mut registry = Registry::with_prefix("moorline");
    let overall = |metric| {
        let values = (0..partitions).map(|partition| read(partition, metric));
        match metric {
            Metric::LoadPermille => values.sum::<u64>() / partitions as u64,
            Metric::QueueDelayMicros => values.max().unwrap_or(0),
            _ => total(metric),
        }
    };
    for metrics in Metric::ALL.chunk_by(|&one, &other| family(one) == family(other)) {
        let series = metrics.iter().map(|&metric| (labels(metric), overall(metric)));
        register(&mut registry, family(metrics[0]), &help(metrics), series);
    }
    for metric in BY_PARTITION {
        let series = (0..partitions).map(|index| (vec![("partition", index.to_string())], read(index, metric)));
        register(&mut registry, &format!("partition_{}", metric.name()), metric.help(), series);
    }
    text(&registry)
}

fn text(registry: &Registry) -> String {
    let mut page = String::new();
    encode(&mut page, registry).expect("a string takes any text");
    page
}

fn histograms(endpoint: &Endpoint) -> String {
    let mut registry = Registry::with_prefix("moorline");
    for (timing, name, help) in [
        (Timing::RoundTrip, "round_trip_seconds", "Each connection's smoothed round trip, about every 10 s"),
        (Timing::QueueDelay, "queue_delay_seconds", "How long work waited for a worker, at each report of its load"),
        (Timing::Handshake, "handshake_seconds", "From the start of a handshake's work to its completion"),
    ] {
        let partitions = (0..endpoint.partitions()).map(|partition| endpoint.metrics(partition).histogram(timing));
        let mut total = Distribution::default();
        partitions.for_each(|histogram| total.add(histogram));
        registry.register(name, help, total);
    }
    text(&registry)
}

/// The partitions' histograms together, in seconds.
#[derive(Debug, Default)]
struct Distribution {
    sum: f64,
    buckets: Vec<(f64, u64)>,
}

impl Distribution {
    fn add(&mut self, histogram: &Histogram) {
        self.sum += histogram.sum() as f64 / 1e6;
        self.buckets.resize(histogram.buckets().count(), (0.0, 0));
        for (total, (bound, count)) in self.buckets.iter_mut().zip(histogram.buckets()) {
            *total = (bound.map_or(f64::MAX, |bound| bound as f64 / 1e6), total.1 + count);
        }
    }
}

impl EncodeMetric for Distribution {
    fn encode(&self, mut encoder: MetricEncoder<'_>) -> std::fmt::Result {
        let count = self.buckets.iter().map(|bucket| bucket.1).sum();
        encoder.encode_histogram::<NoLabelSet>(self.sum, count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

fn register(registry: &mut Registry, name: &str, help: &str, series: impl Iterator<Item = (Labels, u64)>) {
    // The registry adds the full stop, and a counter's suffix.
    let help = help.trim_end_matches('.');
    if let Some(name) = name.strip_suffix("_total") {
        let counters = Family::<Labels, Counter>::default();
        series.for_each(|(labels, value)| _ = counters.get_or_create(&labels).inc_by(value));
        registry.register(name, help, counters);
    } else {
        let gauges = Family::<Labels, Gauge>::default();
        series.for_each(|(labels, value)| _ = gauges.get_or_create(&labels).set(value as i64));
        registry.register(name, help, gauges);
    }
}

/// A metric's name without its label.
fn family(metric: Metric) -> &'static str {
    metric.name().split_once('{').map_or(metric.name(), |(family, _label)| family)
}

fn labels(metric: Metric) -> Labels {
    let label = metric.name().split_once('{').and_then(|(_family, label)| label.split_once('='));
    label.map(|(key, value)| (key, value.trim_matches(['"', '}']).into())).into_iter().collect()
}

/// A family has one help line, so it tells each label's meaning.
fn help(family: &[Metric]) -> String {
    let one = |&metric: &Metric| match labels(metric).first() {
        Some((_key, value)) => format!("{value}: {}", metric.help()),
        None => metric.help().into(),
    };
    family.iter().map(one).collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn counters_are_plain_totals_and_load_is_also_by_partition() {
        let page = page(2, |partition, _| [100, 24][partition], |_| 124);
        for line in [
            "moorline_key_updates_total 124",
            "moorline_handshake_failures_total{cause=\"alpn\"} 124",
            "moorline_load_permille 62",
            "moorline_queue_delay_microseconds 100",
            "moorline_partition_load_permille{partition=\"1\"} 24",
            "# TYPE moorline_handshake_failures_total counter",
            "# TYPE moorline_connections gauge",
        ] {
            assert!(page.lines().any(|found| found == line), "no {line} in {page}");
        }
    }

    #[test]
    fn no_family_or_series_appears_twice() {
        let page = page(2, |_, _| 0, |_| 0);
        let mut seen = HashSet::new();
        assert_eq!(page.lines().find(|line| !seen.insert(*line)), None);
    }
}
