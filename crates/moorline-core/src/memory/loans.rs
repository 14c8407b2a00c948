//! What each connection may keep for its application while memory is short, and the line of those that need more.
//!
//! Even shares would deadlock: an application may read a message only once it is whole, and the starts of messages can
//! fill any share. So a connection that can receive no more is lent all that its begun messages may need, or waits for
//! that. `partition/upkeep/lending.rs` serves the line.

use super::budget::{FLOOR, Level, Need, SLACK};
use crate::connection::Key;
use crate::wire::DATAGRAM_SIZE_MIN;
use crate::{Instant, Micros, SECOND};
use std::collections::{BTreeMap, BTreeSet};

const PACKET: u64 = DATAGRAM_SIZE_MIN as u64;
/// What a connection above its allowance may have on its way, so that streams which are read go on beside those that are not.
const FLOW_MIN: u64 = 4 << 10;
pub(crate) const SMALL_NEED_MAX: u64 = 4 * FLOOR;
const UNUSED_FOR_MAX: Micros = SECOND;

/// The received bytes that a connection holds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Kept {
    pub all: u64,
    /// Those that are behind no gap.
    pub unread: u64,
    /// What its begun messages may still need.
    pub claim: u64,
    /// Some stream waits only for the application or its turn, since nothing that the peer could send would help.
    pub awaits_us: bool,
    /// The application may read nothing until more comes, on whichever stream it reads first.
    pub may_need_more: bool,
}

struct Loan {
    /// What the connection held when it first borrowed, and what it holds now.
    base: u64,
    held: u64,
    until: u64,
    used_at: Instant,
}

impl Loan {
    fn debt(&self) -> u64 {
        self.until.max(self.held).saturating_sub(self.base)
    }

    fn unused(&self) -> u64 {
        self.until.saturating_sub(self.held)
    }
}

/// The smallest claims go first.
type Place = (Need, u64, u32);

struct Account {
    key: Key,
    /// It keeps this when its allowance falls, so that credit returns for all that is read.
    ceiling: u64,
    held: u64,
    place: Option<Place>,
    waits_since: Instant,
}

/// A partition's, by slot.
#[derive(Default)]
pub(crate) struct Loans {
    accounts: BTreeMap<u32, Account>,
    loans: BTreeMap<u32, Loan>,
    line: BTreeSet<Place>,
}

impl Loans {
    /// The most that a connection may hold, whose peer has `credit`. `None` if it is far from its allowance.
    pub fn review(&mut self, key: Key, kept: Kept, credit: u64, now: Instant, level: &Level) -> Option<u64> {
        let is_far = kept.all <= level.allowance() / 2;
        if is_far || self.accounts.get(&key.slot).is_some_and(|account| account.key != key) {
            self.forget(key.slot);
        }
        if is_far {
            return None;
        }
        let new =
            || Account { key, ceiling: kept.unread + credit.min(FLOW_MIN), held: 0, place: None, waits_since: now };
        let account = self.accounts.entry(key.slot).or_insert_with(new);
        account.held = kept.all;
        if let Some(loan) = self.loans.get_mut(&key.slot).filter(|loan| loan.held != kept.all) {
            let is_repaid = kept.all < loan.held && kept.all <= loan.base;
            (loan.held, loan.used_at) = (kept.all, now);
            if is_repaid {
                self.loans.remove(&key.slot);
            }
        }
        account.ceiling = account.ceiling.max(level.allowance().min(kept.unread + FLOW_MIN));
        let lent = self.loans.get(&key.slot).map_or(0, |loan| loan.until);
        Some(level.allowance().max(account.ceiling).max(lent))
    }

    /// Follows [`Self::review`].
    pub fn set_waiting(&mut self, slot: u32, kept: Option<Kept>, now: Instant, level: &Level) {
        let Some(account) = self.accounts.get_mut(&slot) else { return };
        let need = |kept: Kept| match () {
            _ if !kept.may_need_more => Need::Beside,
            _ if kept.all + kept.claim <= SMALL_NEED_MAX && !kept.awaits_us => Need::Small,
            _ if kept.all > (level.budget / 2).max(2 * SMALL_NEED_MAX) => Need::TooMuch,
            _ if self.loans.contains_key(&slot) => Need::ToFinish,
            _ => Need::Other,
        };
        let place = kept.map(|kept| (need(kept), kept.claim.max(FLOW_MIN), slot));
        if account.place.is_none() {
            account.waits_since = now;
        }
        std::mem::replace(&mut account.place, place).iter().for_each(|old| _ = self.line.remove(old));
        self.line.extend(place);
    }

    pub fn forget(&mut self, slot: u32) {
        self.accounts
            .remove(&slot)
            .and_then(|account| account.place)
            .iter()
            .for_each(|place| _ = self.line.remove(place));
        self.loans.remove(&slot);
    }

    /// Lends to the first in line for as long as there is room beside what is `lent_elsewhere`. Returns to whom.
    pub fn lend(&mut self, lent_elsewhere: u64, now: Instant, level: &Level) -> Vec<Key> {
        let (mut served, mut unused) = (Vec::new(), self.unused());
        let debts_up_to = |most| self.loans.values().filter(|it| it.held <= most).map(Loan::debt).sum::<u64>();
        let (mut small_debts, mut debts) = (debts_up_to(SMALL_NEED_MAX), debts_up_to(u64::MAX));
        let mut forced = self.way_out_of_deadlock();
        while let Some((need, claim, slot)) = forced.or(self.line.first().copied()) {
            let Account { key, held, .. } = self.accounts[&slot];
            // What connections hold within the floor can alone spend the budget, and their messages must finish too.
            let assured = (level.budget / 32 / level.partitions).saturating_sub(match need {
                Need::Small => small_debts,
                Need::ToFinish | Need::Other => debts,
                Need::TooMuch | Need::Beside => u64::MAX,
            });
            let room = (level.room(need) / SLACK).saturating_sub(unused + lent_elsewhere).max(assured);
            let amount = match need {
                _ if forced.take().is_some() || claim <= room => claim,
                Need::Small if small_debts == 0 => claim,
                _ if unused == 0 && room >= PACKET / 2 && need != Need::Other => room,
                _ => break,
            };
            self.set_waiting(slot, None, now, level);
            let loan = self.loans.entry(slot).or_insert(Loan { base: held, held, until: 0, used_at: now });
            (loan.until, loan.used_at) = (held + amount, now);
            (unused, debts) = (unused + amount, debts + amount);
            small_debts += if need == Need::Small { amount } else { 0 };
            served.push(key);
        }
        served
    }

    /// Unless some debtor can repay with no more memory, one connection is served, whatever its place and the room: the
    /// largest debtor, or else the first in line. Only one that holds too much is not, and that one ends.
    fn way_out_of_deadlock(&self) -> Option<Place> {
        let debtors = || self.loans.iter().filter(|(_, loan)| loan.debt() > 0).map(|(slot, _)| &self.accounts[slot]);
        if debtors().any(|it| it.place.is_none_or(|place| place.0 == Need::Beside)) {
            return None;
        }
        let may_borrow = |place: &Place| place.0 < Need::TooMuch;
        let largest = debtors().filter_map(|it| Some((it.held, it.place.filter(may_borrow)?))).max();
        largest.map(|(_, place)| place).or(self.line.first().copied().filter(may_borrow))
    }

    /// Those that have waited since then, and hold too much to be sure of a turn.
    pub fn hopeless_since(&self, then: Instant) -> Vec<Key> {
        let places = self.line.range((Need::TooMuch, 0, 0)..(Need::Beside, 0, 0));
        places.map(|place| &self.accounts[&place.2]).filter(|it| it.waits_since <= then).map(|it| it.key).collect()
    }

    /// What has been lent, and is yet to come.
    pub fn unused(&self) -> u64 {
        let is_waiting = |slot| self.accounts[slot].place.is_some();
        self.loans.iter().filter(|(slot, _)| !is_waiting(*slot)).map(|(_, loan)| loan.unused()).sum()
    }

    /// Forgets the connections that have gone, and calls in what has lain unused.
    pub fn sweep(&mut self, now: Instant, is_here: impl Fn(Key) -> bool) {
        let gone: Vec<_> = self.accounts.values().map(|account| account.key).filter(|&key| !is_here(key)).collect();
        gone.into_iter().for_each(|key| self.forget(key.slot));
        for loan in self.loans.values_mut().filter(|loan| now - loan.used_at > UNUSED_FOR_MAX) {
            loan.until = loan.until.min(loan.held);
        }
    }

    /// Those that have waited since then, in order, each with all that it would hold.
    pub fn waiting_since(&self, then: Instant) -> impl Iterator<Item = (Key, u64)> {
        let accounts = self.line.iter().map(|(_, claim, slot)| (&self.accounts[slot], claim));
        accounts.filter(move |(it, _)| it.waits_since <= then).map(|(it, claim)| (it.key, it.held + claim))
    }

    pub fn has_waited_since(&self, slot: u32, then: Instant) -> bool {
        self.accounts.get(&slot).is_some_and(|account| account.place.is_some() && account.waits_since <= then)
    }

    pub fn is_in_use(&self) -> bool {
        !self.line.is_empty() || !self.loans.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    /// Each connection has one message, whose length shows only as it comes. The budget is spent throughout.
    #[test]
    fn every_message_finishes_whatever_the_order_of_the_line() {
        let level = Level { budget: 1 << 20, held: 1 << 20, connections: 40, partitions: 1, holders: 40 };
        for seed in 0..200 {
            let (mut rng, mut loans) = (StdRng::seed_from_u64(seed), Loans::default());
            let mut messages: Vec<_> = (0..40).map(|slot| (slot, FLOOR, rng.random_range(20_000..200_000))).collect();
            for now in (0..2000).map(|step| Instant(step * SECOND / 10)) {
                messages.retain_mut(|(slot, held, len)| {
                    let key = Key { slot: *slot, tag: 1 };
                    let kept = |all| Kept { all, unread: all, claim: all, awaits_us: false, may_need_more: true };
                    *held = loans.review(key, kept(*held), 0, now, &level).unwrap().max(*held);
                    let left = if held < len { *held } else { 0 };
                    loans.review(key, kept(left), 0, now, &level);
                    loans.set_waiting(*slot, Some(kept(left)), now, &level);
                    left > 0
                });
                assert!(messages.iter().map(|it| it.1).sum::<u64>() <= level.budget, "seed {seed}");
                loans.sweep(now, |_| true);
                loans.lend(0, now, &level);
            }
            assert!(messages.is_empty(), "seed {seed}: {} wait for good", messages.len());
        }
    }
}
