//! The thread that follows the kernel's routes, and opens and replaces the rings, so that no worker waits for either.

use super::devices::Device;
use super::ingress::Attachments;
use super::routes::Routes;
use super::socket::{NO_LOCKED_MEMORY, Queue, Refusal, XdpSocket};
use super::trial::{Evidence, Trial};
use super::{remains, rules};
use crate::linux::neighbours::Scope;
use crate::linux::netlink;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// How often everything is read without a notification, since the kernel drops some routes in silence. Stalled rings are
/// replaced, and devices that refused are tried again, no more often than this.
const REVIEW: Duration = Duration::from_secs(1);
/// However often the kernel's tables change, reading them takes only this share of a core: one part in so many.
const REST_RATIO: u32 = 50;
/// The kernel frees a queue some tens of milliseconds after its socket has closed.
const RELEASE_WAIT: Duration = Duration::from_secs(1);

/// No device has these indices.
const ROUTES: u32 = 0;
const INGRESS: u32 = u32::MAX;

type Queues = Arc<[Queue]>;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mode {
    /// Every device of the routes has rings, whatever they pass by.
    Demanded,
    /// Only one that has a peer beyond it, while no rule applies and the rings have not failed their trial.
    Chosen,
}

/// The routes, and the queues of each port of each of their devices.
#[derive(Default)]
pub(super) struct View {
    pub routes: Routes,
    /// The host leaves the choice to us, and the log has said why that is the sockets.
    pub is_on_sockets: bool,
    queues: Vec<Vec<Option<Queues>>>,
    /// For each device, unless AF_XDP was demanded.
    evidence: Vec<Arc<Evidence>>,
}

impl View {
    pub fn devices(&self) -> usize {
        self.queues.len()
    }

    #[inline]
    pub fn evidence(&self, device: usize) -> Option<&Evidence> {
        self.evidence.get(device).map(|it| &**it)
    }

    /// Workers take a bond's members in turn, so a connection's packets stay on one link and a batch on one ring.
    #[inline]
    pub fn queue(&self, device: usize, worker: usize) -> Option<&Queue> {
        let place = |len: usize| {
            if len == 1 {
                0
            } else if worker < len {
                worker
            } else {
                worker % len
            }
        };
        let ports = &self.queues[device];
        ports[place(ports.len())].as_ref().map(|queues| &queues[place(queues.len())])
    }
}

struct Shared {
    view: Mutex<Arc<View>>,
    /// Only compared, so that a worker can see without the lock that its view is current.
    newest: AtomicPtr<View>,
    /// That of the server's sockets.
    scope: Mutex<Scope>,
    stop: OwnedFd,
    /// Readable once no predecessor has a claim to the queues.
    released: OwnedFd,
    /// Readable when a device has its first peer.
    wanted: OwnedFd,
}

fn signal(event: &OwnedFd) {
    rustix::io::write(event, &1u64.to_ne_bytes()).ok();
}

impl Shared {
    fn view(&self) -> MutexGuard<'_, Arc<View>> {
        self.view.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Dropping it ends the thread, and closes the rings.
pub(super) struct Monitor {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

impl Monitor {
    pub fn start(
        address: SocketAddr,
        scope: Scope,
        workers: usize,
        is_taking_over: bool,
        mode: Mode,
        ingress: Option<Attachments>,
    ) -> io::Result<Self> {
        let mut notifications = vec![netlink::subscribe()?];
        notifications.extend((mode == Mode::Chosen).then(netlink::subscribe_to_nftables).and_then(Result::ok));
        let event = |is_set: bool| eventfd(is_set.into(), EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK);
        let (stop, released, wanted) = (event(false)?, event(!is_taking_over)?, event(false)?);
        let (view, newest) = Default::default();
        let shared = Arc::new(Shared { view, newest, scope: scope.into(), stop, released, wanted });
        let (queues, complaints, allowed, trials, reviews) = Default::default();
        let mut follower = Follower {
            shared: shared.clone(),
            address,
            workers,
            mode,
            queues,
            ingress,
            complaints,
            allowed,
            trials,
            reviews,
        };
        match mode {
            Mode::Demanded => follower.demand(is_taking_over)?,
            Mode::Chosen => follower.announce(),
        }
        let thread = thread::Builder::new().name("xdp-routes".into()).spawn(move || follower.run(&notifications))?;
        Ok(Self { shared, thread: Some(thread) })
    }

    pub fn take_queues(&self, scope: Scope) {
        *self.shared.scope.lock().unwrap_or_else(PoisonError::into_inner) = scope;
        signal(&self.shared.released);
    }

    #[inline]
    pub fn note_peer_beyond(&self, view: &View, device: usize) {
        if let Some(evidence) = view.evidence.get(device).filter(|it| !it.has_peer.load(Relaxed)) {
            evidence.has_peer.store(true, Relaxed);
            signal(&self.shared.wanted);
        }
    }

    pub fn view(&self) -> Arc<View> {
        self.shared.view().clone()
    }

    #[inline]
    pub fn refresh(&self, view: &mut Arc<View>) {
        if !std::ptr::eq(self.shared.newest.load(Relaxed), Arc::as_ptr(view)) {
            *view = self.view();
        }
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        signal(&self.shared.stop);
        self.thread.take().map(JoinHandle::join);
    }
}

struct Follower {
    shared: Arc<Shared>,
    address: SocketAddr,
    workers: usize,
    mode: Mode,
    /// By their device's index.
    queues: HashMap<u32, Queues>,
    ingress: Option<Attachments>,
    /// What was last logged about each device, about [`ROUTES`] and about [`INGRESS`].
    complaints: HashMap<u32, String>,
    /// The indices of the devices that may have rings now.
    allowed: HashSet<u32>,
    /// By their device's index.
    trials: HashMap<u32, Trial>,
    reviews: usize,
}

impl Follower {
    /// Fails unless the device that reaches the most addresses has a ring. For a server that is taking over, it
    /// fails only without the right to one, and the rings wait for [`Monitor::take_queues`]. So they wait for a
    /// dead process that may still have the queues.
    fn demand(&mut self, is_taking_over: bool) -> io::Result<()> {
        let routes = self.read_routes()?;
        let device = routes.ports().next().ok_or_else(no_device)?;
        let is_held = |error: &io::Error| matches!(error.kind(), io::ErrorKind::ResourceBusy | NO_LOCKED_MEMORY);
        match (!is_taking_over).then(|| open_queues(device, self.workers, RELEASE_WAIT)) {
            Some(Ok(queues)) => _ = self.queues.insert(device.index, queues),
            Some(Err(error)) if !(is_held(&error) && remains::are_here()) => return Err(error),
            _ => XdpSocket::check_rights(device)?,
        }
        self.ingress.iter_mut().try_for_each(|it| it.follow(&routes, &Vec::from_iter(&routes.devices)))?;
        self.publish(Ok(routes));
        Ok(())
    }

    /// Says at the start what a first peer will find.
    fn announce(&mut self) {
        let routes = self.read_routes();
        let first = routes.as_ref().ok().map(|routes| routes.devices.first().cloned());
        self.publish(routes);
        match first {
            Some(Some(device)) if self.is_free_of_rules(&device) => {
                tracing::info!(device = device.name, "no rule stands against AF_XDP, which begins with the first peer");
            }
            Some(None) => self.complain(ROUTES, &no_device()),
            _ => {}
        }
    }

    fn run(mut self, notifications: &[OwnedFd]) {
        let shared = self.shared.clone();
        self.wait([&shared.released], Duration::MAX);
        let mut next_review = Instant::now();
        let sources = || notifications.iter().chain([&shared.wanted]);
        while self.wait(sources(), next_review.saturating_duration_since(Instant::now())) {
            notifications.iter().for_each(netlink::discard_notifications);
            rustix::io::read(&shared.wanted, &mut [0; 8]).ok();
            let (is_due, cpu_before) = (Instant::now() >= next_review, cpu_time());
            if is_due {
                self.review_trials();
            }
            let has_changed = self.publish(self.read_routes());
            let rest = (cpu_time() - cpu_before) * REST_RATIO;
            self.follow_with_ingress();
            if is_due || has_changed && self.mode == Mode::Chosen {
                self.review();
            }
            if is_due {
                next_review = Instant::now() + REVIEW;
            }
            self.wait([], rest.min(REVIEW));
        }
        self.queues.values().flat_map(|queues| queues.iter()).for_each(|queue| queue.replace(None));
    }

    /// Returns whether to go on.
    fn wait<'a>(&'a self, sources: impl IntoIterator<Item = &'a OwnedFd>, time: Duration) -> bool {
        let sources = [&self.shared.stop].into_iter().chain(sources);
        let mut watched = Vec::from_iter(sources.map(|source| PollFd::new(source, PollFlags::IN)));
        poll(&mut watched, Timespec::try_from(time).ok().as_ref()).ok();
        watched[0].revents().is_empty()
    }

    fn read_routes(&self) -> io::Result<Routes> {
        if self.mode == Mode::Chosen {
            netlink::until_whole(rules::check_host)?;
        }
        let scope = *self.shared.scope.lock().unwrap_or_else(PoisonError::into_inner);
        Routes::read(self.address, scope)
    }

    fn review_trials(&mut self) {
        if self.trials.values_mut().map(Trial::review).filter(|&has_failed| has_failed).count() > 0 {
            tracing::warn!(
                "AF_XDP seems to reach nobody, and rests for ten minutes. If this recurs, choose UDP sockets"
            );
        }
    }

    fn may_choose(&mut self, device: &Device) -> bool {
        let trial = self.trials.entry(device.index).or_default();
        let (has_peer, has_failed) = (trial.evidence.has_peer.load(Relaxed), trial.has_failed());
        if has_failed {
            self.complain(device.index, &io::Error::other(format!("no frame by {} was acknowledged", device.name)));
        }
        has_peer && !has_failed && self.is_free_of_rules(device)
    }

    fn is_free_of_rules(&mut self, device: &Device) -> bool {
        netlink::until_whole(|| rules::check_device(device))
            .inspect_err(|reason| self.complain(device.index, reason))
            .is_ok()
    }

    /// Returns whether other devices may have rings than before.
    fn publish(&mut self, routes: io::Result<Routes>) -> bool {
        match &routes {
            Ok(routes) => self.complaints.retain(|&subject, _| subject != ROUTES || routes.devices.is_empty()),
            Err(error) => self.complain(ROUTES, error),
        }
        let routes = routes.unwrap_or_default();
        let (mut allowed, mut evidence, mut queues) = (HashSet::new(), Vec::new(), Vec::new());
        for device in &routes.devices {
            let is_allowed = self.mode == Mode::Demanded || self.may_choose(device);
            allowed.extend(is_allowed.then_some(device.index));
            evidence.extend(self.trials.get(&device.index).map(|trial| trial.evidence.clone()));
            let of_port = |port: &Device| self.queues.get(&port.index).filter(|_| is_allowed).cloned();
            queues.push(device.ports().iter().map(of_port).collect());
        }
        // Containers' devices come and go.
        self.trials.retain(|_, trial| trial.evidence.has_peer.load(Relaxed) || Arc::strong_count(&trial.evidence) > 1);
        let is_on_sockets = self.mode == Mode::Chosen && allowed.is_empty() && !self.complaints.is_empty();
        let view = Arc::new(View { routes, is_on_sockets, queues, evidence });
        let mut newest = self.shared.view();
        self.shared.newest.store(Arc::as_ptr(&view).cast_mut(), Relaxed);
        *newest = view;
        std::mem::replace(&mut self.allowed, allowed) != self.allowed
    }

    fn allowed_in<'a>(&self, view: &'a View) -> Vec<&'a Device> {
        view.routes.devices.iter().filter(|device| self.allowed.contains(&device.index)).collect()
    }

    fn follow_with_ingress(&mut self) {
        let view = self.shared.view().clone();
        let (mut devices, mut refusal) = (self.allowed_in(&view), Ok(()));
        let Some(ingress) = &mut self.ingress else { return };
        if self.mode == Mode::Chosen {
            // The rings come first, so a predecessor that has given up its own has usually taken its program away too.
            devices.retain(|device| device.ports().iter().any(|port| self.queues.contains_key(&port.index)));
            devices.retain(|it| {
                netlink::until_whole(|| rules::check_ingress(it, ingress.is_on(it)))
                    .map_err(|why| refusal = Err(why))
                    .is_ok()
            });
        }
        match ingress.follow(&view.routes, &devices).and(refusal) {
            Ok(()) => _ = self.complaints.remove(&INGRESS),
            Err(error) => self.complain(INGRESS, &error),
        }
    }

    /// Closes the rings of devices that are no longer used, replaces stalled ones, and gives new devices theirs.
    fn review(&mut self) {
        let view = self.shared.view().clone();
        let ports = Vec::from_iter(self.allowed_in(&view).into_iter().flat_map(Device::ports));
        let unused = self.queues.extract_if(|&index, _| ports.iter().all(|device| device.index != index));
        unused.for_each(|(_, queues)| queues.iter().for_each(|queue| queue.replace(None)));
        let before = self.queues.len();
        // The first try follows a take-over at once, while the predecessor is still closing its rings.
        let patience = if self.queues.is_empty() && self.reviews == 0 { RELEASE_WAIT } else { Duration::ZERO };
        self.reviews = if ports.is_empty() { 0 } else { self.reviews + 1 };
        for device in ports {
            let result = match self.queues.get(&device.index) {
                // A failure takes long, so the first ends this review, and the next begins at another queue.
                Some(queues) => (queues.iter().cycle().skip(self.reviews % queues.len()).take(queues.len()))
                    .filter(|queue| !queue.is_working())
                    .try_for_each(|queue| reopen(device, queue)),
                None => open_queues(device, self.workers, patience)
                    .map(|queues| _ = self.queues.insert(device.index, queues)),
            };
            match result {
                Ok(()) => _ = self.complaints.remove(&device.index),
                Err(error) => self.complain(device.index, &error),
            }
        }
        if self.queues.len() > before {
            self.publish(self.read_routes());
            self.follow_with_ingress();
        }
    }

    fn complain(&mut self, subject: u32, error: &io::Error) {
        if self.complaints.insert(subject, error.to_string()) != Some(error.to_string()) {
            let work = if subject == INGRESS { "receive" } else { "send in place of AF_XDP" };
            match self.mode {
                Mode::Demanded => tracing::warn!(%error, "UDP sockets {work}"),
                Mode::Chosen => tracing::info!(reason = %error, "UDP sockets {work}"),
            }
        }
    }
}

fn no_device() -> io::Error {
    io::Error::new(
        io::ErrorKind::NotFound,
        "AF_XDP needs an Ethernet device that is up, has a route from this address, and is not above a bond that hashes",
    )
}

/// This thread's. A wait for a busy core or for the kernel's locks must not put off the next reading.
fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn open_when_free(device: &Device, queue: u32, deadline: Instant) -> Result<XdpSocket, Refusal> {
    loop {
        match XdpSocket::open(device, queue) {
            Err(Refusal::Busy) if Instant::now() < deadline => {}
            // A closed socket's is freed as late as its queue.
            Err(Refusal::Other(error)) if error.kind() == NO_LOCKED_MEMORY && Instant::now() < deadline => {}
            result => return result,
        }
        thread::sleep(Duration::from_millis(2));
    }
}

fn reopen(device: &Device, queue: &Queue) -> io::Result<()> {
    queue.replace(None);
    match open_when_free(device, queue.number, Instant::now() + RELEASE_WAIT / 5) {
        Ok(socket) => queue.replace(Some(socket)),
        Err(Refusal::Other(error)) => return Err(error),
        Err(_) => return Err(io::Error::other(format!("queue {} of {} is gone or in use", queue.number, device.name))),
    }
    tracing::info!(device = device.name, queue = queue.number, "a stalled AF_XDP ring has been replaced");
    Ok(())
}

/// A queue for each worker, or as many as are free. A predecessor's are waited for, since worker and queue of one
/// number usually share a core.
fn open_queues(device: &Device, workers: usize, patience: Duration) -> io::Result<Queues> {
    let (mut queues, deadline) = (Vec::new(), Instant::now() + patience);
    for number in 0.. {
        match open_when_free(device, number, deadline) {
            Ok(socket) => queues.push(Queue::new(number, socket)),
            Err(Refusal::Busy) => {}
            Err(Refusal::NoSuchQueue) => break,
            Err(Refusal::Other(error)) => return Err(error),
        }
        if queues.len() == workers {
            break;
        }
    }
    if queues.is_empty() {
        let message = format!("AF_XDP needs a queue of {}, but other AF_XDP sockets have them all", device.name);
        return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
    }
    let numbers = Vec::from_iter(queues.iter().map(|queue| queue.number));
    tracing::info!(device = device.name, queues = ?numbers, "sending by AF_XDP, in copy mode");
    Ok(queues.into())
}
