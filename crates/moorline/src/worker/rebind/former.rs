//! A client's old socket, kept for the connections that may not leave it.
//!
//! This is rare, so a thread of its own waits on it, and the worker's loop stays as it is.

use crate::sys::{self, BATCH, Backend, Inbox, Lane, Ready, SocketOptions};
use crate::worker::Port;
use moorline_core::{Ecn, FormerSocket, Incoming, Instant, Outbox, Partition, Route};
use socket2::Socket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, iter};

/// Datagrams that may wait for the worker. More are dropped, as a full socket would.
const WAITING_MAX: usize = 16 * BATCH;
/// A socket whose network has gone may fail every call.
const AFTER_ERROR: Duration = Duration::from_millis(20);

type Datagram = (Vec<u8>, Route, Ecn);

pub(super) struct Former {
    pub name: FormerSocket,
    /// Only for sending.
    port: Port,
    received: Receiver<Datagram>,
    is_closed: Arc<AtomicBool>,
    bell: Waker,
    listener: Option<JoinHandle<()>>,
}

impl Former {
    pub fn keep(
        name: FormerSocket,
        socket: Socket,
        options: SocketOptions,
        size_max: usize,
        worker: Waker,
    ) -> io::Result<Self> {
        let port = Port::new(sys::open(socket.try_clone()?, options)?, size_max, None);
        let (backend, is_closed) = (sys::open(socket, options)?, Arc::<AtomicBool>::default());
        let (bell, closed, (sender, received)) = (backend.waker(), is_closed.clone(), sync_channel(WAITING_MAX));
        let listen = move || listen(backend, Inbox::new(size_max), &closed, &sender, &worker);
        let listener = Some(thread::Builder::new().name("moorline-former".into()).spawn(listen)?);
        Ok(Self { name, port, received, is_closed, bell, listener })
    }

    /// Sends what waits, and gives the partition what has arrived. Returns whether anything had.
    pub fn exchange(&mut self, now: Instant, partition: &mut Partition, outbox: &mut Outbox) -> bool {
        self.port.resume(partition.metrics());
        if let Some(mut waiting) = partition.take_former_outbox(self.name) {
            self.port.send(now, &mut waiting, partition.metrics());
        }
        let mut datagrams: Vec<_> = iter::from_fn(|| self.received.try_recv().ok()).take(BATCH).collect();
        let mut batch: Vec<_> =
            datagrams.iter_mut().map(|(bytes, route, ecn)| Incoming { bytes, route: *route, ecn: *ecn }).collect();
        partition.receive(now, &mut batch, outbox);
        !batch.is_empty()
    }
}

impl Drop for Former {
    fn drop(&mut self) {
        self.is_closed.store(true, Relaxed);
        self.bell.wake_by_ref();
        self.listener.take().map(JoinHandle::join);
    }
}

fn listen(
    mut backend: Box<dyn Backend>,
    mut inbox: Inbox,
    is_closed: &AtomicBool,
    sender: &SyncSender<Datagram>,
    worker: &Waker,
) {
    while !is_closed.load(Relaxed) {
        inbox.clear();
        let result = backend.receive(Lane::Established, &mut inbox);
        for Incoming { bytes, route, ecn } in inbox.datagrams() {
            sender.try_send((bytes.to_vec(), route, ecn)).ok();
        }
        if !inbox.is_empty() {
            worker.wake_by_ref();
        } else if result.and_then(|()| backend.wait(Ready { writable: false, ..Ready::ALL }, None)).is_err() {
            thread::sleep(AFTER_ERROR);
        }
    }
}
