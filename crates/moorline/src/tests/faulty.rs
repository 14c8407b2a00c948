//! A datapath that fails as a test tells it to.

use crate::bind::Decorator;
use crate::{Ecn, Incoming, Route, Transmit};
use moorline_core::driver::{BATCH, Datapath, Interest, SocketId, SocketStats};
use moorline_io::{Io, ReceiveBatch, send_error};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;
use std::time::Duration;

type SendFault = Box<dyn FnMut(&Transmit<'_>) -> Option<io::Error> + Send>;

#[derive(Default)]
pub struct Plan {
    /// Picks the transmits that fail.
    pub send: Option<SendFault>,
    /// Errors for the next receives.
    pub receive: Vec<ErrorKind>,
    /// Every call fails with this, and the socket always polls as ready, until it is replaced.
    pub dead: Option<ErrorKind>,
    /// The socket is never writable.
    pub blocked: bool,
    /// Calls succeed but nothing gets through, until the socket is replaced.
    pub black_hole: bool,
    /// Every batch is filled up with junk from here.
    pub junk_from: Option<Route>,
    /// The calls made so far.
    pub calls: u64,
}

#[derive(Clone, Default)]
pub struct Faults(Arc<Mutex<(Plan, Vec<Waker>)>>);

impl Faults {
    pub fn decorator(&self) -> Decorator {
        let faults = self.clone();
        Arc::new(move |inner| {
            faults.lock().1.push(inner.waker());
            Box::new(Faulty { inner, faults: faults.clone(), socket: SocketId::ESTABLISHED })
        })
    }

    /// Changes the plan, and wakes the workers as a real change in a socket would.
    pub fn change(&self, change: impl FnOnce(&mut Plan)) {
        let (plan, wakers) = &mut *self.lock();
        change(plan);
        wakers.iter().for_each(Waker::wake_by_ref);
    }

    pub fn calls_during(&self, duration: Duration) -> u64 {
        let before = self.lock().0.calls;
        std::thread::sleep(duration);
        self.lock().0.calls - before
    }

    fn lock(&self) -> MutexGuard<'_, (Plan, Vec<Waker>)> {
        self.0.lock().unwrap()
    }

    fn call<T>(&self, act: impl FnOnce(&mut Plan) -> T) -> T {
        let plan = &mut self.lock().0;
        plan.calls += 1;
        act(plan)
    }
}

struct Faulty {
    inner: Box<dyn Io>,
    faults: Faults,
    /// The socket in use. A client's other sockets are sound.
    socket: SocketId,
}

impl Faulty {
    fn strikes(&self, socket: SocketId) -> bool {
        socket == self.socket || socket == SocketId::HANDSHAKE
    }
}

impl Datapath for Faulty {
    fn receive(&mut self, from: SocketId, take: &mut dyn FnMut(&mut [Incoming<'_>])) -> io::Result<bool> {
        if !self.strikes(from) {
            return self.inner.receive(from, take);
        }
        let (error, junk_from) = self.faults.call(|plan| (plan.dead.or_else(|| plan.receive.pop()), plan.junk_from));
        let mut batch = ReceiveBatch::new(2000);
        let copy = &mut |real: &mut [Incoming<'_>]| real.iter().for_each(|it| batch.push(it.route, it.ecn, it.bytes));
        error.map_or_else(|| self.inner.receive(from, copy), |kind| Err(kind.into()))?;
        if self.faults.lock().0.black_hole {
            batch.clear();
        }
        if let Some(route) = junk_from {
            (batch.len()..BATCH).for_each(|index| batch.push(route, Ecn::NotEct, &[0x55; 20][..index % 20]));
        }
        batch.lend(take);
        Ok(batch.len() == BATCH)
    }

    fn send(&mut self, by: SocketId, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        if !self.strikes(by) {
            return self.inner.send(by, transmits);
        }
        self.faults.call(|plan| {
            if let Some(kind) = plan.dead.or(plan.blocked.then_some(ErrorKind::WouldBlock)) {
                return Err(kind.into());
            }
            let mut fault = |transmit| plan.send.as_mut()?(transmit);
            match transmits.iter().enumerate().find_map(|(index, transmit)| Some((index, fault(transmit)?))) {
                Some((0, error)) => Err(send_error(error)),
                Some((index, _)) => self.inner.send(by, &transmits[..index]),
                None if plan.black_hole => Ok(transmits.len()),
                None => self.inner.send(by, transmits),
            }
        })
    }

    fn can_segment(&self) -> bool {
        self.inner.can_segment()
    }

    fn stats(&self, socket: SocketId) -> SocketStats {
        self.inner.stats(socket)
    }

    fn open(&mut self, network: moorline_core::Network) -> io::Result<SocketId> {
        self.inner.open(network)
    }

    fn close(&mut self, socket: SocketId) {
        self.inner.close(socket);
    }

    fn request_rebind(&mut self) -> io::Result<()> {
        self.inner.request_rebind()
    }

    fn take_replacement(&mut self) -> Option<SocketId> {
        self.socket = self.inner.take_replacement()?;
        self.faults.call(|plan| (plan.dead, plan.black_hole) = (None, false));
        Some(self.socket)
    }
}

impl Io for Faulty {
    fn wait(&mut self, interests: &[Interest], timeout: Option<Duration>) -> io::Result<()> {
        let (always_ready, blocked) =
            self.faults.call(|plan| (plan.dead.is_some() || plan.junk_from.is_some(), plan.blocked));
        if always_ready && interests.iter().any(|it| it.socket == self.socket && (it.read || it.write)) {
            return Ok(());
        }
        let interests = Vec::from_iter(interests.iter().map(|&it| Interest { write: it.write && !blocked, ..it }));
        self.inner.wait(&interests, timeout)
    }

    fn waker(&self) -> Waker {
        self.inner.waker()
    }

    #[cfg(unix)]
    fn descriptor(&self, socket: SocketId) -> Option<std::os::fd::BorrowedFd<'_>> {
        self.inner.descriptor(socket)
    }
}
