//! The thread that follows the kernel's routes, and opens and replaces the rings, so that no worker waits for either.

use super::devices::Device;
use super::ingress::Attachments;
use super::remains;
use super::routes::Routes;
use super::socket::{NO_LOCKED_MEMORY, Queue, Refusal, XdpSocket};
use crate::linux::neighbours::Scope;
use crate::linux::netlink;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use std::collections::HashMap;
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

/// The routes, and the queues of each port of each of their devices.
#[derive(Default)]
pub(super) struct View {
    pub routes: Routes,
    queues: Vec<Vec<Option<Queues>>>,
}

impl View {
    pub fn devices(&self) -> usize {
        self.queues.len()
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
    /// Fails unless the device that reaches the most addresses has a ring. For a server that is taking over, it
    /// fails only without the right to one, and the rings wait for [`Self::take_queues`]. So they wait for a
    /// dead process that may still have the queues.
    pub fn start(
        address: SocketAddr,
        scope: Scope,
        workers: usize,
        is_taking_over: bool,
        mut ingress: Option<Attachments>,
    ) -> io::Result<Self> {
        let (notifications, routes) = (netlink::subscribe()?, Routes::read(address, scope)?);
        let device = routes.ports().next().ok_or_else(|| {
            io::Error::new(
                io::ErrorKind::NotFound,
                "AF_XDP needs an Ethernet device that is up, has a route from this address, and is not above a bond that hashes",
            )
        })?;
        let is_held = |error: &io::Error| matches!(error.kind(), io::ErrorKind::ResourceBusy | NO_LOCKED_MEMORY);
        let queues = match (!is_taking_over).then(|| open_queues(device, workers, RELEASE_WAIT)) {
            Some(Ok(queues)) => HashMap::from([(device.index, queues)]),
            Some(Err(error)) if !(is_held(&error) && remains::are_here()) => return Err(error),
            _ => XdpSocket::check_rights(device).map(|()| HashMap::new())?,
        };
        ingress.iter_mut().try_for_each(|ingress| ingress.follow(&routes))?;
        let released = eventfd(u32::from(!is_taking_over), EventfdFlags::CLOEXEC)?;
        let stop = eventfd(0, EventfdFlags::CLOEXEC)?;
        let shared = Arc::new(Shared {
            view: Mutex::default(),
            newest: AtomicPtr::default(),
            scope: scope.into(),
            stop,
            released,
        });
        let mut follower = Follower {
            shared: shared.clone(),
            address,
            workers,
            queues,
            ingress,
            complaints: HashMap::new(),
            reviews: 0,
        };
        follower.publish(routes);
        let thread = thread::Builder::new().name("xdp-routes".into()).spawn(move || follower.run(&notifications))?;
        Ok(Self { shared, thread: Some(thread) })
    }

    pub fn take_queues(&self, scope: Scope) {
        *self.shared.scope.lock().unwrap_or_else(PoisonError::into_inner) = scope;
        rustix::io::write(&self.shared.released, &1u64.to_ne_bytes()).ok();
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
        rustix::io::write(&self.shared.stop, &1u64.to_ne_bytes()).ok();
        self.thread.take().map(JoinHandle::join);
    }
}

struct Follower {
    shared: Arc<Shared>,
    address: SocketAddr,
    workers: usize,
    /// By their device's index.
    queues: HashMap<u32, Queues>,
    ingress: Option<Attachments>,
    /// What was last logged about each device, about [`ROUTES`] and about [`INGRESS`].
    complaints: HashMap<u32, String>,
    reviews: usize,
}

impl Follower {
    fn run(mut self, notifications: &OwnedFd) {
        self.wait(Some(&self.shared.released), Duration::MAX);
        let mut next_review = Instant::now();
        while self.wait(Some(notifications), next_review.saturating_duration_since(Instant::now())) {
            netlink::discard_notifications(notifications);
            let (began, cpu_before) = (Instant::now(), cpu_time());
            let routes = self.read_routes().inspect_err(|error| self.complain(ROUTES, error));
            let rest = (cpu_time() - cpu_before) * REST_RATIO;
            self.publish(routes.unwrap_or_default());
            self.follow_with_ingress();
            if began >= next_review {
                self.review();
                next_review = Instant::now() + REVIEW;
            }
            self.wait(None, rest.min(REVIEW));
        }
        self.queues.values().flat_map(|queues| queues.iter()).for_each(|queue| queue.replace(None));
    }

    /// Returns whether to go on.
    fn wait(&self, notifications: Option<&OwnedFd>, time: Duration) -> bool {
        let sources = [&self.shared.stop].into_iter().chain(notifications);
        let mut watched = Vec::from_iter(sources.map(|source| PollFd::new(source, PollFlags::IN)));
        poll(&mut watched, Timespec::try_from(time).ok().as_ref()).ok();
        watched[0].revents().is_empty()
    }

    fn read_routes(&self) -> io::Result<Routes> {
        let scope = *self.shared.scope.lock().unwrap_or_else(PoisonError::into_inner);
        Routes::read(self.address, scope)
    }

    fn publish(&mut self, routes: Routes) {
        let of_port = |port: &Device| self.queues.get(&port.index).cloned();
        let queues = routes.devices.iter().map(|device| device.ports().iter().map(of_port).collect()).collect();
        let view = Arc::new(View { routes, queues });
        let mut newest = self.shared.view();
        self.shared.newest.store(Arc::as_ptr(&view).cast_mut(), Relaxed);
        *newest = view;
    }

    fn follow_with_ingress(&mut self) {
        let view = self.shared.view().clone();
        match self.ingress.iter_mut().try_for_each(|ingress| ingress.follow(&view.routes)) {
            Ok(()) => _ = self.complaints.remove(&INGRESS),
            Err(error) => self.complain(INGRESS, &error),
        }
    }

    /// Closes the rings of devices that are no longer used, replaces stalled ones, and gives new devices theirs.
    fn review(&mut self) {
        let view = self.shared.view().clone();
        let unused = self.queues.extract_if(|&index, _| view.routes.ports().all(|device| device.index != index));
        unused.for_each(|(_, queues)| queues.iter().for_each(|queue| queue.replace(None)));
        let before = self.queues.len();
        // The first review follows a take-over at once, while the predecessor is still closing its rings.
        let patience = if self.queues.is_empty() && self.reviews == 0 { RELEASE_WAIT } else { Duration::ZERO };
        self.reviews += 1;
        for device in view.routes.ports() {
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
            self.publish(self.read_routes().unwrap_or_default());
        }
    }

    fn complain(&mut self, subject: u32, error: &io::Error) {
        if self.complaints.insert(subject, error.to_string()) != Some(error.to_string()) {
            let work = if subject == INGRESS { "receive" } else { "send in place of AF_XDP" };
            tracing::warn!(%error, "UDP sockets {work}");
        }
    }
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
