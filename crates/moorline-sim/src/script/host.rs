//! A host of the world, with the service and the tap through which a test watches it.

use super::app::Acceptor;
use super::link::Sealed;
use super::{App, HostId, Packet};
use crate::world::{self, Threads};
use moorline_core::driver::EndpointSetup;
use moorline_core::*;
use std::borrow::{Borrow, BorrowMut};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// Passes on each packet that is sealed, unless it is one of those that are to panic.
#[derive(Clone)]
struct Watch {
    sealed: Sealed,
    panics: Arc<AtomicU8>,
}

impl TapFactory for Watch {
    fn open(&self, _: Side, _: &[u8]) -> Option<Box<dyn Tap>> {
        Some(Box::new(self.clone()))
    }
}

impl Tap for Watch {
    fn on_event(&mut self, _: Instant, event: TapEvent<'_>) {
        if let TapEvent::Sent(TapPacket { level, number, size, frames, route }) = event {
            if self.panics.fetch_update(Relaxed, Relaxed, |panics| panics.checked_sub(1)).is_ok() {
                std::panic::resume_unwind(Box::new("an injected panic"));
            }
            let packet = Packet { level, number, size, payload: frames.to_vec() };
            self.sealed.lock().unwrap().push_back((route.remote, packet));
        }
    }
}

/// It has all the fields and methods of [`world::Host`] too.
pub struct Host {
    machine: world::Host,
    /// How many panics the test means to cause.
    pub expected_panics: u64,
    pub service: Arc<Acceptor>,
    panics: Arc<AtomicU8>,
}

impl Host {
    pub(super) fn new(
        threads: &Threads,
        id: HostId,
        mut setup: EndpointSetup,
        service: Arc<Acceptor>,
        sealed: Sealed,
    ) -> Self {
        let (panics, is_server) = (Arc::<AtomicU8>::default(), setup.server.is_some());
        setup.taps.get_or_insert_with(|| Arc::new(Watch { sealed, panics: panics.clone() }));
        let mut machine = world::Host::new(threads, id, setup);
        (machine.owns_subnets, machine.sees_local_address, machine.socket_capacity) = (false, is_server, 1 << 30);
        Self { machine, expected_panics: 0, service, panics }
    }

    /// The connections that the service has been given, oldest first.
    pub fn accepted(&self) -> Vec<App> {
        self.service.accepted.lock().unwrap().clone()
    }

    pub fn failures(&self) -> Vec<ConnectionError> {
        self.service.failures.lock().unwrap().clone()
    }

    /// The transport panics in the middle of each of its next `count` packets.
    pub fn panic_in_transport(&mut self, count: u8) {
        self.panics.store(count, Relaxed);
        self.expected_panics += u64::from(count);
    }

    pub fn set_admission(&self, admission: Admission) {
        *self.service.admission.lock().unwrap() = Some(admission);
    }

    /// Every test ends with this: the auditor has found nothing, and nothing has panicked.
    pub(super) fn check_health(&mut self) {
        self.partitions().for_each(|partition| _ = partition.audit_all(Instant(0)));
        assert_eq!(self.count(Metric::AuditRepairs), 0, "the auditor repaired a connection");
        assert_eq!(self.count(Metric::Panics), self.expected_panics, "panics");
    }
}

impl Deref for Host {
    type Target = world::Host;

    fn deref(&self) -> &world::Host {
        &self.machine
    }
}

impl DerefMut for Host {
    fn deref_mut(&mut self) -> &mut world::Host {
        &mut self.machine
    }
}

impl Borrow<world::Host> for Host {
    fn borrow(&self) -> &world::Host {
        self
    }
}

impl BorrowMut<world::Host> for Host {
    fn borrow_mut(&mut self) -> &mut world::Host {
        self
    }
}
