//! One gateway's life in one cluster, or before it has any: its tasks, and what it answers.

mod host;

pub use host::Host;
#[cfg(any(test, feature = "fuzzing"))]
pub use host::Identity;

use crate::message::{Answer, Ballot, Beat, Led, Question, Request, Stamp};
use crate::peers::{Peers, Turn};
use crate::raft::{Group, Store};
use crate::search::Search;
use crate::sightings::{Sightings, TICK};
use crate::state::{Process, State};
use crate::watcher::Watcher;
use crate::{admission, encode, leader, lock, orders, vetting};
use futures_util::future::OptionFuture;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

/// No asker waits longer.
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
const RELAY_LIMIT: Duration = Duration::from_millis(300);
const NEWS_LIMIT: Duration = Duration::from_secs(1);
/// For the last of a cluster that stops to tell the others so.
const LAST_NEWS_MAX: Duration = Duration::from_millis(200);

pub struct Node {
    pub host: Arc<Host>,
    pub peers: Arc<Peers>,
    pub store: Store,
    /// It starts once the disk is known not to be an old copy.
    pub group: OnceLock<Group>,
    /// The newest state that it has heard of in this life.
    pub known: watch::Sender<State>,
    pub sightings: Mutex<Sightings>,
    pub search: Search,
    pub watcher: Watcher,
    /// The last term in which it led, and had applied all that earlier leaders committed.
    pub term_read: Mutex<Option<u64>>,
    has_beat: Notify,
}

impl Node {
    pub fn new(host: Arc<Host>, peers: Peers, store: Store) -> Arc<Self> {
        let peers = Arc::new(peers);
        let search = Search::new(&host, &store);
        let (group, known, sightings, watcher, term_read, has_beat) = Default::default();
        Arc::new(Self { host, peers, store, group, known, sightings, search, watcher, term_read, has_beat })
    }

    /// `None` once the gateway has left or is expelled. It only watches until the turn that began this life is `saved`.
    pub async fn live(
        self: Arc<Self>,
        is_disk_trusted: bool,
        saved: impl Future<Output = io::Result<()>>,
    ) -> Option<Turn> {
        let vote = async {
            if self.peers.cluster.is_none() {
                return;
            }
            if let Err(error) = saved.await {
                return self.watcher.give_up_vote(&error);
            }
            if !is_disk_trusted {
                vetting::vet(&self).await;
                self.host.disk.write_behind(vec![self.host.adopt_place(self.peers.me.address)], drop);
            }
            match Group::start(self.peers.clone(), self.store.clone()).await {
                Ok(group) => leader::govern(&self, self.group.get_or_init(|| group)).await,
                Err(error) => self.watcher.give_up_vote(&error),
            }
        };
        let watch = async {
            self.watcher.run(&self).await;
            let has_told_all =
                || lock(&self.sightings).heard().all(|it| it.has_missed_news || !self.owes_news(it.process, &it.beat));
            let linger = async {
                while !has_told_all() {
                    sleep(TICK / 4).await;
                }
            };
            timeout(LAST_NEWS_MAX, linger).await.ok();
        };
        let rest = async { tokio::join!(vote, self.serve(), self.tick(), self.send_news(), self.search.run(&self)) };
        let turn = tokio::select! {
            biased;
            turn = self.peers.turned() => turn,
            () = watch => None,
            _ = rest => unreachable!("it serves for ever"),
        };
        self.store.close();
        // A frozen disk holds that up, and the next life must beat at once.
        tokio::spawn(async move { OptionFuture::from(self.group.get().map(Group::shut_down)).await });
        turn
    }

    pub fn leads(&self) -> bool {
        self.group.get().is_some_and(Group::leads)
    }

    pub fn has_read_in_term(&self, group: &Group) -> bool {
        *lock(&self.term_read) == Some(group.term())
    }

    pub fn on_state(&self, state: State) {
        self.known.send_if_modified(|known| {
            let is_newer = state.version() > known.version();
            if is_newer {
                *known = state;
            }
            is_newer
        });
    }

    /// The state that it knows, or else remembers from before.
    pub fn latest(&self) -> State {
        let known = self.known.borrow().clone();
        if known.version() > 0 { known } else { lock(&self.host.memory).clone() }
    }

    pub fn ballot(&self) -> Ballot {
        let is_in_doubt = self.group.get().is_none() && vetting::doubt(self).is_some();
        Ballot { can_vote: self.watcher.can_vote(self) && !is_in_doubt, logged: self.store.voters() }
    }

    pub async fn ask_ballot(&self, address: SocketAddr, limit: Duration) -> Option<(Process, Ballot)> {
        let (stamp, answer) = self.peers.ask_address(address, Question::Ballot, limit).await?;
        Some((stamp.process, if let Answer::Ballot(ballot) = answer { ballot } else { Ballot::UNKNOWN }))
    }

    /// Whether its plans may be ones that no other voter has seen.
    fn has_led_alone(&self) -> bool {
        lock(&self.term_read).is_some() && self.latest().roster.voters == [self.peers.me.disk]
    }

    async fn tick(&self) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let leads = self.leads();
            lock(&self.sightings).tick(&self.search.voters().disks, self.peers.me.disk, leads);
        }
    }

    async fn serve(self: &Arc<Self>) {
        loop {
            let (asker, request) = self.peers.rpc.receive().await;
            let node = self.clone();
            // It outlives this life, which the request itself may end.
            tokio::spawn(timeout(ANSWER_LIMIT, async move {
                let answer = match postcard::from_bytes(&request) {
                    Ok(Request::Operator(order)) => encode(&orders::obey(&node, order).await),
                    Ok(Request::Gateway { stamp, to, question }) if to.is_none_or(|it| it == node.peers.me.disk) => {
                        node.peers.rpc.trust_source(&asker);
                        let answer = node.answer(stamp, question).await.unwrap_or(Answer::Unable);
                        encode(&(node.peers.stamp(), answer))
                    }
                    _ => encode(&(node.peers.stamp(), Answer::Unable)),
                };
                node.peers.rpc.answer(asker, answer);
            }));
        }
    }

    async fn answer(&self, stamp: Stamp, question: Question) -> Option<Answer> {
        if let Question::Hello { is_to_seed: true, .. } = question
            && stamp.cluster.is_some()
            && self.peers.cluster.is_none()
        {
            self.search.on_invitation(stamp.process.address);
        }
        let is_search = stamp.cluster.is_none() && matches!(question, Question::Hello { .. } | Question::Past(_));
        if let (Err(refusal), false) = (self.peers.check(stamp).await, is_search) {
            return Some(refusal);
        }
        Some(match question {
            Question::Hello { wanted, .. } => Answer::Hello(self.search.hello(self, wanted)),
            Question::Beat(beat) => Answer::Beat(self.on_beat(stamp.process, beat).await),
            Question::Relayed(from, beat) => {
                lock(&self.peers.book).learn_from_others([from]);
                lock(&self.sightings).on_beat(from, &beat, false);
                Answer::Beat(self.lead_for(from, &beat).await)
            }
            Question::News(news) => {
                self.known.send_if_modified(|known| known.merge(news));
                Answer::News(self.known.borrow().version())
            }
            // Or a leader that can commit nothing would keep a recovery away.
            Question::Raft(_) if !self.host.disk.is_working() => return None,
            Question::Raft(call) => Answer::Raft(self.group.get()?.serve(call).await?),
            Question::Remove(number) => Answer::Removed(leader::remove(self, number).await),
            Question::Memory => {
                Answer::Memory { state: self.latest().without_rows(), has_leader: self.watcher.had_leader_lately() }
            }
            Question::Ballot => Answer::Ballot(self.ballot()),
            Question::Past(count) => Answer::Past(self.host.starts.run_at(count)),
        })
    }

    pub async fn on_beat(&self, from: Process, beat: Beat) -> Option<Led> {
        lock(&self.sightings).on_beat(from, &beat, true);
        if self.owes_news(from, &beat) {
            self.has_beat.notify_one();
        }
        if self.leads() {
            return self.lead_for(from, &beat).await;
        }
        let leader = self.watcher.leader().filter(|&it| beat.wants_relay && it != self.peers.me.disk)?;
        match self.peers.ask(leader, Question::Relayed(from, beat), RELAY_LIMIT).await? {
            Answer::Beat(led) => led,
            _ => None,
        }
    }

    async fn lead_for(&self, from: Process, beat: &Beat) -> Option<Led> {
        let group = self.group.get().filter(|group| group.leads())?;
        let read = if beat.wants_read { group.read().await.map(|state| state.version()) } else { None };
        let sightings = lock(&self.sightings);
        let sighting = sightings.get(from.run)?;
        let verdict = admission::judge(&self.known.borrow(), &sightings, sighting);
        let is_number_in_use = matches!(verdict, admission::Verdict::NumberInUse) && self.known.borrow().version() > 0;
        Some(Led { leader: self.peers.me.disk, read, is_number_in_use, is_settled: sighting.is_settled })
    }

    fn owes_news(&self, to: Process, beat: &Beat) -> bool {
        beat.version < self.known.borrow().version()
            && to.run != self.peers.me.run
            && (beat.wants_relay || self.leads())
    }

    /// Only committed states are known, so anybody may pass one on.
    async fn send_news(self: &Arc<Self>) {
        let mut known = self.known.subscribe();
        loop {
            tokio::select! {
                _ = known.changed() => {}
                () = self.has_beat.notified() => {}
            }
            let mut sightings = lock(&self.sightings);
            for sighting in sightings
                .heard_mut()
                .filter(|it| !it.is_getting_news && !it.has_missed_news && self.owes_news(it.process, &it.beat))
            {
                sighting.is_getting_news = true;
                let (node, to, news) =
                    (self.clone(), sighting.process, known.borrow().news_since(sighting.beat.version));
                self.peers.spawn(async move {
                    let answer = node.peers.ask(to.disk, Question::News(news), NEWS_LIMIT).await;
                    if let Some(sighting) = lock(&node.sightings).get_mut(to.run) {
                        sighting.is_getting_news = false;
                        if let Some(Answer::News(version)) = answer {
                            sighting.beat.version = version;
                            node.has_beat.notify_one();
                        } else {
                            sighting.has_missed_news = true;
                        }
                    }
                });
            }
        }
    }
}
