//! Gateways that act as one (Rule 6): who is in, and the links between them.
//!
//! `membership` follows the plan that a [`Control`] gives. It publishes the `view`, and keeps the `lease` that `moves` need.
//!
//! Links are the connections of a second, private endpoint, so no limit, drain or take-over of the players' reaches
//! them. `link` is what any thread may do with one, `link_handler` serves it, and `part` drives that endpoint beside
//! each of the players' partitions. `detour` leads their datagrams round a cut, where a `probe` has found a way.

pub(crate) mod bundle;
mod control;
mod detour;
mod evacuation;
mod lease;
mod link;
mod link_handler;
mod membership;
pub(crate) mod moves;
mod part;
mod probe;
#[cfg(feature = "test-hooks")]
pub(crate) mod properties;
mod view;

pub use control::{Control, ControlEvent, Expulsion};
pub(crate) use detour::Detoured;
pub use link::{Link, LinkError, Purpose};
pub use part::ClusterSetup;
pub(crate) use part::Part;
pub use view::View;

use crate::Endpoint;
use crate::endpoint::lock;
use crate::keys::FleetKeys;
use crate::shards::Shards;
use crate::tls::ClientTls;
use moorline_log::Id;
use std::fmt;
use std::sync::{Arc, Mutex, Weak};

/// What builds on the cluster, such as moves or groups. It is called on the workers' threads, so it must not block.
pub trait ClusterUser: Send + Sync + 'static {
    /// The channel that it has on every link.
    fn purpose(&self) -> Purpose;

    /// Changes of the plan come in order, on one thread. So do the events of one link, with its messages.
    fn on_event(&self, cluster: &Cluster, event: &Event);

    /// Returns whether it took the message. If not, the channel waits, which slows the sender, and the message is
    /// offered again after [`Link::resume`] or when more arrive.
    fn on_message(&self, cluster: &Cluster, link: &Link, message: &[u8]) -> bool;
}

/// What a [`ClusterUser`] hears of.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Event {
    /// Both ends may send on this link, whichever of them dialled it.
    LinkUp(Link),
    /// The link has ended. Each channel has delivered a gapless beginning of what it took, and nothing is sent again.
    LinkDown(Link),
    /// The dial that [`Cluster::link`] began to this gateway has failed.
    DialFailed(u16),
    /// This user's channel has room again, after [`LinkError::Full`].
    Writable(Link),
    /// [`Cluster::plan`] has changed, and perhaps the [view](Cluster::view).
    Plan,
}

/// A gateway's place in its cluster. Clones are the same one, and any thread may use them.
#[derive(Clone)]
pub struct Cluster(Arc<Shared>);

struct Shared {
    id: Id,
    /// Weak, because a user may hold the endpoint, which holds this.
    users: Vec<Weak<dyn ClusterUser>>,
    view: Mutex<Option<Arc<View>>>,
    controlled: membership::Controlled,
    /// Authentic probes, which wait for one partition.
    inbox: Mutex<Vec<Vec<u8>>>,
    keys: Mutex<Arc<FleetKeys>>,
    links: Mutex<link::Links>,
    link_endpoint: Endpoint,
    link_tls: ClientTls,
    shards: Shards,
    moves: Option<moves::Moves>,
    evacuation: std::sync::OnceLock<evacuation::Evacuation>,
}

impl Cluster {
    /// This gateway's number.
    pub fn gateway(&self) -> u16 {
        self.0.id.number
    }

    /// This process.
    pub fn id(&self) -> Id {
        self.0.id
    }

    /// Who is in. `None` until this gateway is admitted, and once it has shut down.
    pub fn view(&self) -> Option<Arc<View>> {
        lock(&self.0.view).clone()
    }

    pub(crate) fn shards(&self) -> &Shards {
        &self.0.shards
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

impl fmt::Debug for Cluster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Cluster").field(&self.gateway()).finish()
    }
}
