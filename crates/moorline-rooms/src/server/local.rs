//! A game server's member. A task drives the phone's rules over a seat with no stream, so that both have the same fates.

use super::frames;
use crate::client::room::Slot;
use crate::phone::Member;
use crate::wire::{MARK, Up};
use crate::{End, Room, RoomConfig, Start};
use moorline_core::Instant;
use moorline_core::rooms::{Listener, Loss, Seat};
use moorline_log::ledger::{self, Entry, Join, Position, Stay, Welcome};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};
use std::time::Duration;

/// What may wait for a member whose own inbox is full. Past it the member gives up its turn, and resumes when it reads again.
const UNREAD_MAX: usize = 1 << 20;
/// After a join that had no answer, so that a log that is out of reach is not asked in a loop.
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub(super) fn join(room: moorline_core::rooms::Room, start: Start, mut config: RoomConfig) -> Room {
    config.confirm_within = Duration::ZERO;
    let slot = Slot::new(room.name(), start, &config, Arc::new(moorline::now));
    tokio::spawn(Driver { room, slot: slot.clone(), instance: rand::random() }.run());
    Room::new(slot, Arc::new(()))
}

/// What a seat has heard, as a stream would carry it.
#[derive(Default)]
struct Heard {
    frames: Vec<u8>,
    /// Nothing follows `frames`.
    loss: Option<Loss>,
    driver: Option<Waker>,
}

#[derive(Clone, Default)]
struct Pipe(Arc<Mutex<Heard>>);

impl Pipe {
    fn lock(&self) -> MutexGuard<'_, Heard> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn put(&self, write: impl FnOnce(&mut Heard)) {
        let mut heard = self.lock();
        if heard.loss.is_none() {
            write(&mut heard);
        }
        let driver = heard.driver.take();
        drop(heard);
        driver.into_iter().for_each(Waker::wake);
    }
}

impl Listener for Pipe {
    fn on_welcome(&mut self, welcome: &Welcome<'_>, _: &mut Vec<u8>) {
        self.put(|heard| frames::put_welcome(welcome, &mut heard.frames));
    }

    fn on_entry(&mut self, _: Position, entry: &Entry<'_>, is_own: bool) {
        self.put(|heard| match heard.frames.len() < UNREAD_MAX {
            true => frames::put_entry(entry, is_own, &mut heard.frames),
            false => heard.loss = Some(Loss::Broken),
        });
    }

    fn on_ended(&mut self, end: ledger::End, _: &mut Vec<u8>) {
        self.put(|heard| frames::put_end(end, &mut heard.frames));
    }

    fn on_lost(&mut self, loss: Loss) {
        self.put(|heard| heard.loss = Some(loss));
    }
}

struct Driver {
    room: moorline_core::rooms::Room,
    slot: Arc<Slot>,
    instance: u64,
}

impl Driver {
    async fn run(self) {
        for attempt in 1.. {
            let may_go_on = |member: &mut Member, _: &Waker| match member.ended() {
                Some(_) => Some(false),
                None => member.wants_stream().then_some(true),
            };
            if !self.until(may_go_on).await {
                return;
            }
            let pipe = Pipe::default();
            let Some((seat, attempt)) = self.slot.drive(|member| self.take_seat(member, attempt, &pipe)) else {
                return;
            };
            let mut unread = Vec::new();
            let loss = self.until(|member, waker| exchange(member, &seat, &pipe, &mut unread, waker)).await;
            if self.slot.read(|member| matches!(member.ended(), Some(End::Kicked(_)))) {
                seat.confirm_end(Stay {
                    member: &frames::server_member(self.instance),
                    instance: self.instance,
                    attempt,
                });
            }
            drop(seat);
            if loss == Loss::Stopped {
                return;
            }
            if !self.slot.drive(|member| (member.is_welcomed(), member.detach()).0) {
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn until<T>(&self, mut step: impl FnMut(&mut Member, &Waker) -> Option<T>) -> T {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        poll_fn(|context| {
            self.slot.set_driver(Some(context.waker().clone()));
            let now = moorline::now();
            let (outcome, deadline) = self.slot.drive(|member| {
                // A member that leaves with a full inbox stops waiting for its reader there.
                member.output(now);
                (step(member, context.waker()), member.deadline())
            });
            if outcome.is_none() && deadline != Instant::NEVER {
                timer.as_mut().reset(tokio::time::Instant::now() + Duration::from_micros(deadline - now));
                if timer.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
            outcome.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// With its join's attempt. `None` if the application has just cancelled its join.
    fn take_seat(&self, member: &mut Member, attempt: u64, pipe: &Pipe) -> Option<(Seat, u64)> {
        member.attach(attempt);
        let output = member.output(moorline::now());
        let (len, first) = (output.len(), Up::take(&mut output.get(MARK.len()..)?));
        let Ok(Some(Up::Join(asked))) = first else { unreachable!("a member begins with its join") };
        member.advance(len);
        let join = Join {
            turn: 0,
            member: &frames::server_member(self.instance),
            instance: self.instance,
            attempt: asked.attempt,
            is_first: asked.is_first,
            replaces: 0,
            start: frames::start_of(&asked),
            sees_past: true,
            is_announced: false,
            grace_ms: 0,
        };
        Some((self.room.take_seat(join, Box::new(pipe.clone())), asked.attempt))
    }
}

/// Also if the runtime shuts down, so that no message is left without a fate.
impl Drop for Driver {
    fn drop(&mut self) {
        self.slot.drive(|member| member.end(End::Closed));
    }
}

/// Passes frames both ways until neither side takes more. Returns why the turn is over, if it is.
fn exchange(member: &mut Member, seat: &Seat, pipe: &Pipe, unread: &mut Vec<u8>, waker: &Waker) -> Option<Loss> {
    unread.drain(..member.receive(unread));
    if unread.is_empty() {
        let mut heard = pipe.lock();
        std::mem::swap(&mut heard.frames, unread);
        heard.driver = Some(waker.clone());
        let loss = heard.loss;
        drop(heard);
        unread.drain(..member.receive(unread));
        if loss.is_some() && unread.is_empty() {
            return loss;
        }
    }
    while let output @ [_, ..] = member.output(moorline::now()) {
        let mut rest = output;
        let (len, taken) = (
            output.len(),
            loop {
                let taken = output.len() - rest.len();
                match Up::take(&mut rest) {
                    Ok(Some(Up::Publish { lifetime_ms, message })) => {
                        let message = frames::signed(&[], message);
                        if seat.say(&message, frames::lifetime(lifetime_ms), Some(waker)).is_err() {
                            break taken;
                        }
                    }
                    Ok(Some(Up::Leave)) => seat.leave(),
                    // A seat with no stream holds no fate back.
                    Ok(Some(_)) => {}
                    Ok(None) | Err(_) => break taken,
                }
            },
        );
        member.advance(taken);
        if taken < len {
            break;
        }
    }
    member.ended().map(|_| Loss::Stopped)
}
