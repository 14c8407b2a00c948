//! A process that starts asks which of its number's IDs are alive elsewhere.

use super::names::remembered_for;
use super::{Channel, Message, PURPOSE, channel_of};
use crate::cluster::{Cluster, Link, Peer, View};
use crate::{Instant, Micros};

/// It is over once every member of one view has answered. Whoever enters later gets a name only from one of them. A
/// member that leaves without an answer may have passed a connection to one that had answered, so that begins a new round.
#[derive(Default)]
pub(super) struct Inquiry {
    began: Option<Instant>,
    /// 0 until this gateway is in.
    round: u64,
    /// Those that owe an answer, and the link on which each was asked.
    owing: Vec<(Peer, Option<Link>)>,
}

impl Inquiry {
    /// Returns whether it is over.
    pub fn go_on(
        &mut self,
        cluster: &Cluster,
        view: Option<&View>,
        channels: &mut [Channel],
        now: Instant,
        lifetime: Micros,
    ) -> bool {
        let has_lost_one = |view: &View| self.owing.iter().any(|(peer, _)| view.members().binary_search(peer).is_err());
        if let Some(view) = view.filter(|view| self.round == 0 || has_lost_one(view)) {
            let others = view.members().iter().filter(|peer| peer.gateway != cluster.gateway());
            (self.owing, self.round) = (others.map(|&peer| (peer, None)).collect(), self.round + 1);
        }
        self.owing.retain_mut(|(peer, asked)| {
            let link = cluster.link(peer.gateway).ok().filter(|link| link.reaches(peer.term));
            let Some(channel) = link.as_ref().and_then(|link| channel_of(channels, link)) else {
                return true;
            };
            if std::mem::replace(asked, link.clone()) != link {
                channel.tell(&Message::Ask(self.round));
            }
            channel.link.0.served.contains(&PURPOSE)
        });
        // One that is never in still has resets to send in the end.
        let has_outlived_names = now - *self.began.get_or_insert(now) >= remembered_for(lifetime);
        self.round > 0 && self.owing.is_empty() || has_outlived_names
    }

    pub fn on_told(&mut self, link: &Link, round: u64) {
        self.owing.retain(|(peer, _)| round != self.round || !link.reaches(peer.term));
    }
}
