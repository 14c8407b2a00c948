//! A small Harbor gateway that commits one kind of fault on purpose.

use crate::program::Folder;
use moorline::{Admission, Bytes, ConnectionRef, Handler, Server, ServerTls, Service, StreamId, Turn};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    None,
    FlipEchoBit,
    RepeatEcho,
    SwallowEcho,
    FinishEchoEarly,
    ResetEcho,
    IgnoreFin,
    DropRoomMessage,
    RepeatRoomMessage,
    /// Every other member gets each sender's message only with that sender's next.
    HoldBackRoomTail,
    SkipTick,
    StopTicking,
    ShortenDownload,
    FlipDatagramBit,
    RepeatDatagram,
    SwallowDatagrams,
    Close,
    AcceptAnyProtocol,
    /// Refuses everybody after this many connections.
    StopAccepting(usize),
}

/// Faults strike a connection's third message of their kind.
const VICTIM: u64 = 2;
/// Every tick stream gets a record this often, whatever it asked for.
pub const TICK_MS: u64 = 100;

type Rooms = Arc<Mutex<HashMap<Vec<u8>, Vec<(ConnectionRef, StreamId)>>>>;

struct Gateway {
    fault: Fault,
    rooms: Rooms,
    arrivals: Mutex<usize>,
}

pub fn start(folder: &Folder, fault: Fault) -> Server {
    let protocols = if fault == Fault::AcceptAnyProtocol { &["harbor/1", "not-harbor"][..] } else { &["harbor/1"] };
    let tls = ServerTls::from_pem(&folder.read("cert.pem"), &folder.read("key.pem")).unwrap().alpn(protocols);
    let gateway = Gateway { fault, rooms: Rooms::default(), arrivals: Mutex::new(0) };
    Server::builder(tls.build().unwrap()).workers(1).serve("127.0.0.1:0".parse().unwrap(), gateway).unwrap()
}

impl Service for Gateway {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        let (fault, rooms) = (self.fault, self.rooms.clone());
        Box::new(Peer {
            fault,
            rooms,
            headers: HashMap::new(),
            echoed: 0,
            relayed: 0,
            held_back: HashMap::new(),
            ticks: 0,
        })
    }

    fn admit(&self, _: SocketAddr, _: bool) -> Admission {
        let mut arrivals = self.arrivals.lock().unwrap();
        *arrivals += 1;
        if matches!(self.fault, Fault::StopAccepting(most) if *arrivals > most) {
            Admission::Refuse
        } else {
            Admission::Accept
        }
    }
}

/// Serves phones that have one tick stream at most.
struct Peer {
    fault: Fault,
    rooms: Rooms,
    headers: HashMap<StreamId, Vec<u8>>,
    echoed: u64,
    relayed: u64,
    held_back: HashMap<usize, Bytes>,
    ticks: u64,
}

fn number(bytes: &[u8]) -> usize {
    bytes.iter().fold(0, |value, &byte| value << 8 | usize::from(byte))
}

fn pattern(len: usize) -> Vec<u8> {
    (0..len).map(|index| (index % 251) as u8).collect()
}

impl Peer {
    fn begin(&mut self, connection: &mut Turn<'_>, stream: StreamId, header: &[u8]) {
        match header[0] {
            b'R' => {
                self.rooms.lock().unwrap().entry(header.to_vec()).or_default().push((connection.handle(), stream));
                _ = connection.post(stream, &[0, 0]);
            }
            b'T' => connection.set_timer(Some(connection.now())),
            b'D' => {
                _ = connection
                    .post(stream, &pattern(number(&header[1..]) - usize::from(self.fault == Fault::ShortenDownload)))
            }
            _ => {}
        }
        self.headers.insert(stream, header.to_vec());
    }

    fn echo(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8]) {
        let mut reply = data.to_vec();
        self.echoed += 1;
        match self.fault {
            Fault::SwallowEcho if self.echoed > VICTIM => reply.clear(),
            _ if self.echoed != VICTIM + 1 => {}
            Fault::FlipEchoBit => reply[0] ^= 1,
            Fault::RepeatEcho => reply = data.repeat(2),
            Fault::FinishEchoEarly => _ = connection.finish(stream),
            Fault::ResetEcho => connection.reset(stream, 7),
            Fault::Close => connection.abort(9, "on purpose"),
            _ => {}
        }
        _ = connection.post(stream, &reply);
    }

    fn relay(&mut self, connection: &Turn<'_>, room: &[u8], message: &[u8]) {
        let copies = match self.fault {
            Fault::DropRoomMessage if self.relayed == VICTIM => 0,
            Fault::RepeatRoomMessage if self.relayed == VICTIM => 2,
            _ => 1,
        };
        self.relayed += 1;
        let rooms = self.rooms.lock().unwrap();
        for (place, (member, stream)) in
            rooms[room].iter().enumerate().filter(|(_, member)| member.0 != connection.handle())
        {
            let mut message = Bytes::from(message.repeat(copies));
            if self.fault == Fault::HoldBackRoomTail && place % 2 == 0 {
                message = self.held_back.insert(place, message).unwrap_or_default();
            }
            _ = member.post(*stream, message);
        }
    }
}

impl Handler for Peer {
    fn on_datagram(&mut self, connection: &mut Turn<'_>, data: &[u8]) {
        let mut reply = data.to_vec();
        reply[20] ^= u8::from(self.fault == Fault::FlipDatagramBit);
        let times = match self.fault {
            Fault::SwallowDatagrams => 0,
            Fault::RepeatDatagram => 2,
            _ => 1,
        };
        (0..times).for_each(|_| _ = connection.send_datagram(&reply));
    }

    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let mut rest = data;
        if !self.headers.contains_key(&stream) {
            let len = match data.first() {
                Some(b'E') => 1,
                Some(b'T') => 7,
                _ => 9,
            };
            let Some((header, body)) = data.split_at_checked(len) else { return 0 };
            self.begin(connection, stream, header);
            rest = body;
        }
        let header = self.headers[&stream].clone();
        if header == b"E" && !rest.is_empty() {
            self.echo(connection, stream, std::mem::take(&mut rest));
        }
        while let Some((message, tail)) = rest.get(..2).and_then(|length| rest.split_at_checked(2 + number(length))) {
            self.relay(connection, &header, message);
            rest = tail;
        }
        if fin && (self.fault != Fault::IgnoreFin || header[0] == b'D') {
            _ = connection.finish(stream);
        }
        data.len() - rest.len()
    }

    fn on_timer(&mut self, connection: &mut Turn<'_>) {
        let Some((&stream, header)) = self.headers.iter().find(|entry| entry.1[0] == b'T') else { return };
        match self.fault {
            Fault::StopTicking if self.ticks == VICTIM => return,
            Fault::SkipTick if self.ticks == VICTIM => self.ticks += 1,
            _ => {}
        }
        let unix_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
        let record =
            [&self.ticks.to_be_bytes()[..], &unix_ns.to_be_bytes(), &pattern(number(&header[5..]) - 16)].concat();
        _ = connection.post(stream, &record);
        self.ticks += 1;
        connection.set_timer(Some(connection.now() + TICK_MS * 1_000));
    }
}
