//! What `moorline top` shows, as lines of text.

use super::Sample;
use moorline::Metric;

/// A gateway's last two readings.
pub struct Watched<'a> {
    pub address: &'a str,
    pub earlier: Option<&'a Sample>,
    pub latest: Result<&'a Sample, &'a anyhow::Error>,
}

#[derive(Clone, Copy)]
enum Kind {
    Count,
    Rate,
    Load,
    Delay,
}

/// Each column's title, metric and kind.
const COLUMNS: [(&str, &str, Kind); 8] = [
    ("PHONES", "connections", Kind::Count),
    ("LOAD", "load_permille", Kind::Load),
    ("DELAY", "queue_delay_microseconds", Kind::Delay),
    ("IN/s", "datagrams_received_total", Kind::Rate),
    ("OUT/s", "datagrams_sent_total", Kind::Rate),
    ("NEW/s", "handshakes_completed_total", Kind::Rate),
    ("FAIL/s", "handshake_failures_total", Kind::Rate),
    ("DROP/s", "datagrams_dropped_total", Kind::Rate),
];
const BAR_WIDTH: usize = 20;

impl Watched<'_> {
    fn read(&self, name: &str, kind: Kind) -> Option<f64> {
        let latest = self.latest.ok()?;
        Some(match kind {
            Kind::Rate => latest.rate(self.earlier, name),
            _ => latest.value(name),
        })
    }
}

/// At most `height` lines. When the gateways do not all fit, the dead and the busiest are shown.
pub fn draw(fleet: &[Watched<'_>], height: usize) -> Vec<String> {
    let width = fleet.iter().map(|gateway| gateway.address.len()).max().unwrap_or(0).max("all 400 of 400".len());
    let mut lines = vec![table_row("GATEWAY", width, COLUMNS.map(|(title, ..)| title.into()))];
    if fleet.len() > 1 {
        let up = fleet.iter().filter(|gateway| gateway.latest.is_ok()).count();
        lines.push(table_row(&format!("all {up} of {}", fleet.len()), width, cells(fleet)));
    }

    let room = (height.saturating_sub(lines.len()) / 3).saturating_mul(2).max(2);
    let mut shown: Vec<_> = fleet.iter().collect();
    if shown.len() > room {
        let urgency = |gateway: &Watched<'_>| gateway.read(Metric::LoadPermille.name(), Kind::Load).unwrap_or(f64::MAX);
        shown.sort_by(|one, other| urgency(other).total_cmp(&urgency(one)));
        shown.truncate(room - 1);
    }
    lines.extend(shown.iter().map(|&gateway| match gateway.latest {
        Ok(_) => table_row(gateway.address, width, cells(std::slice::from_ref(gateway))),
        Err(error) => format!("{:width$}  DOWN: {}", gateway.address, format!("{error:#}").escape_debug()),
    }));
    if shown.len() < fleet.len() {
        lines.push(format!("and {} more, none busier", fleet.len() - shown.len()));
    }

    if let [Watched { latest: Ok(sample), .. }] = fleet {
        lines.extend(["".into(), "WORKER  PHONES   DELAY    LOAD".into()]);
        lines.extend((0..).map_while(|partition| worker_row(sample, partition)));
    }
    lines.extend(cluster(fleet));
    lines.extend(events(fleet));
    lines.truncate(height);
    lines
}

fn table_row(name: &str, width: usize, cells: [String; COLUMNS.len()]) -> String {
    cells.iter().fold(format!("{name:width$}"), |row, cell| format!("{row} {cell:>6}"))
}

fn cells(gateways: &[Watched<'_>]) -> [String; COLUMNS.len()] {
    COLUMNS.map(|(_, name, kind)| show(combine(gateways, name, kind), kind))
}

fn combine(gateways: &[Watched<'_>], name: &str, kind: Kind) -> f64 {
    let values: Vec<_> = gateways.iter().filter_map(|gateway| gateway.read(name, kind)).collect();
    let sum = values.iter().fold(0.0, |sum, value| sum + value);
    match kind {
        Kind::Count | Kind::Rate => sum,
        Kind::Load => sum / values.len().max(1) as f64,
        Kind::Delay => values.into_iter().fold(0.0, f64::max),
    }
}

fn worker_row(sample: &Sample, partition: usize) -> Option<String> {
    let load = sample.of_partition(partition, Metric::LoadPermille)?;
    let bar = "#".repeat((load.min(1000.0) / 1000.0 * BAR_WIDTH as f64).round() as usize);
    Some(format!(
        "{partition:<6} {:>7} {:>7} {:>7}  [{bar:BAR_WIDTH$}]",
        show(sample.of_partition(partition, Metric::Connections)?, Kind::Count),
        show(sample.of_partition(partition, Metric::QueueDelayMicros)?, Kind::Delay),
        show(load, Kind::Load),
    ))
}

/// A blank line and a summary, if any of the gateways is set up for a cluster.
fn cluster(fleet: &[Watched<'_>]) -> Vec<String> {
    let clustered =
        Vec::from_iter(fleet.iter().filter_map(|it| it.latest.ok()).filter(|it| it.has("cluster_has_leader")));
    if clustered.is_empty() {
        return Vec::new();
    }
    let all = |name: &'static str| clustered.iter().map(move |sample| sample.value(name) as u64);
    let most = |name| all(name).max().unwrap_or(0);
    let lacking = |name| all(name).filter(|&value| value == 0).count();
    let sum = |metric: Metric| all(metric.name()).sum::<u64>();
    vec![
        String::new(),
        format!(
            "CLUSTER of {}: {} more silent, {} of these not admitted, {} links",
            most(Metric::ClusterMembers.name()),
            most("cluster_silent_members"),
            lacking(Metric::ClusterMembers.name()),
            sum(Metric::ClusterLinks),
        ),
        format!(
            "RAFT    {} of {} voters heard, {} of these with no leader",
            most("cluster_voters_heard"),
            most("cluster_voters"),
            lacking("cluster_has_leader"),
        ),
        format!(
            "SHARDS  {} short of three copies, {} waiting with none, {} group members lost",
            most("cluster_shards_short"),
            most("cluster_shards_stranded"),
            sum(Metric::ClusterMembersLost),
        ),
        format!(
            "MOVES   {} made, {} lost",
            sum(Metric::ClusterMovesAdopted),
            sum(Metric::ClusterMovesLost) + sum(Metric::ClusterMovesUnsettled),
        ),
    ]
}

/// The counters that are moving, after any that should never have moved.
fn events(fleet: &[Watched<'_>]) -> Vec<String> {
    let is_alarm = |metric: &Metric| matches!(metric, Metric::AuditRepairs | Metric::Panics);
    let is_in_table = |metric: &Metric| COLUMNS.iter().any(|(_, name, _)| *name == metric.name());
    let (alarms, others): (Vec<Metric>, _) = Metric::ALL.iter().copied().partition(is_alarm);
    let rows = alarms.iter().chain(others.iter().filter(|metric| !is_in_table(metric))).filter_map(|metric| {
        let (family, label) = metric.name().split_once("_total")?;
        let cause = label.split('"').nth(1).map(|cause| format!(": {cause}")).unwrap_or_default();
        let name = format!("{family}{cause}").replace('_', " ");
        let [rate, total] = [Kind::Rate, Kind::Count].map(|kind| combine(fleet, metric.name(), kind));
        let is_shown = rate > 0.0 || is_alarm(metric) && total > 0.0;
        is_shown.then(|| format!("{name:<36} {:>7} {:>7}", show(rate, Kind::Rate), show(total, Kind::Count)))
    });
    let mut lines: Vec<_> = rows.collect();
    if !lines.is_empty() {
        lines.splice(0..0, ["".into(), format!("{:<36} {:>7} {:>7}", "EVENT", "PER s", "TOTAL")]);
    }
    lines
}

/// In six characters or fewer.
fn show(value: f64, kind: Kind) -> String {
    match kind {
        Kind::Load => format!("{:.0}%", value / 10.0),
        Kind::Delay if value >= 1e6 => format!("{:.1}s", value / 1e6),
        Kind::Delay => format!("{:.*}ms", usize::from(value < 99_950.0), value / 1e3),
        Kind::Count | Kind::Rate => {
            let units = [(1e15, "P"), (1e12, "T"), (1e9, "G"), (1e6, "M"), (1e3, "k")];
            match units.into_iter().find(|(unit, _)| value >= 99_999.5 && value >= unit * 0.99995) {
                Some((unit, suffix)) => format!("{:.1}{suffix}", value / unit),
                None => format!("{value:.0}"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Instant;

    #[test]
    fn a_fleet_too_tall_for_the_screen_shows_its_dead_and_its_busiest() {
        let page = |load| format!("moorline_connections 50000\nmoorline_load_permille {load}\n");
        let samples: Vec<_> = (0..40).map(|index| Sample::parse(&page(index * 10), Instant::now()).unwrap()).collect();
        let addresses: Vec<_> = (0..40).map(|index| format!("gateway{index}:9100")).collect();
        let error = anyhow::anyhow!("refused \x1b[2J");
        let mut fleet: Vec<_> = (addresses.iter().zip(&samples))
            .map(|(address, sample)| Watched { address, earlier: None, latest: Ok(sample) })
            .collect();
        fleet[3].latest = Err(&error);

        let lines = draw(&fleet, 11);

        assert!(lines[1].starts_with("all 39 of 40") && lines[1].contains(" 1.9M "), "{lines:#?}");
        assert_eq!(lines[2], "gateway3:9100   DOWN: refused \\u{1b}[2J");
        assert!(lines[3].starts_with("gateway39:9100  50000    39%"), "{lines:#?}");
        assert_eq!(lines.last().unwrap(), "and 35 more, none busier");
    }
}
