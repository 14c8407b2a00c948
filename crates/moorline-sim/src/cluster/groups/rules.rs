//! The promises of a cluster's groups, judged only by what the applications have seen.

use super::record::{Ending, MessageId, Moment, Party, Record};
use crate::check::{Verdict, demand};
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

/// Where each message is among those that a member has heard.
type Places = HashMap<MessageId, usize>;

impl Record {
    /// All must be mended, and have been quiet for long enough that nothing may still be on its way.
    pub(super) fn judge(&self) -> Verdict {
        let mut rooms = BTreeMap::<u64, Vec<usize>>::new();
        for (index, party) in self.parties.iter().enumerate() {
            rooms.entry(party.room).or_default().push(index);
            self.judge_progress(index)?;
            self.judge_loss(index)?;
        }
        for (parties, &member) in rooms.values().flat_map(|parties| parties.iter().map(move |it| (parties, it))) {
            let places = self.places(member)?;
            self.judge_repeats(member)?;
            for &other in parties.iter().filter(|&&other| other != member) {
                self.judge_order(member, &places, other)?;
                self.judge_delivery(member, &places, other)?;
            }
        }
        self.judge_places()?;
        self.judge_calls()
    }

    fn is_live(&self, party: &Party) -> bool {
        party.ending.is_none() && party.phone.is_some_and(|phone| self.phones[&phone].holder.is_some())
    }

    fn judge_progress(&self, index: usize) -> Verdict {
        let party @ Party { sent, accepted, .. } = &self.parties[index];
        let unread = sent.saturating_sub(accepted.len());
        demand!(party.ending != Some(Ending::Fin) || unread == 0, "group FIN", "{index} has {unread} messages unread");
        if self.is_live(party) {
            demand!(party.greeted_at.is_some(), "group stall", "{index} has had no greeting in room {}", party.room);
            demand!(unread == 0, "group stall", "{index} has {unread} messages unread in room {}", party.room);
            demand!(party.finished_at.is_none(), "group stall", "{index} has had no FIN in room {}", party.room);
        }
        Ok(())
    }

    fn logs_of(&self, room: u64) -> impl Iterator<Item = &Range<Moment>> {
        self.logs_begun.get(&room).into_iter().flat_map(BTreeMap::values)
    }

    /// A lost log may take messages with it, so none of its members goes on, or has a later FIN answered.
    fn judge_loss(&self, index: usize) -> Verdict {
        let party = &self.parties[index];
        let later = self.logs_of(party.room).filter(|begun| party.greeted_at.is_some_and(|at| at < begun.start));
        let Some(next) = later.map(|begun| begun.end).min() else { return Ok(()) };
        let is_untold = self.is_live(party) || party.ending == Some(Ending::Fin) && party.finished_at > Some(next);
        demand!(!is_untold, "loss untold", "{index} has outlasted its log of room {}", party.room);
        Ok(())
    }

    fn places(&self, member: usize) -> Result<Places, crate::Violation> {
        let (heard, mut latest) = (&self.parties[member].heard, HashMap::new());
        for &(sender, number) in heard {
            let last = latest.insert(sender, number);
            demand!(
                last.is_none_or(|it| it + 1 == number),
                "group gap",
                "{member} had {sender}'s {number} after {last:?}"
            );
        }
        Ok(heard.iter().copied().zip(0..).collect())
    }

    /// Around a message that both have heard, they have heard the same, but for their own.
    fn judge_order(&self, member: usize, places: &Places, other: usize) -> Verdict {
        let (ours, theirs) = (&self.parties[member].heard, &self.parties[other].heard);
        let Some((our, their)) = theirs.iter().zip(0..).find_map(|(id, at)| Some((*places.get(id)?, at))) else {
            return Ok(());
        };
        let is_for_both = |id: &&MessageId| id.0 != member && id.0 != other;
        let later = ours[our..].iter().filter(is_for_both).zip(theirs[their..].iter().filter(is_for_both));
        let earlier =
            ours[..our].iter().rev().filter(is_for_both).zip(theirs[..their].iter().rev().filter(is_for_both));
        let difference = later.chain(earlier).find(|(one, other)| one != other);
        demand!(difference.is_none(), "group order", "{member} and {other} heard {difference:?} in one place");
        Ok(())
    }

    /// Any stream may be a lost member's next, so none gets what anybody had before its log began. Its log is no older
    /// than the last one that had begun when any of its messages was published.
    fn judge_repeats(&self, member: usize) -> Verdict {
        let Party { room, heard, .. } = &self.parties[member];
        let newest = heard.iter().map(|&(sender, number)| self.parties[sender].accepted[number].at).max();
        let begun_at = self.logs_of(*room).map(|begun| begun.end).filter(|&at| Some(at) < newest).max();
        let old = heard.iter().find(|&&(sender, number)| self.parties[sender].accepted[number].heard_at < begun_at);
        demand!(old.is_none(), "heard again", "{member} had {old:?} of a lost log of room {room}");
        Ok(())
    }

    fn judge_delivery(&self, member: usize, places: &Places, other: usize) -> Verdict {
        let (party, sender) = (&self.parties[member], &self.parties[other]);
        let Some(greeted_at) = party.greeted_at else { return Ok(()) };
        for (number, message) in sender.accepted.iter().enumerate().filter(|(_, message)| message.at > greeted_at) {
            let is_kept = !self.killed.contains(&message.process);
            let rule = match party.ending {
                Some(Ending::Fin) if message.heard_at.is_some() && message.heard_at < party.finished_at => "group FIN",
                _ if !self.is_live(party) => continue,
                _ if message.heard_at.is_some() => "group gap",
                _ if message.is_confirmed => "group confirmation",
                _ if is_kept => "unconfirmed kept",
                _ => continue,
            };
            demand!(
                places.contains_key(&(other, number)),
                rule,
                "{member} lacks {other}'s {number} in room {}",
                party.room
            );
        }
        Ok(())
    }
}
