//! Gateways that act as one (Rule 6): who is in, and the links between them.
//!
//! `membership` follows the plan that a [`Control`] gives, and keeps the `lease` that moves need.
//!
//! Without a control, judges say who is in. At any instant, each gateway that is in then has every other that is in among
//! its [`View`]'s members, and no two of them have the same number. So at most one takes itself for a group's
//! [home](View::home). journal/cluster-membership.md and one-cluster.md have the argument, and what it assumes.
//!
//! A gateway is in while it has leases from enough of the judges in force, as `bench` counts them. `standing` asks for them,
//! `judge` gives them, and `beat` has their messages. `clerk` runs both on one partition, and publishes the view. A
//! `census` brings a list's judges into force, and `wait` tells the operator what holds that up. `sightings` says who
//! may have been in while a gateway was out.
//!
//! Links are the connections of a second, private endpoint, so no limit, drain or take-over of the players' reaches
//! them. `link` is what any thread may do with one, `link_handler` serves it, and `part` drives that endpoint beside
//! each of the players' partitions. `detour` leads their datagrams round a cut, where a `probe` has found a way.

mod beat;
mod bench;
pub(crate) mod bundle;
mod census;
mod clerk;
mod control;
mod detour;
mod evacuation;
pub(crate) mod groups;
mod judge;
mod lease;
mod link;
mod link_handler;
mod membership;
pub(crate) mod moves;
mod part;
mod probe;
mod sightings;
mod standing;
mod view;
mod wait;

pub use control::{Control, ControlEvent, Expulsion};
pub(crate) use detour::Detoured;
pub use link::{Link, LinkError, Purpose};
pub use part::ClusterSetup;
pub(crate) use part::Part;
pub use view::{Peer, Term, View};

use crate::keys::{FleetKeys, Lane};
use crate::shards::Shards;
use crate::tls::ClientTls;
use crate::{Endpoint, Instant, MILLISECOND, Micros};
use std::collections::HashMap;
use std::fmt;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

/// How long a lease lasts for its holder, from when it asked. A pause of this less one beat puts nobody out.
const LEASE: Micros = 1200 * MILLISECOND;
/// How long it lasts for its judge, from when that heard the request. The difference covers clocks whose rates differ
/// by 8%. A lost machine is out within this, and one beat more if the judges' news is lost.
const HOLD: Micros = 1300 * MILLISECOND;

/// What builds on the cluster, such as moves or groups. It is called on the workers' threads, so it must not block.
pub trait ClusterUser: Send + Sync + 'static {
    /// The channel that it has on every link.
    fn purpose(&self) -> Purpose;

    /// Changes of who is in come in order, on one thread. So do the events of one link, with its messages.
    fn on_event(&self, cluster: &Cluster, event: &Event);

    /// Returns whether it took the message. If not, the channel waits, which slows the sender, and the message is
    /// offered again after [`Link::resume`] or when more arrive.
    fn on_message(&self, cluster: &Cluster, link: &Link, message: &[u8]) -> bool;
}

/// What a [`ClusterUser`] hears of.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Event {
    /// This gateway is in. A [`Self::Joined`] follows for each other member.
    In(Term),
    /// This gateway is out, and what it held in that term is lost. Its view ends with no [`Self::Left`].
    Out(Term),
    /// A gateway has joined the view. It is not in before it has been in the view of each gateway that is.
    Joined(Peer),
    /// A gateway has left the view. It is out, and has lost what it held in that term.
    Left(Peer),
    /// Both ends may send on this link, whichever of them dialled it.
    LinkUp(Link),
    /// The link has ended. Each channel has delivered a gapless beginning of what it took, and nothing is sent again.
    LinkDown(Link),
    /// The dial that [`Cluster::link`] began to this gateway has failed.
    DialFailed(u16),
    /// This user's channel has room again, after [`LinkError::Full`].
    Writable(Link),
    /// [`Cluster::plan`] has changed. This follows the events that the change has caused.
    Plan,
}

/// A gateway's place in its cluster. Clones are the same one, and any thread may use them.
#[derive(Clone)]
pub struct Cluster(Arc<Shared>);

struct Shared {
    gateway: u16,
    /// Tells this process from every other that has had the number.
    incarnation: u64,
    /// Weak, because a user may hold the endpoint, which holds this.
    users: Vec<Weak<dyn ClusterUser>>,
    /// The view, and when its leases run out.
    view: Mutex<Option<(Arc<View>, Instant)>>,
    controlled: Option<membership::Controlled>,
    /// Authentic probes, beats and answers, which wait for one partition.
    inbox: Mutex<Vec<(Vec<u8>, Lane)>>,
    /// A list for which the operator's word has yet to reach the clerk.
    vouched: Mutex<Option<Arc<HashMap<u16, SocketAddr>>>>,
    keys: Mutex<Arc<FleetKeys>>,
    links: Mutex<link::Links>,
    groups: groups::Groups,
    link_endpoint: Endpoint,
    link_tls: ClientTls,
    /// With a control.
    shards: Option<Shards>,
    moves: Option<moves::Moves>,
    evacuation: std::sync::OnceLock<evacuation::Evacuation>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Cluster {
    /// This gateway's number.
    pub fn gateway(&self) -> u16 {
        self.0.gateway
    }

    /// Who is in, or `None` if this gateway is not. `now` must be a fresh reading of the workers' clock: a gateway that
    /// has been paused is out before its [`Event::Out`] can say so.
    pub fn view(&self, now: Instant) -> Option<Arc<View>> {
        lock(&self.0.view).as_ref().filter(|(_, until)| now < *until).map(|(view, _)| view.clone())
    }

    pub(crate) fn shards(&self) -> Option<&Shards> {
        self.0.shards.as_ref()
    }

    fn users(&self) -> impl Iterator<Item = Arc<dyn ClusterUser>> {
        self.0.users.iter().filter_map(Weak::upgrade)
    }

    fn user(&self, purpose: Purpose) -> Option<Arc<dyn ClusterUser>> {
        self.users().find(|user| user.purpose() == purpose)
    }

    fn tell(&self, event: &Event) {
        self.users().for_each(|user| user.on_event(self, event));
    }

    fn keys(&self) -> Arc<FleetKeys> {
        lock(&self.0.keys).clone()
    }
}

impl Endpoint {
    /// Gives the operator's word that every gateway which the present [list](Self::set_siblings) lacks is stopped. A list that
    /// drops a silent majority of the judges is refused until each of its own judges has that. It holds for this list only.
    ///
    /// If those gateways are only cut off, there will be two clusters.
    pub fn vouch_for_list(&self) {
        self.cluster().inspect(|cluster| *lock(&cluster.0.vouched) = Some(self.settings().siblings));
        self.cluster().into_iter().for_each(Cluster::forget_absent_newcomers);
    }
}

impl fmt::Debug for Cluster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Cluster").field(&self.0.gateway).finish()
    }
}
