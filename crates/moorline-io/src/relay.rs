//! How a cluster's control thread gets its datagrams at the server's port.

use moorline_core::Incoming;
use moorline_core::keys::CONTROL_PREFIX;
use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;

/// About what a socket's buffer holds.
const QUEUED_MAX: usize = 2048;
/// No control datagram is longer.
const LEN_MAX: usize = 1200;

/// The control thread's part of a server's port.
pub struct ControlSockets {
    /// One of its own if the kernel steers, and otherwise those of the workers. Never empty.
    pub sockets: Vec<UdpSocket>,
    /// Present if they are the workers'.
    pub relay: Option<Arc<Relay>>,
}

impl From<UdpSocket> for ControlSockets {
    fn from(own: UdpSocket) -> Self {
        Self { sockets: vec![own], relay: None }
    }
}

/// The control datagrams that workers have read. So a worker that is stuck makes its gateway look dead.
#[derive(Default)]
pub struct Relay(Mutex<Passed>);

#[derive(Default)]
struct Passed {
    queue: VecDeque<(SocketAddr, Vec<u8>)>,
    has_workers: bool,
    receiver: Option<Waker>,
}

impl Relay {
    fn lock(&self) -> MutexGuard<'_, Passed> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn change(&self, change: impl FnOnce(&mut Passed)) {
        let mut passed = self.lock();
        change(&mut passed);
        let receiver = passed.receiver.take();
        drop(passed);
        receiver.into_iter().for_each(Waker::wake);
    }

    /// Returns whether it is a control datagram.
    pub(crate) fn offer(&self, Incoming { bytes, route, .. }: &Incoming<'_>) -> bool {
        let is_control = bytes.starts_with(&CONTROL_PREFIX) && bytes.len() <= LEN_MAX;
        if is_control {
            self.change(|it| it.queue.extend((it.queue.len() < QUEUED_MAX).then(|| (route.remote, bytes.to_vec()))));
        }
        is_control
    }

    /// The next, with its sender. After `None`, the `waker` is woken at any change.
    pub fn take(&self, waker: &Waker) -> Option<(SocketAddr, Vec<u8>)> {
        let mut passed = self.lock();
        passed.receiver = Some(waker.clone());
        passed.queue.pop_front()
    }

    /// Before the workers start and after they end, the control thread reads the sockets itself.
    pub fn has_workers(&self) -> bool {
        self.lock().has_workers
    }

    /// See [`Self::has_workers`].
    pub fn set_has_workers(&self, has_workers: bool) {
        self.change(|it| it.has_workers = has_workers);
    }
}
