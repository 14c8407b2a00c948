//! What the moves keep for one link.

use super::grants::Request;
use super::{CLAIMS_IN_A_MESSAGE, Message, PURPOSE, names};
use crate::Instant;
use crate::cluster::{Link, LinkError};
use std::collections::VecDeque;

const PIECE_LEN: usize = 64 << 10;

pub(super) struct Channel {
    pub link: Link,
    /// What a record must bear for the sibling to adopt it.
    pub pass: Option<u64>,
    /// Messages that may not be dropped, while the link is full.
    pub backlog: VecDeque<Vec<u8>>,
    /// The pieces that have come of a long message.
    pub pieces: Vec<u8>,
    /// The [`Message::Sync`]s that have had no answer, and what each has asked for.
    pub syncs: VecDeque<Option<Request>>,
    /// When it last had no place to grant, unless it has had one since.
    pub declined_at: Option<Instant>,
    /// When it last refused a record.
    pub refused_at: Option<Instant>,
    /// How busy it last said that it was, in thousandths.
    pub load: u16,
    /// A phone would not take its packets for this gateway's.
    pub has_other_port: bool,
    /// Padding is on its way, and would hold up a record.
    pub is_padded: bool,
}

impl Channel {
    pub fn new(link: Link) -> Self {
        Self {
            link,
            pass: None,
            backlog: VecDeque::new(),
            pieces: Vec::new(),
            syncs: VecDeque::new(),
            declined_at: None,
            refused_at: None,
            load: 0,
            has_other_port: false,
            is_padded: false,
        }
    }

    pub fn tell(&mut self, message: &Message<'_>) {
        self.backlog.push_back(message.encode());
        self.flush();
    }

    /// Returns false if the link is full. Records must stay in order, so none passes the backlog.
    pub fn offer(&mut self, message: &[u8]) -> bool {
        if !self.backlog.is_empty() || message.len() <= PIECE_LEN {
            return self.backlog.is_empty() && self.link.send(PURPOSE, message).is_ok();
        }
        let numbered = message.chunks(PIECE_LEN).zip((0..message.len().div_ceil(PIECE_LEN) as u64).rev());
        let mut pieces = numbered.map(|(bytes, left)| Message::Piece { left, bytes });
        let is_taken = pieces.next().is_some_and(|first| self.link.send(PURPOSE, &first.encode()).is_ok());
        pieces.filter(|_| is_taken).for_each(|piece| self.tell(&piece));
        is_taken
    }

    pub fn sync(&mut self, request: Option<Request>) {
        self.syncs.push_back(request);
        self.tell(&Message::Sync(request.map_or(0, |it| it.places)));
    }

    pub fn flush(&mut self) {
        while self.backlog.pop_front_if(|next| self.link.send(PURPOSE, next) != Err(LinkError::Full)).is_some() {}
    }

    pub fn claim(&mut self, claims: &[names::Claim]) {
        claims.chunks(CLAIMS_IN_A_MESSAGE).for_each(|claims| self.tell(&Message::Claims(claims.to_vec())));
    }
}

pub(super) fn channel_of<'a>(channels: &'a mut [Channel], link: &Link) -> Option<&'a mut Channel> {
    let first = channels.partition_point(|it| it.link.gateway() < link.gateway());
    channels[first..].iter_mut().find(|it| it.link == *link)
}
