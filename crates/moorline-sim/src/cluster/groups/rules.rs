//! The promises of a cluster's groups, judged only by what the applications have seen.

use super::record::{Ending, MessageId, Party, Record};
use crate::check::{Verdict, demand};
use std::collections::{BTreeMap, HashMap};

/// Where each message is among those that a member has heard.
type Places = HashMap<MessageId, usize>;

impl Record {
    /// All must be mended, and have been quiet for long enough that nothing may still be on its way.
    pub(super) fn judge(&self) -> Verdict {
        let mut rooms = BTreeMap::<u64, Vec<usize>>::new();
        for (index, party) in self.parties.iter().enumerate() {
            rooms.entry(party.room).or_default().push(index);
            self.judge_progress(index)?;
        }
        for (parties, &member) in rooms.values().flat_map(|parties| parties.iter().map(move |it| (parties, it))) {
            let places = self.places(member)?;
            for &other in parties.iter().filter(|&&other| other != member) {
                let share_a_log = self.judge_order(member, &places, other)?;
                self.judge_delivery(member, &places, other, share_a_log)?;
            }
        }
        Ok(())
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

    /// Around a message that both have heard, they have heard the same, but for their own. Returns whether there is one.
    fn judge_order(&self, member: usize, places: &Places, other: usize) -> Result<bool, crate::Violation> {
        let (ours, theirs) = (&self.parties[member].heard, &self.parties[other].heard);
        let Some((our, their)) = theirs.iter().zip(0..).find_map(|(id, at)| Some((*places.get(id)?, at))) else {
            return Ok(false);
        };
        let is_for_both = |id: &&MessageId| id.0 != member && id.0 != other;
        let later = ours[our..].iter().filter(is_for_both).zip(theirs[their..].iter().filter(is_for_both));
        let earlier =
            ours[..our].iter().rev().filter(is_for_both).zip(theirs[..their].iter().rev().filter(is_for_both));
        let difference = later.chain(earlier).find(|(one, other)| one != other);
        demand!(difference.is_none(), "group order", "{member} and {other} heard {difference:?} in one place");
        Ok(true)
    }

    fn judge_delivery(&self, member: usize, places: &Places, other: usize, share_a_log: bool) -> Verdict {
        let (party, sender) = (&self.parties[member], &self.parties[other]);
        let Some(greeted_at) = party.greeted_at else { return Ok(()) };
        for (number, message) in sender.accepted.iter().enumerate().filter(|(_, message)| message.at > greeted_at) {
            let is_kept = share_a_log && !sender.is_lost && !self.killed.contains(&message.process);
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
