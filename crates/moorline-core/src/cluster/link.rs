//! Links as any thread sees them: finding or dialling one, and its channels.

use super::detour::Detours;
use super::link_handler::LinkHandler;
use super::{Cluster, lock};
use crate::keys::FleetKeys;
use crate::{ConnectionRef, Dial, MILLISECOND, Micros};
use bytes::{BufMut, BytesMut};
use moorline_log::{Id, Plan};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

/// What may wait in a channel before it takes no more.
pub(super) const QUEUED_MAX: usize = 256 << 10;
/// Gateways are near each other, so a lost Initial need not cost a second.
const INITIAL_RTT: RangeInclusive<Micros> = 20 * MILLISECOND..=130 * MILLISECOND;
/// But the whole cluster may be dialling that sibling, and early repeats would bury it (journal/bugs/dials-bury-a-slow-gateway.md).
const INITIAL_RTT_PER_GATEWAY: Micros = 3 * MILLISECOND;
/// About so many dials are under way in the whole cluster, which may be on one machine. If all of a large one dialled
/// everybody at once, its other work would wait behind the handshakes, and each pair would make two of them.
const DIALS_AT_ONCE: usize = 800;

/// Names a channel of every link. Channels do not wait for each other. A purpose whose messages change beyond what its
/// last release can read takes a new number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Purpose(pub u8);

impl Purpose {
    /// The link's own.
    pub(super) const PROOFS: Self = Self(0);
}

/// Why there is no link, or a link has not taken a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum LinkError {
    /// [`Event::LinkUp`](super::Event::LinkUp) or [`Event::DialFailed`](super::Event::DialFailed) follows, unless a
    /// new plan drops that gateway, or names a process that has dialled already.
    #[error("the link is being dialled")]
    Dialling,
    /// The plan does not list that sibling.
    #[error("that gateway is not in the cluster")]
    NoSuchGateway,
    /// [`Event::Writable`](super::Event::Writable) or [`Event::LinkDown`](super::Event::LinkDown) follows.
    #[error("the channel is full")]
    Full,
    /// The link has ended, or this gateway has shut down.
    #[error("the link is down")]
    Down,
    /// The sibling has no user with that purpose. It may run another release.
    #[error("the sibling does not serve that purpose")]
    Unserved,
    /// It has over [`Link::MESSAGE_LEN_MAX`] bytes.
    #[error("the message is too long")]
    TooLong,
}

/// A connection to one process of a sibling, which has proved the keyring. Clones are the same link.
#[derive(Clone)]
pub struct Link(pub(super) Arc<LinkState>);

pub(super) struct LinkState {
    pub connection: ConnectionRef,
    pub peer: Id,
    /// Of two links between the same processes, the later has the higher.
    pub serial: u64,
    pub served: Vec<Purpose>,
    pub outgoing: Mutex<Outgoing>,
}

#[derive(Default)]
pub(super) struct Outgoing {
    pub queues: BTreeMap<Purpose, Queue>,
    /// The handler has been told to look at the queues.
    pub is_woken: bool,
    pub is_down: bool,
    /// The congestion window and the round trip, at the last look.
    pub flight: Option<(u64, Micros)>,
    /// What the connection had taken and not yet delivered then.
    pub held: u64,
}

#[derive(Default)]
pub(super) struct Queue {
    pub bytes: BytesMut,
    pub has_refused: bool,
}

impl Outgoing {
    /// A channel's stream has its purpose, and then each message after its length.
    pub fn push(&mut self, purpose: Purpose, message: &[u8]) -> Result<(), LinkError> {
        self.push_parts(purpose, &[message])
    }

    fn push_parts(&mut self, purpose: Purpose, parts: &[&[u8]]) -> Result<(), LinkError> {
        let queue =
            self.queues.entry(purpose).or_insert_with(|| Queue { bytes: [purpose.0][..].into(), has_refused: false });
        if queue.bytes.len() >= QUEUED_MAX {
            queue.has_refused = true;
            return Err(LinkError::Full);
        }
        queue.bytes.put_u32(parts.iter().map(|part| part.len() as u32).sum());
        parts.iter().for_each(|part| queue.bytes.put_slice(part));
        Ok(())
    }
}

/// What another thread asks of a link's handler.
pub(super) enum Request {
    Send,
    Resume(Purpose),
    FollowKeys,
    /// To find out whether the sibling still answers.
    Probe,
}

impl Link {
    /// The longest message.
    pub const MESSAGE_LEN_MAX: usize = 1 << 20;

    /// The sibling's number.
    pub fn gateway(&self) -> u16 {
        self.0.peer.number
    }

    /// The process at the other end.
    pub fn peer(&self) -> Id {
        self.0.peer
    }

    /// Queues a whole message. Those of one channel arrive once and in order, until the link goes down.
    pub fn send(&self, purpose: Purpose, message: &[u8]) -> Result<(), LinkError> {
        self.send_parts(purpose, &[message])
    }

    /// The same for a message that is those parts, joined.
    pub(crate) fn send_parts(&self, purpose: Purpose, parts: &[&[u8]]) -> Result<(), LinkError> {
        let (mut outgoing, len) = (lock(&self.0.outgoing), parts.iter().map(|part| part.len()).sum::<usize>());
        match () {
            () if outgoing.is_down => return Err(LinkError::Down),
            () if !self.0.served.contains(&purpose) => return Err(LinkError::Unserved),
            () if len > Self::MESSAGE_LEN_MAX => return Err(LinkError::TooLong),
            () => outgoing.push_parts(purpose, parts)?,
        }
        if !std::mem::replace(&mut outgoing.is_woken, true) {
            drop(outgoing);
            self.ask(Request::Send);
        }
        Ok(())
    }

    /// Its round trip, when it was last in use.
    pub(crate) fn rtt(&self) -> Micros {
        lock(&self.0.outgoing).flight.map_or(0, |(_, rtt)| rtt)
    }

    /// What waits in its channels, and what was on its way at the last look.
    pub(crate) fn bytes_held(&self) -> usize {
        let outgoing = lock(&self.0.outgoing);
        outgoing.held as usize + outgoing.queues.values().map(|queue| queue.bytes.len()).sum::<usize>()
    }

    /// How long so many bytes would wait for the congestion window behind all channels' others, if that did not grow.
    pub(super) fn wait_for(&self, len: usize) -> Micros {
        let outgoing = lock(&self.0.outgoing);
        outgoing.flight.map_or(0, |(window, rtt)| (outgoing.held + len as u64) / window * rtt)
    }

    /// Has the message that a channel's user left offered again.
    pub fn resume(&self, purpose: Purpose) {
        self.ask(Request::Resume(purpose));
    }

    /// Ends the link for all its users, without waiting for delivery.
    pub fn abort(&self) {
        _ = self.0.connection.abort(0, "the link was given up");
    }

    /// If the connection has ended, its handler says so.
    pub(super) fn ask(&self, request: Request) {
        _ = self.0.connection.message(Box::new(request));
    }
}

impl PartialEq for Link {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Link {}

impl fmt::Debug for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Link").field(&self.gateway()).finish()
    }
}

/// All of a gateway's links.
#[derive(Default)]
pub(super) struct Links {
    /// Oldest first, and one for each process.
    pub up: BTreeMap<u16, Vec<Link>>,
    pub dialling: BTreeMap<u16, ConnectionRef>,
    last_serial: u64,
    /// By number: the process and the serial of the last link that has ended here.
    ended: BTreeMap<u16, (u64, u64)>,
    /// Those of them that had no time, and are queued again at the next tick.
    busy: Vec<u16>,
    /// Those whose last dial has reached a process and got no link, and whether another is wanted. That waits for the
    /// next tick, since it would fare no better at once.
    resting: BTreeMap<u16, bool>,
    /// Those whose last dial has failed.
    failed: BTreeSet<u16>,
    /// The dials that count towards [`DIALS_AT_ONCE`].
    recent: BTreeSet<u16>,
    /// The dials that wait, by how far each number is above this gateway's. They are begun in a circle from `cursor`.
    queued: BTreeSet<u16>,
    cursor: u16,
    /// The plan's members, by number.
    planned: BTreeMap<u16, (Id, SocketAddr)>,
    pub detours: Detours,
}

impl Links {
    pub fn address_of(&self, gateway: u16) -> Option<SocketAddr> {
        self.planned.get(&gateway).map(|&(_, address)| address)
    }

    /// How many gateways the plan has.
    pub fn listed(&self) -> usize {
        self.planned.len()
    }

    pub fn lists(&self, id: Id) -> bool {
        self.planned.get(&id.number).is_some_and(|&(planned, _)| planned == id)
    }

    /// The link that users get for a number.
    fn current(&self, gateway: u16) -> Option<&Link> {
        self.to(self.planned.get(&gateway)?.0)
    }

    pub fn to(&self, id: Id) -> Option<&Link> {
        self.up.get(&id.number)?.iter().find(|link| link.peer() == id)
    }

    pub fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    /// The process and the serial of the last link to that gateway that has ended here.
    pub fn last_ended(&self, gateway: u16) -> (u64, u64) {
        self.ended.get(&gateway).copied().unwrap_or_default()
    }

    pub fn remove(&mut self, link: &Link) {
        self.up.entry(link.gateway()).or_default().retain(|other| other != link);
        self.up.retain(|_, up| !up.is_empty());
        let (process, serial) = self.last_ended(link.gateway());
        if process != link.peer().process || serial < link.0.serial {
            self.ended.insert(link.gateway(), (link.peer().process, link.0.serial));
        }
    }
}

impl Cluster {
    /// The link to a sibling, which is the same until it goes down. If there is none, this dials one.
    pub fn link(&self, gateway: u16) -> Result<Link, LinkError> {
        self.find_or_dial(&mut lock(&self.0.links), gateway)
    }

    /// The same, for that very process of the plan.
    pub fn link_to(&self, id: Id) -> Result<Link, LinkError> {
        let mut links = lock(&self.0.links);
        if links.lists(id) { self.find_or_dial(&mut links, id.number) } else { Err(LinkError::NoSuchGateway) }
    }

    fn find_or_dial(&self, links: &mut Links, gateway: u16) -> Result<Link, LinkError> {
        if let Some(link) = links.current(gateway) {
            return Ok(link.clone());
        }
        if gateway == self.gateway() || links.address_of(gateway).is_none() {
            return Err(LinkError::NoSuchGateway);
        }
        if self.0.link_endpoint.is_shut_down() {
            return Err(LinkError::Down);
        }
        if let Some(is_wanted) = links.resting.get_mut(&gateway) {
            *is_wanted = true;
        } else if !links.dialling.contains_key(&gateway) {
            links.queued.insert(gateway.wrapping_sub(self.gateway()));
            self.begin_dials(links);
        }
        Err(LinkError::Dialling)
    }

    fn begin_dials(&self, links: &mut Links) {
        links.recent.retain(|gateway| links.dialling.contains_key(gateway));
        while links.recent.len() * links.listed() < DIALS_AT_ONCE
            && let Some(&distance) = links.queued.range(links.cursor..).chain(links.queued.range(..)).next()
        {
            let gateway = self.gateway().wrapping_add(distance);
            let Ok(has_begun) = self.begin_dial(links, gateway) else { return };
            links.recent.extend(has_begun.then_some(gateway));
            links.cursor = distance.wrapping_add(1);
        }
    }

    /// Returns whether one was queued, and still needed.
    fn begin_dial(&self, links: &mut Links, gateway: u16) -> Result<bool, LinkError> {
        let distance = gateway.wrapping_sub(self.gateway());
        let is_needed = links.queued.contains(&distance) && links.current(gateway).is_none();
        let address = links.address_of(gateway).filter(|_| is_needed);
        if let Some(address) = address {
            let mut dial = Dial::new(self.0.link_tls.clone(), address, "link.invalid");
            let rtt = links.listed() as Micros * INITIAL_RTT_PER_GATEWAY;
            dial.initial_rtt = Some(rtt.clamp(*INITIAL_RTT.start(), *INITIAL_RTT.end()));
            let handler = Box::new(LinkHandler::new(self.clone(), Some(gateway)));
            let connection = self.0.link_endpoint.dial(dial, handler).map_err(|_| LinkError::Down)?;
            links.dialling.insert(gateway, connection);
        }
        links.queued.remove(&distance);
        Ok(address.is_some())
    }

    /// A sibling that says that it is overloaded is not cut off, so for the users this dial goes on.
    pub(super) fn put_off_dial(&self, gateway: u16) {
        lock(&self.0.links).busy.push(gateway);
    }

    /// That sibling has just started or returned, and a dial from before would have backed off.
    pub(super) fn hasten_dial(&self, gateway: u16) {
        let mut links = lock(&self.0.links);
        if let Some(connection) = links.dialling.get(&gateway) {
            _ = connection.abort(0, "the dial was given up");
        }
        if links.resting.remove(&gateway) == Some(true) {
            _ = self.find_or_dial(&mut links, gateway);
        }
    }

    pub(super) fn rest_dial(&self, gateway: u16) {
        let mut links = lock(&self.0.links);
        if links.current(gateway).is_none() {
            links.resting.insert(gateway, false);
        }
    }

    /// Returns whether the pair has its one link, by either's dial.
    pub(super) fn end_dial(&self, gateway: u16) -> bool {
        let mut links = lock(&self.0.links);
        links.dialling.remove(&gateway);
        if links.current(gateway).is_none() {
            links.failed.insert(gateway);
            self.wake_membership();
        }
        self.begin_dials(&mut links);
        links.current(gateway).is_some()
    }

    /// Each tick makes room again, so that gateways that are out of reach do not stop all dials. It also repeats one failed
    /// dial ahead of its turn.
    pub(super) fn pace_dials(&self, is_tick: bool) {
        let mut links = lock(&self.0.links);
        if is_tick {
            for (gateway, _) in std::mem::take(&mut links.resting).into_iter().filter(|&(_, is_wanted)| is_wanted) {
                _ = self.find_or_dial(&mut links, gateway);
            }
            let Links { recent, failed, up, busy, dialling, queued, .. } = &mut *links;
            recent.clear();
            for gateway in busy.drain(..) {
                queued.extend(dialling.remove(&gateway).map(|_| gateway.wrapping_sub(self.gateway())));
                failed.insert(gateway);
            }
            failed.retain(|gateway| !up.contains_key(gateway));
            _ = failed.clone().into_iter().any(|gateway| self.begin_dial(&mut links, gateway) == Ok(true));
        }
        self.begin_dials(&mut links);
    }

    pub(super) fn links_up(&self) -> usize {
        lock(&self.0.links).up.len()
    }

    /// A link ends now if its process has left the plan, or the plan has newly given its number to another.
    pub(super) fn follow_plan(&self, plan: &Plan) {
        let mut links = lock(&self.0.links);
        let planned = BTreeMap::from_iter(plan.members.iter().map(|(&number, it)| (number, (it.id, it.address))));
        for link in links.up.values().flatten() {
            let [last, next] = [&links.planned, &planned].map(|it| it.get(&link.gateway()).map(|&(id, _)| id));
            if last != next && next != Some(link.peer()) {
                link.abort();
            }
        }
        links.planned = planned;
    }

    pub(crate) fn follow_keys(&self, keys: &Arc<FleetKeys>) {
        *lock(&self.0.keys) = keys.clone();
        lock(&self.0.links).up.values().flatten().for_each(|link| link.ask(Request::FollowKeys));
    }
}
