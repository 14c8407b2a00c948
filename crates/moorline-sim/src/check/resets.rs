//! P2: resets only for the dead, only under the token that was issued, and always after a restart.

use super::deadlines::Deadline;
use super::ledger::{Issued, Life};
use super::{Checker, End, Fate, SLACK, Verdict, demand};
use crate::world::{Datagram, HostId};
use moorline_core::keys::Secret;
use moorline_core::wire::{ConnectionId, LOCAL_ID_LEN, Reader, ResetToken, TransportParameters};
use moorline_core::{Instant, Micros, Side};

/// A reset is at least 21 bytes, and smaller than its trigger (RFC 9000 10.3).
const TRIGGER_SIZE_MIN: usize = 22;
const QUIC_TRANSPORT_PARAMETERS: u16 = 0x39;

impl Checker {
    pub(super) fn on_id_issued(&mut self, issuer: End, sequence: u64, id: ConnectionId, token: ResetToken) -> Verdict {
        if let Some(first) = self.party(issuer).ids.get(&sequence) {
            demand!(*first == (id, token), "P2 token", "{issuer} issued ID {sequence} again, but changed");
            return Ok(());
        }
        self.party_mut(issuer).ids.insert(sequence, (id, token));
        // A client may keep a reset that overtakes the parameters with its token.
        if self.early_tokens.contains(&(issuer.peer(), token.0)) {
            self.party_mut(issuer.peer()).has_true_reset = true;
        }
        let last_secrets = self.party(issuer).last_secrets.as_ref();
        let secret = last_secrets.map_or_else(|| self.secret_for(issuer, &id), |secrets| secret_among(secrets, &id));
        let issued = Issued { issuer, sequence, id, token, secret, last_reset_at: Instant::default() };
        let is_new = self.issued.insert(id, issued).is_none() && self.tokens.insert(token.0, id).is_none();
        demand!(is_new, "P2 token", "{issuer}'s ID {sequence}, or its token, has been used before");
        Ok(())
    }

    /// The server's first Handshake message holds the tokens of its first IDs (RFC 9001 8.2).
    pub(super) fn on_encrypted_extensions(&mut self, server: End, message: &[u8]) -> Verdict {
        let parameters =
            find_parameters(message).and_then(|bytes| TransportParameters::decode(Side::Server, bytes).ok());
        let Some(parameters) = parameters else { return Ok(()) };
        if let (Some(id), Some(token)) = (parameters.initial_source_connection_id, parameters.stateless_reset_token) {
            self.on_id_issued(server, 0, id, token)?;
        }
        parameters.preferred_address.map_or(Ok(()), |address| self.on_id_issued(server, 1, address.id, address.token))
    }

    fn secret_for(&self, issuer: End, id: &ConnectionId) -> Option<[u8; 32]> {
        let machine = self.machines.get(&self.host_of(issuer)?)?;
        secret_among(&machine.secrets, id)
    }

    fn is_past_grace(&self, id: &ConnectionId) -> bool {
        self.retired_at.get(&(id[0] >> 5)).is_some_and(|&at| at + self.terms.retired_secret_grace <= self.now + SLACK)
    }

    fn reset_in(&self, datagram: &Datagram) -> Option<Issued> {
        Some(self.issued[self.tokens.get(&ResetToken::tail_of(&datagram.bytes)?.0)?])
    }

    pub(super) fn on_emitted(&mut self, sender: Option<End>, datagram: &Datagram) -> Verdict {
        if let Some(issued @ Issued { issuer, sequence, .. }) = self.reset_in(datagram) {
            let party = self.party(issuer);
            demand!(
                party.is_over() || party.tap.is_none(),
                "P2 live reset",
                "{issuer} lives, yet ID {sequence} was reset"
            );
            self.issued.insert(issued.id, Issued { last_reset_at: self.now, ..issued });
        } else if let Some(sender) = sender.filter(|_| has_short_header(datagram)) {
            // A client's first ID has no token, and so no record.
            let issued = self.addressee_of(datagram).filter(|issued| issued.issuer == sender.peer());
            let is_on_path = self.is_on_path(sender, datagram);
            let party = self.party_mut(sender);
            *if is_on_path { &mut party.destination } else { &mut party.lent } = issued.map(|issued| issued.id);
            if let Some(issued) = issued.filter(|_| sender.side == Side::Client) {
                self.judge_spending(sender, issued.sequence)?;
            }
        }
        Ok(())
    }

    /// The ID in use is that of the path which carries the data, not one that is lent to a probe of another.
    fn is_on_path(&self, sender: End, datagram: &Datagram) -> bool {
        let route = self.wire(sender).and_then(|wire| wire.route);
        route.is_none_or(|it| it.remote == datagram.to && it.local.is_none_or(|local| local == datagram.from.ip()))
    }

    fn addressee_of(&self, datagram: &Datagram) -> Option<Issued> {
        let id = datagram.bytes.get(1..=LOCAL_ID_LEN).filter(|_| has_short_header(datagram))?;
        self.issued.get(&ConnectionId::new(id)?).copied()
    }

    pub(super) fn on_arrived(&mut self, receiver: End, datagram: &Datagram) {
        // Version Negotiation.
        if datagram.is_long() && datagram.bytes.get(1..5) == Some(&[0; 4]) {
            self.party_mut(receiver).probe_answered_at = self.now;
        }
        if receiver.side == Side::Client && self.party(receiver).life == Life::Unborn && has_short_header(datagram) {
            self.early_tokens.extend(ResetToken::tail_of(&datagram.bytes).map(|token| (receiver, token.0)));
        }
        if receiver.side == Side::Server
            && self.addressee_of(datagram).is_some_and(|issued| self.is_past_grace(&issued.id))
        {
            self.disturb(receiver, Fate::Harmed);
            self.excuse_packets(receiver.peer(), Instant::default());
        }
        if let Some(issued) = self.reset_in(datagram).filter(|issued| issued.issuer == receiver.peer()) {
            let (now, party) = (self.now, self.party_mut(receiver));
            if !party.retired.contains(&issued.sequence) {
                (party.has_true_reset, party.reset_came_at) = (true, Some(now));
            }
            party.resets_unread += u32::from(receiver.side == Side::Server);
            if receiver.side == Side::Server && self.latest(receiver, |machine| machine.swamped_until) > now {
                self.party_mut(receiver).was_reset_behind_noise = true;
            } else {
                self.expect_reset_heeded(receiver, datagram, issued);
            }
        } else if let Some(issued) = self.addressee_of(datagram).filter(|issued| issued.issuer == receiver) {
            // Only the first is owed an answer, since the rest may meet the rate limit.
            let party = self.party(receiver);
            let is_orphan = party.life == Life::Lost && !party.has_panicked && !party.was_asked_for_reset;
            let has_secret = issued.secret.is_some() && issued.secret == self.secret_for(receiver, &issued.id);
            // A retired secret has no power once its grace is over.
            let has_secret = has_secret && !self.is_past_grace(&issued.id);
            let is_up = self.down_until(receiver) < self.now;
            if is_orphan && has_secret && is_up && datagram.bytes.len() >= TRIGGER_SIZE_MIN {
                self.party_mut(receiver).was_asked_for_reset = true;
                self.party_mut(receiver).was_asked_by_sibling = datagram.receiver() != self.host_of(receiver);
                self.expect(receiver, SLACK, Deadline::SendsReset(issued.id));
            }
        }
    }

    /// The packet that has just come found no room in its socket, so the next one is the first. A packet that a sibling
    /// took meets that socket later, in an envelope, which hides whose it is.
    pub(super) fn withdraw_request_for_reset(&mut self, lost: End, is_envelope: bool) {
        let due = self.now + SLACK;
        let earliest = if is_envelope && self.party(lost).was_asked_by_sibling { self.now } else { due };
        let is_request =
            |_: &_, (end, _, deadline): &mut _| *end == lost && matches!(deadline, Deadline::SendsReset(_));
        if self.deadlines.extract_if((earliest, 0)..=(due, u64::MAX), is_request).count() > 0 {
            self.party_mut(lost).was_asked_for_reset = false;
        }
    }

    /// A reset cannot pass the noise that is ahead of it in a socket, so its time then runs from the reading.
    pub(super) fn on_datagram_read(&mut self, receiver: End, datagram: &Datagram) {
        let Some(issued) = self.reset_in(datagram).filter(|issued| issued.issuer == receiver.peer()) else { return };
        let party = self.party_mut(receiver);
        party.resets_unread = party.resets_unread.saturating_sub(1);
        if party.was_reset_behind_noise {
            self.expect_reset_heeded(receiver, datagram, issued);
        }
    }

    /// A pause or slow handshakes can leave noise in a socket long after the last of it came.
    pub(super) fn on_noise_read(&mut self, host: HostId) {
        let is_held_up = |&end: &End| {
            self.host_of(end) == Some(host)
                && self.party(end).resets_unread > 0
                && !self.party(end).was_reset_behind_noise
        };
        for end in Vec::from_iter(self.ends().filter(is_held_up)) {
            self.party_mut(end).was_reset_behind_noise = true;
            self.deadlines.retain(|_, (it, _, deadline)| *it != end || !matches!(deadline, Deadline::HeedsReset(_)));
        }
    }

    fn expect_reset_heeded(&mut self, receiver: End, datagram: &Datagram, issued: Issued) {
        let is_from_peer = self.wire(receiver).and_then(|wire| wire.route).is_some_and(|it| it.remote == datagram.from);
        // A reset names no gateway, so one that a balancer gives to a sibling cannot be forwarded.
        let is_at_owner = datagram.receiver() == self.host_of(receiver);
        let party = self.party(receiver);
        let is_in_use = !party.retired.contains(&issued.sequence) && party.sends_to(issued);
        if party.is_open() && is_in_use && is_from_peer && is_at_owner {
            self.expect(receiver, SLACK, Deadline::HeedsReset(issued.id));
        }
    }

    pub(super) fn judge_reset_sent(&mut self, lost: End, since: Instant, id: ConnectionId) -> Verdict {
        if self.dropped_until(lost) < since {
            let Issued { sequence, last_reset_at, .. } = self.issued[&id];
            demand!(last_reset_at >= since, "P2 owed reset", "ID {sequence} of {lost} drew no reset with its token");
            self.reach("judged: a reset owed after a restart");
        }
        Ok(())
    }

    pub(super) fn judge_reset_heeded(&mut self, end: End, since: Instant, id: ConnectionId) -> Verdict {
        let party = self.party(end);
        let is_excused = self.down_until(end).max(party.reset_dropped_at) >= since || !party.sends_to(self.issued[&id]);
        let is_waiting = party.is_open() && !is_excused;
        self.delayed_resets.retain(|&reset| reset != (end, since));
        if is_waiting {
            // Which worker owns the connection shows only when it ends.
            let workers = self.handshake_work.keys().filter(|(host, _)| Some(*host) == self.host_of(end));
            let held_up = workers.map(|&worker| self.handshake_work_since(worker, since)).max().unwrap_or(0);
            demand!(since + SLACK + held_up > self.now, "P2 ignored reset", "{end} ignored a true reset");
            self.delayed_resets.push((end, since));
            self.expect_since(end, since, SLACK + held_up, Deadline::HeedsReset(id));
            self.reach("a reset waited for a slowed worker's handshake");
        }
        Ok(())
    }

    /// The running worker has ended the connection. Only its own step excuses its delay.
    pub(super) fn judge_delayed_reset(&self, end: End) -> Verdict {
        let resets = self.delayed_resets.iter().filter(|&&(it, since)| it == end && self.down_until(end) < since);
        let Some((since, owner)) = resets.map(|&(_, since)| since).min().zip(self.running) else { return Ok(()) };
        let waited = (self.now - since).saturating_sub(self.handshake_work_since(owner, since));
        demand!(waited <= SLACK, "P2 ignored reset", "{end} ignored a true reset for {waited} us of its owner's time");
        Ok(())
    }

    /// What was left of the one step that was under way. Work that begins later must let the reset go first.
    fn handshake_work_since(&self, worker: (HostId, usize), since: Instant) -> Micros {
        let spans = self.handshake_work.get(&worker).into_iter().flatten().rev();
        spans.take_while(|span| span.end > since).find(|span| span.start <= since).map_or(0, |span| span.end - since)
    }

    /// Tokens that must not close `victim`: its peer's retired ones, its peer's others with a bit flipped, and
    /// those of its own IDs.
    pub fn false_tokens(&self, victim: End) -> Vec<ResetToken> {
        let party = self.party(victim);
        let peers = self.party(victim.peer()).ids.iter().map(|(sequence, &(_, mut token))| {
            token.0[*sequence as usize % 16] ^= u8::from(!party.retired.contains(sequence));
            token
        });
        peers.chain(party.ids.values().take(1).map(|(id, _)| self.issued[id].token)).collect()
    }
}

fn secret_among(secrets: &[Secret], id: &ConnectionId) -> Option<[u8; 32]> {
    secrets.iter().find(|secret| secret.config_id == id[0] >> 5).map(|secret| secret.bytes)
}

fn has_short_header(datagram: &Datagram) -> bool {
    datagram.bytes.first().is_some_and(|first| first & 0xc0 == 0x40)
}

fn find_parameters(encrypted_extensions: &[u8]) -> Option<&[u8]> {
    // The message's type and length, and the length of its list.
    let mut reader = Reader::new(encrypted_extensions.get(6..)?);
    loop {
        let (kind, length) = (reader.u16()?, reader.u16()?);
        let body = reader.bytes(length.into())?;
        if kind == QUIC_TRANSPORT_PARAMETERS {
            return Some(body);
        }
    }
}
