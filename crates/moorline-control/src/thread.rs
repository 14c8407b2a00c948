//! The thread that runs a gateway's control, so that a busy worker never makes the gateway look dead.

use crate::disk::{self, Disk};
use crate::mailbox::{Mailbox, Monitor, Port};
use crate::node::Host;
use crate::provenance::Place;
use crate::search;
use crate::transport::{Rpc, Udp};
use moorline_core::cluster::Control;
use moorline_core::keys::FleetKeys;
use moorline_io::ControlSockets;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;
use tokio::sync::oneshot;

/// For a write in hand, since a disk may be frozen.
const LAST_WRITE_MAX: Duration = Duration::from_secs(1);
const ZONE_LEN_MAX: usize = 64;

/// What a gateway's control needs to know.
#[derive(Clone, Debug)]
pub struct Settings {
    /// It must outlive the process, and be this gateway's alone.
    pub state_dir: PathBuf,
    /// Other gateways, each as `HOST:PORT`, or several with commas between them. A name may stand for many, and is looked up again and again.
    pub seeds: Vec<String>,
    /// Gateways that may fail together have the same.
    pub zone: String,
    /// Without one, the cluster gives a number to the disk.
    pub number: Option<u16>,
    /// Where the others reach this gateway. With an unspecified IP, it is the one that the host uses toward a seed.
    pub address: SocketAddr,
    /// Every gateway has these, so none is this one's address.
    pub shared_addresses: Vec<IpAddr>,
    /// See [`moorline_log::Member::lease_s`].
    pub lease_s: u32,
}

/// A running control thread. Dropping it ends the thread, once a [leave](Control::leave) is recorded or given up.
pub struct ControlThread {
    mailbox: Arc<Mailbox>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl ControlThread {
    /// Opens the state directory, and serves the gateway's own port.
    pub fn start(mut settings: Settings, port: ControlSockets, keys: Arc<FleetKeys>) -> io::Result<Self> {
        let invalid = |cause: String| Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        if settings.zone.len() > ZONE_LEN_MAX {
            return invalid(format!("a zone's name may have {ZONE_LEN_MAX} bytes at most"));
        }
        settings.seeds = search::split_seeds(&settings.seeds);
        if let Some(seed) = settings.seeds.iter().find(|seed| !search::is_seed(seed)) {
            return invalid(format!("the seed {seed:?} is not of the form HOST:PORT"));
        }
        if settings.address.ip().is_unspecified() && settings.seeds.is_empty() {
            return invalid("a gateway that listens on every address needs a seed, or an address to advertise".into());
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().thread_name("cluster-wait").build()?;
        let (mailbox, directory) = (Arc::new(Mailbox::new(port.relay.clone())), settings.state_dir.clone());
        let entered = runtime.enter();
        let rpc = Rpc::new(Udp::new(port)?, keys);
        let [opened_in, set_aside_in] = [directory.clone(), directory.clone()];
        let (open, set_aside) =
            (move || disk::open_in(&opened_in).map(Arc::new), move || disk::set_aside_in(&set_aside_in));
        let host = Disk::open(open, set_aside, || Duration::ZERO).and_then(|disk| {
            Host::start(settings, rpc, disk, Place::of(&directory.join(disk::FILE))?, mailbox.clone())
        });
        drop(entered);
        let host = match host {
            Ok(host) => host,
            Err(error) => {
                // The caller may be a task, where a runtime may not simply be dropped.
                runtime.shutdown_background();
                let cause = format!("cannot use the state directory {}: {error}", directory.display());
                return Err(io::Error::other(cause));
            }
        };

        let (stop, stopped) = oneshot::channel();
        let its_mailbox = mailbox.clone();
        let thread = std::thread::Builder::new().name("cluster".into()).spawn(move || {
            let stopping = async {
                stopped.await.ok();
                if its_mailbox.open().has_ended {
                    std::future::pending().await
                }
            };
            let outcome = runtime.block_on(async {
                tokio::select! {
                    outcome = host => outcome,
                    () = stopping => Ok(()),
                }
            });
            outcome.as_ref().inspect_err(|error| tracing::error!("this gateway is out of its cluster: {error}")).ok();
            its_mailbox.tell_workers(|mail| {
                mail.failure = mail.failure.take().or(outcome.err().map(|error| error.to_string()));
                mail.standing = Default::default();
            });
            runtime.shutdown_timeout(LAST_WRITE_MAX);
        })?;
        Ok(Self { mailbox, running: Some((stop, thread)) })
    }

    /// The workers' end, once the gateway has a number: at once if that was chosen or is on the disk, and otherwise when
    /// the cluster has given one. `None` if that takes longer than `limit`.
    pub fn await_control(&self, limit: Duration) -> io::Result<Option<Box<dyn Control>>> {
        let id = self.mailbox.await_id(limit).map_err(io::Error::other)?;
        self.mailbox.set_has_workers(id.is_some());
        Ok(id.map(|id| Box::new(Port(id, self.mailbox.clone())) as _))
    }

    /// Has the thread ask for the keys in force at each beat, so that it follows the keyring's rotation.
    pub fn follow_keys(&self, keys: impl Fn() -> Arc<FleetKeys> + Send + 'static) {
        self.mailbox.open().keys = Some(Box::new(keys));
    }

    /// See [`Monitor`].
    pub fn monitor(&self) -> Monitor {
        Monitor(self.mailbox.clone())
    }
}

impl Drop for ControlThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().ok();
        }
        // It may hold the endpoint, which holds the mailbox.
        let keys = self.mailbox.open().keys.take();
        drop(keys);
    }
}
