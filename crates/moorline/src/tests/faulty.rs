//! A back end that fails as a test tells it to.

use crate::bind::Decorator;
use crate::sys::{BATCH, Backend, Inbox, Lane, Queue, Ready};
use crate::{Ecn, Route, Transmit};
use socket2::Socket;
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
            Box::new(Faulty { inner, faults: faults.clone() })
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
    inner: Box<dyn Backend>,
    faults: Faults,
}

impl Backend for Faulty {
    fn receive(&mut self, lane: Lane, inbox: &mut Inbox) -> io::Result<()> {
        let (error, junk_from) = self.faults.call(|plan| (plan.dead.or_else(|| plan.receive.pop()), plan.junk_from));
        error.map_or_else(|| self.inner.receive(lane, inbox), |kind| Err(kind.into()))?;
        if self.faults.lock().0.black_hole {
            inbox.clear();
        }
        if let Some(route) = junk_from {
            (inbox.len()..BATCH).for_each(|index| inbox.push(route, Ecn::NotEct, &[0x55; 20][..index % 20]));
        }
        Ok(())
    }

    fn send(&mut self, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        self.faults.call(|plan| {
            if let Some(kind) = plan.dead.or(plan.blocked.then_some(ErrorKind::WouldBlock)) {
                return Err(kind.into());
            }
            let mut fault = |transmit| plan.send.as_mut()?(transmit);
            match transmits.iter().enumerate().find_map(|(index, transmit)| Some((index, fault(transmit)?))) {
                Some((0, error)) => Err(error),
                Some((index, _)) => self.inner.send(&transmits[..index]),
                None if plan.black_hole => Ok(transmits.len()),
                None => self.inner.send(transmits),
            }
        })
    }

    fn wait(&mut self, wanted: Ready, timeout: Option<Duration>) -> io::Result<Ready> {
        let (always_ready, blocked) =
            self.faults.call(|plan| (plan.dead.is_some() || plan.junk_from.is_some(), plan.blocked));
        if always_ready && (wanted.established || wanted.writable) {
            return Ok(Ready::ALL);
        }
        self.inner.wait(Ready { writable: wanted.writable && !blocked, ..wanted }, timeout)
    }

    fn waker(&self) -> Waker {
        self.inner.waker()
    }

    fn can_segment(&self) -> bool {
        self.inner.can_segment()
    }

    fn queue(&self, lane: Lane) -> Option<Queue> {
        self.inner.queue(lane)
    }

    fn replace_socket(&mut self, socket: Socket) -> io::Result<()> {
        self.faults.call(|plan| (plan.dead, plan.black_hole) = (None, false));
        self.inner.replace_socket(socket)
    }
}
