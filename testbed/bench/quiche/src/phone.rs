//! The protocol on one connection's streams.

use crate::mail::{Address, Hub, Letter, TickSink};
use bytes::{Buf, Bytes};
use harbor_common::rooms::Membership;
use harbor_common::wire::{self, Framer, Header, HeaderParser};
use quiche::{Connection, Shutdown};
use std::collections::VecDeque;
use std::sync::Arc;

/// What a worker lends to its streams.
pub struct Context {
    pub hub: &'static Hub,
    /// Relays that are yet to be posted, by worker.
    pub outgoing: Vec<Vec<Letter>>,
    pub scratch: Vec<u8>,
}

enum Role {
    Header(HeaderParser),
    Echo,
    Room(Membership<Address>, Framer),
    Tick {
        _lease: Arc<()>,
    },
    Download {
        offset: u64,
        len: u64,
    },
    /// FIN follows the backlog.
    Finishing,
    /// Nothing more is sent.
    Done,
}

/// The stream must be reset with this code.
struct Abort(u32);

struct Stream {
    id: u64,
    role: Role,
    /// quiche takes only what the congestion window has room for, so the rest waits here.
    backlog: VecDeque<u8>,
    read_to_end: bool,
}

pub struct Streams {
    /// The connection's address. Its `stream` means nothing.
    home: Address,
    streams: Vec<Stream>,
    /// Some stream has bytes or a FIN that quiche has not taken.
    blocked: bool,
}

/// What a pass over a connection's streams came to.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Activity {
    None,
    /// Room messages arrived, and nothing needs an answer but the ACK.
    OnlyRelayed,
    Answered,
}

impl Streams {
    pub fn new(home: Address) -> Self {
        Self { home, streams: Vec::new(), blocked: false }
    }

    pub fn serial(&self) -> u64 {
        self.home.serial
    }

    /// Reads what has arrived and writes what has become possible.
    pub fn serve(&mut self, quic: &mut Connection, cx: &mut Context) -> Activity {
        let mut activity = Activity::None;
        while let Some(id) = quic.stream_readable_next() {
            let i = self.position(id).unwrap_or_else(|| {
                let role = Role::Header(HeaderParser::default());
                self.streams.push(Stream { id, role, backlog: VecDeque::new(), read_to_end: false });
                self.streams.len() - 1
            });
            let was_room = matches!(self.streams[i].role, Role::Room(..));
            let outcome = self.streams[i].read(quic, self.home, cx);
            if was_room && outcome.is_ok() && activity != Activity::Answered {
                activity = Activity::OnlyRelayed;
            } else {
                activity = Activity::Answered;
            }
            self.on_outcome(quic, i, outcome);
        }
        if std::mem::take(&mut self.blocked) {
            activity = Activity::Answered;
            // Downloads get the capacity that the other streams leave.
            for downloads in [false, true] {
                for i in (0..self.streams.len()).rev() {
                    let stream = &mut self.streams[i];
                    if stream.is_blocked() && matches!(stream.role, Role::Download { .. }) == downloads {
                        let outcome = stream.resume(quic, self.home, cx);
                        self.on_outcome(quic, i, outcome);
                    }
                }
            }
        }
        activity
    }

    /// Sends a relay or a tick, unless the stream has since left.
    pub fn deliver(&mut self, quic: &mut Connection, id: u64, data: &Bytes) {
        let Some(i) = self.position(id) else { return };
        let stream = &mut self.streams[i];
        if matches!(stream.role, Role::Room(..) | Role::Tick { .. }) {
            let mut outcome = stream.write(quic, data);
            if stream.backlog.len() > wire::MAX_BACKLOG {
                outcome = Err(Abort(wire::TOO_SLOW));
            }
            self.on_outcome(quic, i, outcome);
        }
    }

    fn position(&self, id: u64) -> Option<usize> {
        self.streams.iter().position(|stream| stream.id == id)
    }

    fn on_outcome(&mut self, quic: &mut Connection, i: usize, outcome: Result<(), Abort>) {
        let stream = &self.streams[i];
        if let Err(Abort(code)) = outcome {
            _ = quic.stream_shutdown(stream.id, Shutdown::Write, code.into());
            _ = quic.stream_shutdown(stream.id, Shutdown::Read, code.into());
        }
        if outcome.is_err() || stream.read_to_end && matches!(stream.role, Role::Done) {
            self.streams.swap_remove(i);
        } else {
            self.blocked |= stream.is_blocked();
        }
    }
}

impl Stream {
    fn is_blocked(&self) -> bool {
        !self.backlog.is_empty() || matches!(self.role, Role::Download { .. } | Role::Finishing)
    }

    fn read(&mut self, quic: &mut Connection, home: Address, cx: &mut Context) -> Result<(), Abort> {
        while !self.read_to_end && (self.backlog.is_empty() || !matches!(self.role, Role::Echo)) {
            let (len, fin) = match quic.stream_recv(self.id, &mut cx.scratch) {
                Ok(read) => read,
                Err(quiche::Error::Done) => break,
                Err(_) => return Err(Abort(0)),
            };
            let mut data = &cx.scratch[..len];
            if let Role::Header(parser) = &mut self.role
                && let Some(header) = parser.feed(&mut data)
            {
                self.role = self.begin(quic, header, Address { stream: self.id, ..home }, cx.hub)?;
            }
            match &mut self.role {
                Role::Echo if !data.is_empty() => self.write(quic, data)?,
                Role::Room(membership, framer) => {
                    if let Some(messages) = framer.feed(data) {
                        membership.for_each_other(|to| cx.outgoing[to.worker].push((*to, messages.clone())));
                    }
                }
                _ => {}
            }
            if fin {
                self.read_to_end = true;
                match self.role {
                    Role::Header(_) => return Err(Abort(wire::BAD_HEADER)),
                    Role::Echo | Role::Room(..) | Role::Tick { .. } => self.role = Role::Finishing,
                    _ => {}
                }
            }
            if len < cx.scratch.len() {
                break;
            }
        }
        Ok(())
    }

    fn begin(&mut self, quic: &mut Connection, header: Header, to: Address, hub: &'static Hub) -> Result<Role, Abort> {
        Ok(match header {
            Header::Echo => Role::Echo,
            Header::Room(room) => {
                // Relays come through this worker's mailbox, so none can overtake the greeting.
                let membership = hub.rooms.join(room, to, |_| ());
                self.write(quic, wire::JOINED)?;
                Role::Room(membership, Framer::default())
            }
            Header::Tick { period, size } => {
                let lease = Arc::new(());
                let sink = TickSink { mailbox: &hub.mailboxes[to.worker], to, lease: Arc::downgrade(&lease) };
                hub.ticker.subscribe(sink, period, size);
                Role::Tick { _lease: lease }
            }
            Header::Download(len) => {
                _ = quic.stream_priority(self.id, u8::MAX, true);
                Role::Download { offset: 0, len }
            }
            Header::Bad => return Err(Abort(wire::BAD_HEADER)),
        })
    }

    fn write(&mut self, quic: &mut Connection, data: &[u8]) -> Result<(), Abort> {
        let taken = if self.backlog.is_empty() { offer(quic, self.id, data, false)? } else { 0 };
        self.backlog.extend(&data[taken..]);
        Ok(())
    }

    fn resume(&mut self, quic: &mut Connection, home: Address, cx: &mut Context) -> Result<(), Abort> {
        while !self.backlog.is_empty() {
            match offer(quic, self.id, self.backlog.chunk(), false)? {
                0 => return Ok(()),
                taken => self.backlog.advance(taken),
            }
        }
        self.backlog.shrink_to_fit();
        match &mut self.role {
            Role::Echo => self.read(quic, home, cx)?,
            Role::Download { offset, len } => {
                while offset < len {
                    match offer(quic, self.id, wire::pattern(*offset, *len), false)? {
                        0 => return Ok(()),
                        taken => *offset += taken as u64,
                    }
                }
                self.role = Role::Finishing;
            }
            _ => {}
        }
        if matches!(self.role, Role::Finishing) && self.backlog.is_empty() {
            offer(quic, self.id, &[], true)?;
            self.role = Role::Done;
        }
        Ok(())
    }
}

/// Returns how many bytes quiche took.
fn offer(quic: &mut Connection, id: u64, data: &[u8], fin: bool) -> Result<usize, Abort> {
    match quic.stream_send(id, data, fin) {
        Ok(taken) => Ok(taken),
        Err(quiche::Error::Done) => Ok(0),
        Err(_) => Err(Abort(0)),
    }
}
