//! Asks whether a silent server would answer another socket. In an outage it would not, and a move would only cost.
//!
//! The question is a packet of a version that nobody speaks, which belongs to no connection and draws Version
//! Negotiation (RFC 9000 6.1 and 15).

use crate::driver::{Datapath, SocketId};
use crate::{Ecn, Instant, MILLISECOND, Micros, Transmit, wire};
use rand::RngCore;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

/// A probe is judged at the next suspicion, which comes a second or more after the probe left.
const PROBE_WAIT: Micros = 900 * MILLISECOND;
/// Further probes share the newest.
const SOCKETS_MAX: usize = 16;

struct Probe {
    sent_at: Instant,
    is_answered: bool,
}

struct ProbeSocket {
    id: SocketId,
    probes: BTreeMap<SocketAddr, Probe>,
}

impl ProbeSocket {
    /// The ID is random, since anything that this host counts would link one probe to the next.
    fn send(&mut self, now: Instant, io: &mut dyn Datapath, server: SocketAddr, id: u64) -> io::Result<()> {
        let bytes = &wire::reachability_probe(&id.to_le_bytes(), &[0; 8]);
        io.send(self.id, &[Transmit { bytes, segment_size: bytes.len(), route: server.into(), ecn: Ecn::NotEct }])?;
        self.probes.insert(server, Probe { sent_at: now, is_answered: false });
        Ok(())
    }

    fn receive(&mut self, io: &mut dyn Datapath) {
        let probes = &mut self.probes;
        let mut note = |server| _ = probes.entry(server).and_modify(|probe| probe.is_answered = true);
        io.receive(self.id, &mut |batch| batch.iter().for_each(|it| note(it.route.remote))).ok();
    }
}

/// The latest probe of each silent server. None is given up before it has been judged.
#[derive(Default)]
pub(super) struct Probes {
    sockets: Vec<ProbeSocket>,
    last_sent_at: Instant,
}

impl Probes {
    /// Returns whether the server has answered a probe that left after `since`. If not, it is asked again.
    pub fn ask(
        &mut self,
        now: Instant,
        io: &mut dyn Datapath,
        server: SocketAddr,
        since: Instant,
        rng: &mut impl RngCore,
    ) -> bool {
        if let Some(socket) = self.sockets.iter_mut().find(|socket| socket.probes.contains_key(&server)) {
            if now - socket.probes[&server].sent_at < PROBE_WAIT {
                return false;
            }
            socket.receive(io);
            if socket.probes[&server].is_answered && socket.probes[&server].sent_at > since {
                return true;
            }
            socket.probes.remove(&server);
        }
        self.close_unused(io);
        if let Err(error) = self.send(now, io, server, rng.next_u64()) {
            tracing::debug!(%error, "another socket cannot send either");
            self.close_unused(io);
        }
        false
    }

    fn send(&mut self, now: Instant, io: &mut dyn Datapath, server: SocketAddr, id: u64) -> io::Result<()> {
        if self.sockets.len() < SOCKETS_MAX {
            self.sockets.push(ProbeSocket { id: io.open()?, probes: BTreeMap::new() });
        }
        self.last_sent_at = now;
        self.sockets.last_mut().expect("there is a socket").send(now, io, server, id)
    }

    fn close_unused(&mut self, io: &mut dyn Datapath) {
        self.sockets.extract_if(.., |socket| socket.probes.is_empty()).for_each(|socket| io.close(socket.id));
    }

    pub fn end_if_older(&mut self, io: &mut dyn Datapath, time: Instant) {
        if !self.sockets.is_empty() && self.last_sent_at <= time {
            self.end(io);
        }
    }

    pub fn end(&mut self, io: &mut dyn Datapath) {
        self.sockets.drain(..).for_each(|socket| io.close(socket.id));
    }
}
