//! Rule 5: incoming connections wait for spare time, then must prove their address, then are refused.

use super::Intake;
use super::later_flights::LaterFlight;
use crate::Partition;
use crate::connection::{Connection, IncomingConnection, OwnedDatagram};
use crate::endpoint::Key;
use crate::keys::{self, AddressToken, IdContents, LevelKeys};
use crate::partition::schedule::Standing;
use crate::partition::tuning::{CROWDED_PATIENCE, HANDSHAKE, REFUSE_AFTER, RETRY_AFTER, RUSH};
use crate::wire::{self, ConnectionId, DATAGRAM_SIZE_MIN, Frame, Header, LongType, TAG_LEN, Writer};
use crate::{Admission, Code, Ecn, Incoming, Instant, Metric, Micros, Outbox, Refused, Route, Side, TransportError};
use rand::RngCore;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Datagrams that one verdict lets in. A post-quantum ClientHello with a ticket takes up to three.
const FLIGHT_MAX: usize = 4;
/// What one incoming connection may have waiting on any verdicts, since all of it is served at once. TLS reads no further ahead.
const HELD_MAX: usize = 32;
/// RFC 9000 7.2.
const FIRST_ID_LEN_MIN: usize = 8;
const ANSWER_SIZE_MAX: usize = 256;
/// A partition has room for so many however small the memory budget is, or a trickle of abandoned ones would keep
/// everybody out. With portable sockets it gets every dial.
const HANDSHAKES_BESIDE_BUDGET: usize = 512;

/// An admitted handshake, which may have finished since.
pub(super) struct Begun {
    at: Instant,
    client: (SocketAddr, ConnectionId),
    /// A client can use one ID again and again, which must not keep this record at the front.
    key: Key,
}

/// What an Initial's header says.
#[derive(Clone, Copy)]
pub(super) struct InitialHeader {
    pub destination: ConnectionId,
    source: ConnectionId,
    number_offset: usize,
    length: usize,
    before_retry: Option<ConnectionId>,
    validated: bool,
}

/// How long, and behind how many, incoming connections may wait.
struct Patience {
    retry_after: Micros,
    refuse_after: Micros,
    /// In datagrams, of which a ClientHello or its repeat makes two.
    waiting_max: usize,
}

impl Partition {
    pub(in crate::partition) fn expect_rush(&mut self) {
        self.intake.rush_until = self.cx.now + RUSH;
    }

    fn expects_rush(&self) -> bool {
        self.cx.now < self.intake.rush_until
    }

    fn patience(&self) -> Patience {
        let (retry_after, refuse_after) = if self.expects_rush() { (RUSH, RUSH) } else { (RETRY_AFTER, REFUSE_AFTER) };
        Patience { retry_after, refuse_after, waiting_max: (refuse_after / HANDSHAKE) as usize * 2 }
    }

    pub(super) fn on_initial(&mut self, datagram: &Incoming<'_>, out: &mut Outbox) {
        // A partition that has slept must not judge by the memory that was held back then.
        self.keep_to_budget();
        self.make_room();
        let (cx, route) = (&self.cx, datagram.route);
        let header = Header::parse(datagram.bytes).filter(|_| datagram.bytes.len() >= DATAGRAM_SIZE_MIN);
        let (Some(Header::Long { destination, source, token, number_offset, length, .. }), Some(_)) =
            (header, &self.tls)
        else {
            return cx.metrics.count(Metric::DroppedUnroutable);
        };
        let mut initial =
            InitialHeader { destination, source, number_offset, length, before_retry: None, validated: false };
        match cx.keys.check_token(token, cx.unix_s, route.remote, &destination) {
            _ if destination.len() < FIRST_ID_LEN_MIN => return cx.metrics.count(Metric::DroppedUnroutable),
            AddressToken::Retry { original_id } => {
                (initial.before_retry, initial.validated) = (Some(original_id), true)
            }
            AddressToken::Validated => initial.validated = true,
            AddressToken::Unknown => {}
            // A token that was damaged on its way must not end the handshake.
            AddressToken::InvalidRetry if self.keys_that_open(&initial, datagram.bytes).is_none() => return,
            // It may not be sent a second Retry (RFC 9000 8.1.2).
            AddressToken::InvalidRetry => return self.turn_away(route, &initial, Code::INVALID_TOKEN.because(""), out),
        }
        let held = self.intake.waiting.held_for(route, destination);
        if held >= HELD_MAX {
            return self.cx.metrics.count(Metric::DroppedQueueFull);
        }
        let is_later_flight =
            (1..FLIGHT_MAX).contains(&held) && self.intake.waiting.len() < self.patience().waiting_max;
        if held == 0 && self.puts_off(&destination) {
            return self.cx.metrics.count(Metric::InitialsPutOff);
        }
        match if is_later_flight { Admission::Accept } else { self.decide(route, initial.validated) } {
            Admission::Refuse | Admission::Retry if held > 0 => self.cx.metrics.count(Metric::DroppedQueueFull),
            Admission::Refuse if !self.refuses(route) => self.turn_away(route, &initial, Refused::Other.into(), out),
            Admission::Refuse => self.turn_away(route, &initial, self.refusal(route), out),
            Admission::Retry if !initial.validated => self.send_retry(route, &initial, out),
            _ => {
                let owned = OwnedDatagram { bytes: datagram.bytes.to_vec(), route, ecn: datagram.ecn };
                self.intake.waiting.push(self.cx.now, initial, owned);
            }
        }
    }

    pub(super) fn queue_later_flight(&mut self, key: Key, datagram: &Incoming<'_>, id: Option<IdContents>) {
        if self.intake.later_flights.held_for(key) < HELD_MAX
            && self.intake.later_flights.len() < self.patience().waiting_max
        {
            let datagram = OwnedDatagram { bytes: datagram.bytes.to_vec(), route: datagram.route, ecn: datagram.ecn };
            self.intake.later_flights.push(LaterFlight { since: self.cx.now, key, id, datagram });
        } else {
            self.cx.metrics.count(Metric::DroppedQueueFull);
        }
    }

    /// Whether a handshake that has begun has a datagram waiting for [`Self::start_handshake`].
    pub(in crate::partition) fn has_later_flights(&self) -> bool {
        self.intake.later_flights.oldest().is_some()
    }

    /// This partition's share of the endpoint's unfinished handshakes.
    fn handshakes_max(&self) -> usize {
        (self.endpoint.config().handshakes_max as usize)
            .div_ceil(self.endpoint.partitions())
            .min(self.handshakes_that_fit())
    }

    /// Its share of those that the memory budget has room for.
    fn handshakes_that_fit(&self) -> usize {
        let all = self.endpoint.handshakes_that_fit().try_into().unwrap_or(usize::MAX);
        (all / self.endpoint.partitions()).max(HANDSHAKES_BESIDE_BUDGET)
    }

    /// Whether handshakes have a quarter of the places that they could have. Each takes a connection's place too.
    fn is_crowded(&self) -> bool {
        let (begun, waiting) = (self.cx.handshakes.len(), self.intake.waiting.len());
        let wanted = begun + if self.expects_rush() { 0 } else { waiting };
        let free = u64::from(self.places()).saturating_sub(self.endpoint.total(Metric::Connections));
        let places = begun + free as usize / self.endpoint.partitions();
        // The last places go only to proved addresses, or a flood would take each one as it became free.
        wanted > self.handshakes_max() / 4 || wanted >= places / 4
    }

    /// Removes the oldest handshake early. Otherwise a flood's abandoned or failed ones would fill the table,
    /// and keep everyone out until their deadlines.
    fn make_room(&mut self) {
        while let Some(oldest) = self.intake.begun.front() {
            let unfinished = self.cx.handshakes.get(&oldest.client).copied().filter(|&key| key == oldest.key);
            // A pause of ours is not the client's fault. A take-over's is short, and must not make them all new again.
            let resumed_at = Some(self.cx.resumed_at).filter(|&at| self.fan_out.thawed_at != Some(at));
            let is_old = self.cx.now - oldest.at.max(resumed_at.unwrap_or_default()) > CROWDED_PATIENCE;
            if unfinished.is_some() && !(is_old && self.is_crowded()) {
                return;
            }
            self.intake.begun.pop_front();
            if let Some(key) = unfinished {
                return self.connections.with(&mut self.cx, key.slot, Connection::expire_handshake);
            }
        }
    }

    /// Handshakes have only what is left of the budget, so the oldest make way when others take that.
    pub(in crate::partition) fn shed_handshakes(&mut self) {
        while self.cx.handshakes.len() > self.handshakes_that_fit()
            && let Some(Begun { client, key, .. }) = self.intake.begun.pop_front()
        {
            if self.cx.handshakes.get(&client) == Some(&key) {
                self.connections.with(&mut self.cx, key.slot, Connection::expire_handshake);
            }
        }
    }

    /// At a take-over's commit: the predecessor's handshakes make way as this partition's own would.
    pub(in crate::partition) fn list_inherited_handshakes(&mut self) {
        let begun = |(&client, &key): (_, &Key)| {
            Some(Begun { at: self.connections.get(key.slot)?.handshake_began()?, client, key })
        };
        self.intake.begun = self.cx.handshakes.iter().filter_map(begun).collect();
        self.intake.begun.make_contiguous().sort_unstable_by_key(|it| (it.at, it.key.slot));
    }

    fn has_room(&self) -> bool {
        self.endpoint.is_accepting() && self.cx.handshakes.len() < self.handshakes_max()
    }

    /// How long an incoming connection can expect to wait for [`Self::start_handshake`].
    pub fn expected_wait(&self) -> Micros {
        self.intake.waiting.expected_wait(self.cx.now)
    }

    fn is_out_of_time(&self) -> bool {
        let patience = self.patience();
        let swamped = self.expected_wait() > patience.refuse_after || self.intake.waiting.len() >= patience.waiting_max;
        swamped || self.connections.scheduler.is_full()
    }

    fn puts_off(&mut self, destination: &[u8]) -> bool {
        if self.endpoint.is_accepting() && self.endpoint.cluster().is_some_and(|it| it.is_number_in_doubt()) {
            return true;
        }
        let (is_rush, may_be_outage) = (self.expects_rush(), self.intake.uplink.may_be_outage(self.cx.now));
        if !is_rush && !may_be_outage {
            self.intake.put_off.clear();
            return false;
        }
        let has_no_room = (is_rush && self.is_out_of_time()) || (may_be_outage && self.is_uplink_full());
        has_no_room && self.endpoint.is_accepting() && self.intake.put_off.takes(self.cx.now, destination)
    }

    pub(in crate::partition) fn places(&self) -> u32 {
        self.cx.config.places(self.cx.partitions)
    }

    /// Those that other gateways have been granted are not free.
    fn has_no_free_place(&self) -> bool {
        let promised = self.endpoint.cluster().and_then(|it| it.moves()).map_or(0, |it| it.promised());
        self.endpoint.directory().connections() + promised >= self.places()
    }

    fn is_uplink_full(&self) -> bool {
        self.intake.uplink.verdict(self.cx.now) == Admission::Refuse
    }

    fn lacks_memory_for(&self, route: Route) -> bool {
        self.endpoint.is_short_of_memory_from(route.remote.ip())
    }

    /// Whether it refuses a client, whatever the service's `admit` would say.
    fn refuses(&self, route: Route) -> bool {
        let strained = self.is_out_of_time() || self.lacks_memory_for(route) || self.has_no_free_place();
        let ask = |service: &dyn crate::Service| catch_unwind(AssertUnwindSafe(|| service.is_overloaded()));
        strained
            || self.is_uplink_full()
            || !self.has_room()
            || self.cx.service().is_some_and(|it| ask(it).unwrap_or(true))
    }

    /// What to tell a client that the partition itself refuses. The cause is counted.
    fn refusal(&self, route: Route) -> TransportError {
        let (refused, cause) = match () {
            () if !self.endpoint.is_accepting() => (Refused::Draining, Metric::RefusedDraining),
            () if self.has_no_free_place() => (Refused::Overloaded, Metric::RefusedForConnections),
            () if self.lacks_memory_for(route) || self.cx.handshakes.len() >= self.handshakes_that_fit() => {
                (Refused::Overloaded, Metric::RefusedForMemory)
            }
            () if self.is_uplink_full() => (Refused::Overloaded, Metric::RefusedForUplink),
            () => (Refused::Overloaded, Metric::RefusedForTime),
        };
        if cause == Metric::RefusedForConnections && self.cx.metrics.get(cause) == 0 {
            tracing::warn!(
                places = self.places(),
                "refusing connections at the limit; add workers, or raise the limits of connections in all and per worker"
            );
        }
        self.cx.metrics.count(cause);
        refused.into()
    }

    fn decide(&self, route: Route, validated: bool) -> Admission {
        if self.refuses(route) {
            return Admission::Refuse;
        }
        let (waited, patience) = (self.expected_wait(), self.patience());
        let ask =
            |service: &dyn crate::Service| catch_unwind(AssertUnwindSafe(|| service.admit(route.remote, validated)));
        match self.cx.service().map(ask) {
            Some(Ok(Admission::Accept)) => {
                if waited > patience.retry_after || self.is_crowded() {
                    Admission::Retry
                } else {
                    self.intake.uplink.verdict(self.cx.now)
                }
            }
            Some(Ok(verdict)) => verdict,
            Some(Err(_)) | None => Admission::Refuse,
        }
    }

    /// How many incoming connections' datagrams wait for [`Self::start_handshake`].
    pub fn handshakes_waiting(&self) -> usize {
        self.intake.waiting.len() + self.intake.later_flights.len()
    }

    /// Does the TLS work of the oldest waiting incoming connection, or returns false if there is none. The caller
    /// limits this, and the partition turns incoming connections away when they have had to wait too long.
    pub fn start_handshake(&mut self, now: Instant, out: &mut Outbox) -> bool {
        self.advance_to(now);
        let Intake { waiting, later_flights, .. } = &mut self.intake;
        // A take-over holds new handshakes back, and waits for those that have begun.
        let is_held = now < waiting.held_until;
        if !is_held {
            later_flights.put_back();
        }
        let newcomer = waiting.oldest().filter(|_| !is_held);
        if later_flights.oldest().is_some_and(|since| newcomer.is_none_or(|newcomer| since <= newcomer))
            && let Some(later_flight) = later_flights.pop()
        {
            // Half a ClientHello can pass to the successor, and the rest could take it into a hook.
            if is_held && self.connections.get(later_flight.key.slot).is_some_and(Connection::is_portable) {
                later_flights.set_aside(later_flight);
                return true;
            }
            let LaterFlight { key, id, datagram: OwnedDatagram { mut bytes, route, ecn }, .. } = later_flight;
            self.deliver(key, &mut Incoming { bytes: &mut bytes, route, ecn }, id);
            return true;
        }
        let Some((since, flight)) = newcomer.and_then(|_| waiting.pop()) else { return false };
        // It may have given up. If not, a refusal spares it seconds of backoff.
        if now - since > RUSH + REFUSE_AFTER {
            self.cx.metrics.count(Metric::HandshakesShed);
            // A late copy of its Initial must not end a handshake that has begun.
            if let Some((initial, owned)) =
                flight.first().filter(|it| !self.cx.handshakes.contains_key(&(it.1.route.remote, it.0.destination)))
            {
                self.turn_away(owned.route, initial, self.refusal(owned.route), out);
            }
            return true;
        }
        for (initial, OwnedDatagram { mut bytes, route, ecn }) in flight {
            let known = self.cx.handshakes.get(&(route.remote, initial.destination)).copied();
            if let Some(key) = known.or_else(|| self.admit(route, &initial, &bytes, out)) {
                self.deliver(key, &mut Incoming { bytes: &mut bytes, route, ecn }, None);
            }
        }
        true
    }

    fn keys_that_open(&self, initial: &InitialHeader, bytes: &[u8]) -> Option<LevelKeys> {
        let keys = LevelKeys::initial(Side::Server, &initial.destination);
        let opens = keys.open(&mut bytes[..initial.length].to_vec(), initial.number_offset, 0).is_some();
        self.cx.metrics.add(Metric::DroppedUndecryptable, (!opens).into());
        opens.then_some(keys)
    }

    fn admit(&mut self, route: Route, initial: &InitialHeader, bytes: &[u8], out: &mut Outbox) -> Option<Key> {
        // What does not decrypt leaves no state behind.
        let keys = self.keys_that_open(initial, bytes)?;
        let (has_room, cx) = (self.has_room() && !self.has_no_free_place(), &mut self.cx);
        let key = has_room.then(|| self.endpoint.directory().register(cx.rng.next_u64(), cx.partition)).flatten();
        let (Some(key), Some(tls)) = (key, &self.tls) else {
            self.turn_away(route, initial, self.refusal(route), out);
            return None;
        };
        let InitialHeader { destination, source, before_retry, validated, .. } = *initial;
        let incoming = IncomingConnection { route, destination, source, before_retry, validated, keys };
        let connection = Connection::accept(cx, key, tls, incoming);
        self.connections.insert(cx, connection, Standing::default());
        // The rest of a handshake is done in its turns. Unpriced, a rush of them would make the worker seem slow.
        self.connections.scheduler.done += HANDSHAKE / 3;
        self.intake.uplink.on_handshake_begun();
        self.intake.begun.push_back(Begun { at: cx.now, client: (route.remote, destination), key });
        Some(key)
    }

    /// RFC 9000 17.2.5.
    fn send_retry(&mut self, route: Route, initial: &InitialHeader, out: &mut Outbox) {
        let cx = &mut self.cx;
        // It names no connection, but a QUIC-LB balancer must bring the answer back to this gateway.
        let (slot, tag, mut counter) = (cx.rng.next_u32() >> 8, cx.rng.next_u64() >> 24, cx.rng.next_u32());
        let retry_id = cx.keys.mint(cx.epoch, slot, tag, &mut counter, &cx.endpoint().steering(), cx.partition).id;
        let token = cx.keys.retry_token(&mut cx.rng, cx.unix_s, route.remote, &initial.destination, &retry_id);
        let packet = out.space(ANSWER_SIZE_MAX);
        let mut writer = Writer::new(packet);
        wire::write_retry(&mut writer, &initial.source, &retry_id, &token);
        let len = writer.position();
        let tag = keys::retry_tag(&initial.destination, &packet[..len]);
        packet[len..len + TAG_LEN].copy_from_slice(&tag);
        out.commit(route, Ecn::NotEct, len + TAG_LEN);
        cx.metrics.count(Metric::RetriesSent);
    }

    /// Closes in an Initial, and keeps no state (RFC 9000 5.2.2).
    fn turn_away(&mut self, route: Route, initial: &InitialHeader, error: TransportError, out: &mut Outbox) {
        let TransportError { code, reason } = error;
        let packet = out.space(ANSWER_SIZE_MAX);
        let mut writer = Writer::new(packet);
        let offset =
            wire::write_long_header(&mut writer, LongType::Initial, &initial.source, &initial.destination, &[], 0, 1);
        Frame::TransportClose { code: code.0, frame_type: 0, reason: reason.as_bytes() }.write(&mut writer);
        let size = writer.position() + TAG_LEN;
        wire::set_long_length(&mut packet[..size], offset);
        LevelKeys::initial(Side::Server, &initial.destination).seal(0, &mut packet[..size], offset);
        out.commit(route, Ecn::NotEct, size);
        tracing::debug!(remote = %route.remote, %code, "incoming connection turned away");
        let refused = code == Code::CONNECTION_REFUSED;
        self.cx.metrics.count(if refused { Metric::HandshakesRefused } else { Metric::HandshakeFailedToken });
    }
}
