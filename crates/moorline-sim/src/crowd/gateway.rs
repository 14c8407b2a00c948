//! The application of a crowd's gateway.

use super::hall::HallMember;
use super::record::{DOWNLOAD_LEN, MESSAGE_LEN, Role, Shared};
use crate::check::{End, stream_bytes};
use crate::world::{Costs, HostId};
use moorline_core::{Direction, Handler, Instant, Service, Side, StreamId, Tap, TapEvent, TapFactory, Turn};

/// A datagram that is dropped unopened costs only its reading, so the tap charges for each packet.
pub(super) const COSTS: Costs = Costs { receive_ns: 900, send_ns: 4_500, ..Costs::GATEWAY };
const OPEN_NS: u64 = 1_600;
const SEAL_NS: u64 = 1_000;
/// What the gateway pays for an echo: the message, its answer and the ACK of that.
pub(super) const ECHO_NS: u64 = 2 * (COSTS.receive_ns + OPEN_NS) + COSTS.send_ns + SEAL_NS;

#[derive(Clone)]
pub(super) struct Gateway(pub Shared);

impl TapFactory for Gateway {
    fn open(&self, _: Side, _: &[u8]) -> Option<Box<dyn Tap>> {
        Some(Box::new(self.clone()))
    }
}

impl Tap for Gateway {
    fn on_event(&mut self, _: Instant, event: TapEvent<'_>) {
        match event {
            TapEvent::Received(_) => self.0.threads.spend(OPEN_NS),
            TapEvent::Sent(_) => self.0.threads.spend(SEAL_NS),
            _ => {}
        }
    }
}

impl Service for Gateway {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        let (_, number, _) = HostId::parse(turn.route().remote.ip()).expect("only the phones dial");
        let mut record = self.0.lock();
        let role = record.phones[usize::from(number)].role;
        if role == Role::PlayerWhoDownloads {
            let stream = turn.open_stream(Direction::Unidirectional).expect("a phone allows streams");
            turn.set_priority(stream, 1);
            record.game_streams.extend(turn.writer(stream));
        }
        match role {
            Role::Downloader | Role::PlayerWhoDownloads => Box::new(Download { number, sent: 0 }),
            Role::Member => Box::new(HallMember { record: self.0.clone(), number: number.into(), member: None }),
            Role::Talker { work_ns, .. } => Box::new(Echo { record: self.0.clone(), work_ns }),
            Role::Quiet { .. } | Role::Incoming => Box::new(Echo { record: self.0.clone(), work_ns: 0 }),
        }
    }
}

struct Echo {
    record: Shared,
    work_ns: u64,
}

impl Handler for Echo {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _fin: bool) -> usize {
        // Handlers must not block, so a slow one takes one message in each call.
        let offered = if self.work_ns > 0 { data.len().min(MESSAGE_LEN) } else { data.len() };
        let taken = turn.send(stream, &data[..offered]).unwrap_or(0);
        self.record.threads.spend(self.work_ns);
        if taken == offered && taken < data.len() {
            turn.offer_again(stream);
        }
        taken
    }
}

/// Answers each stream with a download. Its phone asks for one at a time.
struct Download {
    number: u16,
    sent: usize,
}

impl Handler for Download {
    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.sent = 0;
        self.on_writable(turn, stream);
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _fin: bool) -> usize {
        data.len()
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        while self.sent < DOWNLOAD_LEN {
            let piece = stream_bytes(End::server(self.number), stream, self.sent as u64, DOWNLOAD_LEN - self.sent);
            let taken = turn.send(stream, piece).unwrap_or(0);
            self.sent += taken;
            if taken < piece.len() {
                return;
            }
        }
        turn.finish(stream).ok();
    }
}
