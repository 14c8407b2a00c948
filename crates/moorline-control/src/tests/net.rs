//! A network that delays, loses and cuts.

use crate::lock;
use crate::transport::Network;
use futures_util::future::BoxFuture;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use tokio::io::ReadBuf;

const INBOX_MAX: usize = 300;
const NARROW_MAX: usize = 1000;

#[derive(Clone)]
pub struct Datagram {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
}

pub struct Wires {
    pub now_ms: u64,
    pub delay_ms: u64,
    pub look_up_ms: u64,
    pub loss: f64,
    /// From the first to the second.
    pub cuts: HashSet<(SocketAddr, SocketAddr)>,
    /// Long datagrams to or from these are lost.
    pub narrow: HashSet<SocketAddr>,
    /// The address that a socket was bound to, and the one that its machine has now.
    pub renumbered: HashMap<SocketAddr, SocketAddr>,
    pub names: HashMap<String, Vec<SocketAddr>>,
    /// While it is set, it gets a copy of all that is sent.
    pub recording: Option<Vec<Datagram>>,
    in_flight: VecDeque<(u64, Datagram)>,
    inboxes: HashMap<SocketAddr, (VecDeque<Datagram>, Option<Waker>)>,
    random: StdRng,
}

#[derive(Clone)]
pub struct Net(Arc<Mutex<Wires>>);

impl Net {
    pub fn new(seed: u64) -> Self {
        let (cuts, narrow, renumbered, names, in_flight, inboxes) = Default::default();
        let random = StdRng::seed_from_u64(seed);
        let wires = Wires {
            now_ms: 0,
            delay_ms: 0,
            look_up_ms: 0,
            loss: 0.0,
            cuts,
            narrow,
            renumbered,
            names,
            recording: None,
            in_flight,
            inboxes,
            random,
        };
        Self(Arc::new(Mutex::new(wires)))
    }

    pub fn wires(&self) -> MutexGuard<'_, Wires> {
        lock(&self.0)
    }

    pub fn set_conditions(&self, loss: f64, delay_ms: u64) {
        let wires = &mut *self.wires();
        (wires.loss, wires.delay_ms) = (loss, delay_ms);
    }

    pub fn bind(&self, address: SocketAddr) -> Socket {
        self.wires().renumbered.retain(|_, new| *new != address);
        self.wires().inboxes.insert(address, Default::default());
        Socket(self.clone(), address)
    }

    pub fn send(&self, mut datagram: Datagram) {
        let wires = &mut *self.wires();
        wires.recording.iter_mut().for_each(|it| it.push(datagram.clone()));
        let is_narrow = [datagram.from, datagram.to].iter().any(|it| wires.narrow.contains(it));
        if is_narrow && datagram.bytes.len() > NARROW_MAX || wires.renumbered.contains_key(&datagram.to) {
            return;
        }
        datagram.from = *wires.renumbered.get(&datagram.from).unwrap_or(&datagram.from);
        datagram.to = wires.renumbered.iter().find(|it| *it.1 == datagram.to).map_or(datagram.to, |it| *it.0);
        if !wires.cuts.contains(&(datagram.from, datagram.to)) && !wires.random.random_bool(wires.loss) {
            wires.in_flight.push_back((wires.now_ms + wires.delay_ms, datagram));
        }
    }

    pub fn advance(&self, ms: u64) {
        let wires = &mut *self.wires();
        wires.now_ms += ms;
        while let Some((_, datagram)) = wires.in_flight.pop_front_if(|it| it.0 <= wires.now_ms) {
            if let Some((inbox, waker)) = wires.inboxes.get_mut(&datagram.to).filter(|it| it.0.len() < INBOX_MAX) {
                inbox.push_back(datagram);
                waker.take().into_iter().for_each(Waker::wake);
            }
        }
    }
}

pub struct Socket(Net, SocketAddr);

impl Network for Socket {
    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        self.0.send(Datagram { from: self.1, to, bytes: datagram.to_vec() });
    }

    fn poll_receive(&self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<SocketAddr> {
        let mut wires = self.0.wires();
        let (inbox, waker) = wires.inboxes.get_mut(&self.1).unwrap();
        *waker = Some(context.waker().clone());
        let Some(datagram) = inbox.pop_front() else { return Poll::Pending };
        buffer.put_slice(&datagram.bytes);
        Poll::Ready(datagram.from)
    }

    fn source_toward(&self, to: SocketAddr) -> Option<IpAddr> {
        Some(if to.ip().is_loopback() {
            to.ip()
        } else {
            self.0.wires().renumbered.get(&self.1).unwrap_or(&self.1).ip()
        })
    }

    fn has_ip(&self, ip: IpAddr) -> bool {
        self.source_toward(self.1) == Some(ip)
    }

    fn resolve<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>> {
        let found = name.parse().ok().map(|it| vec![it]).or_else(|| self.0.wires().names.get(name).cloned());
        let is_numeric = name.parse::<SocketAddr>().is_ok();
        let delay = std::time::Duration::from_millis(if is_numeric { 0 } else { self.0.wires().look_up_ms });
        Box::pin(async move {
            tokio::time::sleep(delay).await;
            found.ok_or_else(|| io::ErrorKind::NotFound.into())
        })
    }
}
