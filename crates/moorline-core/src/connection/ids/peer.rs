//! The IDs that the peer has issued, and their reset tokens.

use crate::connection::recovery::{FrameSink, SentFrame};
use crate::range_set::RangeSet;
use crate::wire::{ConnectionId, Frame, ResetToken};
use crate::{Code, TransportError};

/// Retirements that may wait for an acknowledgement. RFC 9000 5.1.2 asks for twice the limit, but a
/// peer that reissues through an outage of our packets can honestly cause more.
const RETIRING_MAX: usize = 64;

#[derive(Clone, Copy)]
struct PeerId {
    sequence: u64,
    id: ConnectionId,
    token: Option<ResetToken>,
}

pub(crate) struct PeerIds {
    current: PeerId,
    /// Each sequence number, and whether its frame is unsent.
    retiring: Vec<(u64, bool)>,
    /// Ascending.
    spare: Vec<PeerId>,
    retire_prior_to: u64,
    retired: RangeSet,
}

impl PeerIds {
    /// The `active_connection_id_limit` that we advertise.
    pub const LIMIT: u64 = 4;

    pub fn new(id: ConnectionId) -> Self {
        let (retiring, spare, retired) = Default::default();
        Self { current: PeerId { sequence: 0, id, token: None }, retiring, spare, retire_prior_to: 0, retired }
    }

    pub fn current(&self) -> &ConnectionId {
        &self.current.id
    }

    /// Only the token of the ID in use can reset the connection (RFC 9000 10.3.1).
    pub fn token(&self) -> Option<ResetToken> {
        self.current.token
    }

    /// The ID for a packet on another path, which [`Self::advance`] will pick if we move there.
    pub fn next(&self) -> Option<&ConnectionId> {
        self.spare.first().map(|spare| &spare.id)
    }

    pub fn set_handshake_id(&mut self, id: ConnectionId) {
        self.current.id = id;
    }

    pub fn set_handshake_token(&mut self, token: Option<ResetToken>) {
        self.current.token = token;
    }

    /// RFC 9000 19.15: retire first, add second, count last.
    pub fn on_new_id(
        &mut self,
        sequence: u64,
        retire_prior_to: u64,
        id: ConnectionId,
        token: ResetToken,
    ) -> Result<(), TransportError> {
        if self.current.id.is_empty() {
            return Err(Code::PROTOCOL_VIOLATION.because("a new connection ID from a peer that uses none"));
        }
        let twin =
            self.spare.iter().copied().chain([self.current]).find(|known| known.sequence == sequence || known.id == id);
        if twin.is_some_and(|twin| (twin.sequence, twin.id, twin.token) != (sequence, id, Some(token))) {
            return Err(Code::PROTOCOL_VIOLATION.because("a connection ID was issued twice, differently"));
        }
        if twin.is_none() && !self.retired.contains(sequence) {
            let at = self.spare.partition_point(|spare| spare.sequence < sequence);
            self.spare.reserve_exact((Self::LIMIT as usize - 1).saturating_sub(self.spare.len()).max(1));
            self.spare.insert(at, PeerId { sequence, id, token: Some(token) });
        }
        self.retire_prior_to = self.retire_prior_to.max(retire_prior_to);
        while self.spare.first().is_some_and(|spare| spare.sequence < self.retire_prior_to) {
            let outdated = self.spare.remove(0);
            self.retire(outdated.sequence);
        }
        if self.current.sequence < self.retire_prior_to {
            self.advance();
        }
        if self.spare.len() as u64 >= Self::LIMIT || self.retiring.len().max(self.retired.len()) > RETIRING_MAX {
            return Err(Code::CONNECTION_ID_LIMIT_ERROR.because("too many connection IDs"));
        }
        Ok(())
    }

    /// Goes over to a spare ID, if there is one, and retires the old.
    pub fn advance(&mut self) {
        if !self.spare.is_empty() {
            let old = std::mem::replace(&mut self.current, self.spare.remove(0));
            self.retire(old.sequence);
        }
    }

    /// Retires [`Self::next`], unless it is the last spare: a used ID is still better than the current one.
    pub fn discard_next(&mut self) {
        if self.spare.len() > 1 {
            let used = self.spare.remove(0);
            self.retire(used.sequence);
        }
    }

    fn retire(&mut self, sequence: u64) {
        self.retired.insert(sequence..sequence + 1);
        self.retiring.push((sequence, true));
        // Frames that the peer gave up on leave holes for good. One that did come would be retired again.
        if self.retired.len() > 8 && self.retired.first().is_some_and(|first| first.end <= self.retire_prior_to) {
            self.retired.pop_first();
        }
    }

    pub fn has_frames(&self) -> bool {
        self.retiring.iter().any(|&(_, unsent)| unsent)
    }

    pub fn write_frames(&mut self, sink: &mut FrameSink<'_>) {
        for (sequence, unsent) in &mut self.retiring {
            if *unsent && sink.put(Frame::RetireConnectionId(*sequence), SentFrame::RetireId(*sequence)) {
                *unsent = false;
            }
        }
    }

    pub fn on_retirement_settled(&mut self, settled: u64, acked: bool) {
        self.retiring.retain_mut(|(sequence, unsent)| {
            *unsent |= *sequence == settled;
            !acked || *sequence != settled
        });
        if self.retiring.is_empty() {
            self.retiring = Vec::new();
        }
    }
}
