//! A process that starts asks which of its number's IDs are alive elsewhere.

use super::names::remembered_for;
use super::{Channel, Message, PURPOSE};
use crate::cluster::{Cluster, Link, Peer, View};
use crate::{Instant, Micros};
use std::sync::Arc;

/// It is over once every member of one view has answered. A member that leaves without an answer may have passed a
/// connection to one that had answered, so each change of the view begins a new round.
#[derive(Default)]
pub(super) struct Inquiry {
    began: Option<Instant>,
    round: u64,
    view: Option<Arc<View>>,
    /// Those that owe an answer, and the link on which each was asked.
    owing: Vec<(Peer, Option<Link>)>,
}

impl Inquiry {
    /// Returns whether it is over.
    pub fn go_on(
        &mut self,
        cluster: &Cluster,
        view: Option<Arc<View>>,
        channels: &mut [Channel],
        now: Instant,
        lifetime: Micros,
    ) -> bool {
        if self.view != view {
            let members = view.iter().flat_map(|view| view.members());
            self.owing = members.filter(|peer| peer.gateway != cluster.gateway()).map(|&peer| (peer, None)).collect();
            (self.view, self.round) = (view, self.round + 1);
        }
        self.owing.retain_mut(|(peer, asked)| {
            let link = cluster.link(peer.gateway).ok().filter(|link| link.reaches(peer.term));
            let Some(channel) = channels.iter_mut().find(|channel| Some(&channel.link) == link.as_ref()) else {
                return true;
            };
            if std::mem::replace(asked, link.clone()) != link {
                channel.tell(&Message::Ask(self.round));
            }
            channel.link.0.served.contains(&PURPOSE)
        });
        // One that is never in still has resets to send in the end.
        let has_outlived_names = now - *self.began.get_or_insert(now) >= remembered_for(lifetime);
        self.view.is_some() && self.owing.is_empty() || has_outlived_names
    }

    pub fn on_told(&mut self, link: &Link, round: u64) {
        self.owing.retain(|(peer, _)| round != self.round || !link.reaches(peer.term));
    }
}
