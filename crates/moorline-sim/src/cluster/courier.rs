//! A user of the cluster that sends numbered messages, and checks all that it is told.

use crate::check::{Verdict, demand};
use moorline_core::cluster::{Cluster, ClusterUser, Event, Link, LinkError, Purpose};
use moorline_log::Id;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

/// A message begins with the mark of its channel's sending end, and its number there. The rest is that number's low byte.
const HEADER_LEN: usize = 16;

/// One purpose's user in one process.
pub struct Courier {
    purpose: Purpose,
    diary: Mutex<Diary>,
}

/// What a [`Courier`] has seen.
#[derive(Default)]
pub struct Diary {
    /// By sibling: the messages that channels have taken.
    pub sent: BTreeMap<u16, u64>,
    /// By sibling: the messages that it has taken.
    pub received: BTreeMap<u16, u64>,
    /// How often each kind of event has come.
    pub events: BTreeMap<&'static str, u64>,
    is_deaf: bool,
    channels: Vec<Channel>,
    dialling: BTreeSet<u16>,
    marks: u64,
    pub(super) violation: Option<crate::Violation>,
}

struct Channel {
    link: Link,
    mark: u64,
    sent: u64,
    is_full: bool,
    their_mark: Option<u64>,
    received: u64,
}

impl Courier {
    /// No two couriers may have the same `serial`.
    pub(super) fn new(purpose: Purpose, serial: u64) -> Self {
        Self { purpose, diary: Mutex::new(Diary { marks: serial << 32, ..Diary::default() }) }
    }

    /// What it has seen so far.
    pub fn diary(&self) -> MutexGuard<'_, Diary> {
        self.diary.lock().unwrap()
    }

    /// Sends its next message to a sibling, with `len` bytes after the header.
    pub fn send(&self, cluster: &Cluster, to: u16, len: usize) -> Result<(), LinkError> {
        let diary = &mut *self.diary();
        let link = cluster
            .link(to)
            .inspect_err(|&error| diary.dialling.extend((error == LinkError::Dialling).then_some(to)))?;
        let channel = diary.channels.iter_mut().find(|it| it.link == link).expect("the link's rise was announced");
        let mut message = [channel.mark.to_be_bytes(), channel.sent.to_be_bytes()].concat();
        message.resize(HEADER_LEN + len, channel.sent as u8);
        link.send(self.purpose, &message).inspect_err(|&error| channel.is_full |= error == LinkError::Full)?;
        channel.sent += 1;
        *diary.sent.entry(to).or_default() += 1;
        Ok(())
    }

    /// While it is deaf it leaves every message.
    pub fn set_deaf(&self, is_deaf: bool) {
        let mut diary = self.diary();
        if std::mem::replace(&mut diary.is_deaf, is_deaf) && !is_deaf {
            diary.channels.iter().for_each(|channel| channel.link.resume(self.purpose));
        }
    }
}

impl Diary {
    /// Whether it has been promised an event that has not come.
    pub fn is_waiting(&self) -> bool {
        !self.dialling.is_empty() || self.channels.iter().any(|channel| channel.is_full)
    }

    /// The processes at the other ends of its links, in order.
    pub fn link_ends(&self) -> Vec<Id> {
        let mut ends = Vec::from_iter(self.channels.iter().map(|channel| channel.link.peer()));
        ends.sort_unstable();
        ends
    }

    fn on_event(&mut self, event: &Event) -> Verdict {
        let position = |link: &Link| self.channels.iter().position(|channel| channel.link == *link);
        let (name, is_in_order) = match event {
            Event::LinkUp(link) => {
                let is_new = position(link).is_none();
                self.marks += 1;
                self.dialling.remove(&link.gateway());
                let (link, mark) = (link.clone(), self.marks);
                self.channels.push(Channel { link, mark, sent: 0, is_full: false, their_mark: None, received: 0 });
                ("a link came up", is_new)
            }
            Event::LinkDown(link) => ("a link went down", position(link).map(|it| self.channels.remove(it)).is_some()),
            Event::DialFailed(gateway) => {
                self.dialling.remove(gateway);
                ("a dial failed", true)
            }
            Event::Writable(link) => (
                "a full channel had room",
                position(link).is_some_and(|it| std::mem::take(&mut self.channels[it].is_full)),
            ),
            Event::Plan => ("a new plan", true),
            _ => ("an unknown event", false),
        };
        *self.events.entry(name).or_default() += 1;
        demand!(is_in_order, "cluster events", "{event:?} is out of order");
        Ok(())
    }

    fn on_message(&mut self, link: &Link, message: &[u8]) -> Verdict {
        let channel = self.channels.iter_mut().find(|channel| channel.link == *link);
        demand!(channel.is_some() && message.len() >= HEADER_LEN, "link order", "a stray message on {link:?}");
        let (channel, word) = (channel.unwrap(), |at: usize| u64::from_be_bytes(*message[at..].first_chunk().unwrap()));
        let expected = (*channel.their_mark.get_or_insert(word(0)), channel.received);
        demand!(
            (word(0), word(8)) == expected,
            "link order",
            "{link:?} gave {:?} for {expected:?}",
            (word(0), word(8))
        );
        demand!(
            message[HEADER_LEN..].iter().all(|&it| it == word(8) as u8),
            "link order",
            "{link:?} changed a message"
        );
        channel.received += 1;
        *self.received.entry(link.gateway()).or_default() += 1;
        Ok(())
    }

    fn judge(&mut self, check: impl FnOnce(&mut Self) -> Verdict) {
        let violation = check(self).err();
        self.violation = self.violation.take().or(violation);
    }
}

impl ClusterUser for Courier {
    fn purpose(&self) -> Purpose {
        self.purpose
    }

    fn on_event(&self, cluster: &Cluster, event: &Event) {
        let mut diary = self.diary();
        diary.judge(|diary| diary.on_event(event));
        if let Some(plan) = cluster.plan().filter(|_| *event == Event::Plan) {
            let Diary { channels, dialling, .. } = &mut *diary;
            let listed = channels.iter().map(|it| it.link.peer()).filter(|&id| plan.member(id).is_some());
            listed.for_each(|id| _ = dialling.remove(&id.number));
            dialling.retain(|gateway| plan.members.contains_key(gateway));
        }
    }

    fn on_message(&self, _cluster: &Cluster, link: &Link, message: &[u8]) -> bool {
        let mut diary = self.diary();
        if !diary.is_deaf {
            diary.judge(|diary| diary.on_message(link, message));
        }
        !diary.is_deaf
    }
}
