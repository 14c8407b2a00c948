//! Keepers' letters as they arrive, and those that find no copy: invitations, and letters to empty or spent tickets.

use super::Homes;
use crate::Endpoint;
use crate::cluster::groups::Scope;
use crate::cluster::groups::copy::{Keeper, Letter, LogCopy, Word};
use crate::cluster::groups::way::Way;
use std::sync::Arc;

impl Homes {
    /// Returns the answer.
    pub fn on_letter(
        &mut self,
        scope: Scope<'_>,
        endpoint: &Endpoint,
        name: u64,
        way: &Arc<Way>,
        letter: Letter<'_>,
    ) -> Option<Letter<'static>> {
        let (from, to) = (letter.to, letter.from);
        let is_from_lapsed = matches!(letter.word, Word::Holding { lapsed: Some(_), .. });
        let copy = self.copies.get_mut(&name).filter(|copy| copy.ticket() == letter.to);
        let word = match (copy.or_else(|| self.ended.copy(name, letter.to)), &letter.word) {
            (_, Word::Invite {}) => {
                let keeper = self.issue_ticket(scope, name, way);
                return Some(Letter { from: keeper.map_or(0, |it| it.ticket), to, word: Word::Ticket { keeper } });
            }
            (Some(copy), _) => {
                let (led, word) = (copy.leads(), copy.on_letter(scope, endpoint, way, letter));
                self.handed_over += u64::from(led && !copy.leads());
                word
            }
            (None, _) => self.on_letter_to_no_copy(scope, endpoint, name, way, letter),
        };
        let word =
            word.map(|word| if is_from_lapsed && matches!(word, Word::Gone {}) { Word::Outlived {} } else { word });
        Some(Letter { from, to, word: word? })
    }

    /// Only for a log whose home ranks first, or is to be this gateway. So once it has answered an inquiry, it keeps the
    /// asker's groups for nobody else.
    fn issue_ticket(&mut self, scope: Scope<'_>, name: u64, way: &Arc<Way>) -> Option<Keeper> {
        let is_fit = scope.ring.home(name) == Some(way.gateway) || scope.is_home(name);
        let own =
            Keeper::new(scope).filter(|_| is_fit && scope.ring.takes_copies() && !self.copies.contains_key(&name))?;
        self.ended.spent.note_ticket(own);
        self.tickets.insert(name, (own, way.clone()));
        Some(own)
    }

    fn on_letter_to_no_copy(
        &mut self,
        scope: Scope<'_>,
        endpoint: &Endpoint,
        name: u64,
        way: &Arc<Way>,
        Letter { from, to, word }: Letter<'_>,
    ) -> Option<Word<'static>> {
        let is_for_ticket = self.tickets.get(&name).is_some_and(|(own, _)| own.ticket == to);
        let own = is_for_ticket.then(|| self.tickets.remove(&name)).flatten().map(|(own, _)| own);
        match (own, word) {
            (Some(own), Word::Copy { roster, log, reach }) => {
                let keepers = [own, roster.find(from)?];
                self.ended.spent.note_use(own.ticket);
                let (mut copy, receipt) = LogCopy::recruited(endpoint, name, way, keepers, roster, log, reach);
                let is_sure = scope.ring.term() == Some(own.peer().term);
                if !is_sure {
                    copy.lapse(None);
                }
                self.insert(name, copy);
                is_sure.then_some(receipt)
            }
            (Some(_), Word::Holding { lapsed: Some(_), .. }) => Some(Word::Unused {}),
            (None, Word::Holding { lapsed: Some(stamp), .. }) if self.ended.spent.yields(to, from, stamp) => {
                Some(Word::Unused {})
            }
            // Another process of this gateway may still have a sure copy, unless this one is in.
            (_, Word::Holding { incarnation, .. } | Word::Retire { incarnation, .. }) => {
                (incarnation == scope.cluster.0.incarnation || scope.ring.view.is_some()).then_some(Word::Gone {})
            }
            (_, Word::Copy { .. } | Word::Relist { .. } | Word::Append { .. } | Word::Ticket { .. }) => {
                Some(Word::Gone {})
            }
            (_, Word::Invite { .. } | Word::Kept { .. } | Word::Gone {} | Word::Unused {} | Word::Outlived {}) => None,
        }
    }
}
