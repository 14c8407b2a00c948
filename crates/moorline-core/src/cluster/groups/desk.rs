//! One partition's work for the groups: it reads and flushes the ways of its links, and visits its shards.

use super::ask::Ask;
use super::frame::Frame;
use super::homes::Offer;
use super::log::Request;
use super::replica::{Cx, Replica};
use super::ring::Ring;
use super::way::Way;
use super::{Held, PURPOSE, SHARDS_PER_PARTITION, VISIT_EVERY};
use crate::cluster::{Cluster, ClusterUser, Event, Link, Purpose, lock};
use crate::connection::Context;
use crate::driver::Clock;
use crate::endpoint::Mail;
use crate::{Endpoint, Instant, MILLISECOND, Micros, SECOND};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

/// The next flush waits this long for each way in the last. A packet costs its two ends about 12 µs, and a message in it
/// next to nothing, so this keeps the links' packets to 5% of a core.
const LINGER_PER_WAY: Micros = 250;
/// A message lingers twice, and has 10 ms in all.
const LINGER_MAX: Micros = 2500;
/// How often an ask that waits for hand-overs is looked at again.
const ASK_REVIEW: Micros = 5 * MILLISECOND;
const PROBE_EVERY: Micros = SECOND;

/// What any thread leaves for a partition's [`Desk`].
pub(super) struct Tray {
    /// Its mail wakes the partition.
    link_endpoint: Endpoint,
    partition: usize,
    contents: Mutex<Contents>,
    #[cfg(feature = "test-hooks")]
    watcher: std::sync::OnceLock<Watcher>,
}

#[cfg(feature = "test-hooks")]
type Watcher = Arc<dyn Fn(u64, Option<u64>, bool, &[u8]) + Send + Sync>;

#[cfg(feature = "test-hooks")]
impl Cluster {
    /// Shows `watcher` each entry's epoch, its offset if that is known, whether a replica has had it, and its message. That
    /// is when this gateway sends it, when all the keepers of a log here have it, and when it comes or is called a repeat.
    /// An attach shows as an empty one, and what a member that moves here has sent as sent.
    pub fn watch_entries(&self, watcher: Watcher) {
        self.shards().into_iter().for_each(|shards| shards.watch_entries(&watcher));
        _ = self.groups().trays[0].watcher.set(watcher);
    }

    pub(super) fn show(&self, epoch: u64, offset: Option<u64>, has_come: bool, message: &[u8]) {
        self.groups().trays[0].watcher.get().into_iter().for_each(|it| it(epoch, offset, has_come, message));
    }

    pub(super) fn show_all(&self, epoch: u64, mut offset: Option<u64>, entries: &[u8]) {
        for entry in super::frame::Entry::all_in(entries) {
            self.show(epoch, offset, false, entry.message);
            offset = offset.map(|offset| offset + entry.len() as u64);
        }
    }
}

#[derive(Default)]
struct Contents {
    unread: Vec<Arc<Way>>,
    unsent: Vec<Arc<Way>>,
    /// The groups with entries to send.
    published: Vec<u64>,
    /// The ring may have changed.
    has_news: bool,
    wants_visit: bool,
    is_closed: bool,
}

impl Contents {
    fn to_flush(&self) -> usize {
        self.unsent.len() + self.published.len()
    }
}

impl Tray {
    pub fn new(link_endpoint: &Endpoint, partition: usize) -> Self {
        Self {
            link_endpoint: link_endpoint.clone(),
            partition,
            contents: Mutex::default(),
            #[cfg(feature = "test-hooks")]
            watcher: Default::default(),
        }
    }

    /// `change` returns whether the desk's deadline may have moved.
    fn leave(&self, change: impl FnOnce(&mut Contents) -> bool) {
        let mut contents = lock(&self.contents);
        if !contents.is_closed && change(&mut contents) {
            drop(contents);
            _ = self.link_endpoint.directory().send(self.partition, Mail::Reconfigured);
        }
    }

    /// Only the partition itself calls this.
    pub fn note_unread(&self, way: &Arc<Way>) {
        self.leave(|contents| {
            contents.unread.push(way.clone());
            false
        });
    }

    pub fn note_unsent(&self, way: &Arc<Way>) {
        self.leave(|contents| {
            contents.unsent.push(way.clone());
            contents.to_flush() == 1
        });
    }

    pub fn note_published(&self, name: u64) {
        self.leave(|contents| {
            contents.published.push(name);
            contents.to_flush() == 1
        });
    }

    pub fn note_news(&self) {
        self.leave(|contents| !std::mem::replace(&mut contents.has_news, true));
    }

    pub fn ask_for_visit(&self) {
        self.leave(|contents| !std::mem::replace(&mut contents.wants_visit, true));
    }
}

/// Passes what the links bring to the desks, which have a clock.
pub(in crate::cluster) struct Courier;

impl ClusterUser for Courier {
    fn purpose(&self) -> Purpose {
        PURPOSE
    }

    fn on_event(&self, cluster: &Cluster, event: &Event) {
        let groups = cluster.groups();
        match event {
            Event::LinkUp(link) => {
                let tray = groups.trays[link.0.connection.partition().unwrap_or(0)].clone();
                lock(&groups.siblings).on_link_up(Way::new(link.gateway(), Some(link.clone()), tray));
            }
            Event::LinkDown(link) => lock(&groups.siblings).on_link_down(link),
            Event::DialFailed(gateway) => lock(&groups.siblings).on_dial_failed(*gateway),
            Event::Writable(_) => return,
            _ => {}
        }
        groups.trays[0].note_news();
    }

    fn on_message(&self, cluster: &Cluster, link: &Link, message: &[u8]) -> bool {
        let way = lock(&cluster.groups().siblings).way_of(link).cloned();
        way.into_iter().for_each(|way| way.receive(message));
        true
    }
}

pub(in crate::cluster) struct Desk {
    cluster: Cluster,
    tray: Arc<Tray>,
    /// Both are empty between steps, and kept for their capacity.
    reading: Vec<Arc<Way>>,
    sending: Vec<u64>,
    /// Between steps, those whose links are full.
    flushing: Vec<Arc<Way>>,
    held: Held,
    asks: Vec<Ask>,
    next_flush: Instant,
    next_ask_review: Instant,
    next_visit: Instant,
    next_probe: Instant,
}

impl Desk {
    pub fn new(cluster: Cluster, endpoint: &Endpoint, partition: usize) -> Self {
        endpoint.set_spanning(cluster.clone());
        Self {
            tray: cluster.groups().trays[partition].clone(),
            cluster,
            reading: Vec::new(),
            sending: Vec::new(),
            flushing: Vec::new(),
            held: Held::new(endpoint),
            asks: Vec::new(),
            next_flush: Instant::default(),
            next_ask_review: Instant::NEVER,
            next_visit: Instant::NEVER,
            next_probe: Instant::NEVER,
        }
    }

    fn shards(&self) -> Range<usize> {
        self.tray.partition * SHARDS_PER_PARTITION..(self.tray.partition + 1) * SHARDS_PER_PARTITION
    }

    pub fn deadline(&self) -> Instant {
        let contents = lock(&self.tray.contents);
        if contents.has_news || contents.wants_visit || !contents.unread.is_empty() {
            return Instant::default();
        }
        let flush = if contents.to_flush() == 0 && self.flushing.is_empty() { Instant::NEVER } else { self.next_flush };
        flush.min(self.next_ask_review).min(self.next_visit).min(self.next_probe)
    }

    pub fn step(&mut self, cx: &Context, clock: &mut dyn Clock) {
        if cx.now < self.deadline() {
            return;
        }
        let mut contents = lock(&self.tray.contents);
        let (has_news, wants_visit) =
            (std::mem::take(&mut contents.has_news), std::mem::take(&mut contents.wants_visit));
        std::mem::swap(&mut contents.published, &mut self.sending);
        drop(contents);
        self.send_published(clock);
        self.read(cx, clock);
        // Again, for the answers of the logs that are here.
        let (now, ring) = self.read(cx, clock);
        if has_news {
            for shard in self.shards() {
                self.cluster
                    .with_shard(shard, Some(&ring), |_, homes, scope| homes.serve_waiting(scope, cx.endpoint()));
            }
            if self.tray.partition == 0 {
                self.next_probe = self.next_probe.min(now + PROBE_EVERY);
            }
        }
        if has_news || wants_visit {
            self.next_visit = self.next_visit.min(now + VISIT_EVERY);
        }
        if now >= self.next_visit {
            self.next_visit = if self.visit(cx, &ring) { now + VISIT_EVERY } else { Instant::NEVER };
        }
        if now >= self.next_ask_review {
            self.asks.retain_mut(|ask| ask.waits(&self.cluster, &ring, now));
            self.next_ask_review = if self.asks.is_empty() { Instant::NEVER } else { now + ASK_REVIEW };
        }
        if now >= self.next_probe {
            if ring.do_all_leave && has_finished(cx.endpoint()) {
                lock(&self.cluster.groups().siblings).finish();
            }
            let list = cx.endpoint().settings().siblings.clone();
            lock(&self.cluster.groups().siblings).note_list(|gateway| list.contains_key(&gateway));
            let goes_on = lock(&self.cluster.groups().siblings).probe(&self.cluster);
            self.next_probe = if goes_on { now + PROBE_EVERY } else { Instant::NEVER };
        }
        if now >= self.next_flush {
            self.flush(now);
        }
    }

    /// A publisher has no clock, so after a pause it would not know that its gateway is out.
    fn send_published(&mut self, clock: &mut dyn Clock) {
        if self.sending.is_empty() {
            return;
        }
        let ring = self.ring(clock.now());
        for name in self.sending.drain(..) {
            self.cluster.with_shard(self.cluster.shard_of(name), Some(&ring), |replicas, _, scope| {
                replicas.with(scope, name, |replica, cx| replica.send_unsent(cx))
            });
        }
    }

    /// What this gateway says to itself costs no packet, so it does not linger.
    fn read(&mut self, cx: &Context, clock: &mut dyn Clock) -> (Instant, Arc<Ring>) {
        self.cluster.groups().own_ways[self.tray.partition].flush();
        let mut reading = std::mem::take(&mut self.reading);
        std::mem::swap(&mut lock(&self.tray.contents).unread, &mut reading);
        // Read after the frames have arrived, so that a home that was paused adds none of them to a log that is lost.
        let now = clock.now();
        let mut ring = self.ring(now);
        for way in reading.drain(..).filter(|way| !way.is_down()) {
            way.read(cx.endpoint(), |frame| self.on_frame(cx.endpoint(), now, &mut ring, &way, frame));
        }
        self.reading = reading;
        (now, ring)
    }

    fn ring(&self, now: Instant) -> Arc<Ring> {
        lock(&self.cluster.groups().siblings).ring(&self.cluster, now)
    }

    fn flush(&mut self, now: Instant) {
        self.flushing.append(&mut lock(&self.tray.contents).unsent);
        if !self.flushing.is_empty() {
            self.next_flush = now + LINGER_MAX.min(LINGER_PER_WAY * self.flushing.len() as Micros);
            self.flushing.retain(|way| way.flush());
            self.held.set(self.flushing.iter().map(|way| way.unsent()).sum());
        }
    }

    fn on_frame(&mut self, endpoint: &Endpoint, now: Instant, ring: &mut Arc<Ring>, way: &Arc<Way>, frame: Frame<'_>) {
        let (cluster, siblings) = (&self.cluster, &self.cluster.groups().siblings);
        let at = Arrival { cluster, ring, way };
        match frame {
            Frame::Status { term, is_leaving, is_cut_off } => {
                lock(siblings).on_status(way, term, is_leaving, is_cut_off);
                *ring = self.ring(now);
            }
            Frame::Clear { round, has_mislaid } => {
                way.link.iter().for_each(|link| lock(siblings).on_clear(link, round, has_mislaid));
                *ring = self.ring(now);
            }
            Frame::Ask { round, rivals, trusted } => {
                self.asks.retain(|ask| !ask.is_on(way));
                self.asks.push(Ask::new(cluster, way, now, round, rivals, trusted));
                self.next_ask_review = now;
            }
            Frame::Attach { name, attempt, from } => at.home(name, |homes, scope| {
                homes.on_attach(scope, endpoint, name, Request { way: way.clone(), attempt, from })
            }),
            Frame::Detach { name } => at.home(name, |homes, _| homes.on_detach(name, way)),
            Frame::Publish { name, entries } => at.home(name, |homes, _| {
                homes.ordered += homes.log(name).map_or(0, |log| log.on_publish(endpoint, way, entries));
            }),
            Frame::Ack { name, offset } => {
                at.home(name, |homes, _| homes.log(name).into_iter().for_each(|it| it.on_ack(endpoint, way, offset)));
            }
            Frame::Log { name, attempt, term, log } => {
                at.home(name, |homes, scope| homes.on_log(scope, endpoint, way, Offer { name, attempt, term, log }))
            }
            Frame::Taken { name, attempt } => at.home(name, |homes, _| homes.on_taken(way, name, attempt)),
            Frame::Refused { name, attempt, gateway } => {
                at.home(name, |homes, scope| homes.on_refused(scope, name, attempt, gateway))
            }
            Frame::Attached { name, attempt, from, forgotten } => {
                at.replica(name, |it, cx| it.on_attached(cx, attempt, from, forgotten));
            }
            Frame::Elsewhere { name, attempt, gateway } => {
                at.replica(name, |it, cx| it.on_elsewhere(cx.scope, attempt, gateway));
            }
            Frame::PutOff { name, attempt, is_sound } => at.replica(name, |it, _| it.on_put_off(attempt, is_sound)),
            Frame::Rehomed { name, attempt, from, forgotten } => {
                if cluster.with_replica(name, |it, cx| it.on_rehomed(cx, way, attempt, from, forgotten)) != Some(true) {
                    way.send(&Frame::Declined { name, attempt });
                }
            }
            Frame::GoneOver { name, attempt } => {
                at.home(name, |homes, scope| homes.on_gone_over(scope, name, way, attempt))
            }
            Frame::Declined { name, attempt } => {
                at.home(name, |homes, _| homes.log(name).into_iter().for_each(|it| it.on_declined(way, attempt)));
            }
            Frame::Ended { name, end } => _ = cluster.with_replica(name, |it, _| it.on_ended(end)),
            Frame::Seated { name, ticket } => _ = cluster.with_replica(name, |it, _| it.on_seated(ticket)),
            Frame::Call { name } => {
                if cluster.with_replica(name, |it, cx| it.on_call(cx.scope, way.gateway)).is_none() {
                    way.send(&Frame::Absent { name });
                }
            }
            Frame::Credit { name, len } => at.replica(name, |it, cx| it.on_credit(cx, len)),
            Frame::Others { name, members, lead } => at.replica(name, |it, _| it.on_others(members, lead)),
            #[cfg(feature = "test-hooks")]
            Frame::Pace { .. } if lock(siblings).poses_as_last_release => {}
            Frame::Pace { name, members, lead } => {
                at.home(name, |homes, _| homes.log(name).into_iter().for_each(|it| it.on_pace(way, members, lead)));
            }
            Frame::Keeps { statement } => {
                way.link.iter().for_each(|link| lock(siblings).on_statement(link, statement));
                *ring = self.ring(now);
            }
            #[cfg(feature = "test-hooks")]
            Frame::Keeping { letter: super::copy::Letter { word: super::copy::Word::Holding { .. }, .. }, .. }
                if lock(siblings).poses_as_last_release => {}
            Frame::Keeping { name, letter } => at.home(name, |homes, scope| {
                homes.on_letter(scope, endpoint, name, way, letter).into_iter().for_each(|it| it.send(name, way));
            }),
            Frame::Relayed { name, from, to, letter } if to == cluster.gateway() => at.home(name, |homes, scope| {
                if let Some(letter) = homes.on_letter(scope, endpoint, name, way, letter) {
                    way.send(&Frame::Relayed { name, from: to, to: from, letter });
                }
            }),
            Frame::Relayed { to, .. } => lock(siblings).way_to(cluster, to).iter().for_each(|way| way.send(&frame)),
            Frame::Doubt { name, epoch, senders } => {
                at.home(name, |homes, _| {
                    homes.answer_doubt(name, epoch, way.gateway, &senders).iter().for_each(|it| way.send(it))
                });
            }
            Frame::Gave { name, epoch, forgotten, senders, orphan } => {
                at.any_replica(name, |it, cx| match orphan {
                    Some(orphan) if it.may_have_gone_on(cx.scope, epoch, &orphan) => it.on_unknown(epoch, way.gateway),
                    // Beside the release before, a home may go on alone. A member may yet speak, so it is asked again.
                    Some(_) if !cx.scope.ring.are_all_upgraded => {}
                    _ => it.on_gave(cx, epoch, forgotten, &senders),
                });
            }
            Frame::Unknown { name, epoch } => at.any_replica(name, |it, _| it.on_unknown(epoch, way.gateway)),
            Frame::LastCall { name, epoch } => {
                if !cluster.has_mover_in_doubt(name, epoch)
                    && cluster.with_replica(name, |it, _| it.has_doubt_of(epoch)) != Some(true)
                {
                    way.send(&Frame::NoDoubt { name, epoch });
                }
            }
            Frame::NoDoubt { name, epoch } => at.home(name, |it, _| it.on_no_doubt(name, epoch, way.gateway)),
            Frame::Behind { name, ticket } => {
                if cluster.with_replica(name, |it, _| it.on_behind(ticket, way)).is_none() {
                    way.send(&Frame::Waited { name, ticket, has_passed: true });
                }
            }
            Frame::Waited { name, ticket, has_passed } => {
                at.any_replica(name, |it, cx| it.stop_waiting(cx, has_passed, |own, _| own == ticket))
            }
            Frame::Head { name, attempt, offset } => at.replica(name, |it, _| it.on_head(attempt, offset)),
            Frame::HowFar { name, epoch } => {
                let reading = cluster.with_shard_of(name, |replicas, _, scope| replicas.reading(scope, name, epoch));
                reading.into_iter().for_each(|reading| way.send(&Frame::Read { name, epoch, reading }));
            }
            Frame::Read { name, epoch, reading } => {
                at.home(name, |it, _| it.ended.on_read(name, epoch, way.gateway, reading))
            }
            Frame::Pinned { name } => at.home(name, |homes, _| homes.log(name).iter().for_each(|it| it.on_pinned(way))),
            Frame::InTheWay { name } => at.replica(name, |it, _| it.give_up_cut_off_places()),
            Frame::Ping { count } => way.send(&Frame::Pong { count }),
            Frame::Pong { count } => way.on_answer(count),
            Frame::Parting { stay } if ring.view.is_none() && cluster.has_no_doubt() => {
                way.send(&Frame::Settled { stay })
            }
            Frame::Parting { .. } => {}
            Frame::Settled { stay } => way.link.iter().for_each(|link| lock(siblings).on_settled(link, stay)),
            Frame::Finished {} => way.link.iter().for_each(|link| lock(siblings).on_finished(link)),
            Frame::LinkEnded {} => lock(siblings).probe_ways_to(way.gateway),
            Frame::Absent { name } => {
                at.home(name, |homes, _| homes.log(name).into_iter().for_each(|it| it.on_absent(way.gateway)));
            }
            Frame::Entries { name, from, entries } => at.replica(name, |it, cx| it.on_entries(cx, from, entries)),
            Frame::Repeated { name, sender, number } => at.replica(name, |it, cx| it.on_repeated(cx, sender, number)),
        }
    }

    /// Returns whether another visit is needed.
    fn visit(&mut self, cx: &Context, ring: &Arc<Ring>) -> bool {
        let mut is_due = false;
        let may_come_back = self.cluster.moves().is_some_and(|moves| moves.ledger().unanswered() > 0);
        for shard in self.shards() {
            is_due |= self.cluster.with_shard(shard, Some(ring), |replicas, homes, scope| {
                replicas.visit(scope, may_come_back);
                homes.visit(scope, cx.endpoint());
                replicas.is_due() || homes.is_due()
            });
        }
        let figures = self.cluster.groups().shards[self.shards()].iter().map(|shard| lock(shard).figures());
        let sums = figures.reduce(|sums, more| std::array::from_fn(|at| (sums[at].0, sums[at].1 + more[at].1)));
        sums.into_iter().flatten().for_each(|(metric, sum)| cx.metrics.set(metric, sum));
        is_due
    }
}

/// One that has only handed its logs over may stay for ever.
fn has_finished(endpoint: &Endpoint) -> bool {
    let owes_only_logs = || crate::Owed { logs: false, ..endpoint.owed() }.is_nothing();
    endpoint.evacuation().is_none() || !endpoint.is_accepting() && endpoint.is_idle() && owes_only_logs()
}

impl Drop for Desk {
    fn drop(&mut self) {
        *lock(&self.tray.contents) = Contents { is_closed: true, ..Contents::default() };
        for shard in self.shards() {
            self.cluster.with_shard(shard, None, |replicas, homes, scope| {
                *homes = Default::default();
                scope.cluster.groups().has_dropped.fetch_or(replicas.unconfirmed() > 0, Relaxed);
                replicas.stop(scope);
            });
        }
    }
}

/// A frame's way to its log or replica.
struct Arrival<'a> {
    cluster: &'a Cluster,
    ring: &'a Arc<Ring>,
    way: &'a Arc<Way>,
}

impl Arrival<'_> {
    fn home(&self, name: u64, work: impl FnOnce(&mut super::Homes, super::Scope<'_>)) {
        self.cluster.with_shard(self.cluster.shard_of(name), Some(self.ring), |_, homes, scope| {
            work(homes, scope);
            homes.tend(scope, name);
        });
    }

    fn replica(&self, name: u64, work: impl FnOnce(&mut Replica, &mut Cx<'_>)) {
        self.any_replica(name, |replica, cx| _ = replica.is_on(self.way).then(|| work(replica, cx)));
    }

    /// Whichever its home is.
    fn any_replica(&self, name: u64, work: impl FnOnce(&mut Replica, &mut Cx<'_>)) {
        self.cluster.with_shard(self.cluster.shard_of(name), Some(self.ring), |replicas, _, scope| {
            replicas.with(scope, name, work);
        });
    }
}
