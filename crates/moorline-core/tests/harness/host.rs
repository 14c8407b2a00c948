//! A real endpoint. A partition runs only when its waker, a datagram or its own deadline says so, so a
//! lost wake-up is a stall here, as it would be in production.

use super::app::Acceptor;
use super::{App, Datagram, Packet, SECOND};
use moorline_core::*;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Wake;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostId(pub usize);

struct Alarm(AtomicBool);

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

/// The packets that have been sealed and not yet matched with their datagrams, and how many more are to panic.
#[derive(Clone, Default)]
struct Sealed(Arc<Mutex<VecDeque<Packet>>>, Arc<AtomicU8>);

impl TapFactory for Sealed {
    fn open(&self, _: Side, _: &[u8]) -> Option<Box<dyn Tap>> {
        Some(Box::new(self.clone()))
    }
}

impl Tap for Sealed {
    fn on_event(&mut self, _: Instant, event: TapEvent<'_>) {
        if let TapEvent::Sent(TapPacket { level, number, size, frames, .. }) = event {
            if self.1.fetch_update(Relaxed, Relaxed, |panics| panics.checked_sub(1)).is_ok() {
                std::panic::resume_unwind(Box::new("an injected panic"));
            }
            self.0.lock().unwrap().push_back(Packet { level, number, size, payload: frames.to_vec() });
        }
    }
}

struct Worker {
    partition: Partition,
    alarm: Arc<Alarm>,
    inbox: Vec<Datagram>,
    /// When it may next start a handshake.
    next_handshake: Instant,
}

pub struct Host {
    /// Changing it is a NAT's rebinding: the old address goes dead, and the endpoint is not told.
    pub address: SocketAddr,
    /// Where it listens as well, such as a preferred address.
    pub other_address: Option<SocketAddr>,
    /// The socket that its first partition has left, which sends from `other_address`.
    pub former_socket: Option<FormerSocket>,
    pub endpoint: Endpoint,
    /// While this is set its threads stand still, and datagrams wait in its sockets.
    pub paused: bool,
    /// The time between one partition's handshakes, as a worker would ration them.
    pub handshake_interval: Micros,
    /// The wall clock when the virtual one was 0.
    pub unix_origin_s: u64,
    /// How far its monotonic clock reads behind the world's.
    pub clock_lag: Micros,
    /// The partition that gets every datagram, in place of the one that steering names.
    pub steer_to: Option<usize>,
    /// How many panics the test means to cause.
    pub expected_panics: u64,
    /// How many times a partition has gone round its loop.
    pub rounds: u64,
    pub service: Arc<Acceptor>,
    /// Whether it learns which of its addresses a datagram came to. A server does.
    pub sees_local_address: bool,
    workers: Vec<Worker>,
    sealed: Sealed,
    out: Outbox,
}

impl Host {
    pub(super) fn new(address: SocketAddr, mut setup: EndpointSetup, service: Arc<Acceptor>) -> Self {
        let alarms: Vec<_> = (0..setup.partitions).map(|_| Arc::new(Alarm(true.into()))).collect();
        let (sealed, sees_local_address) = (Sealed::default(), setup.server.is_some());
        setup.wakers = alarms.iter().map(|alarm| alarm.clone().into()).collect();
        setup.taps = Some(Arc::new(sealed.clone()));
        let (endpoint, partitions) = Endpoint::new(setup).unwrap();
        let worker = |(partition, alarm)| Worker { partition, alarm, inbox: Vec::new(), next_handshake: Instant(0) };
        Self {
            address,
            other_address: None,
            former_socket: None,
            endpoint,
            paused: false,
            handshake_interval: 0,
            unix_origin_s: 1_800_000_000,
            clock_lag: 0,
            steer_to: None,
            expected_panics: 0,
            rounds: 0,
            service,
            sees_local_address,
            workers: partitions.into_iter().zip(alarms).map(worker).collect(),
            sealed,
            out: Outbox::default(),
        }
    }

    pub fn count(&self, metric: Metric) -> u64 {
        self.endpoint.total(metric)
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
        self.sealed.1.store(count, Relaxed);
        self.expected_panics += u64::from(count);
    }

    pub fn set_admission(&self, admission: Admission) {
        *self.service.admission.lock().unwrap() = Some(admission);
    }

    pub fn partition(&mut self, index: usize) -> &mut Partition {
        &mut self.workers[index].partition
    }

    pub(super) fn enqueue(&mut self, datagram: Datagram) {
        let id = datagram.bytes.get(if datagram.bytes.first() >= Some(&0x80) { 6 } else { 1 }..);
        let steered = id.filter(|id| id.len() >= 8).map_or(0, |id| self.endpoint.steering().partition_of(id));
        self.workers[self.steer_to.unwrap_or(steered)].inbox.push(datagram);
    }

    fn due(&self, worker: &Worker) -> Instant {
        if self.paused {
            return Instant::NEVER;
        }
        if worker.alarm.0.load(Relaxed) || !worker.inbox.is_empty() {
            return Instant(0);
        }
        let handshake = if worker.partition.handshakes_waiting() > 0 { worker.next_handshake } else { Instant::NEVER };
        handshake.min(worker.partition.next_deadline()) + self.clock_lag
    }

    pub(super) fn next_due(&self) -> Instant {
        self.workers.iter().map(|worker| self.due(worker)).min().unwrap_or(Instant::NEVER)
    }

    /// One round of each partition that has a reason to run.
    pub(super) fn work(&mut self, now: Instant, sent: &mut Vec<Datagram>) {
        for index in 0..self.workers.len() {
            if self.due(&self.workers[index]) <= now {
                self.round(index, Instant(now.0 - self.clock_lag), sent);
            }
        }
    }

    fn round(&mut self, index: usize, now: Instant, sent: &mut Vec<Datagram>) {
        self.rounds += 1;
        let worker = &mut self.workers[index];
        worker.partition.set_unix_time(self.unix_origin_s + now.0 / SECOND);
        let mut inbox = std::mem::take(&mut worker.inbox);
        let mut batch: Vec<_> = inbox
            .iter_mut()
            .map(|Datagram { from, to, ecn, bytes, .. }| Incoming {
                bytes,
                route: Route { remote: *from, local: self.sees_local_address.then(|| to.ip()) },
                ecn: *ecn,
            })
            .collect();
        worker.partition.receive(now, &mut batch, &mut self.out);
        // Only an Initial that begins a connection costs TLS work.
        let before = worker.partition.metrics().get(Metric::Connections);
        if worker.next_handshake <= now
            && worker.partition.start_handshake(now, &mut self.out)
            && worker.partition.metrics().get(Metric::Connections) > before
        {
            worker.next_handshake = now + self.handshake_interval;
        }
        self.flush(sent, false);

        let Worker { partition, alarm, .. } = &mut self.workers[index];
        alarm.0.store(false, Relaxed);
        let has_more = partition.run(now, &mut self.out);
        // A worker with newcomers waiting never sleeps, so mail needs no waker: look at the next handshake.
        if has_more || (partition.handshakes_waiting() == 0 && !partition.prepare_to_sleep()) {
            alarm.0.store(true, Relaxed);
        }
        self.flush(sent, true);
        if let Some(out) = self.former_socket.and_then(|socket| self.partition(0).take_former_outbox(socket)) {
            let first = sent.len();
            self.out = out;
            self.flush(sent, true);
            sent[first..].iter_mut().for_each(|datagram| datagram.from = self.other_address.unwrap());
        }
    }

    fn flush(&mut self, sent: &mut Vec<Datagram>, from_connections: bool) {
        let mut sealed = self.sealed.0.lock().unwrap();
        for transmit in self.out.transmits() {
            let from = SocketAddr::new(transmit.route.local.unwrap_or(self.address.ip()), self.address.port());
            for bytes in transmit.datagrams() {
                let mut datagram = Datagram::new(from, transmit.route.remote, bytes.to_vec());
                // Zeros may follow the last packet.
                let rest = |datagram: &Datagram| &bytes[datagram.packets.iter().map(|it| it.size).sum()..];
                let is_scout = bytes.starts_with(&[0xc0, 0x1a, 0x2a, 0x3a, 0x4a]);
                while from_connections && !is_scout && rest(&datagram).first().is_some_and(|&first| first != 0) {
                    datagram.packets.push(sealed.pop_front().expect("the tap saw every packet"));
                }
                sent.push(Datagram { ecn: transmit.ecn, ..datagram });
            }
        }
        self.out.clear();
    }

    /// Every test ends with this: the auditor has found nothing, and nothing has panicked.
    pub(super) fn check_health(&mut self) {
        self.workers.iter_mut().for_each(|worker| _ = worker.partition.audit_all(Instant(0)));
        assert_eq!(self.count(Metric::AuditRepairs), 0, "the auditor repaired a connection");
        assert_eq!(self.count(Metric::Panics), self.expected_panics, "panics");
    }
}
