//! A question that every gateway must answer, however long it is away. Its next process may answer for it, and one that
//! has been taken off the list has no next.

use super::Scope;
use super::departures::Count;
use super::frame::Frame;
use crate::Endpoint;
use std::collections::BTreeSet;

/// How often the question is repeated.
const ASK_VISITS: u32 = 5;

#[derive(Default)]
pub(super) struct Canvass {
    answered: BTreeSet<u16>,
    visits: u32,
}

impl Canvass {
    pub fn on_answer(&mut self, gateway: u16) {
        self.answered.insert(gateway);
    }

    pub fn awaits(&self, gateway: u16) -> bool {
        !self.answered.contains(&gateway)
    }

    /// Returns whether all have answered, but for those that have been out `since` that count of departures.
    pub fn visit<'a>(
        &mut self,
        scope: Scope<'_>,
        endpoint: &Endpoint,
        since: Count,
        question: impl FnOnce() -> Frame<'a>,
    ) -> bool {
        let Some(view) = &scope.ring.view else { return false };
        self.visits = self.visits % ASK_VISITS + 1;
        if self.visits > 1 {
            return false;
        }
        // The release before skips the question, and has no part in its subject.
        self.answered.extend(view.gateways().filter(|&it| scope.ring.runs_last_release(it)));
        let question = question();
        view.gateways().filter(|&it| self.awaits(it)).flat_map(|it| scope.way_to(it)).for_each(|it| it.send(&question));
        let known = view.gateways().chain(scope.cluster.newcomers());
        let is_spared = |gateway| !view.has(gateway) && scope.ring.departures.had_gone_by(gateway, since);
        !known.chain(endpoint.settings().siblings.keys().copied()).any(|it| self.awaits(it) && !is_spared(it))
    }
}
