//! The path of one dial: its delay, its bottlenecks, its NAT, and what it is about to lose.

use crate::addresses::{PUBLIC_PREFIX, parse_public};
use crate::choice::pick;
use crate::world::{Bottleneck, Datagram, HostId, MS, SECOND};
use moorline_core::wire::{Header, LongType};
use moorline_core::{Instant, Micros};
use rand::Rng;
use rand::rngs::StdRng;
use std::net::{Ipv4Addr, SocketAddr};

const QUEUE_MAX: Micros = 200 * MS;
/// The least rate of a narrow link once the faults have ended.
const HEALED_BYTES_PER_S: u64 = 500_000;

/// What the paths of a run may be like.
#[derive(Clone, Debug)]
pub(super) struct Terrain {
    pub has_narrow_links: bool,
    /// Some round trips take seconds.
    pub has_long_links: bool,
    pub loses_first_flights: bool,
    /// Every dial goes through one cell, whose rate varies.
    pub has_cell: bool,
}

/// Arrays are by the sender's side.
#[derive(Debug, Default)]
pub(super) struct Link {
    /// Its host's number.
    pub phone: u8,
    pub one_way: Micros,
    bytes_per_s: Option<u64>,
    bottlenecks: Option<[Bottleneck; 2]>,
    pub datagram_size_max: usize,
    pub cut_until: [Instant; 2],
    /// The next datagrams that will be lost.
    pub doomed: [u32; 2],
    /// Which of the next datagrams of the handshake will be lost, from the lowest bit up.
    first_losses: [u8; 2],
    /// Whether those count only datagrams that begin with an Initial.
    loses_only_initials: bool,
    /// Whether the phone's handshake datagrams end in zeros, after their last packet, as some stacks' do.
    pub is_padded_with_zeros: bool,
    /// When the phone goes silent for good.
    pub silent_from: Option<Instant>,
    pub nat_address_changes: u8,
    pub nat_port_changes: u16,
    /// Whether the phone's old address stops working once it uses a new one.
    pub loses_old_address: bool,
    /// The phone's latest datagram as the gateway saw it, and its own address.
    pub latest: Option<(Datagram, SocketAddr)>,
}

impl Link {
    pub fn draw(rng: &mut StdRng, extra: &mut StdRng, terrain: &Terrain) -> Self {
        let may_be_narrow = terrain.has_narrow_links;
        let mut link = Self {
            one_way: pick(rng, &[100, 2 * MS, 10 * MS, 10 * MS, 40 * MS, 120 * MS]),
            bytes_per_s: (may_be_narrow && rng.random()).then(|| pick(rng, &[60_000, 500_000, 5_000_000])),
            datagram_size_max: if may_be_narrow { pick(rng, &[1200, 1350, 1472]) } else { pick(extra, &[1472, 9000]) },
            loses_old_address: rng.random(),
            loses_only_initials: extra.random(),
            is_padded_with_zeros: extra.random_bool(0.3),
            ..Self::default()
        };
        link.bottlenecks = link.bytes_per_s.map(steady);
        if terrain.has_long_links && extra.random() {
            link.one_way = pick(extra, &[400 * MS, 900 * MS]);
        }
        if terrain.loses_first_flights {
            link.first_losses = [(); 2].map(|()| {
                let any = extra.random();
                pick(extra, &[0, 0b1, 0b11, 0b111, any])
            });
        }
        link
    }

    /// Ends every fault. A narrow path stays narrow, since a sender must get over that by itself.
    pub fn heal(&mut self) {
        (self.cut_until, self.doomed, self.first_losses) = Default::default();
        let rate = self.bytes_per_s.unwrap_or(0).max(HEALED_BYTES_PER_S);
        self.bottlenecks.iter_mut().flatten().for_each(|bottleneck| bottleneck.set_rates(vec![(SECOND, rate)]));
    }

    pub fn to_public(&self, private: SocketAddr) -> SocketAddr {
        let (_, dial, number) = HostId::parse(private.ip()).expect("a phone sends from its own subnets");
        let ([high, low], port) = (dial.to_be_bytes(), private.port() + self.nat_port_changes * HostId::PORTS);
        (Ipv4Addr::new(PUBLIC_PREFIX + high, self.nat_address_changes, low, number), port).into()
    }

    pub fn to_private(&self, public: SocketAddr) -> Option<SocketAddr> {
        let ((dial, number), port) = (parse_public(public.ip())?, public.port().checked_sub(HostId::PORT)?);
        let private = SocketAddr::new(HostId(self.phone).ip(dial, number), HostId::PORT + port % HostId::PORTS);
        let is_gone = self.loses_old_address && self.latest.as_ref().is_some_and(|(_, own)| own.ip() != private.ip());
        (self.to_public(private) == public && !is_gone).then_some(private)
    }

    /// Whether this datagram is one that the link was to lose.
    pub fn loses(&mut self, now: Instant, side: usize, datagram: &Datagram) -> bool {
        let is_doomed = self.doomed[side] > 0;
        self.doomed[side] -= u32::from(is_doomed);
        let is_initial = matches!(Header::parse(&datagram.bytes), Some(Header::Long { kind: LongType::Initial, .. }));
        let is_counted = if self.loses_only_initials { is_initial } else { datagram.is_long() };
        let is_first_loss = is_counted && self.first_losses[side] & 1 == 1;
        self.first_losses[side] >>= u8::from(is_counted);
        is_doomed || is_first_loss || now < self.cut_until[side] || self.silent_from.is_some_and(|from| now >= from)
    }

    /// How long a datagram takes, or `None` if a queue has no room for it. It passes the `cell` if there is one.
    pub fn transit(
        &mut self,
        now: Instant,
        side: usize,
        size: usize,
        cell: Option<&mut [Bottleneck; 2]>,
    ) -> Option<Micros> {
        let wait =
            cell.or(self.bottlenecks.as_mut()).map_or(Some(0), |bottlenecks| bottlenecks[side].enter(now, size))?;
        Some(wait + self.one_way)
    }
}

fn steady(bytes_per_s: u64) -> [Bottleneck; 2] {
    [(); 2].map(|()| Bottleneck::new(bytes_per_s, (bytes_per_s * QUEUE_MAX / SECOND) as usize))
}

/// Both directions of a cell, whose rate swings tenfold and whose queue is shallow or deep.
pub(super) fn draw_cell(rng: &mut StdRng) -> [Bottleneck; 2] {
    let (fastest, buffer) = (pick(rng, &[500_000, 3_000_000]), pick(rng, &[20 * MS, 100 * MS, 500 * MS]));
    [(); 2].map(|()| {
        let mut stretch = || (rng.random_range(100 * MS..3 * SECOND), fastest / pick(rng, &[1, 1, 2, 10]));
        Bottleneck::varying((0..6).map(|_| stretch()).collect(), (fastest * buffer / SECOND) as usize)
    })
}

/// Whether a datagram holds only packets that state their length, so that more bytes may follow them.
pub(super) fn may_be_padded(mut bytes: &[u8]) -> bool {
    while let Some(Header::Long { length, .. }) = Header::parse(bytes) {
        bytes = &bytes[length..];
    }
    bytes.is_empty()
}
