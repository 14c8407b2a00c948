//! What an old process publishes after its hand-over. The groups are the successor's, so it waits here for a driver to
//! take it there.

use super::roster::{Effects, Index, Publisher, Roster};
use super::{Group, LastCall};
use crate::endpoint::{Key, lock};
use crate::take_over::record::{put_key, take_key};
use crate::take_over::{Unfit, put_bytes, take_bytes};
use crate::{Endpoint, Full, StreamId};
use bytes::{Buf, BufMut};
use std::collections::VecDeque;
use std::sync::Mutex;
use std::task::{Context, Poll, Waker};

/// Publishers wait while so much does, and a driver takes no more at a time.
const WAITING_MAX: usize = 1 << 20;

/// The publications that the successor has yet to take, from [`Endpoint::keep_late_publications`].
pub struct LatePublications {
    state: Mutex<State>,
    driver: Waker,
}

#[derive(Default)]
struct State {
    /// Each as *bytes*: the group's name (8), whether a member sent it (1), that one's key and stream (8), the message.
    waiting: VecDeque<Vec<u8>>,
    len: usize,
    publishers: Vec<Waker>,
    is_closed: bool,
    lost: u64,
}

impl State {
    fn lose(&mut self, count: usize) {
        if self.lost == 0 && count > 0 {
            tracing::error!("what was published after the hand-over is lost, since no successor takes it");
        }
        self.lost += count as u64;
    }
}

impl LatePublications {
    /// Takes the place of the group's log.
    pub(super) fn push(
        &self,
        group: u64,
        sender: Option<(Key, StreamId)>,
        message: &[u8],
        publisher: Option<Publisher<'_>>,
        effects: &mut Effects,
    ) -> Result<(), Full> {
        let mut state = lock(&self.state);
        if state.is_closed {
            // A task would wait for ever, and a last call cannot try again.
            let is_task = matches!(publisher, Some(Publisher::Task(..)));
            state.lose((is_task || LastCall::admits(0)).into());
            return if is_task { Ok(()) } else { Err(Full) };
        }
        if state.len >= WAITING_MAX && !LastCall::admits(message.len()) {
            if let Some(Publisher::Task(waker, _)) = publisher
                && !state.publishers.last().is_some_and(|last| last.will_wake(waker))
            {
                state.publishers.push(waker.clone());
            }
            return Err(Full);
        }
        let mut written = Vec::new();
        put_bytes(&mut written, |out| {
            out.put_u64(group);
            out.put_u8(sender.is_some().into());
            if let Some((connection, stream)) = sender {
                put_key(out, connection);
                out.put_u64(stream.0);
            }
            out.put_slice(message);
        });
        state.len += written.len();
        state.waiting.push_back(written);
        effects.rare().wakers.push(self.driver.clone());
        Ok(())
    }

    /// How many wait.
    pub fn waiting(&self) -> usize {
        lock(&self.state).waiting.len()
    }

    /// How many were accepted or could not be refused, and never reached a successor.
    pub fn lost(&self) -> u64 {
        lock(&self.state).lost
    }

    /// Appends the oldest, for [`Endpoint::poll_publish_late`]. They stay until they are [confirmed](Self::confirm).
    pub fn write(&self, out: &mut Vec<u8>) {
        let end = out.len() + WAITING_MAX;
        for written in &lock(&self.state).waiting {
            if out.len() >= end {
                break;
            }
            out.extend_from_slice(written);
        }
    }

    /// The successor has published so many of the oldest.
    pub fn confirm(&self, count: usize) {
        self.change(|state| {
            let count = count.min(state.waiting.len());
            state.len -= state.waiting.drain(..count).map(|written| written.len()).sum::<usize>();
        });
    }

    /// No successor takes any more. Those that wait are lost, and later ones are refused.
    pub fn close(&self) {
        self.change(|state| {
            let waiting = std::mem::take(&mut state.waiting);
            state.lose(waiting.len());
            (state.len, state.is_closed) = (0, true);
        });
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = lock(&self.state);
        change(&mut state);
        let publishers = if state.len < WAITING_MAX { std::mem::take(&mut state.publishers) } else { Vec::new() };
        drop(state);
        publishers.into_iter().for_each(Waker::wake);
    }
}

impl Endpoint {
    /// In an old process, from its commit on: keeps what is published, and wakes `driver` for it.
    #[doc(hidden)]
    pub fn keep_late_publications(&self, driver: Waker) -> &LatePublications {
        let late = self.0.groups.late.get_or_init(|| LatePublications { state: Mutex::default(), driver });
        for group in (0..Self::GROUP_PARTS).flat_map(|part| self.groups_in(part)) {
            group.change(|roster, effects| {
                roster.is_saved = true;
                roster.wake_publishers(u64::MAX, effects);
            });
        }
        late
    }

    /// What [`Self::keep_late_publications`] returned.
    #[doc(hidden)]
    pub fn late_publications(&self) -> Option<&LatePublications> {
        self.0.groups.late.get()
    }

    /// In a successor: publishes the first of a predecessor's [written](LatePublications::write) publications as a task
    /// would, and takes it off `written`. Its sender does not get it, if that member has passed.
    #[doc(hidden)]
    pub fn poll_publish_late(&self, context: &Context<'_>, written: &mut &[u8]) -> Poll<Result<(), Unfit>> {
        let mut rest = *written;
        let (name, sender, message) = read(&mut rest)?;
        let group = self.group(name);
        let seats = sender.iter().flat_map(|&(connection, _)| self.seats_of(connection));
        let seats = Vec::from_iter(seats.filter(|(group, _)| group.name() == name).map(|(_, index)| index));
        let published = group.change(|roster, effects| {
            let sender = seats.into_iter().find(|&index| Group::holder(roster, index) == sender);
            group.append_to(roster, effects, sender, message, Some(Publisher::Task(context.waker(), None)))
        });
        if published.is_err() {
            return Poll::Pending;
        }
        *written = rest;
        Poll::Ready(Ok(()))
    }
}

type Publication<'a> = (u64, Option<(Key, StreamId)>, &'a [u8]);

fn read<'a>(from: &mut &'a [u8]) -> Result<Publication<'a>, Unfit> {
    let mut body = take_bytes(from)?;
    let (name, has_sender) = (body.try_get_u64()?, body.try_get_u8()? != 0);
    let sender = if has_sender { Some((take_key(&mut body)?, StreamId(body.try_get_u64()?))) } else { None };
    Ok((name, sender, body))
}

impl Group {
    /// The stream of the member that has this place.
    pub(super) fn holder(roster: &Roster, index: Index) -> Option<(Key, StreamId)> {
        roster.entries.get(index as usize).filter(|entry| !entry.is_free()).map(|it| (it.connection, it.stream))
    }
}
