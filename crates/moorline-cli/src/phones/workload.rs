//! The workload file: parsing, validation and scaling.

use crate::phones::check::room::MIN_MESSAGE;
use crate::phones::clock::{Micros, from_secs};
use anyhow::{Context, Result, ensure};
use moorline_core::bottleneck::Bottleneck;
use serde::{Deserialize, Deserializer};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::Path;

/// How long a reordered packet is held back.
pub const REORDERED_BY: std::ops::Range<Micros> = 5_000..25_000;

/// Fails, naming the key, unless each of a table's keys is from 0 to `$most`.
macro_rules! up_to {
    ($most:literal, $table:ident: $($key:ident),+) => {$(
        let name = concat!(stringify!($table), ".", stringify!($key));
        ensure!((0.0..=$most).contains(&$table.$key), "{name} must be within 0..={}", $most);
    )+};
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default = "one")]
    pub seed: u64,
    pub phones: usize,
    #[serde(default = "default_duration")]
    pub duration_s: f64,
    pub population: Vec<Population>,
    #[serde(default)]
    pub churn: Churn,
    #[serde(default)]
    pub network: Network,
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Population {
    #[serde(default = "default_name")]
    pub name: String,
    #[serde(default = "one")]
    pub share: f64,
    #[serde(default)]
    pub skew: f64,
    /// After loading, an entry with `count = n` appears `n` times.
    #[serde(default)]
    pub streams: Vec<StreamSpec>,
    #[serde(default = "yes")]
    pub reads: bool,
    /// In place of the workload's.
    pub network: Option<Network>,
}

impl Population {
    /// Whether its phones have a room, and a message or a tick at least once a second.
    pub fn plays_matches(&self) -> bool {
        let is_lively = |spec: &StreamSpec| spec.rate() >= 1.0 || spec.kind == Kind::Tick && spec.period_ms <= 1000;
        self.reads && self.streams.iter().any(|spec| spec.kind == Kind::Room) && self.streams.iter().any(is_lively)
    }
}

#[derive(Deserialize, Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Echo,
    Room,
    Tick,
    /// Not a stream: state that the gateway sends back, at a steady rate.
    Datagram,
    Download,
}

impl Kind {
    pub const ALL: [Self; 5] = [Self::Echo, Self::Room, Self::Tick, Self::Datagram, Self::Download];

    pub fn name(self) -> &'static str {
        ["echo", "room", "tick", "datagram", "download"][self as usize]
    }
}

#[derive(Deserialize, Clone)]
#[serde(deny_unknown_fields)]
pub struct StreamSpec {
    pub kind: Kind,
    #[serde(default)]
    pub hz: f64,
    #[serde(default = "default_bytes")]
    pub bytes: [u64; 2],
    #[serde(default = "one")]
    count: usize,
    #[serde(default = "default_room_size")]
    pub room_size: [u64; 2],
    pub speakers: Option<usize>,
    #[serde(default)]
    pub fresh: bool,
    #[serde(default = "default_period")]
    pub period_ms: u32,
    /// 0 means one download for each connection.
    #[serde(default)]
    pub every_s: f64,
}

impl StreamSpec {
    /// Whether one stream lasts as long as the connection, rather than one for each request.
    pub fn lasting(&self) -> bool {
        !self.fresh && !matches!(self.kind, Kind::Datagram | Kind::Download)
    }

    /// Requests or messages a second that the phone starts, before skew.
    pub fn rate(&self) -> f64 {
        match self.kind {
            Kind::Echo | Kind::Room | Kind::Datagram => self.hz,
            Kind::Download if self.every_s > 0.0 => 1.0 / self.every_s,
            Kind::Download | Kind::Tick => 0.0,
        }
    }

    fn validate(&self) -> Result<()> {
        let [lo, hi] = self.bytes;
        let (least, most) = match self.kind {
            Kind::Echo => (MIN_MESSAGE as u64, 1 << 24),
            Kind::Room => (MIN_MESSAGE as u64, u16::MAX.into()),
            Kind::Tick => (16, u16::MAX.into()),
            // What fits a packet on every path.
            Kind::Datagram => (MIN_MESSAGE as u64, 1156),
            Kind::Download => (1, 1 << 50),
        };
        ensure!(least <= lo && lo <= hi && hi <= most, "bytes must be ordered and within {least}..={most}");
        ensure!((0.0..=1e5).contains(&self.hz), "hz must be within 0..=100000");
        ensure!(self.every_s == 0.0 || self.every_s >= 1e-3, "every_s must be 0 or at least 0.001");
        ensure!(self.period_ms >= 1, "period_ms must be at least 1");
        ensure!(
            1 <= self.room_size[0] && self.room_size[0] <= self.room_size[1],
            "room_size must be ordered and at least 1"
        );
        ensure!(!self.fresh || self.kind == Kind::Echo, "only echo streams can be fresh");
        ensure!(self.count <= 1000, "count must be at most 1000");
        Ok(())
    }
}

#[derive(Deserialize, Default)]
#[serde(deny_unknown_fields, default)]
pub struct Churn {
    pub handshakes_per_s: f64,
    pub vanish_share: f64,
    pub resume_share: f64,
    pub bad_share: f64,
    pub rebinds_per_s: f64,
    pub key_updates_per_s: f64,
    pub room_leaves_per_s: f64,
}

#[derive(Deserialize, Default)]
#[serde(deny_unknown_fields, default)]
pub struct Network {
    pub loss: f64,
    pub burst: f64,
    pub reorder: f64,
    pub duplicate: f64,
    pub delay_ms: f64,
    pub jitter_ms: f64,
    /// The bottleneck's rates, in turn. Empty if there is none.
    #[serde(deserialize_with = "one_or_more")]
    pub rate_mbit: Vec<f64>,
    pub rate_every_ms: Option<f64>,
    pub buffer_ms: f64,
    pub phones_per_cell: Option<NonZeroUsize>,
}

fn one_or_more<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<f64>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "a number or a list of numbers")]
    enum Rates {
        One(f64),
        More(Vec<f64>),
    }
    Ok(match Rates::deserialize(deserializer)? {
        Rates::One(0.0) => Vec::new(),
        Rates::One(rate) => vec![rate],
        Rates::More(rates) => rates,
    })
}

impl Network {
    pub fn delay(&self) -> Micros {
        from_secs(self.delay_ms / 1e3)
    }

    /// Whether packets pass at once, in order, exactly once.
    pub fn is_perfect(&self) -> bool {
        self.loss + self.reorder + self.duplicate + self.delay_ms + self.jitter_ms == 0.0 && self.rate_mbit.is_empty()
    }

    pub fn loses_packets(&self) -> bool {
        self.loss > 0.0 || !self.rate_mbit.is_empty()
    }

    /// One direction of a cell. Each cell starts at another of the rates, and its buffer is sized by the highest.
    pub fn bottleneck(&self, cell: usize) -> Bottleneck {
        let span = from_secs(self.rate_every_ms.unwrap_or(1e3) / 1e3);
        let mut rates: Vec<_> = self.rate_mbit.iter().map(|mbit| (span, (mbit * 1e6 / 8.0) as u64)).collect();
        rates.rotate_left(cell % self.rate_mbit.len());
        let highest = rates.iter().map(|&(_, rate)| rate).max().unwrap_or(0);
        Bottleneck::varying(rates, (highest as f64 * self.buffer_ms / 1e3) as usize)
    }

    fn validate(&self) -> Result<()> {
        let network = self;
        up_to!(1.0, network: loss, reorder, duplicate);
        up_to!(1e7, network: burst, delay_ms, jitter_ms, buffer_ms);
        let rates = &self.rate_mbit;
        ensure!(rates.is_empty() == (self.buffer_ms == 0.0), "network.rate_mbit and network.buffer_ms go together");
        let is_in_range = rates.iter().all(|rate| (0.0..=1e6).contains(rate));
        let sends = rates.is_empty() || rates.iter().any(|&rate| rate >= 0.001);
        ensure!(is_in_range && sends, "network.rate_mbit must be within 0..=1000000, and at times 0.001 or more");
        ensure!(
            self.rate_every_ms.is_none_or(|ms| (1.0..=1e7).contains(&ms)),
            "network.rate_every_ms must be within 1..=10000000"
        );
        let is_shaped = self.rate_every_ms.is_some() || self.phones_per_cell.is_some();
        ensure!(
            !is_shaped || !rates.is_empty(),
            "network.rate_every_ms and network.phones_per_cell need network.rate_mbit"
        );
        Ok(())
    }

    /// The longest round trip of a packet that is neither lost nor reordered.
    pub fn round_trip(&self) -> Micros {
        2 * (self.delay() + self.jitter() + from_secs(self.buffer_ms / 1e3))
    }

    /// The most by which two crossings that lose nothing take longer than its delay.
    pub fn noise(&self) -> Micros {
        self.round_trip() - 2 * self.delay() + if self.reorder > 0.0 { 2 * REORDERED_BY.end } else { 0 }
    }

    pub fn jitter(&self) -> Micros {
        from_secs(self.jitter_ms / 1e3)
    }
}

#[derive(Deserialize, Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Pause,
    TakeOver,
    /// A gateway of a cluster gets SIGTERM, and must have exited by the end, when another starts.
    #[serde(skip)]
    Leave,
    Blackout,
    MassRebind,
    Flood,
    Surge,
}

#[derive(Deserialize, Clone)]
#[serde(deny_unknown_fields)]
pub struct Event {
    #[serde(default)]
    pub at_s: f64,
    #[serde(rename = "do")]
    pub action: Action,
    #[serde(default = "one")]
    pub for_s: f64,
    #[serde(default = "one")]
    pub share: f64,
    #[serde(default)]
    pub per_s: f64,
    #[serde(default)]
    pub bad_share: f64,
    #[serde(default = "one")]
    pub factor: f64,
    /// Those of the process that takes over, if not as many as before.
    pub workers: Option<NonZeroUsize>,
}

impl Event {
    /// A kill or a pause that is not in the file.
    pub fn outage(action: Action, at_s: f64, for_s: f64) -> Self {
        Self { at_s, action, for_s, share: 1.0, per_s: 0.0, bad_share: 0.0, factor: 1.0, workers: None }
    }

    /// When the event lasts, in a run whose measured period begins at `start`.
    pub fn span(&self, start: Micros) -> Range<Micros> {
        start + from_secs(self.at_s)..start + from_secs(self.at_s + self.for_s)
    }

    /// Whether the event acts on the gateway's process rather than on phones.
    pub fn is_outage(&self) -> bool {
        matches!(self.action, Action::Kill | Action::Pause | Action::TakeOver | Action::Leave)
    }
}

impl Workload {
    pub fn load(path: &Path) -> Result<Self> {
        let load = || Self::parse(&std::fs::read_to_string(path)?);
        load().with_context(|| format!("workload {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let mut workload: Self = toml::from_str(text)?;
        workload.validate()?;
        workload.events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let outages: Vec<_> = workload.events.iter().filter(|e| e.is_outage()).map(|e| e.span(0)).collect();
        ensure!(
            outages.windows(2).all(|pair| pair[0].end <= pair[1].start),
            "kills, pauses and take-overs must not overlap"
        );
        for population in &mut workload.population {
            let repeat = |spec: &StreamSpec| std::iter::repeat_n(spec.clone(), spec.count);
            population.streams = population.streams.iter().flat_map(repeat).collect();
            ensure!(population.streams.len() <= 1000, "a phone can have at most 1000 streams");
        }
        Ok(workload)
    }

    /// Its own, which visitors use, and those of its populations.
    pub fn networks(&self) -> impl Iterator<Item = &Network> {
        std::iter::once(&self.network).chain(self.population.iter().flat_map(|population| &population.network))
    }

    /// The longest of any of its networks.
    pub fn round_trip(&self) -> Micros {
        self.networks().map(Network::round_trip).max().unwrap_or(0)
    }

    /// Changes the number of phones, and the churn and flood rates in proportion.
    pub fn scale_to(&mut self, phones: usize) {
        let ratio = phones as f64 / self.phones as f64;
        self.phones = phones;
        self.churn.handshakes_per_s *= ratio;
        self.churn.rebinds_per_s *= ratio;
        self.churn.key_updates_per_s *= ratio;
        self.churn.room_leaves_per_s *= ratio;
        self.events.iter_mut().for_each(|event| event.per_s *= ratio);
    }

    pub fn validate(&self) -> Result<()> {
        let churn = &self.churn;
        ensure!((1..=4_000_000).contains(&self.phones), "phones must be within 1..=4000000");
        ensure!((0.1..=1e6).contains(&self.duration_s), "duration_s must be within 0.1..=1000000");
        let total: f64 = self.population.iter().map(|p| p.share).sum();
        ensure!((total - 1.0).abs() < 1e-3, "population shares sum to {total}, not 1");
        up_to!(1.0, churn: vanish_share, resume_share, bad_share);
        up_to!(1e7, churn: handshakes_per_s, rebinds_per_s, key_updates_per_s, room_leaves_per_s);
        self.network.validate()?;
        for population in &self.population {
            population
                .network
                .iter()
                .try_for_each(Network::validate)
                .with_context(|| format!("{:?}", population.name))?;
            up_to!(1.0, population: share);
            up_to!(4.0, population: skew);
            for spec in &population.streams {
                spec.validate().with_context(|| format!("{} stream of {:?}", spec.kind.name(), population.name))?;
            }
        }
        for event in &self.events {
            up_to!(1.0, event: share, bad_share);
            up_to!(1e7, event: at_s, for_s, per_s, factor);
            ensure!(event.workers.is_none() || event.action == Action::TakeOver, "event.workers is only for take_over");
        }
        ensure!(self.events.len() <= 1000, "at most 1000 events");
        Ok(())
    }
}

fn one<T: From<u8>>() -> T {
    1.into()
}

fn yes() -> bool {
    true
}

fn default_name() -> String {
    "unnamed".into()
}

fn default_duration() -> f64 {
    60.0
}

fn default_bytes() -> [u64; 2] {
    [64, 64]
}

fn default_room_size() -> [u64; 2] {
    [2, 8]
}

fn default_period() -> u32 {
    1000
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL: &str = "phones = 10\n[[population]]\nstreams = [{ kind = \"echo\", count = 3 }]\n";

    #[test]
    fn a_file_with_a_byte_order_mark_and_crlf_is_read() {
        let workload = Workload::parse(&format!("\u{feff}{}", SMALL.replace('\n', "\r\n"))).unwrap();
        assert_eq!(workload.population[0].streams.len(), 3);
    }

    #[test]
    fn errors_name_the_key() {
        for (table, key) in [
            ("[network]\nloss = 2", "network.loss"),
            ("[network]\nrate_mbit = 4", "network.buffer_ms"),
            ("[population.network]\nrate_mbit = [0]\nbuffer_ms = 1", "network.rate_mbit"),
            ("[churn]\nrebinds = 1", "rebinds"),
        ] {
            let error = Workload::parse(&format!("{SMALL}{table}")).err().unwrap();
            assert!(format!("{error:#}").contains(key), "{error}");
        }
    }
}
