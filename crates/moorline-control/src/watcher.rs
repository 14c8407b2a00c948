//! What every gateway does, voter or not: beat to the voters, and pass each plan on to the workers.

use crate::disk::fact;
use crate::lock;
use crate::mailbox::Standing;
use crate::message::{Answer, Beat, Claim, Led, Question};
use crate::node::Node;
use crate::state::{DiskId, Ending, State};
use moorline_core::cluster::Expulsion;
use moorline_log::Id;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

const BEAT_EVERY: Duration = Duration::from_millis(100);
/// A new report goes to the leader at once, but it gets no more than one in this time from all gateways together.
const REPORT_GAP: Duration = Duration::from_micros(500);
const BEAT_GAP_MIN: Duration = Duration::from_millis(5);
const BEAT_LIMIT: Duration = Duration::from_millis(400);
/// One beat has then gone unanswered.
const RELAY_AFTER: Duration = Duration::from_millis(150);
const LEADER_LOST_AFTER: Duration = Duration::from_millis(350);
const DEAF_AFTER_BEATS: u32 = 4;
/// Longer than an election.
const LATELY: Duration = Duration::from_secs(1);
/// A recovery is refused until nobody has had a leader for this long.
pub const LEADERLESS_FOR: Duration = Duration::from_secs(5);
/// Repairs seldom take longer.
const UNSETTLED_FOR: Duration = Duration::from_secs(10);
/// It keeps a beat to a few datagrams. The rest go once these are listed.
const READY_MAX: usize = 400;
const SAVE_BOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Watcher {
    heard: Mutex<Heard>,
    began: Instant,
    is_refused: Notify,
}

#[derive(Default)]
struct Heard {
    /// Who last answered as leader, and when.
    leader: Option<(DiskId, Instant)>,
    /// The same, or through another voter.
    led: Option<(DiskId, Instant)>,
    voters: BTreeMap<DiskId, Instant>,
    /// A renewal that awaits the plan at that version.
    read: Option<(u64, moorline_core::Instant)>,
    /// Of those that were due, since another voter last answered.
    unanswered_beats: u32,
    was_admitted: bool,
    is_settled: bool,
    /// Since when it has had a leader and no plan.
    unreached_since: Option<Instant>,
    has_lost_raft: bool,
}

impl Default for Watcher {
    fn default() -> Self {
        Self { heard: Mutex::default(), began: Instant::now(), is_refused: Notify::new() }
    }
}

impl Watcher {
    /// The leader, if this gateway hears it directly.
    pub fn leader(&self) -> Option<DiskId> {
        lock(&self.heard).leader.filter(|it| it.1.elapsed() < LEADER_LOST_AFTER).map(|it| it.0)
    }

    fn leaderless_for(&self) -> Duration {
        lock(&self.heard).led.map_or(self.began, |it| it.1).elapsed()
    }

    /// The leader, if this gateway has lately heard it in any way.
    pub fn last_leader(&self) -> Option<DiskId> {
        lock(&self.heard).led.filter(|it| it.1.elapsed() < LATELY).map(|it| it.0)
    }

    pub fn had_leader_lately(&self) -> bool {
        self.leaderless_for() < LEADERLESS_FOR
    }

    pub fn hears_voter(&self, disk: DiskId) -> bool {
        lock(&self.heard).voters.get(&disk).is_some_and(|at| at.elapsed() < LATELY)
    }

    pub fn can_vote(&self, node: &Node) -> bool {
        node.host.disk.is_working() && !lock(&self.heard).has_lost_raft
    }

    pub fn give_up_vote(&self, cause: &dyn Display) {
        if !std::mem::replace(&mut lock(&self.heard).has_lost_raft, true) {
            tracing::error!("Raft has stopped here, so this gateway does not vote until it is restarted: {cause}");
        }
    }

    /// Ends once the gateway has left or is expelled.
    pub async fn run(&self, node: &Arc<Node>) {
        let expulsion = tokio::select! {
            expulsion = self.follow(node) => expulsion,
            () = self.beat(node) => None,
            () = self.is_refused.notified() => {
                Some(if node.host.claim() == Claim::Any { Expulsion::NoNumberLeft } else { Expulsion::NumberInUse })
            }
            never = self.save_book(node) => never,
        };
        let Some(expulsion) = expulsion else { return };
        if expulsion == Expulsion::NumberInUse {
            // The next start asks for another.
            let write = node.host.change_identity(|it| it.number = None);
            timeout(LATELY, node.host.disk.write(vec![write])).await.ok();
        }
        node.host.expel(expulsion);
    }

    /// Ends only if the process has ended, and there is no leader to tell and no majority to elect one.
    async fn beat(&self, node: &Arc<Node>) {
        let (host, peers) = (&node.host, &node.peers);
        let (mut due, mut last_voters) = (Instant::now(), BTreeSet::new());
        loop {
            if let Some(failure) = node.group.get().and_then(|it| it.failure()) {
                self.give_up_vote(&failure);
            }
            let standing = self.standing(node);
            let (mut report, asked, has_ended, keys) = {
                let mut mail = host.mailbox.open();
                self.log_changes(node, std::mem::replace(&mut mail.standing, standing), standing);
                (mail.report.clone(), mail.asked, mail.has_ended, mail.keys.take())
            };
            if let Some(keys) = keys {
                host.rpc.set_keys(keys());
                host.mailbox.open().keys.get_or_insert(keys);
            }
            host.rpc.review_filter();
            let may_elect = 2 * standing.voters_heard > standing.voters && !lock(&self.heard).has_lost_raft;
            if has_ended && (self.leaderless_for() > LATELY && !may_elect || peers.cluster.is_none()) {
                return;
            }
            report.ready.truncate(READY_MAX);
            let Heard { leader, was_admitted, unanswered_beats, .. } = *lock(&self.heard);
            let leader = leader.filter(|it| it.1.elapsed() <= RELAY_AFTER).map(|it| it.0);
            let beat = Beat {
                sequence: host.beats.fetch_add(1, Relaxed),
                version: node.known.borrow().version(),
                claim: host.claim(),
                zone: host.settings.zone.clone(),
                lease_s: host.settings.lease_s,
                report,
                was_admitted,
                has_ended,
                can_vote: standing.can_vote,
                has_raft: node.group.get().is_some(),
                is_deaf: unanswered_beats >= DEAF_AFTER_BEATS && !node.leads(),
                wants_relay: false,
                wants_read: asked.is_some(),
            };
            let mut voters = node.search.contacts(node);
            // A leader that has just given up its vote must still hear itself.
            voters.extend(node.leads().then_some(peers.me.disk));
            let relay = leader.is_none().then(|| self.choose_relay(node, &voters)).flatten();
            if Instant::now() >= due || voters != last_voters {
                (due, last_voters) = (Instant::now() + BEAT_EVERY, voters.clone());
            } else if let Some(leader) = leader {
                voters = [leader].into();
            }
            for voter in voters {
                let beat = Beat { wants_relay: Some(voter) == relay, ..beat.clone() };
                peers.spawn(Self::beat_to(node.clone(), voter, beat, asked));
            }
            let gap = REPORT_GAP * node.known.borrow().plan.members.len() as u32;
            sleep_until(due.min(Instant::now() + gap.max(BEAT_GAP_MIN))).await;
            if timeout_at(due, host.mailbox.for_thread.notified()).await.is_err() || Instant::now() >= due {
                let mut heard = lock(&self.heard);
                heard.unanswered_beats = heard.unanswered_beats.saturating_add(1);
            }
        }
    }

    /// One for each beat, in turn. With all, a leader that is late would get every beat five times.
    fn choose_relay(&self, node: &Node, voters: &BTreeSet<DiskId>) -> Option<DiskId> {
        let former = lock(&self.heard).leader.map(|it| it.0);
        let mut others = Vec::from_iter(voters.iter().copied().filter(|&it| it != node.peers.me.disk));
        if others.iter().any(|&it| Some(it) != former && self.hears_voter(it)) {
            others.retain(|&it| Some(it) != former && self.hears_voter(it));
        }
        let turn = node.host.beats.load(Relaxed).wrapping_add(node.peers.me.run) as usize;
        others.get(turn % others.len().max(1)).copied()
    }

    async fn beat_to(node: Arc<Node>, voter: DiskId, beat: Beat, asked: Option<moorline_core::Instant>) {
        let answer = match voter == node.peers.me.disk {
            true => Some(Answer::Beat(node.on_beat(node.peers.me, beat).await)),
            false => node.peers.ask(voter, Question::Beat(beat), BEAT_LIMIT).await,
        };
        let Some(Answer::Beat(led)) = answer else { return };
        node.search.on_answer_from(voter);
        let (now, mut heard) = (Instant::now(), lock(&node.watcher.heard));
        heard.voters.retain(|_, at| now - *at < LATELY);
        heard.voters.insert(voter, now);
        let is_proof = voter != node.peers.me.disk || led.is_some();
        if is_proof && std::mem::take(&mut heard.unanswered_beats) >= DEAF_AFTER_BEATS {
            node.host.mailbox.for_thread.notify_one();
        }
        let Some(Led { leader, read, is_number_in_use, is_settled }) = led else { return };
        heard.led = Some((leader, now));
        if is_settled && !std::mem::replace(&mut heard.is_settled, true) {
            node.host.mailbox.for_thread.notify_one();
        }
        if leader == voter {
            heard.leader = Some((leader, now));
        }
        if let Some((version, asked)) = read.zip(asked) {
            heard.read.get_or_insert((version, asked));
        }
        drop(heard);
        node.watcher.deliver_renewal(&node);
        if is_number_in_use {
            node.watcher.is_refused.notify_one();
        }
    }

    fn deliver_renewal(&self, node: &Node) {
        let read = lock(&self.heard).read.take_if(|it| it.0 <= node.host.delivered.load(Relaxed));
        if let Some((_, asked)) = read {
            node.host.mailbox.tell_workers(|mail| {
                mail.asked.take_if(|it| *it == asked);
                mail.renewed = mail.renewed.max(Some(asked));
            });
        }
    }

    /// Ends with the reason once the plan has dropped this process, or with `None` if that was its own wish.
    async fn follow(&self, node: &Node) -> Option<Expulsion> {
        let (host, me, mut known) = (&node.host, node.peers.me, node.known.subscribe());
        let mut roster_version = 0;
        loop {
            known.changed().await.expect("the node has the sender");
            let state = known.borrow_and_update().clone();
            if std::mem::replace(&mut roster_version, state.roster.version) != state.roster.version {
                let is_superseded = Self::contradicts_its_past(node, &state);
                Self::on_roster(node, &state);
                if is_superseded {
                    return Some(Expulsion::Superseded);
                }
            }
            let listed = state.roster.holders.iter().find(|(_, it)| it.process.run == me.run);
            let was_admitted = lock(&self.heard).was_admitted;
            match (listed, state.roster.ending_of(me.run)) {
                (Some((&number, holder)), _) => self.on_listed(node, number, holder.process.disk),
                (None, Some(Ending::Left)) => return None,
                (None, Some(Ending::Replaced)) => return Some(Expulsion::Replaced),
                (None, None) if !was_admitted && host.mailbox.open().has_ended => return None,
                (None, None) if !was_admitted => {}
                (None, _) => return Some(Expulsion::Removed),
            }
            if host.delivered.fetch_max(state.version(), Relaxed) < state.version() {
                host.mailbox.tell_workers(|mail| mail.plan = Some(state.plan));
            }
            self.deliver_renewal(node);
        }
    }

    /// A recovery may begin from an older roster than this process has had. Its workers rely on no process returning.
    fn contradicts_its_past(node: &Node, State { plan, roster }: &State) -> bool {
        let (host, me) = (&node.host, node.peers.me.run);
        let (past, delivered) = (lock(&host.memory).roster.clone(), host.delivered.load(Relaxed));
        let runs = || roster.holders.values().map(|it| it.process.run);
        let is_forgotten =
            host.was_admitted.load(Relaxed) && runs().all(|it| it != me) && roster.ending_of(me).is_none();
        (1..plan.version).contains(&delivered) && (is_forgotten || runs().any(|it| past.ending_of(it).is_some()))
    }

    fn on_roster(node: &Node, state: &State) {
        let mut book = lock(&node.peers.book);
        book.follow(&state.roster);
        node.host.rpc.set_members(state.roster.ips());
        node.search.on_roster(&state.roster);
        let memory = state.without_rows();
        node.host.disk.write_behind(vec![fact("memory", &memory), fact("book", &*book)], drop);
        *lock(&node.host.memory) = memory;
        // New voters should hear of this gateway at once.
        node.host.mailbox.for_thread.notify_one();
    }

    fn on_listed(&self, node: &Node, number: u16, disk: DiskId) {
        let host = &node.host;
        host.was_admitted.store(true, Relaxed);
        if !std::mem::replace(&mut lock(&self.heard).was_admitted, true) {
            tracing::info!("in the cluster as gateway {number}, at {}", node.peers.me.address);
        }
        if lock(&host.identity).number != Some((number, disk)) {
            // If this is lost, the cluster still knows the disk's number.
            host.disk.write_behind(vec![host.change_identity(|it| it.number = Some((number, disk)))], drop);
        }
        if host.mailbox.open().id.is_none() {
            host.mailbox.tell_workers(|mail| mail.id = Some(Id { number, process: node.peers.me.run }));
        }
    }

    /// So that an old disk is recognized after a power cut too.
    async fn save_book<Never>(&self, node: &Node) -> Never {
        let mut saved = lock(&node.peers.book).clone();
        loop {
            sleep(SAVE_BOOK_EVERY).await;
            let book = lock(&node.peers.book).clone();
            if book != saved {
                node.host.disk.write(vec![fact("book", &book)]).await.ok();
                saved = book;
            }
        }
    }

    fn standing(&self, node: &Node) -> Standing {
        let voters = node.search.voters().disks;
        let is_settled = lock(&self.heard).is_settled;
        Standing {
            is_settled: is_settled || node.host.mailbox.open().standing.is_settled,
            has_cluster: node.peers.cluster.is_some(),
            has_leader: self.last_leader().is_some(),
            is_leader: node.leads(),
            is_voter: voters.contains(&node.peers.me.disk),
            voters: voters.len(),
            voters_heard: voters.iter().filter(|&&it| self.hears_voter(it)).count(),
            can_vote: self.can_vote(node),
        }
    }

    fn note_unreached(&self, is_unreached: bool) -> Option<Instant> {
        let since = &mut lock(&self.heard).unreached_since;
        *since = since.or(Some(Instant::now())).filter(|_| is_unreached);
        *since
    }

    fn warn_of_stranded_shards(node: &Node) {
        let plan = node.known.borrow().plan.clone();
        let stranded = || plan.rows.iter().filter(|row| row.is_stranded);
        if stranded().next().is_some() && node.peers.is_time_to_warn("stranded") {
            let copies = stranded().flat_map(|row| &row.copies).filter(|&&id| plan.member(id).is_some());
            let awaited = Vec::from_iter(BTreeSet::from_iter(copies.map(|id| id.number)));
            tracing::warn!(
                "the rooms of {} shards wait for the silent gateways {awaited:?}. Start them, or if they have ended \
                 for good, use `moorline cluster remove`",
                stranded().count()
            );
        }
    }

    fn log_changes(&self, node: &Node, before: Standing, now: Standing) {
        if now.is_leader && !before.is_leader {
            tracing::info!("this gateway leads the cluster's Raft group");
        }
        if !node.host.disk.is_working() && node.peers.is_time_to_warn("disk") {
            tracing::warn!("this gateway does not vote, since its state directory is full, frozen or has failed");
        }
        if now.has_leader {
            Self::warn_of_stranded_shards(node);
        }
        let is_held_up = now.has_leader && !now.is_settled && self.began.elapsed() > UNSETTLED_FOR;
        if is_held_up && lock(&self.heard).was_admitted && node.peers.is_time_to_warn("unsettled") {
            tracing::warn!(
                "this gateway is not ready until the cluster has replaced its missing votes and copies. See `moorline \
                 cluster status`, and look for overload or a cut"
            );
        }
        let is_unreached = now.has_leader && node.known.borrow().version() == 0;
        let since = self.note_unreached(is_unreached);
        if since.is_some_and(|at| at.elapsed() > 2 * LATELY) && node.peers.is_time_to_warn("unreached") {
            let me = node.peers.me.address;
            tracing::error!("the cluster hears this gateway, but cannot reach it at {me}: advertise its right address");
        }
        if now.has_cluster && !self.had_leader_lately() && node.peers.is_time_to_warn("no leader") {
            let roster = node.latest().roster;
            let name = |disk| {
                let number = roster.number_of(disk).map_or("?".into(), |it| it.to_string());
                node.peers.find(disk).map_or(number.clone(), |it| format!("{number} at {}", it.address))
            };
            let silent =
                Vec::from_iter(node.search.voters().disks.into_iter().filter(|&it| !self.hears_voter(it)).map(name));
            let (voters, silent, has_most) = (now.voters, silent.join(", "), 2 * silent.len() < now.voters);
            let cause = match has_most {
                true => format!(
                    "Most of its {voters} voters answer: look for a cut between them or a lack of CPU, and in `moorline \
                     cluster status` for voters that cannot vote"
                ),
                false => format!(
                    "It needs most of its {voters} voters, and these do not answer, or have another disk: {silent}. \
                     Start them. If their disks are lost or were restored, use `moorline cluster recover`"
                ),
            };
            tracing::warn!("the cluster has no leader, so no fault is repaired. {cause}");
        }
    }
}
