//! Who may have been in while this gateway was out.
//!
//! Such a gateway had a lease from a judge that has since let this one in, and a roll keeps a line after its enrolment. So it
//! has shown on a roll, unless that judge has restarted or is no longer one. Each time here is a count of this gateway's terms.

use super::Peer;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Sightings {
    /// By number: its latest incarnation, and when that last showed.
    latest: BTreeMap<u16, (u64, u32)>,
    /// When it last met a new process or lost a bench. Either can hide a gateway that has come and gone.
    lost_track_in: u32,
}

impl Sightings {
    pub fn note(&mut self, gateway: u16, incarnation: u64, term: u32) {
        if self.latest.insert(gateway, (incarnation, term)).is_none_or(|(known, _)| known != incarnation) {
            self.lose_track(term);
        }
    }

    pub fn note_all(&mut self, peers: impl Iterator<Item = Peer>, term: u32) {
        peers.for_each(|peer| self.note(peer.gateway, peer.term.incarnation, term));
    }

    pub fn lose_track(&mut self, term: u32) {
        self.lost_track_in = term;
    }

    /// Every process that may have been in since that term ended, by number and incarnation, if that is known.
    pub fn since(&self, term: u32) -> Option<impl Iterator<Item = (u16, u64)>> {
        let later = self.latest.iter().filter(move |(_, (_, seen_in))| *seen_in > term);
        (self.lost_track_in <= term).then(|| later.map(|(&gateway, &(incarnation, _))| (gateway, incarnation)))
    }
}
