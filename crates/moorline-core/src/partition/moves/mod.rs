//! A partition's steps in moves between gateways. `cluster/moves` has the invariants, and what partitions share.

mod arrival;
mod departure;
mod evacuation;
mod vetting;
mod wishes;

use super::Partition;
use crate::cluster::moves::{Location, Message, Moves, Name, Note, name_lifetime, remembered_for};
use crate::cluster::{Cluster, Event, Link};
use crate::connection::Key;
use crate::endpoint::Mail;
use crate::keys::IdContents;
use crate::{Incoming, Instant, MILLISECOND, Metric, Micros, SECOND, micros};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

const REVIEW_EVERY: Micros = 50 * MILLISECOND;
/// When there are only names to forget.
const SLOW_REVIEW_EVERY: Micros = SECOND;

#[derive(Default)]
pub(super) struct Moving {
    /// The connections that are to go.
    wishes: BTreeMap<Name, wishes::Wish>,
    /// By target, those that wait for their next try.
    untried: BTreeMap<wishes::Target, VecDeque<Name>>,
    /// For those that may go anywhere, since the last review, and not answered.
    places_asked: usize,
    next_review: Instant,
    next_release: Instant,
    holds_resets_until: Instant,
    inviting: evacuation::Pace,
    /// The invitations that go together, and when.
    invitations: Option<(Vec<Name>, Instant)>,
    invited: evacuation::Pace,
    sweep: Option<evacuation::Sweep>,
    /// A connection that is to go has had somewhere to, since an evacuation's last step.
    has_had_place: bool,
    vetting: vetting::Vetting,
}

/// The ways into moves. Only a cluster names them, so a program that is only a client links no move and no record.
pub(crate) struct MoveSteps {
    pub(super) go_on: fn(&mut Partition),
    pub(super) on_note: fn(&mut Partition, Note),
    pub(super) give_back: fn(&mut Partition),
}

impl MoveSteps {
    pub const ALL: Self = Self {
        go_on: Partition::continue_moves,
        on_note: Partition::on_moves_note,
        give_back: Partition::give_back_departures,
    };
}

impl Partition {
    pub(super) fn in_cluster(&mut self, work: impl FnOnce(&MoveSteps, &mut Self)) {
        if let Some(cluster) = &self.cluster {
            work(cluster.move_steps(), self);
        }
    }

    fn with_moves<R>(&mut self, work: impl FnOnce(&mut Self, &Cluster, &Moves) -> R) -> Option<R> {
        self.moves()?;
        let cluster = self.endpoint.cluster()?.clone();
        Some(work(self, &cluster, cluster.moves()?))
    }

    fn moves(&self) -> Option<&Moves> {
        self.endpoint.cluster()?.moves()
    }

    fn name_of(&self, key: Key) -> Name {
        Name::of(self.cx.keys.gateway(), key)
    }

    fn name_lifetime(&self) -> Micros {
        name_lifetime(self.cx.transport.idle_timeout)
    }

    /// For how long after a server with shared addresses has ended, connections that have left it may still use its IDs.
    pub fn ids_are_lent_for(idle_timeout: Duration) -> Duration {
        Duration::from_micros(remembered_for(name_lifetime(idle_timeout)))
    }

    /// For a server that follows such a one within that time, and has no shared address. It cannot ask which IDs are in use.
    pub fn hold_resets_until(&mut self, until: Instant) {
        self.moving.holds_resets_until = until;
    }

    fn has_lent_ids(&self) -> bool {
        self.cx.now < self.moving.holds_resets_until
    }

    /// Whether an earlier process may have moved its connection away, and this one cannot ask.
    pub(super) fn may_be_lent(&self, id: IdContents) -> bool {
        self.has_lent_ids() || id.may_be_lent() && self.moves().is_none()
    }

    /// Every member is told where the names are whose issuer is out.
    pub(super) fn any_sibling(&mut self) -> Option<u16> {
        let view = self.endpoint.cluster().and_then(Cluster::view);
        let mut others = match view {
            Some(view) => BTreeSet::from_iter(view.gateways()),
            None => self.cx.siblings.keys().copied().collect(),
        };
        others.remove(&self.cx.keys.gateway());
        others.into_iter().choose(&mut self.cx.rng)
    }

    pub(super) fn moves_deadline(&self) -> Instant {
        let sweep = self.moving.sweep.as_ref().map_or(Instant::NEVER, |sweep| sweep.next_step);
        let invitations = self.moving.invitations.as_ref().map_or(Instant::NEVER, |&(_, due)| due);
        self.moves().map_or(sweep, |_| {
            self.moving
                .next_review
                .min(self.moving.next_release)
                .min(sweep)
                .min(invitations)
                .min(self.moving.vetting.deadline())
        })
    }

    fn review_soon(&mut self) {
        self.moving.next_review = self.moving.next_review.min(self.cx.now + REVIEW_EVERY);
    }

    fn continue_moves(&mut self) {
        self.continue_vetting();
        self.continue_evacuation();
        self.send_invitations();
        if self.cx.now >= self.moving.next_release {
            self.moving.next_release = Instant::NEVER;
            self.with_moves(Self::release_records);
        }
        if self.cx.now >= self.moving.next_review {
            self.with_moves(Self::review_moves);
        }
        if !self.moving.untried.is_empty() {
            self.with_moves(Self::ask_for_places);
        }
    }

    fn review_moves(&mut self, cluster: &Cluster, moves: &Moves) {
        let now = self.cx.now;
        moves.ledger().review(cluster, now, self.name_lifetime());
        let unanswered = moves.ledger().recall(cluster, now, self.name_lifetime());
        unanswered.into_iter().for_each(|departure| self.give_back(&departure));
        if self.endpoint.evacuation().is_some_and(|it| it.has_served_out()) {
            // By then no refusal could save the connection, and a dead target must not hold the exit for ever.
            self.give_back_after(micros(self.cx.transport.idle_timeout));
        }
        self.review_arrivals(moves, ..);
        self.review_wishes(cluster, moves);
        moves.publish_promises();
        let ledger = moves.ledger();
        self.moving.next_review = match () {
            () if ledger.promised() > 0 => now + REVIEW_EVERY,
            () if ledger.holds_resets() || ledger.is_searching() || !ledger.arrivals.is_empty() => now + REVIEW_EVERY,
            () if !self.moving.wishes.is_empty() || ledger.awaits_answers() => now + REVIEW_EVERY,
            () if ledger.needs_review() => now + SLOW_REVIEW_EVERY,
            () => Instant::NEVER,
        };
    }

    fn on_moves_note(&mut self, mut note: Note) {
        if let Note::Message(link, message) = &mut note
            && let Some(Message::Piece { left, bytes }) = Message::decode(message)
        {
            let Some(whole) = self.moves().and_then(|moves| moves.ledger().on_piece(link, left, bytes)) else { return };
            *message = whole;
        }
        self.vet(note);
    }

    fn on_vetted_note(&mut self, note: Note, has_passed: bool) {
        self.review_soon();
        self.with_moves(|this, cluster, moves| match note {
            Note::Event(event) => {
                moves.ledger().on_event(&event, this.cx.now);
                // A review looks at every member, and links' events come once for each.
                if event == Event::Plan {
                    moves.ledger().review(cluster, this.cx.now, this.name_lifetime());
                }
            }
            Note::Invitation(key, gateway) => this.on_invitation(cluster, moves, key, gateway),
            Note::Grant(link, places) => this.on_grant(cluster, moves, &link, places),
            Note::Message(link, bytes) => this.on_moves_message(cluster, moves, &link, &bytes, has_passed),
        });
    }

    fn on_moves_message(&mut self, cluster: &Cluster, moves: &Moves, link: &Link, bytes: &[u8], has_passed: bool) {
        let Some(message) = Message::decode(bytes) else { return };
        let may_open_way = matches!(message, Message::Open { .. } | Message::Answer { .. } | Message::Synced { .. });
        let changes_promises = matches!(message, Message::Sync(_) | Message::Record { .. } | Message::Unused(_));
        match message {
            Message::Record { number, oldest_awaited, record } => {
                if moves.ledger().is_undecided(link, number, oldest_awaited) && has_passed {
                    self.on_record(cluster, moves, link, number, &record);
                } else {
                    moves.ledger().redeem(link, 1);
                    moves.ledger().answer(link, number, false);
                }
            }
            Message::Sync(wanted) => {
                let room = if wanted > 0 { self.room_for_arrivals(moves) } else { 0 };
                moves.ledger().on_sync(link, wanted, room, self.busy_permille(), self.cx.now);
            }
            Message::Synced { load, granted } => {
                if let Some(it) = moves.ledger().on_synced(link, load, granted, self.cx.now) {
                    let grant = Box::new(Note::Grant(link.clone(), it.places));
                    _ = self.endpoint.directory().send(it.partition, Mail::Moves(grant));
                }
            }
            Message::Answer { number, is_adopted } => self.on_answer(cluster, moves, link, number, is_adopted),
            Message::Packet { moves, route, ecn, bytes } => {
                let datagram = &mut Incoming { bytes: &mut bytes.to_vec(), route, ecn };
                if !self.decode(datagram.bytes).is_some_and(|id| self.follow_connection(id, datagram, moves + 1)) {
                    self.cx.metrics.count(Metric::DroppedUnroutable);
                }
            }
            Message::Invitation(key, _) => {
                moves.ledger().on_message(link, message, self.cx.now);
                let (directory, note) = (self.endpoint.directory(), Box::new(Note::Invitation(key, link.gateway())));
                _ = directory.owner(key).map(|owner| directory.send(owner, Mail::Moves(note)));
            }
            message => moves.ledger().on_message(link, message, self.cx.now),
        }
        if changes_promises {
            moves.publish_promises();
        }
        // Other partitions may wait to hear that gateway, for room on its link, or to finish a drain.
        if may_open_way {
            self.endpoint.wake_all();
        }
    }

    /// Takes a packet with an old ID of a connection that has moved. It is passed on only by news of at least
    /// `moves_min` moves, so it cannot loop.
    pub(super) fn follow_connection(&mut self, id: IdContents, datagram: &mut Incoming<'_>, moves_min: u64) -> bool {
        let (Some(shared), Some(cluster)) = (self.moves(), self.endpoint.cluster()) else { return false };
        let (name, own, is_relayed) = (Name::from(id), self.cx.keys.gateway(), moves_min > 0);
        // Only the issuer hears of every move.
        let issuer_knows_better = || name.gateway != own && cluster.view().is_some_and(|it| it.has(name.gateway));
        let place = shared.ledger().places.find(name);
        match place {
            Some((Location::Here(key), _)) => return self.deliver(key, datagram, Some(id)),
            Some(_) if !is_relayed && issuer_knows_better() => {}
            Some((Location::At(gateway), moves)) if moves >= moves_min && gateway != own => {
                self.cx.metrics.count(cluster.relay(name, gateway, moves, datagram));
                return true;
            }
            None if !is_relayed => {}
            _ if name.gateway != own => cluster.report_missing(name),
            _ => {
                shared.ledger().doubt(name);
                self.review_soon();
            }
        }
        false
    }

    /// Whether this process has yet to learn which of its number's IDs are in use elsewhere.
    pub(super) fn holds_resets(&self) -> bool {
        self.has_lent_ids()
            || self.awaits_admission()
            || self.moves().is_some_and(|moves| moves.ledger().holds_resets())
    }

    fn awaits_admission(&self) -> bool {
        self.endpoint.cluster().is_some_and(Cluster::awaits_admission)
    }

    /// Whether a connection that had this ID here may have moved, and still use it.
    pub(super) fn may_have_moved(&self, id: IdContents) -> bool {
        if self.may_be_lent(id) || self.awaits_admission() {
            return true;
        }
        let (key, ledger) = (Name::from(id).key(), self.moves().map(Moves::ledger));
        ledger.is_some_and(|ledger| ledger.holds_resets() || ledger.places.find(self.name_of(key)).is_some())
    }

    pub(super) fn note_leaving(&self) {
        self.moves().into_iter().for_each(|moves| moves.ledger().leave());
    }

    /// Whether a connection that has left may yet be refused, or one may be on its way to this process as it leaves.
    pub(super) fn awaits_answers(&self) -> bool {
        self.moves().is_some_and(|moves| moves.ledger().awaits_answers())
    }
}
