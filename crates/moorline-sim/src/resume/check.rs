//! Judges a run from what the applications said and heard. It knows nothing of positions, seats or streams.

use super::record::{Judgement, MessageId, Record, Said, Stay};
use bytes::Bytes;
use moorline_core::{Instant, Micros};
use moorline_rooms::{End, Event, Fate, GapCause};
use moorline_sim::kit::Verdict;
use moorline_sim::world::SECOND;
use moorline_sim::{Violation, demand};
use std::collections::{BTreeMap, BTreeSet};

/// docs/rooms.md promises these: a history of any size, a longer one within a size, and a seat.
const HISTORY_MIN: Micros = 10 * SECOND;
const HISTORY_MAX: Micros = 120 * SECOND;
const LONG_HISTORY_LEN: usize = 256 << 10;
const SEAT_TIME: Micros = 600 * SECOND;
/// For a sender's name, and an entry's own bytes.
const ENTRY_OVERHEAD: usize = 24;

/// Each message's fate, and when its sender learned that.
type Fates = BTreeMap<MessageId, (Fate, Instant)>;

impl Record {
    /// Judges a run in which every session has closed.
    pub fn check(&mut self) -> Verdict {
        let (mut fates, mut order) = (Fates::new(), Order::default());
        (0..self.stays.len()).try_for_each(|stay| self.check_fates(stay, &mut fates))?;
        for stay in 0..self.stays.len() {
            self.check_hearing(stay, &fates)?;
            self.check_losses(stay)?;
            check_presence(stay, &self.stays[stay])?;
            order.add(self, stay)?;
        }
        order.check_stale(self)?;
        self.check_requests()?;
        self.check_closes()?;
        demand!(self.wrong_echoes == 0, "raw bytes", "a raw stream beside the rooms came back changed");
        self.count_events();
        Ok(())
    }

    fn said(&self, (stay, ticket): MessageId) -> &Said {
        &self.stays[stay].said[ticket]
    }

    fn check_fates(&self, index: usize, fates: &mut Fates) -> Verdict {
        let stay = &self.stays[index];
        let Some((_, Event::Ended(end))) = stay.events.last() else {
            return Err(Violation { rule: "rooms stall", detail: format!("stay {index} has not ended") });
        };
        let has_cause = match end {
            End::Left | End::Closed => stay.left.is_some(),
            End::Kicked(_) => self.banned.contains(&(stay.room, stay.player.clone())),
            End::Replaced => self.doubled.contains(&stay.player),
            _ => false,
        };
        demand!(has_cause, "rooms end", "stay {index} ended: {end}");
        for (at, event) in &stay.events {
            let &Event::Fate { ticket, fate, ref message } = event else { continue };
            let id = (index, ticket as usize);
            let said = stay.said.get(id.1).filter(|said| said.bytes(id) == *message);
            demand!(said.is_some(), "rooms fate", "{id:?} has a fate, and was not said so");
            demand!(fates.insert(id, (fate, *at)).is_none(), "rooms fate", "{id:?} has two fates");
            let Said { judgement, lifetime, at: said_at, .. } = *self.said(id);
            let is_right = match fate {
                Fate::Confirmed => judgement != Judgement::Refuse,
                Fate::Refused => matches!(judgement, Judgement::Refuse | Judgement::Toss),
                Fate::Expired => *end != End::Left || lifetime.is_some_and(|lifetime| said_at + lifetime <= *at),
                Fate::Unknown => true,
            };
            demand!(is_right, "rooms fate", "{id:?} is {fate:?}, and was {:?}", self.said(id));
        }
        let undecided = (0..stay.said.len()).find(|&ticket| !fates.contains_key(&(index, ticket)));
        demand!(undecided.is_none(), "rooms fate", "ticket {undecided:?} of stay {index} has no fate");
        Ok(())
    }

    fn check_hearing(&self, index: usize, fates: &Fates) -> Verdict {
        let (stay, mut heard, mut latest) = (&self.stays[index], BTreeSet::new(), BTreeMap::new());
        for (_, event) in &stay.events {
            let Event::Message { from, message } = event else { continue };
            let id = Said::id(message).filter(|id| fates.contains_key(id));
            let Some(id) = id else {
                return Err(Violation { rule: "rooms forged", detail: format!("stay {index} heard {message:?}") });
            };
            let (said, sender) = (self.said(id), &self.stays[id.0]);
            let bytes = said.bytes(id);
            let bytes = if said.judgement == Judgement::Rewrite { Said::rewritten(&bytes) } else { bytes };
            let is_true = *message == bytes && *from == sender.player && sender.room == stay.room;
            demand!(is_true, "rooms forged", "stay {index} heard {id:?} changed, or in the wrong room");
            let fate = fates[&id].0;
            let is_heard = matches!(fate, Fate::Confirmed | Fate::Unknown) && said.judgement != Judgement::Refuse;
            demand!(is_heard, "rooms fate", "stay {index} heard {id:?}, which is {fate:?}");
            demand!(id.0 != index || fate == Fate::Unknown, "rooms repeat", "stay {index} heard its own {id:?}");
            demand!(heard.insert(id), "rooms repeat", "stay {index} heard {id:?} twice");
            let before = latest.insert(id.0, id.1);
            demand!(before < Some(id.1), "rooms order", "stay {index} heard {id:?} after ticket {before:?}");
        }
        // The order's check finds what is missing between two messages. This finds it at either end.
        let time_of = |is: fn(&Event) -> bool| stay.events.iter().rfind(|it| is(&it.1)).map(|it| it.0);
        let Some(entered) = time_of(|it| matches!(it, Event::Entered { .. })) else { return Ok(()) };
        let since = time_of(|it| matches!(it, Event::Gap { .. })).unwrap_or(entered);
        let until = stay.left.filter(|_| matches!(stay.events.last(), Some((_, Event::Ended(End::Left)))));
        let skips = stay.events.iter().any(|it| matches!(it.1, Event::Gap { cause: GapCause::Unread, .. }));
        let is_owed = |&(&id, &(fate, at)): &(&MessageId, &(Fate, Instant))| {
            let (said, is_here) = (self.said(id), id.0 != index && self.stays[id.0].room == stay.room);
            is_here && fate == Fate::Confirmed && said.lifetime.is_none() && said.at > since && Some(at) < until
        };
        let missed = fates.iter().filter(is_owed).find(|(id, _)| !heard.contains(id));
        demand!(missed.is_none() || skips, "rooms loss", "stay {index} never heard {missed:?}");
        Ok(())
    }

    /// A gap or an unknown fate needs a cause that the manual names.
    fn check_losses(&self, index: usize) -> Verdict {
        let stay = &self.stays[index];
        // Whatever it has missed is younger than this.
        let oldest = Instant(stay.began.0 - if stay.is_late { HISTORY_MAX } else { 0 });
        let mut since = stay.follows.map_or(oldest, |id| self.said(id).at);
        let asked = if stay.is_late { Instant::default() } else { stay.began };
        let mut losses = self.log_losses.iter().filter(|&&at| at >= asked);
        for (place, &(at, ref event)) in stay.events.iter().enumerate() {
            let is_forgotten = at - since >= SEAT_TIME;
            let has_cause = match event {
                Event::Message { message, .. } => {
                    since = since.max(Said::id(message).map_or(since, |id| self.said(id).at));
                    true
                }
                Event::Gap { cause: GapCause::LogLost, .. } => losses.next().is_some() || is_forgotten,
                Event::Gap { cause: GapCause::HistoryGone, .. } => {
                    let is_long = self.bytes_said(stay.room, since, at) > LONG_HISTORY_LEN;
                    at - since >= if is_long { HISTORY_MIN } else { HISTORY_MAX }
                }
                Event::Gap { .. } => stay.left.is_some_and(|left| left < stay.naps_until),
                Event::Fate { fate: Fate::Unknown, .. } => is_forgotten || explains_unknown(&stay.events[place..]),
                _ => true,
            };
            let rule = if let Event::Gap { .. } = event { "rooms needless gap" } else { "rooms needless unknown" };
            demand!(has_cause, rule, "stay {index} had {} at {at:?}, and was up to date at {since:?}", brief(event));
        }
        Ok(())
    }

    fn bytes_said(&self, room: u64, since: Instant, until: Instant) -> usize {
        let said = self.stays.iter().filter(|stay| stay.room == room).flat_map(|stay| &stay.said);
        // A message may wait in its phone through a long tunnel.
        said.filter(|said| said.at <= until && said.at + HISTORY_MAX >= since).map(|it| it.len + ENTRY_OVERHEAD).sum()
    }

    fn check_requests(&self) -> Verdict {
        let mut ids = BTreeSet::new();
        for (index, request) in self.requests.iter().enumerate() {
            let outcome = request.outcome.as_ref().map(|outcome| outcome.as_ref().map(drop));
            demand!(outcome == Some(Ok(())), "rooms request", "request {index} got {outcome:?}");
            let is_stable =
                request.runs.first().is_some_and(|id| ids.insert(id) && request.runs.iter().all(|it| it == id));
            demand!(is_stable, "rooms request", "request {index} ran as {:?}", request.runs);
        }
        Ok(())
    }

    fn check_closes(&self) -> Verdict {
        for (&phone, outcome) in &self.closes {
            let events = self.stays.iter().filter(|stay| stay.phone == phone).flat_map(|stay| &stay.events);
            let unknown = events.filter(|it| matches!(it.1, Event::Fate { fate: Fate::Unknown, .. })).count() as u64;
            let told = outcome.as_ref().map_or_else(|error| (error.unknown, error.unsent), |()| (0, 0));
            // Only a room that the server has ended gives messages up. A brief one may have expired before that.
            let (mut lasting, mut expired) = (0, 0);
            let is_ousted =
                |stay: &&Stay| matches!(stay.events.last(), Some((_, Event::Ended(End::Kicked(_) | End::Replaced))));
            for stay in self.stays.iter().filter(|stay| stay.phone == phone).filter(is_ousted) {
                for (_, event) in &stay.events {
                    if let &Event::Fate { ticket, fate: Fate::Expired, .. } = event {
                        expired += 1;
                        lasting += u64::from(stay.said[ticket as usize].lifetime.is_none());
                    }
                }
            }
            let is_true = told.0 == unknown && (lasting..=expired).contains(&told.1);
            demand!(is_true, "rooms close", "phone {phone} had {unknown} unknown, {lasting} unsent, and {outcome:?}");
        }
        Ok(())
    }

    fn count_events(&mut self) {
        let name = |event: &Event| match event {
            Event::Message { .. } => "a message was heard",
            Event::Fate { fate: Fate::Confirmed, .. } => "a fate: confirmed",
            Event::Fate { fate: Fate::Refused, .. } => "a fate: refused",
            Event::Fate { fate: Fate::Expired, .. } => "a fate: expired",
            Event::Fate { .. } => "a fate: unknown, with a cause",
            Event::Gap { cause: GapCause::LogLost, .. } => "a gap: a lost log",
            Event::Gap { .. } => "a gap: past the history",
            Event::Stale => "a stale message was skipped",
            Event::Back => "a member came back",
            Event::Ended(End::Kicked(_)) => "a member was kicked",
            Event::Ended(End::Replaced) => "a member was replaced",
            _ => "another event",
        };
        let names = Vec::from_iter(self.stays.iter().flat_map(|stay| &stay.events).map(|it| name(&it.1)));
        names.into_iter().for_each(|name| self.reach(name));
        let repeats = self.requests.iter().filter(|request| request.runs.len() > 1).count();
        (0..repeats).for_each(|_| self.reach("a request ran twice"));
    }
}

/// Without a message's bytes.
pub(super) fn brief(event: &Event) -> String {
    match event {
        Event::Message { message, .. } => format!("Message{:?}", Said::id(message).unwrap_or_default()),
        Event::Fate { ticket, fate, .. } => format!("{fate:?}({ticket})"),
        event => format!("{event:?}"),
    }
}

/// The log was lost, the history no longer says which message was refused, or another session has the seat.
fn explains_unknown(events: &[(Instant, Event)]) -> bool {
    let mut events = events.iter().map(|it| &it.1);
    let is_cause =
        |event: &&Event| !matches!(event, Event::Back | Event::Fate { fate: Fate::Unknown | Fate::Expired, .. });
    match events.find(is_cause) {
        Some(Event::Gap { cause: GapCause::LogLost, .. } | Event::Ended(End::Replaced)) => true,
        Some(Event::Fate { fate: Fate::Refused, .. }) => {
            matches!(events.find(|it| !matches!(it, Event::Back | Event::Fate { .. })), Some(Event::Gap { .. }))
        }
        _ => false,
    }
}

fn check_presence(index: usize, stay: &Stay) -> Verdict {
    let mut present = BTreeSet::new();
    for (_, event) in &stay.events {
        demand!(follow_presence(&mut present, event), "rooms presence", "stay {index} had {event:?}, with {present:?}");
    }
    Ok(())
}

/// False if the event does not fit.
pub(super) fn follow_presence(present: &mut BTreeSet<Bytes>, event: &Event) -> bool {
    match event {
        Event::Entered { players } | Event::Gap { players, .. } => {
            *present = players.iter().cloned().collect();
            present.len() == players.len()
        }
        Event::Joined(player) => present.insert(player.clone()),
        Event::Left(player) => present.remove(player),
        _ => true,
    }
}

/// One order for all: whoever hears a message hears the same one next, unless it is told of a gap.
#[derive(Default)]
struct Order {
    /// Among all messages, and among those that are not brief. Each has a stay that heard it so.
    next: [BTreeMap<MessageId, (MessageId, usize)>; 2],
    /// The message after which a stay was told of a stale one, and when.
    stale: Vec<(MessageId, usize, Instant)>,
}

impl Order {
    fn add(&mut self, record: &Record, index: usize) -> Verdict {
        let stay = &record.stays[index];
        // `None` is a stale message. Its own that are confirmed while it is away may lie anywhere in a gap.
        let (mut run, mut sure) = (Vec::from_iter(stay.follows.map(Some)), None);
        for &(at, ref event) in &stay.events {
            match event {
                Event::Message { message, .. } => {
                    run.push(Said::id(message));
                    sure = sure.and(Some(run.len()));
                }
                &Event::Fate { ticket, fate: Fate::Confirmed, .. } => run.push(Some((index, ticket as usize))),
                Event::Stale => {
                    self.stale.extend(run.last().copied().flatten().map(|before| (before, index, at)));
                    run.push(None);
                }
                Event::Away => sure = Some(run.len()),
                Event::Gap { cause: GapCause::Unread, .. } => break,
                Event::Gap { .. } => {
                    self.add_run(record, index, &run[..sure.take().unwrap_or(run.len())])?;
                    run.clear();
                }
                _ => {}
            }
        }
        self.add_run(record, index, &run)
    }

    fn add_run(&mut self, record: &Record, stay: usize, run: &[Option<MessageId>]) -> Verdict {
        let lasting =
            Vec::from_iter(run.iter().filter(|id| id.is_some_and(|id| record.said(id).lifetime.is_none())).copied());
        for (next, run) in self.next.iter_mut().zip([run, &lasting]) {
            for pair in run.windows(2) {
                let &[Some(before), Some(after)] = pair else { continue };
                let (known, witness) = *next.entry(before).or_insert((after, stay));
                demand!(
                    known == after,
                    "rooms order",
                    "after {before:?} stay {stay} had {after:?}, and stay {witness} had {known:?}"
                );
            }
        }
        Ok(())
    }

    fn check_stale(&self, record: &Record) -> Verdict {
        for &(before, stay, at) in &self.stale {
            let Some(&(skipped, _)) = self.next[0].get(&before) else { continue };
            let said = record.said(skipped);
            let is_stale = said.lifetime.is_some_and(|lifetime| said.at + lifetime <= at);
            demand!(is_stale, "rooms loss", "at {at:?} stay {stay} skipped {skipped:?}, which was {said:?}");
        }
        Ok(())
    }
}
