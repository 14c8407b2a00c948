//! P1, apart from its deadline: in order, exactly once, or an explicit error at both ends.

use super::content::is_stream_content;
use super::ledger::{Life, ReadEnd};
use super::{Checker, End, Verdict, datagram_bytes, demand};
use crate::world::HostId;
use moorline_core::{Instant, Micros, ReadError, SendError, StreamId};

impl Checker {
    pub(super) fn on_read(&mut self, reader: End, stream: StreamId, data: &[u8], fin: bool) -> Verdict {
        demand!(self.party(reader).life == Life::Established, "P1 order", "{reader} read with no connection");
        if !data.is_empty() {
            self.last_read_at = self.now;
        }
        self.note_offer(reader);
        self.judge_rate(reader, data.len())?;
        let (now, at_close) = (self.now, self.party(reader).received_at_close.as_ref());
        let limit = at_close.map_or(u64::MAX, |received| received.get(&stream).copied().unwrap_or(0));
        let flow = self.flow(reader.peer(), stream);
        flow.read_at = now;
        let (offset, after) = (flow.read, flow.read + data.len() as u64);
        demand!(flow.read_end.is_none(), "P1 once", "{reader} read from stream {stream} after its end");
        demand!(!flow.is_read_to_nowhere, "P1 once", "{reader} was offered stream {stream}, which it had discarded");
        demand!(after <= flow.accepted, "P1 once", "{reader} read more from stream {stream} than was sent: {flow:?}");
        demand!(after <= limit, "P1 closing", "{reader} was given bytes of stream {stream} that came after its close");
        let is_intact = is_stream_content(reader.peer(), stream, offset, data);
        demand!(is_intact, "P1 order", "{reader} read wrong bytes from stream {stream} at {offset}");
        (flow.read, flow.offers) = (after, flow.offers + 1);
        if fin {
            let is_whole = flow.is_finished && after == flow.accepted;
            demand!(is_whole, "P1 false end", "{reader} saw stream {stream} end early: {flow:?}");
            flow.read_end = Some(ReadEnd::Fin);
        }
        Ok(())
    }

    pub(super) fn on_read_failed(&mut self, reader: End, stream: StreamId, error: &ReadError) -> Verdict {
        self.note_offer(reader);
        let (overflow_code, may_evict) = (self.terms.of(reader.peer()).overflow_code, self.may_evict(reader));
        let may_overflow = self.may_overflow(reader.peer(), stream);
        let flow = self.flow(reader.peer(), stream);
        let has_cause = match error {
            ReadError::Reset(code) if *code == overflow_code && may_overflow => true,
            ReadError::Reset(code) => flow.reset_codes.contains(code) || flow.stop_codes.contains(code),
            ReadError::Overflow => may_evict,
            _ => false,
        };
        demand!(has_cause, "P1 false error", "{reader} got {error:?} on stream {stream}: {flow:?}");
        demand!(flow.read_end.is_none(), "P1 once", "{reader} got {error:?} on stream {stream} after its end");
        flow.read_end = Some(ReadEnd::Failed);
        flow.has_reader_overflowed = *error == ReadError::Overflow;
        if *error == ReadError::Overflow {
            self.reach("reader dropped for the memory budget");
        }
        Ok(())
    }

    pub(super) fn on_send_ended(&mut self, sender: End, stream: StreamId, outcome: &Result<(), SendError>) -> Verdict {
        let had_outcome = std::mem::replace(&mut self.flow(sender, stream).has_outcome, true);
        demand!(!had_outcome, "P1 once", "{sender} was told twice of the end of stream {stream}");
        self.judge_outcome(sender, stream, outcome)
    }

    pub(super) fn judge_outcome(&mut self, sender: End, stream: StreamId, outcome: &Result<(), SendError>) -> Verdict {
        let (overflow_code, may_evict) = (self.terms.of(sender.peer()).overflow_code, self.may_evict(sender.peer()));
        let is_by_close =
            matches!(outcome, Err(SendError::Stopped(code)) if self.may_stop_in_close(sender.peer(), *code));
        let (may_overflow, now) = (self.may_overflow(sender, stream), self.now);
        let flow = self.flow(sender, stream);
        let has_cause = match outcome {
            Ok(()) => flow.is_finished && flow.has_fin_left,
            Err(SendError::Stopped(code)) => {
                flow.stop_codes.contains(code)
                    || is_by_close && flow.has_stop_left
                    || *code == overflow_code && may_evict
            }
            Err(SendError::Reset(code)) => flow.reset_codes.contains(code),
            Err(SendError::Overflow) => may_overflow,
            Err(SendError::Connection(_)) => return Ok(()),
            Err(_) => false,
        };
        demand!(has_cause, "P1 false outcome", "{sender} got {outcome:?} on stream {stream}: {flow:?}");
        match outcome {
            Ok(()) => (flow.confirmed, flow.confirmed_at) = ((flow.accepted, true), now),
            Err(_) => flow.has_failed = true,
        }
        if let Err(SendError::Stopped(_)) = outcome {
            self.judge_stop_told(sender, stream)?;
        }
        Ok(())
    }

    pub(super) fn on_datagram(&mut self, receiver: End, data: &[u8]) -> Verdict {
        let number = data.first_chunk().map_or(u64::MAX, |bytes| u64::from_be_bytes(*bytes));
        let is_new = self.party_mut(receiver.peer()).datagrams_unreceived.remove(&number);
        demand!(is_new, "P3 once", "{receiver} got datagram {number} twice, or unsent");
        demand!(
            data == datagram_bytes(receiver.peer(), number),
            "P3 intact",
            "{receiver} got datagram {number} damaged"
        );
        Ok(())
    }

    /// The longest that a datagram which has yet to come can be on its path.
    pub fn datagram_transit(&self) -> Micros {
        let senders = self.ends().filter(|&end| !self.party(end).datagrams_unreceived.is_empty());
        senders.map(|end| self.pair(end).transits[end.side as usize].longest_since(self.now)).max().unwrap_or(0)
    }

    /// Once all is quiet: a datagram that was taken has crossed a clean path, or its host has `counted` its drop.
    /// One that a receive rate refused is among those that receivers counted as `unread`.
    pub fn judge_datagrams(&self, host: HostId, counted: u64, unread: u64) -> Verdict {
        let is_clean = |end: End| {
            self.party(end).is_open()
                && self.party(end.peer()).is_open()
                && self.troubled_until(end) < self.pair(end).dialed_at
        };
        let senders = self.ends().filter(|&end| self.host_of(end) == Some(host) && is_clean(end));
        let (limited, free): (Vec<_>, _) = senders.partition(|end| self.party(end.peer()).rate.is_some());
        let missing = |ends: Vec<End>| ends.iter().map(|&it| self.party(it).datagrams_unreceived.len()).sum::<usize>();
        let vanished = missing(free) as u64 + (missing(limited) as u64).saturating_sub(unread);
        demand!(
            vanished <= counted,
            "P3 vanished",
            "{vanished} datagrams from {host:?} never came, and it counted {counted}"
        );
        Ok(())
    }

    pub(super) fn on_mail(&mut self, end: End, number: u64) -> Verdict {
        let party = self.party_mut(end);
        party.mail_received += 1;
        demand!(number == party.mail_received, "P1 order", "{end} got operation {number} out of turn");
        Ok(())
    }

    pub(super) fn on_timer(&mut self, end: End, now: Instant) -> Verdict {
        let timer = self.party_mut(end).timer.take();
        demand!(timer.is_some_and(|at| at <= now), "P5 timer", "{end}'s timer fired when set to {timer:?}");
        Ok(())
    }

    /// Something that has yet to happen, given that the network works and every reader reads.
    pub fn outstanding(&self) -> Option<String> {
        self.ends().find_map(|end| {
            let (party, peer) = (self.party(end), self.party(end.peer()));
            match party.life {
                Life::Unborn if end == End::client(end.dial) => Some(format!("{end} is still connecting")),
                Life::Unborn | Life::Closed | Life::Lost => None,
                Life::Established if peer.life != Life::Established => Some(format!("{end} waits for a missing peer")),
                Life::Established if !party.close_codes.is_empty() => Some(format!("{end} is still closing")),
                Life::Established if party.timer.is_some() => Some(format!("{end}'s timer has not fired")),
                Life::Established => {
                    let (stream, flow) = party.flows.iter().find(|(_, flow)| !flow.is_concluded())?;
                    Some(format!("stream {stream} from {end} is stuck: {flow:?}"))
                }
            }
        })
    }

    /// Once all is over: whatever a sender was told had been delivered, was.
    pub fn judge_confirmations(&self) -> Verdict {
        for sender in self.ends().filter(|sender| self.party(sender.peer()).life != Life::Lost) {
            for (stream, flow) in &self.party(sender).flows {
                let (bytes, fin) = flow.confirmed;
                let was_read = match flow.stop_codes.is_empty() {
                    _ if flow.is_read_to_nowhere => flow.arrivals.until >= bytes && (!fin || flow.arrivals.has_fin),
                    true => flow.read >= bytes && (!fin || flow.read_end == Some(ReadEnd::Fin)),
                    false => flow.had_arrived_when_reader_went(),
                };
                demand!(was_read, "P1 false confirmation", "{sender} was told that stream {stream} arrived: {flow:?}");
            }
        }
        Ok(())
    }
}
