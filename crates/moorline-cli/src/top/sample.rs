//! One reading of a gateway's metrics page. It keeps numbers only, so no text from the network
//! reaches the terminal.

use moorline::Metric;
use std::collections::HashMap;
use std::time::Instant;

pub struct Sample {
    /// By series, without the `moorline_` prefix.
    values: HashMap<String, u64>,
    taken: Instant,
}

impl Sample {
    /// `None` if the page is not Moorline's.
    pub fn parse(page: &str, taken: Instant) -> Option<Self> {
        let series = page.lines().filter_map(|line| {
            let (name, value) = line.strip_prefix("moorline_")?.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        });
        let values: HashMap<_, _> = series.collect();
        values.contains_key(Metric::Connections.name()).then_some(Self { values, taken })
    }

    pub fn has(&self, series: &str) -> bool {
        self.values.contains_key(series)
    }

    /// One series, or the sum over a family's labels.
    pub fn value(&self, name: &str) -> f64 {
        let is_ours =
            |series: &str| series.strip_prefix(name).is_some_and(|rest| rest.is_empty() || rest.starts_with('{'));
        self.values.iter().filter(|(series, _)| is_ours(series)).fold(0.0, |sum, (_, &value)| sum + value as f64)
    }

    /// A counter's growth each second. One that fell belongs to a restarted gateway, and grew from 0.
    pub fn rate(&self, earlier: Option<&Self>, name: &str) -> f64 {
        let Some(earlier) = earlier else { return 0.0 };
        let (before, now) = (earlier.value(name), self.value(name));
        (if now < before { now } else { now - before }) / (self.taken - earlier.taken).as_secs_f64()
    }

    pub fn of_partition(&self, partition: usize, metric: Metric) -> Option<f64> {
        let series = format!("partition_{}{{partition=\"{partition}\"}}", metric.name());
        self.values.get(&series).map(|&value| value as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn rates_sum_a_familys_labels_and_survive_a_restart() {
        let start = Instant::now();
        let sample = |seconds, first: u64| {
            let page = format!(
                "moorline_connections 1\nmoorline_x_total{{cause=\"a\"}} {first}\n\
                 moorline_x_total{{cause=\"b\"}} 4\nmoorline_x_totality 99\n"
            );
            Sample::parse(&page, start + Duration::from_secs(seconds)).unwrap()
        };
        assert_eq!(sample(2, 30).rate(Some(&sample(0, 10)), "x_total"), 10.0);
        assert_eq!(sample(2, 2).rate(Some(&sample(0, 10)), "x_total"), 3.0);
        assert!(Sample::parse("<html>", start).is_none());
    }
}
