//! The network path and its amplification limit (RFC 9000 8 and 9).
//!
//! `migration` and `moves` decide which route is in use, `validation` proves it, and `loans` gives each route
//! its own ID.

mod loans;
mod migration;
mod moves;
mod scope;
mod validation;

pub(super) use validation::PathPacket;

use crate::{Instant, Route};
use loans::Loan;
use moves::Move;
use std::net::{IpAddr, SocketAddr};
use validation::{Errand, Validation};

const AMPLIFICATION: u32 = 3;
/// Budget that other packets leave for repeating a challenge.
const KEPT_FOR_CHALLENGES: u64 = 200;

pub(super) struct Path {
    pub route: Route,
    budget: Budget,
    trial: Option<Box<Trial>>,
}

/// What may still be sent to an address. There is no limit once it is validated.
#[derive(Clone, Copy)]
struct Budget(Option<u32>);

impl Budget {
    const UNLIMITED: Self = Self(None);

    /// For a route that one datagram has just come by.
    fn after(size: usize, route: Route, validated: Route) -> Self {
        Self((route.remote != validated.remote).then_some(AMPLIFICATION * size as u32))
    }

    fn left(self) -> u64 {
        self.0.map_or(u64::MAX, u64::from)
    }

    fn earn(&mut self, size: usize) {
        self.0 = self.0.map(|budget| budget.saturating_add(AMPLIFICATION * size as u32));
    }

    fn spend(&mut self, size: usize) {
        self.0 = self.0.map(|budget| budget - size as u32);
    }
}

/// What only a change of path needs.
#[derive(Default)]
struct Trial {
    validation: Option<Validation>,
    errands: Vec<Errand>,
    loans: Vec<Loan>,
    /// When the loans end, unless a validation needs them.
    loans_end: Instant,
    migration: Option<Move>,
}

impl Path {
    pub fn new(route: Route, validated: bool) -> Self {
        Self { route, budget: Budget((!validated).then_some(0)), trial: None }
    }

    pub fn budget(&self) -> u64 {
        self.budget.left()
    }

    /// An ACK must leave budget for challenges too: a quiet peer that has its ACK sends nothing more,
    /// so nothing would earn the bytes to repeat a lost one.
    pub fn affords(&self, size: u16) -> bool {
        self.budget() >= u64::from(size) + if self.trial.is_some() { KEPT_FOR_CHALLENGES } else { 0 }
    }

    pub fn set_validated(&mut self) {
        self.budget = Budget::UNLIMITED;
    }

    #[inline]
    pub fn on_received(&mut self, route: Route, size: usize) {
        if self.is_on(route) {
            self.budget.earn(size);
        } else if let Some(validation) = self.validation_of(route) {
            validation.budget.earn(size);
        }
    }

    #[inline]
    pub fn on_sent(&mut self, route: Route, size: usize) {
        if route == self.route {
            self.budget.spend(size);
        } else if let Some(validation) = self.validation_of(route) {
            validation.budget.spend(size);
        }
    }

    /// Whether a packet that came by `route` is on this path.
    pub fn is_on(&self, route: Route) -> bool {
        covers(self.route, route)
    }

    /// The same, and the path does not wait for its first answer.
    #[inline]
    pub fn is_settled_on(&self, route: Route) -> bool {
        self.is_on(route) && (self.trial.is_none() || self.last_validated() == self.route)
    }

    /// Whether an ACK by `route` can time the path. Our own address may differ, as while a preferred one is validated.
    #[inline]
    pub fn is_timed_by(&self, route: Route) -> bool {
        self.is_settled_on(Route { local: self.route.local, ..route })
    }

    pub fn sends_to(&self, remote: SocketAddr) -> bool {
        let lent = self.trial.iter().flat_map(|trial| &trial.loans).map(|loan| loan.route);
        lent.chain(self.validation().map(|it| it.route)).chain([self.route]).any(|route| route.remote == remote)
    }

    /// Changes our address under everything that is in progress, as a NAT does.
    pub fn rebind(&mut self, local: Option<IpAddr>) {
        self.route.local = local;
        if let Some(Trial { validation, errands, loans, migration, .. }) = self.trial.as_deref_mut() {
            migration.iter_mut().for_each(|waiting| waiting.local = local);
            validation.iter_mut().for_each(|validation| validation.route.local = local);
            errands.iter_mut().for_each(|errand| errand.route.local = local);
            loans.iter_mut().for_each(|loan| loan.route.local = local);
        }
    }

    #[inline]
    fn waiting_move(&self) -> Option<&Move> {
        self.trial.as_ref()?.migration.as_ref()
    }

    fn validation(&self) -> Option<&Validation> {
        self.trial.as_ref()?.validation.as_ref()
    }

    fn validation_mut(&mut self) -> Option<&mut Validation> {
        self.trial.as_mut()?.validation.as_mut()
    }

    fn validation_of(&mut self, route: Route) -> Option<&mut Validation> {
        self.validation_mut().filter(|validation| validation.route == route)
    }

    /// The route in use, or the one before it while that has not answered.
    fn last_validated(&self) -> Route {
        self.validation().and_then(|validation| validation.previous).unwrap_or(self.route)
    }

    fn trial(&mut self) -> &mut Trial {
        self.trial.get_or_insert_default()
    }

    fn tidy(&mut self) {
        self.trial.take_if(|it| {
            it.validation.is_none() && it.errands.is_empty() && it.loans.is_empty() && it.migration.is_none()
        });
    }
}

/// Whether a packet that came by `arrived` is on `ours`, which may leave our address to the socket.
fn covers(ours: Route, arrived: Route) -> bool {
    ours.remote == arrived.remote && (ours.local == arrived.local || ours.local.is_none())
}

/// Whether our own address is known to differ.
fn changes_local(one: Route, other: Route) -> bool {
    one.local.zip(other.local).is_some_and(|(one, other)| one != other)
}

/// A change of port alone is a NAT's doing, and leaves the path as it was (RFC 9000 9.4).
fn same_hosts(one: Route, other: Route) -> bool {
    one.remote.ip() == other.remote.ip() && one.local == other.local
}
