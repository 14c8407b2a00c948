//! Receiving past the kernel's IP and UDP layers: a BPF `program` on each device copies a server's short-header packets
//! into their workers' `inbox`es, and each worker checks the `packet`s itself.
//!
//! The hook is TCX. Unlike XDP's it takes several programs, and attaching one resets no device, so a successor can have
//! its own in place before it takes over (journal/receiving-past-udp.md). Only descriptors hold what is attached, so
//! nothing outlives the process.

mod assembler;
pub(super) mod bpf;
mod inbox;
mod packet;
mod program;

pub(super) use inbox::Inbox;

use super::devices::Device;
use super::prefix::Prefix;
use super::ring::Mapping;
use super::routes::Routes;
use moorline_core::keys::Steering;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The program compares them one by one. The sockets receive for any more.
const ADDRESSES_MAX: usize = 64;

/// What the program and the workers share.
pub(super) struct Maps {
    /// The steering's constants, and then each worker's gate.
    shared: OwnedFd,
    mapping: Mapping,
    rings: Vec<OwnedFd>,
    rings_by_worker: OwnedFd,
}

// SAFETY: the mapping is only used through atomics.
unsafe impl Sync for Maps {}

/// Each has a pair of cache lines to itself.
fn gate_offset(worker: usize) -> usize {
    128 * (1 + worker)
}

impl Maps {
    pub fn new(workers: usize) -> io::Result<Self> {
        let shared = bpf::shared_memory(gate_offset(workers)).map_err(explain)?;
        let rings =
            (0..workers).map(|_| bpf::ring_buffer(inbox::RING_LEN).map_err(explain)).collect::<Result<Vec<_>, _>>()?;
        let rings_by_worker = bpf::array_of(&rings).map_err(explain)?;
        Ok(Self { mapping: Mapping::shared(shared.as_fd(), 0, gate_offset(workers))?, shared, rings, rings_by_worker })
    }

    fn word(&self, offset: usize) -> &AtomicU32 {
        // SAFETY: an aligned word of the mapping, which the program reads and writes whole.
        unsafe { AtomicU32::from_ptr(self.mapping.at(offset).cast()) }
    }

    pub fn steer(&self, steering: &Steering) {
        (0..).zip(steering.constants()).for_each(|(index, constant)| self.word(4 * index).store(constant, Relaxed));
    }
}

fn explain(error: io::Error) -> io::Error {
    let needs = "receiving past the UDP stack needs CAP_BPF, CAP_NET_ADMIN and Linux 6.6";
    io::Error::new(error.kind(), format!("{needs}: {error}"))
}

/// The program, on the devices that the routes use.
pub(super) struct Attachments {
    maps: Arc<Maps>,
    port: u16,
    /// With the addresses that it takes.
    program: Option<(OwnedFd, Vec<Prefix>)>,
    /// By their device's index.
    links: HashMap<u32, OwnedFd>,
}

impl Attachments {
    pub fn new(maps: Arc<Maps>, port: u16) -> Self {
        Self { maps, port, program: None, links: HashMap::new() }
    }

    pub fn is_on(&self, device: &Device) -> bool {
        self.links.contains_key(&device.index)
    }

    /// Leaves it on just these of the routes' devices.
    pub fn follow(&mut self, routes: &Routes, devices: &[&Device]) -> io::Result<()> {
        let addresses = Vec::from_iter(routes.addresses().take(ADDRESSES_MAX));
        if self.program.take_if(|(_, taken)| *taken != addresses).is_some() {
            self.links.clear();
        }
        self.links.retain(|&index, _| devices.iter().any(|device| device.index == index));
        let (program, _) = match &mut self.program {
            Some(program) => program,
            None if addresses.is_empty() || devices.is_empty() => return Ok(()),
            none => none
                .insert((bpf::load(&program::write(&self.maps, &addresses, self.port)).map_err(explain)?, addresses)),
        };
        for device in devices {
            if let Entry::Vacant(place) = self.links.entry(device.index) {
                place.insert(bpf::attach(program, device.index).map_err(explain)?);
                tracing::info!(device = device.name, "receiving past the UDP stack");
            }
        }
        Ok(())
    }
}
