//! Logs that another may have followed. Only their keepers know what they gave, so they stay until nobody needs to ask.

use crate::Endpoint;
use crate::cluster::View;
use crate::cluster::groups::Scope;
use crate::cluster::groups::canvass::Canvass;
use crate::cluster::groups::copy::{Fate, LogCopy, Spent};
use crate::cluster::groups::frame::{Frame, Orphan, Reading};
use crate::cluster::groups::log::{Log, Request};
use std::collections::{BTreeMap, BTreeSet};

/// How long one keeps the entries that it gave, once this gateway is in. All are in by then, if a fault has healed.
const ENTRY_VISITS: u8 = 50;

struct EndedLog {
    log: Log,
    /// Its other keeper has died, and may have gone on without it. Only gateways that have stayed in can rule that out,
    /// so it waits for no other.
    orphan: Option<Orphan>,
    /// Until an orphan is asked, the log probably lives, and its readers would not say how far they are.
    is_wanted: bool,
    visits: u8,
    canvass: Canvass,
}

#[derive(Default)]
pub(in crate::cluster::groups) struct Ended {
    /// By name and ticket: lapsed copies that have yet to hear whether they are the log.
    undecided: BTreeMap<(u64, u64), LogCopy>,
    /// By name and epoch.
    logs: BTreeMap<(u64, u64), EndedLog>,
    pub spent: Spent,
}

impl Ended {
    pub fn is_empty(&self) -> bool {
        self.undecided.is_empty() && self.logs.is_empty()
    }

    /// Whether a gateway that is in may yet ask.
    pub fn is_needed_in(&self, view: &View) -> bool {
        self.undecided
            .values()
            .any(|copy| copy.keepers().all(|it| view.has(it)) || copy.askers().any(|it| view.has(it)))
            || self.logs.values().any(|ended| view.gateways().any(|it| ended.canvass.awaits(it)))
    }

    pub fn has_undecided(&self) -> bool {
        !self.undecided.is_empty()
    }

    /// Whether that gateway has yet to say that it has no doubt of a log that has ended.
    pub fn awaits(&self, gateway: u16) -> bool {
        self.logs.values().any(|ended| ended.canvass.awaits(gateway))
    }

    pub fn add(&mut self, copy: LogCopy, fate: Fate) {
        let (name, epoch) = (copy.log().name(), copy.log().epoch());
        match fate {
            Fate::StandsAside => _ = self.undecided.insert((name, copy.ticket()), copy),
            Fate::Ends => self.end(None, copy.into_log()),
            Fate::Lost => {
                self.spent.note_drop(&copy);
                if self
                    .logs
                    .get(&(name, epoch))
                    .is_none_or(|it| it.orphan.is_some() && it.log.head() < copy.log().head())
                {
                    self.end(Some(copy.as_orphan()), copy.into_log());
                }
            }
            Fate::Stays | Fate::Spare => self.spent.note_drop(&copy),
        }
    }

    fn end(&mut self, orphan: Option<Orphan>, mut log: Log) {
        log.end();
        let ended = EndedLog { log, is_wanted: orphan.is_none(), orphan, visits: 0, canvass: Canvass::default() };
        self.logs.insert((ended.log.name(), ended.log.epoch()), ended);
    }

    pub fn copy(&mut self, name: u64, ticket: u64) -> Option<&mut LogCopy> {
        self.undecided.get_mut(&(name, ticket))
    }

    pub fn copies_of(&mut self, name: u64) -> impl Iterator<Item = &mut LogCopy> {
        self.undecided.range_mut((name, 0)..=(name, u64::MAX)).map(|(_, copy)| copy)
    }

    /// The gateway `has_copy` if it has one of that log that is in use or undecided.
    pub fn answer_doubt(&mut self, name: u64, epoch: u64, senders: &[u64], has_copy: bool) -> Option<Frame<'static>> {
        let Some(ended) = self.logs.get_mut(&(name, epoch)).filter(|it| !(it.orphan.is_some() && has_copy)) else {
            return (!has_copy).then_some(Frame::Unknown { name, epoch });
        };
        ended.is_wanted = true;
        ended.log.answer_doubt(senders, ended.orphan.clone())
    }

    pub fn on_attach(&mut self, name: u64, request: &Request) {
        let whole = self.logs.range_mut((name, 0)..=(name, u64::MAX)).filter(|(_, ended)| ended.orphan.is_none());
        whole.for_each(|(_, ended)| ended.log.say_last_word(request));
    }

    pub fn on_read(&mut self, name: u64, epoch: u64, gateway: u16, reading: Reading) {
        self.logs.entry((name, epoch)).and_modify(|ended| ended.log.reach.on_answer(gateway, reading));
    }

    pub fn on_no_doubt(&mut self, name: u64, epoch: u64, gateway: u16) {
        self.logs.entry((name, epoch)).and_modify(|ended| ended.canvass.on_answer(gateway));
    }

    pub fn visit(&mut self, scope: Scope<'_>, endpoint: &Endpoint) {
        let may_return = |gateway| scope.ring.has(gateway) || scope.cluster.may_return(endpoint, gateway);
        for mut copy in std::mem::take(&mut self.undecided).into_values() {
            copy.visit(scope, endpoint);
            let fate = if copy.keepers().all(may_return) { copy.tend(scope, false) } else { Fate::Lost };
            self.add(copy, fate);
        }
        self.logs.retain(|&(name, epoch), EndedLog { log, orphan, is_wanted, visits, canvass }| {
            *visits = visits.saturating_add(scope.ring.view.is_some().into());
            for gateway in BTreeSet::from_iter(log.reach.awaited().filter(|_| *is_wanted)) {
                if !may_return(gateway) || scope.ring.runs_last_release(gateway) {
                    log.reach.on_answer(gateway, Reading::default());
                } else if scope.ring.has(gateway) {
                    scope.way_to(gateway).into_iter().for_each(|way| way.send(&Frame::HowFar { name, epoch }));
                }
            }
            if orphan.is_some() {
                return *visits < ENTRY_VISITS;
            }
            if *visits >= ENTRY_VISITS {
                log.drop_given();
            }
            !canvass.visit(scope, endpoint, 0, || Frame::LastCall { name, epoch }) || *visits < ENTRY_VISITS
        });
    }
}
