//! Settings from anywhere in the range that `validate` accepts, its edges most of all.

use super::mix::Mix;
use crate::choice::pick;
use moorline_core::{EndpointConfig, TransportConfig};
use rand::Rng;
use rand::rngs::StdRng;
use std::ops::RangeInclusive;
use std::time::Duration;

const DAY_MS: u64 = 86_400_000;
const CODE_MAX: u64 = (1 << 62) - 1;

/// A setting's range, and how to set it.
type Setting<Config> = (RangeInclusive<u64>, fn(&mut Config, u64));

const TRANSPORT: &[Setting<TransportConfig>] = &[
    (1..=DAY_MS, |it, ms| it.idle_timeout = Duration::from_millis(ms)),
    (0..=DAY_MS, |it, ms| it.keep_alive = (ms > 0).then(|| Duration::from_millis(ms))),
    (1..=DAY_MS, |it, ms| it.handshake_timeout = Duration::from_millis(ms)),
    (1..=DAY_MS, |it, ms| it.close_timeout = Duration::from_millis(ms)),
    (3..=1000, |it, ms| it.max_ack_delay = Duration::from_millis(ms)),
    (0..=TransportConfig::STREAMS_MAX as u64, |it, count| it.bidirectional_streams = count as u32),
    (0..=TransportConfig::STREAMS_MAX as u64, |it, count| it.unidirectional_streams = count as u32),
    (1..=1 << 30, |it, bytes| it.stream_window = bytes as u32),
    (0..=1 << 30, |it, bytes| it.stream_window_max = bytes as u32),
    (1..=1 << 30, |it, bytes| it.connection_window = bytes as u32),
    (1..=1 << 30, |it, bytes| it.receive_limit = Some(bytes as u32)),
    (0..=u32::MAX as u64, |it, bytes| it.backlog_max = bytes as u32),
    (0..=CODE_MAX, |it, code| it.overflow_code = code),
    (0..=CODE_MAX, |it, code| it.dropped_code = code),
    (1..=u64::MAX, |it, packets| it.update_keys_every_packets = packets),
    (1200..=9000, |it, bytes| it.datagram_size_max = bytes as u16),
    (0..=1, |it, is_on| it.accept_datagrams = is_on == 1),
    (0..=1, |it, is_on| it.ecn = is_on == 1),
    (0..=1, |it, is_on| it.ack_frequency = is_on == 1),
    (0..=1, |it, is_on| it.use_preferred_address = is_on == 1),
];

const ENDPOINT: &[Setting<EndpointConfig>] = &[
    (1..=1 << 24, |it, count| it.connections_max = count as u32),
    (1..=u32::MAX as u64, |it, count| it.handshakes_max = count as u32),
    (1..=u64::MAX, |it, bytes| it.memory_budget = bytes),
    (1..=u64::MAX, |it, ms| it.rotate_reset_key_every = Duration::from_millis(ms)),
    (0..=u64::MAX, |it, ms| it.retired_secret_grace = Duration::from_millis(ms)),
    (0..=600_000, |it, ms| it.retired_secret_grace = Duration::from_millis(ms)),
    (1..=u64::MAX, |it, ms| it.audit_period = Duration::from_millis(ms)),
    (0..=1, |it, is_on| it.balance_load = is_on == 1),
];

/// An edge, or a value whose number of digits is as likely as any other.
fn draw(rng: &mut StdRng, range: &RangeInclusive<u64>) -> u64 {
    let (least, width) = (*range.start(), range.end() - range.start());
    let shift = rng.random_range(0..=width.ilog2());
    let between = rng.random_range(0..=width >> shift);
    least + pick(rng, &[0, width, between, between, between])
}

/// Changes one setting of the gateways, of the phones, or of both.
pub(super) fn apply_one(rng: &mut StdRng, mix: &mut Mix) {
    let index = rng.random_range(0..TRANSPORT.len() + ENDPOINT.len());
    let Some((range, set)) = TRANSPORT.get(index) else {
        let (range, set) = &ENDPOINT[index - TRANSPORT.len()];
        return set(&mut mix.config, draw(rng, range));
    };
    let (value, sides) = (draw(rng, range), pick(rng, &[0..1, 1..2, 0..2]));
    [&mut mix.phone_transport, &mut mix.config.transport][sides].iter_mut().for_each(|transport| set(transport, value));
}

/// Some pairs of settings are sound but take too long to play, such as a PING in every millisecond of a day.
pub(super) fn bound_the_work(mix: &mut Mix) {
    const TICKS_MAX: u32 = 10_000;
    const WINDOWS_MAX: usize = 150;
    let longest = mix.longest_timeout();
    mix.config.audit_period = mix.config.audit_period.max(longest / TICKS_MAX);
    if longest > Duration::from_secs(120) {
        mix.config.shuffle_per_s = 0;
    }
    for transport in [&mut mix.phone_transport, &mut mix.config.transport] {
        transport.receive_limit = transport.receive_limit.map(|limit| limit.max(transport.stream_window));
        transport.keep_alive = transport.keep_alive.map(|interval| interval.max(longest / TICKS_MAX));
        mix.habits.size_max =
            mix.habits.size_max.min(transport.stream_window.min(transport.connection_window) as usize * WINDOWS_MAX);
    }
}
