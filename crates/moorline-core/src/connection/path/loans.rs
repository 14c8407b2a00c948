//! Which of the peer's IDs each route sees. No ID is used on two (RFC 9000 9.5).
//!
//! The route in use has the current ID. Another route borrows a spare, which is retired afterwards.

use super::{changes_local, covers};
use crate::connection::{Connection, Context};
use crate::wire::ConnectionId;
use crate::{Route, Side};

pub(super) struct Loan {
    pub route: Route,
    sequence: u64,
}

impl Connection {
    /// The peer may have had the ID retired meanwhile.
    fn loan(&self, route: Route) -> Option<(u64, ConnectionId)> {
        let loans = self.path.trial.iter().flat_map(|trial| &trial.loans).filter(|loan| covers(loan.route, route));
        loans.filter_map(|loan| Some((loan.sequence, *self.peer_ids.spare(loan.sequence)?))).next()
    }

    /// The ID that a route other than the one in use already has. `may_share` is the rule's one exception:
    /// the peer's address changed while its ID and our address did not.
    pub(super) fn id_of(&self, route: Route, may_share: bool) -> Option<ConnectionId> {
        let current = Some(*self.peer_ids.current()).filter(|current| may_share || current.is_empty());
        self.loan(route).map(|(_, id)| id).or(current)
    }

    /// After a server has gone back, a client that keeps its ID at a third `route` has linked that with the one that
    /// was left, and not with the one in use. So it is the ID lent to that one which they may share.
    pub(super) fn id_left_with_peer(&self, route: Route) -> Option<(u64, ConnectionId)> {
        let (left, in_use) = (self.path.validation()?.route, self.path.route);
        self.loan(left).filter(|_| left != in_use && route != in_use && !changes_local(left, in_use))
    }

    /// A client that has not answered at its new address is not replacing our spares either. With more IDs it could
    /// move further than we can follow, whereas one that keeps its ID costs us none.
    #[inline]
    pub(in crate::connection) fn may_mint_ids(&self) -> bool {
        let is_unanswered = || self.path.validation().is_some_and(|validation| validation.previous.is_some());
        self.local_ids.wants_minting()
            && !(self.side == Side::Server && self.local_ids.is_rationed() && is_unanswered())
    }

    /// Lends the route an ID if it has none. That ends earlier loans, or probes could hold every spare.
    pub(super) fn borrow_id(&mut self, cx: &Context, route: Route, may_share: bool) -> Option<ConnectionId> {
        if self.id_of(route, may_share).is_none() {
            // What a waiting move needs is not for lending.
            if self.path.waiting_move().is_some() && self.peer_ids.unused() <= 1 {
                return None;
            }
            self.end_loans(cx);
            let (sequence, end) = (self.peer_ids.take_unused()?, cx.now + self.validation_patience());
            let trial = self.path.trial();
            trial.loans.push(Loan { route, sequence });
            trial.loans_end = end;
        }
        self.id_of(route, may_share)
    }

    /// Makes the route's ID current, and returns false if it can get none. The old ID is lent to `heir`,
    /// or else retired.
    pub(super) fn adopt_id(&mut self, cx: &Context, route: Route, may_share: bool, heir: Option<Route>) -> bool {
        if let Some((shared, _)) = self.id_left_with_peer(route).filter(|_| may_share) {
            self.path.trial().loans.iter_mut().filter(|it| it.sequence == shared).for_each(|it| it.route = route);
        }
        if self.borrow_id(cx, route, may_share).is_none() {
            return false;
        }
        if let Some((sequence, _)) = self.loan(route) {
            self.path.trial().loans.retain(|loan| loan.sequence != sequence);
            let old = self.change_peer_id(cx, |ids| ids.switch_to(sequence));
            match heir {
                Some(route) => self.path.trial().loans.push(Loan { route, sequence: old }),
                None => self.end_loan(cx, old),
            }
        }
        true
    }

    /// IDs are scarce while a client keeps moving, so one that nothing was or will be sent to is kept.
    fn end_loan(&mut self, cx: &Context, sequence: u64) {
        let mut errands = self.path.trial.iter().flat_map(|trial| &trial.errands);
        let is_promised = errands.any(|errand| Some(&errand.id) == self.peer_ids.spare(sequence));
        self.change_peer_id(cx, |ids| if is_promised { ids.retire_spare(sequence) } else { ids.give_back(sequence) });
    }

    /// Takes back the lent IDs, except those of a validation that has had no answer.
    pub(super) fn end_loans(&mut self, cx: &Context) {
        let Some(trial) = self.path.trial.as_deref_mut() else { return };
        let needed = trial.validation.as_ref().and_then(|it| Some([it.route, it.previous?]));
        let is_needless = |loan: &mut Loan| !needed.is_some_and(|needed| needed.contains(&loan.route));
        // The peer may have any number retired while one validation lasts.
        trial.loans.retain(|loan| self.peer_ids.spare(loan.sequence).is_some());
        for loan in trial.loans.extract_if(.., is_needless).collect::<Vec<_>>() {
            self.end_loan(cx, loan.sequence);
        }
        self.path.tidy();
    }
}
