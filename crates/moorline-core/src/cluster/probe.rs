//! The datagrams that find a way round a cut. `detour` decides whom to probe.

use super::{Cluster, lock};
use crate::connection::Context;
use crate::driver::canonical;
use crate::keys::{DETOUR_OVERHEAD, LINK_OVERHEAD, PROBE_PREFIX, Signature};
use crate::wire::{DATAGRAM_SIZE_MIN, Reader};
use crate::{Ecn, Instant, Metric, Outbox};
use bytes::BufMut;

const KIND: u8 = 3;

/// Sealed, it is as long as a link's handshake needs on a detour.
pub(super) const PADDED_LEN: usize =
    DATAGRAM_SIZE_MIN + LINK_OVERHEAD + DETOUR_OVERHEAD - PROBE_PREFIX.len() - size_of::<Signature>();

/// Its echo comes back the way that it went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Probe {
    pub asker: u16,
    pub target: u16,
    pub via: Option<u16>,
    pub is_echo: bool,
    /// The asker's process, and its clock.
    pub process: u64,
    pub at: Instant,
}

impl Probe {
    /// Padded, so that it passes only where a link's datagrams do.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![KIND, self.is_echo.into()];
        [self.asker, self.target, self.via.unwrap_or(self.target)].into_iter().for_each(|number| out.put_u16(number));
        out.put_u64(self.process);
        out.put_u64(self.at.0);
        out.resize(PADDED_LEN, 0);
        out
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let from = &mut Reader::new(bytes.strip_prefix(&[KIND])?);
        let (is_echo, asker, target, via) = (from.u8()? != 0, from.u16()?, from.u16()?, from.u16()?);
        let via = Some(via).filter(|&via| via != target);
        Some(Self { asker, target, via, is_echo, process: from.u64()?, at: Instant(from.u64()?) })
    }
}

impl Cluster {
    pub(super) fn on_probe(&self, cx: &Context, now: Instant, probe: Probe, out: &mut Outbox) {
        let own = self.gateway();
        if probe.process == self.id().process {
            lock(&self.0.links).detours.on_echo(now, &probe);
        } else if probe.asker != own {
            self.send_probe(cx, Probe { is_echo: probe.is_echo || probe.target == own, ..probe }, out);
        }
    }

    pub(super) fn send_probe(&self, cx: &Context, probe: Probe, out: &mut Outbox) {
        let end = if probe.is_echo { probe.asker } else { probe.target };
        let next = probe.via.filter(|&via| via != self.gateway()).unwrap_or(end);
        let links = lock(&self.0.links);
        if let Some(address) = links.address_of(next).or_else(|| links.detours.relays.get(&next).copied()) {
            out.push(canonical(address).into(), Ecn::NotEct, &cx.keys.seal_probe(next, &probe.encode()));
            cx.metrics.count(Metric::ClusterProbesSent);
        }
    }
}
