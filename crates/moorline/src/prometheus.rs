//! An endpoint's metrics in the Prometheus text format.

use moorline_core::{Endpoint, Metric};

/// The gauges that are also given for each partition, as `moorline_partition_NAME{partition="0"}`.
const BY_PARTITION: [Metric; 3] = [Metric::Connections, Metric::LoadPermille, Metric::QueueDelayMicros];

/// Every [`Metric`] of `endpoint`, as a page for Prometheus to scrape.
///
/// Each is the sum over the partitions, except that load is their mean and queue delay their
/// largest. Those two and the number of connections also appear for each partition.
pub fn prometheus(endpoint: &Endpoint) -> String {
    page(endpoint.partitions(), |partition, metric| endpoint.metrics(partition).get(metric), |it| endpoint.total(it))
}

fn page(partitions: usize, read: impl Fn(usize, Metric) -> u64, total: impl Fn(Metric) -> u64) -> String {
    let mut page = String::new();
    for metrics in Metric::ALL.chunk_by(|&one, &other| family(one) == family(other)) {
        page += &preamble(family(metrics[0]), &help(metrics));
        for &metric in metrics {
            let values = (0..partitions).map(|partition| read(partition, metric));
            let value = match metric {
                Metric::LoadPermille => values.sum::<u64>() / partitions as u64,
                Metric::QueueDelayMicros => values.max().unwrap_or(0),
                _ => total(metric),
            };
            page += &format!("moorline_{} {value}\n", metric.name());
        }
    }
    for metric in BY_PARTITION {
        let name = format!("partition_{}", metric.name());
        page += &preamble(&name, metric.help());
        for partition in 0..partitions {
            page += &format!("moorline_{name}{{partition=\"{partition}\"}} {}\n", read(partition, metric));
        }
    }
    page
}

/// A metric's name without its label.
fn family(metric: Metric) -> &'static str {
    metric.name().split_once('{').map_or(metric.name(), |(family, _label)| family)
}

/// A family has one help line, so it tells each label's meaning.
fn help(family: &[Metric]) -> String {
    let one = |metric: &Metric| match metric.name().split('"').nth(1) {
        Some(label) => format!("{label}: {}", metric.help()),
        None => metric.help().into(),
    };
    family.iter().map(one).collect::<Vec<_>>().join(" ")
}

fn preamble(family: &str, help: &str) -> String {
    let kind = if family.ends_with("_total") { "counter" } else { "gauge" };
    format!("# HELP moorline_{family} {help}\n# TYPE moorline_{family} {kind}\n")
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
