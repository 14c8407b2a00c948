//! Everything that goes wrong in a run, and its undoing.

use super::fleet::Disk;
use super::mix::STOCK_SOCKET_BYTES;
use super::weather::Storm;
use super::{Run, Step};
use crate::check::{DRAIN_CODE, End, HostEvent, Intent, Observation};
use crate::choice::pick;
use crate::world::{DATAGRAM_OVERHEAD, Datagram, Host, HostId, MS, SECOND};
use moorline_core::{Metric, Micros, Side};
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore};
use std::time::Duration;

/// How long after an overload all must be as it was before.
pub(super) const RECOVERY: Micros = 2 * SECOND;

pub(super) const NOISE_SOURCE: ([u8; 4], u16) = ([100, 255, 0, 1], 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Storm,
    /// The next one or two datagrams of one end are lost, with no other loss to cover for them.
    SingleLoss,
    /// A cut path, or a socket that fails every send.
    Outage,
    MtuChange,
    NatRebinding,
    NetworkChange,
    /// A long outage, in which the phone tries one network after another.
    Tunnel,
    Replay,
    ForgedReset,
    StaleHints,
    BadHandshake,
    Flood,
    /// A stranger connects, issues an ID whose reset token is all zeros, and stays.
    Squatter,
    PanickingTap,
    /// A gateway's CPU becomes far too slow.
    Overload,
    Pause,
    WallClockStep,
    KeyringRoll,
    GatewayRestart,
    PhoneRestart,
    Drain,
    ShutDown,
}

impl Fault {
    pub const WEIGHTED: &[(Self, usize)] = &[
        (Self::Storm, 8),
        (Self::SingleLoss, 10),
        (Self::Outage, 3),
        (Self::MtuChange, 2),
        (Self::NatRebinding, 4),
        (Self::NetworkChange, 2),
        (Self::Replay, 3),
        (Self::ForgedReset, 3),
        (Self::StaleHints, 1),
        (Self::BadHandshake, 4),
        (Self::Flood, 2),
        (Self::Overload, 2),
        (Self::Pause, 2),
        (Self::WallClockStep, 1),
        (Self::KeyringRoll, 4),
        (Self::GatewayRestart, 2),
        (Self::PhoneRestart, 1),
        (Self::Drain, 1),
        (Self::ShutDown, 1),
    ];
}

impl Run {
    pub(super) fn inflict(&mut self, fault: Fault) {
        self.recorder.remark(format_args!("fault: {fault:?}"));
        let span = pick(&mut self.rng, &[20 * MS, 300 * MS, 300 * MS, 2 * SECOND, 12 * SECOND]);
        self.faults_end = self.faults_end.max(self.world.now() + span + SECOND);
        let (Some(gateway), Some(phone)) = (self.random_host(true), self.random_host(false)) else { return };
        let either = pick(&mut self.rng, &[gateway, phone]);
        match fault {
            Fault::Storm => self.weather.borrow_mut().storm = Storm::draw(&mut self.rng, self.world.now() + span),
            Fault::NetworkChange => self.change_network(phone),
            Fault::Tunnel => self.enter_tunnel(phone),
            Fault::Replay => self.replay(),
            Fault::StaleHints if !self.process(gateway).is_paused => self.reset_from_hints(gateway),
            Fault::BadHandshake => {
                self.dial_badly();
                if self.rng.random_bool(0.3) {
                    self.schedule(span.min(300 * MS), Step::Dial(Intent::Good));
                }
            }
            Fault::Squatter => self.add_squatter(gateway),
            Fault::PanickingTap => self.provoke_tap(gateway),
            Fault::Flood => self.flood(),
            Fault::Overload => {
                self.world[gateway].slowdown = pick(&mut self.rng, &[30, 100, 300]);
                self.note_host(gateway, HostEvent::Overloaded(true));
                if self.world[gateway].slowdown == 300 {
                    self.swamp(gateway, span.min(SECOND));
                }
                self.schedule(span, Step::RestoreCpu(gateway));
                self.strain(gateway, span + RECOVERY);
            }
            Fault::Pause => {
                self.process(either).is_paused = true;
                self.note_host(either, HostEvent::Down);
                self.note_host(either, HostEvent::Paused(true));
                self.world[either].paused = true;
                self.schedule(span, Step::Resume(either));
            }
            Fault::WallClockStep => {
                self.note_host(gateway, HostEvent::WallClockStepped);
                let error_s = pick(&mut self.rng, &[-86_400, -3600, 0, 60, 86_400]);
                self.world[gateway].unix_origin_s = Host::UNIX_ORIGIN_S.saturating_add_signed(error_s);
            }
            Fault::KeyringRoll => self.roll_keyring(),
            Fault::GatewayRestart => {
                let disk = pick(&mut self.rng, &[Disk::Current, Disk::Current, Disk::Current, Disk::Old, Disk::Empty]);
                self.kill(gateway);
                self.schedule(span.min(SECOND), Step::Restart(gateway, disk));
                self.schedule(span.min(SECOND) + MS, Step::Dial(Intent::Good));
            }
            Fault::PhoneRestart => self.restart(phone, Disk::Empty),
            Fault::Drain if !self.process(gateway).is_draining && !self.process(gateway).is_dead => {
                self.process(gateway).is_draining = true;
                self.note_host(gateway, HostEvent::Strained(true));
                self.note_host(gateway, HostEvent::Draining(span));
                self.world.endpoint(gateway).drain(5, Duration::from_micros(span), DRAIN_CODE);
                self.schedule(span + SECOND, Step::Restart(gateway, Disk::Current));
            }
            Fault::ShutDown if !self.process(gateway).is_dead => {
                self.process(gateway).is_shut_down = true;
                self.note_host(gateway, HostEvent::ShuttingDown);
                self.world.endpoint(gateway).shut_down();
                self.schedule(span.min(SECOND), Step::Restart(gateway, Disk::Current));
            }
            Fault::StaleHints | Fault::Drain | Fault::ShutDown => {}
            Fault::SingleLoss | Fault::Outage | Fault::MtuChange | Fault::NatRebinding | Fault::ForgedReset => {
                let dials = self.weather.borrow().links.len() as u16;
                if dials > 0 {
                    let (dial, side) =
                        (self.rng.random_range(1..=dials), pick(&mut self.rng, &[Side::Client, Side::Server]));
                    self.inflict_on_path(fault, End { dial, side }, span);
                }
            }
        }
    }

    fn inflict_on_path(&mut self, fault: Fault, end: End, span: Micros) {
        let mut weather = self.weather.borrow_mut();
        let (link, until) = (weather.link(end.dial), self.world.now() + span);
        match fault {
            Fault::SingleLoss => link.doomed[end.side as usize] += self.rng.random_range(1..=2),
            Fault::Outage if self.rng.random() => weather.cut(end.dial, &[Side::Client, Side::Server], until),
            Fault::Outage => weather.cut(end.dial, &[end.side], until),
            Fault::MtuChange => {
                link.datagram_size_max = pick(&mut self.rng, &[1200, 1250, 1400, 1472]);
                if self.extra.random_bool(0.2) {
                    link.datagram_size_max = pick(&mut self.extra, &[600, 1150]);
                    self.recorder.note(Observation::Unfit { dial: end.dial });
                }
            }
            Fault::NatRebinding => {
                link.nat_port_changes += 1;
                link.nat_address_changes += u8::from(self.rng.random::<bool>());
                self.recorder.note(Observation::Rebound { dial: end.dial });
            }
            _ => {
                let Some((Datagram { from, to, .. }, _)) = link.latest else { return };
                let (from, to) = if end.side == Side::Server { (from, to) } else { (to, from) };
                for token in self.recorder.with_checker(|checker| checker.false_tokens(end)).iter().rev().take(12) {
                    let mut bytes = vec![0; self.rng.random_range(5..60)];
                    self.rng.fill_bytes(&mut bytes);
                    bytes[0] = bytes[0] & 0x3f | 0x40;
                    bytes.extend(token.0);
                    self.world.inject(0, Datagram::new(from, to, bytes));
                    self.recorder.reach("forged reset");
                }
            }
        }
    }

    /// The system gives a phone another address, and its application calls `rebind` or `network_changed`. Its
    /// connections then share one address, which can name only one dial.
    pub(super) fn change_network(&mut self, phone: HostId) {
        if let [dial] = self.process(phone).dials[..] {
            self.recorder.remark(format_args!("{phone:?}: changes network"));
            self.recorder.note(Observation::Rebound { dial });
            self.note_host(phone, HostEvent::ToldOfNetwork);
            let (now, host) = (self.world.now(), &mut self.world[phone]);
            host.address.set_ip(phone.ip(dial, self.rng.random()));
            if self.mix.has_real_phones && self.extra.random_bool(0.7) {
                host.rebind(now)
            } else {
                host.endpoint.network_changed()
            }
        }
    }

    fn enter_tunnel(&mut self, phone: HostId) {
        let dials = self.process(phone).dials.clone();
        let Some(&dial) = dials.choose(&mut self.extra) else { return };
        // A connection that is bound to an address is told of the next one, and cannot go back.
        let change = if self.mix.has_real_phones { Step::ChangeNetwork(phone) } else { Step::Migrate(dial) };
        self.weather.borrow_mut().link(dial).loses_old_address |= !self.mix.has_real_phones;
        // A phone that is still there in the second half of its idle timeout has few IDs and little time left.
        let idle = self.mix.phone_transport.idle_timeout.as_micros().clamp(4_000_000, 30_000_000) as Micros;
        let lengths = pick(&mut self.extra, &[3 * SECOND..25 * SECOND, idle * 6 / 10..idle * 8 / 10]);
        let (now, length) = (self.world.now(), self.extra.random_range(lengths));
        self.weather.borrow_mut().cut(dial, &[Side::Client, Side::Server], now + length);
        self.faults_end = self.faults_end.max(now + length);
        let first = self.extra.random_range(0..length);
        for _ in 0..self.extra.random_range(0..16) {
            let delay = self.extra.random_range(first..length);
            self.schedule(delay, change);
        }
    }

    /// Sends each of a gateway's workers more noise than it can read, so that stock sockets overflow.
    fn swamp(&mut self, gateway: HostId, span: Micros) {
        const NOISE_LEN: usize = 40;
        let host = &mut self.world[gateway];
        host.socket_capacity = host.socket_capacity.min(STOCK_SOCKET_BYTES);
        let gap = host.costs.receive_ns * host.slowdown / 1000 / 2 / self.mix.partitions as u64;
        let read_us = host.costs.receive_ns * host.slowdown / 1000;
        let time_to_empty = read_us * (host.socket_capacity / (NOISE_LEN + DATAGRAM_OVERHEAD)) as u64;
        self.note_host(gateway, HostEvent::Swamped(span + time_to_empty));
        for delay in (0..span).step_by(gap as usize) {
            let mut bytes = vec![0; NOISE_LEN];
            self.extra.fill_bytes(&mut bytes);
            bytes[0] = 0x40;
            self.world.inject(delay, Datagram::new(NOISE_SOURCE.into(), gateway.address(), bytes));
        }
    }

    /// Delivers old datagrams again, resets among them.
    fn replay(&mut self) {
        for datagram in self.weather.borrow().captured.choose_multiple(&mut self.rng, 6) {
            // Late enough that the original has arrived, unless it was harmed.
            self.world.inject(600 * MS, datagram.clone());
        }
    }

    /// Gives a gateway reason to turn incoming connections away, for `span`.
    pub(super) fn strain(&mut self, gateway: HostId, span: Micros) {
        self.note_host(gateway, HostEvent::Strained(true));
        self.schedule(span, Step::EndStrain(gateway));
    }

    pub(super) fn end_strain(&mut self, gateway: HostId) {
        let is_last = !self.timeline.values().any(|step| matches!(step, Step::EndStrain(other) if *other == gateway));
        if is_last {
            self.note_host(gateway, HostEvent::Overloaded(false));
            if !self.process(gateway).is_draining {
                self.note_host(gateway, HostEvent::Strained(false));
            }
        }
    }

    pub(super) fn resume(&mut self, host: HostId) {
        if std::mem::take(&mut self.process(host).is_paused) {
            let (held, budget) =
                (self.world[host].count(Metric::HeldBytes), self.world.endpoint(host).config().memory_budget);
            self.recorder.report(self.recorder.with_checker(|checker| checker.judge_queues(host, held, budget)));
            self.note_host(host, HostEvent::Paused(false));
            self.world[host].paused = false;
            self.announce_if_up(host);
        }
    }
}
