//! The connections that are to go, and their wait for places.

use super::departure::Attempt;
use crate::cluster::moves::{AWAITED_MAX, Moves, Name};
use crate::cluster::{Cluster, Link};
use crate::connection::Key;
use crate::endpoint::Mail;
use crate::{Instant, Micros, Partition, SECOND};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    Handler,
    Packets,
    Evacuation,
}

impl Cause {
    /// How long a connection that cannot go yet is tried again. Further packets renew a wish, and so does an evacuation.
    fn lasts(self) -> Micros {
        match self {
            Self::Handler => 5 * SECOND,
            Self::Packets => SECOND / 10,
            Self::Evacuation => SECOND,
        }
    }
}

/// `None` is whoever grants a place.
pub(super) type Target = Option<u16>;

pub(super) struct Wish {
    target: Target,
    cause: Cause,
    /// `None` if it lasts until its next try, however slowly targets answer.
    until: Option<Instant>,
    /// It is among the untried.
    is_queued: bool,
}

impl Partition {
    pub(in crate::partition) fn on_wish(&mut self, key: Key, gateway: u16) {
        // A handler's choice may be this gateway, or one that takes nobody.
        let moves = self.moves().filter(|_| self.endpoint.evacuation().is_none());
        if moves.is_some_and(|moves| moves.ledger().leanings.of(key).choice == Some(gateway)) {
            self.wish(key, Some(gateway), Cause::Handler);
        }
    }

    pub(super) fn wish(&mut self, key: Key, target: Target, cause: Cause) {
        let name = self.name_of(key);
        let wish = Wish { target, cause, until: target.map(|_| self.cx.now + cause.lasts()), is_queued: true };
        if target == Some(name.gateway) {
            self.moving.wishes.remove(&name);
        } else if self.moving.wishes.insert(name, wish).is_none_or(|last| last.target != target || !last.is_queued) {
            self.moving.untried.entry(target).or_default().push_back(name);
            self.review_soon();
        }
    }

    /// That link's window is being opened for its record. Another's would have to be opened afresh.
    pub(super) fn await_window(&mut self, name: Name, gateway: u16) {
        if let Some(wish) = self.moving.wishes.get_mut(&name).filter(|it| it.cause == Cause::Evacuation) {
            (wish.target, wish.until) = (Some(gateway), None);
        }
    }

    pub(super) fn review_wishes(&mut self, cluster: &Cluster, moves: &Moves) {
        let now = self.cx.now;
        let lasts = |wish: &Wish| match wish.until {
            _ if self.endpoint.drain_code().is_some() => false,
            _ if wish.cause == Cause::Handler && self.endpoint.evacuation().is_some() => false,
            Some(until) => now < until,
            None => wish.target.is_none_or(|gateway| moves.ledger().prospect(cluster, gateway, now).is_some()),
        };
        let (directory, super::Moving { wishes, untried, .. }) = (self.endpoint.directory(), &mut self.moving);
        wishes.retain(|&name, wish| match directory.owner(name.key()) {
            Some(owner) if lasts(wish) => {
                if owner != self.cx.partition {
                    if let (Cause::Handler, Some(gateway)) = (wish.cause, wish.target) {
                        _ = directory.send(owner, Mail::MoveToGateway(name.key(), gateway));
                    }
                } else if !std::mem::replace(&mut wish.is_queued, true) {
                    untried.entry(wish.target).or_default().push_back(name);
                }
                owner == self.cx.partition
            }
            _ => false,
        });
        for (&target, names) in untried {
            names.retain(|name| wishes.get(name).is_some_and(|wish| wish.target == target));
        }
        // Those that have not answered by now may never.
        self.moving.places_asked = 0;
    }

    pub(super) fn ask_for_places(&mut self, cluster: &Cluster, moves: &Moves) {
        let (partition, now) = (self.cx.partition, self.cx.now);
        let ask = |gateway, waiting| moves.ledger().ask(cluster, gateway, partition, waiting, now);
        self.moving.untried.retain(|_, names| !names.is_empty());
        for (target, names) in &self.moving.untried {
            target.inspect(|&gateway| _ = ask(gateway, names.len()));
        }
        // More will be waiting by the time of the answer.
        if self.moving.untried.get(&None).is_some_and(|names| names.len() > self.moving.places_asked)
            && self.draw_targets(cluster, moves).into_iter().any(|(gateway, _)| ask(gateway, self.connections.len()))
        {
            self.moving.places_asked += AWAITED_MAX;
        }
    }

    pub(super) fn on_grant(&mut self, cluster: &Cluster, moves: &Moves, link: &Link, mut places: u16) {
        self.moving.places_asked = self.moving.places_asked.saturating_sub(AWAITED_MAX);
        self.moving.has_had_place |= places > 0 && !self.moving.wishes.is_empty();
        for target in [Some(link.gateway()), None] {
            while places > 0
                && let Some(pass) = cluster.view().and_then(|view| moves.ledger().pass_for(link, &view))
                && let Some(name) = self.moving.untried.get_mut(&target).and_then(|names| names.pop_front())
            {
                let Some(wish) = self.moving.wishes.get_mut(&name).filter(|it| it.target == target) else { continue };
                let cause = wish.cause;
                (wish.is_queued, wish.until) = (false, wish.until.or(Some(self.cx.now + cause.lasts())));
                if self.depart(cluster, moves, name, Attempt { cause, link, pass, has_read: false }).is_some() {
                    self.moving.wishes.remove(&name);
                    places -= 1;
                }
            }
        }
        moves.ledger().return_places(link, places);
    }
}
