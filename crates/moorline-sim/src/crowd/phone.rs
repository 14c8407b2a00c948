//! The application of one of a crowd's phones. It checks every byte that it gets.

use super::ROUND_TRIP;
use super::record::{DOWNLOAD_LEN, MESSAGE_LEN, Record, Role, Shared};
use crate::check::{End, Verdict, Violation, demand, is_stream_content};
use crate::world::SECOND;
use moorline_core::{ConnectionError, Direction, Handler, Instant, Micros, ReadError, StreamId, Turn};
use rand::Rng;
use rand::rngs::StdRng;

/// A talker's interval outside a surge.
const CALM_INTERVAL: Micros = SECOND;
/// A phone that has this many messages unanswered skips the next, as a game would.
const UNANSWERED_MAX: u64 = 64;

pub(super) struct Phone {
    record: Shared,
    number: u16,
    role: Role,
    rng: StdRng,
    stream: Option<StreamId>,
    sent: u64,
    /// Messages, or the bytes of the present download.
    received: u64,
    asked_at: Instant,
}

impl Phone {
    pub fn new(record: Shared, number: u16, role: Role, rng: StdRng) -> Self {
        Self { record, number, role, rng, stream: None, sent: 0, received: 0, asked_at: Instant::default() }
    }

    fn set_timer(&mut self, turn: &mut Turn<'_>, is_surging: bool) {
        let interval = match self.role {
            Role::Talker { .. } if !is_surging => CALM_INTERVAL,
            Role::Quiet { interval } | Role::Talker { interval, .. } => interval,
            _ => return,
        };
        turn.set_timer(Some(turn.now() + self.rng.random_range(0..=2 * interval)));
    }

    fn send_message(&mut self, turn: &mut Turn<'_>, record: &mut Record) {
        let Some(stream) = self.stream.filter(|_| self.sent - self.received < UNANSWERED_MAX) else { return };
        let message = [self.sent, turn.now().0, self.number.into(), !self.sent].map(u64::to_be_bytes);
        turn.post(stream, message.as_flattened()).ok();
        self.sent += 1;
        record.phones[usize::from(self.number)].waiting_since.get_or_insert(turn.now());
    }

    fn ask_for_download(&mut self, turn: &mut Turn<'_>, record: &mut Record) {
        (self.stream, self.received, self.asked_at) = (turn.open_stream(Direction::Bidirectional), 0, turn.now());
        self.stream.into_iter().for_each(|stream| _ = turn.finish(stream));
        record.phones[usize::from(self.number)].waiting_since = Some(turn.now());
    }

    fn read_echo(&mut self, now: Instant, message: &[u8; MESSAGE_LEN], record: &mut Record) -> Verdict {
        let word = |index: usize| u64::from_be_bytes(message.as_chunks().0[index]);
        let is_next = [word(0), word(2), word(3)] == [self.received, self.number.into(), !self.received];
        demand!(is_next, "P1 order", "phone {} got a wrong message for number {}", self.number, self.received);
        self.received += 1;
        let (sent_at, delays) =
            (Instant(word(1)), if self.role.is_heavy() { &mut record.heavy_delays } else { &mut record.quiet_delays });
        delays.push((sent_at, (now - sent_at).saturating_sub(ROUND_TRIP)));
        record.phones[usize::from(self.number)].waiting_since = (self.received < self.sent).then_some(now);
        Ok(())
    }

    fn read_download(
        &mut self,
        turn: &mut Turn<'_>,
        stream: StreamId,
        data: &[u8],
        fin: bool,
        record: &mut Record,
    ) -> Verdict {
        let is_intact = is_stream_content(End::server(self.number), stream, self.received, data);
        self.received += data.len() as u64;
        demand!(
            is_intact && (!fin || self.received == DOWNLOAD_LEN as u64),
            "P1 order",
            "phone {} got a wrong download",
            self.number
        );
        record.phones[usize::from(self.number)].waiting_since = (!fin).then_some(turn.now());
        if fin && record.is_surging {
            record.download_times.push(turn.now() - self.asked_at);
            self.ask_for_download(turn, record);
        }
        Ok(())
    }

    fn fail(&self, error: &dyn std::fmt::Display) {
        let detail = format!("phone {} as {:?}: {error}", self.number, self.role);
        self.record.lock().report(Err(Violation { rule: "P5 needless end", detail }));
    }
}

impl Handler for Phone {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        self.record.lock().phones[usize::from(self.number)].is_established = true;
        if let Role::Quiet { .. } | Role::Talker { .. } = self.role {
            self.stream = turn.open_stream(Direction::Bidirectional);
        }
        self.set_timer(turn, false);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        let shared = self.record.clone();
        let record = &mut shared.lock();
        match self.role {
            Role::Downloader | Role::PlayerWhoDownloads => self.ask_for_download(turn, record),
            _ => self.send_message(turn, record),
        }
        self.set_timer(turn, record.is_surging);
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let shared = self.record.clone();
        let record = &mut shared.lock();
        let (taken, verdict) = match (self.role, data.as_chunks().0) {
            _ if Some(stream) != self.stream => return data.len(),
            (Role::Downloader | Role::PlayerWhoDownloads, _) => {
                (data.len(), self.read_download(turn, stream, data, fin, record))
            }
            (_, messages) => (
                messages.len() * MESSAGE_LEN,
                messages.iter().try_for_each(|it| self.read_echo(turn.now(), it, record)),
            ),
        };
        record.phones[usize::from(self.number)].surge_bytes += if record.is_surging { taken as u64 } else { 0 };
        record.report(verdict);
        taken
    }

    fn on_read_failed(&mut self, _: &mut Turn<'_>, _: StreamId, error: ReadError) {
        self.fail(&error);
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        let mut record = self.record.lock();
        let phone = &mut record.phones[usize::from(self.number)];
        // Whether enough new connections got in is judged of them all.
        phone.is_refused = self.role == Role::Incoming && !phone.is_established && error.refused().is_some();
        if !phone.is_refused {
            drop(record);
            self.fail(error);
        }
    }
}
