//! One stream's received bytes, between the worker and the reader.
//!
//! The peer earns credit only for bytes that were read, so the stream's window bounds an inbox.

use crate::sync::lock;
use crate::{Charge, ReadError};
use bytes::BytesMut;
use std::collections::VecDeque;
use std::mem::take;
use std::sync::Mutex;
use std::task::{Poll, Waker};

/// Arrivals are joined up to this size, so that tiny messages cost no more than their bytes.
const CHUNK_SIZE: usize = 32 << 10;

/// A message up to this size that finds its reader waiting counts as read at once. The reader then owes the worker
/// no operation, which would cost a wake-up for each message.
const HANDED_OVER_MAX: usize = 1500;

pub(super) struct Inbox(Mutex<State>);

struct State {
    /// The oldest unread bytes. Empty only if `later` is, and then it holds no memory.
    first: BytesMut,
    later: VecDeque<BytesMut>,
    /// Bytes read whose credit has not been returned.
    owed: usize,
    /// Unread bytes whose credit has been returned.
    prepaid: usize,
    /// The debt at which the reader returns credit itself, because the peer may be waiting for it.
    debt_max: usize,
    end: Option<Result<(), Box<ReadError>>>,
    reader: Option<Waker>,
    /// Keeps unread bytes within the memory budget after the connection, which counted them, has ended.
    charge: Option<Box<Charge>>,
}

/// What a read took, and the credit that the reader must now return.
pub(super) struct Taken<T> {
    pub value: T,
    pub credit: usize,
}

impl Inbox {
    pub fn new(stream_window: u32) -> Self {
        let debt_max = (stream_window as usize / 4).max(1);
        let (first, later) = Default::default();
        Self(Mutex::new(State { first, later, owed: 0, prepaid: 0, debt_max, end: None, reader: None, charge: None }))
    }

    /// Adds bytes. Returns the credit that the worker must now return.
    pub fn fill(&self, data: &[u8], fin: bool) -> usize {
        self.update(|state| {
            let is_awaited = state.reader.is_some() && state.first.is_empty();
            if is_awaited && data.len() <= HANDED_OVER_MAX.min(state.debt_max) {
                (state.prepaid, state.owed) = (data.len(), state.owed + data.len());
            }
            state.append(data);
            if fin {
                state.end.get_or_insert(Ok(()));
            }
            take(&mut state.owed)
        })
    }

    /// Ends the stream at once, dropping what is unread. Returns the credit for all that it held.
    pub fn discard(&self, error: ReadError) -> usize {
        self.update(|state| {
            state.end = Some(Err(error.into()));
            let unread = state.unread();
            (state.first, state.later) = Default::default();
            take(&mut state.owed) + unread - take(&mut state.prepaid)
        })
    }

    /// Ends the stream after what is unread, unless it has an end already.
    pub fn cut_off(&self, error: ReadError) {
        self.update(|state| _ = state.end.get_or_insert_with(|| Err(error.into())));
    }

    /// Has what is unread counted by `charge`, until it is read or dropped.
    pub fn charge_unread(&self, charge: impl FnOnce(usize) -> Charge) {
        let mut state = lock(&self.0);
        state.charge = Some(state.unread()).filter(|&unread| unread > 0).map(|unread| charge(unread).into());
    }

    /// Lets `read` take bytes off the front of the oldest chunk. `None` is the end of the stream.
    pub fn poll_read<T>(
        &self,
        waker: Option<&Waker>,
        read: impl FnOnce(&mut BytesMut) -> T,
    ) -> Poll<Result<Option<Taken<T>>, ReadError>> {
        let state = &mut *lock(&self.0);
        if state.first.is_empty() {
            if let Some(end) = &state.end {
                return Poll::Ready(end.clone().map(|()| None).map_err(|error| *error));
            }
            if let Some(waker) = waker {
                state.reader = Some(waker.clone());
            }
            return Poll::Pending;
        }
        let before = state.first.len();
        let value = read(&mut state.first);
        let len = before - state.first.len();
        let prepaid = len.min(state.prepaid);
        (state.prepaid, state.owed) = (state.prepaid - prepaid, state.owed + len - prepaid);
        if let Some(charge) = &mut state.charge {
            charge.reduce(len);
        }
        if state.first.is_empty() {
            state.first = state.later.pop_front().unwrap_or_default();
        }
        // Bytes count against the memory budget until their credit is returned, so an empty inbox leaves no debt.
        let credit = if state.first.is_empty() || state.owed >= state.debt_max { take(&mut state.owed) } else { 0 };
        Poll::Ready(Ok(Some(Taken { value, credit })))
    }

    pub fn poll_end(&self, waker: &Waker) -> Poll<Result<(), ReadError>> {
        let mut state = lock(&self.0);
        if let Some(end) = &state.end {
            return Poll::Ready(end.clone().map_err(|error| *error));
        }
        state.reader = Some(waker.clone());
        Poll::Pending
    }

    /// Wakes the reader outside the lock, which it is about to want.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = lock(&self.0);
        let result = change(&mut state);
        let reader = state.reader.take();
        drop(state);
        if let Some(reader) = reader {
            reader.wake();
        }
        result
    }
}

impl State {
    fn unread(&self) -> usize {
        self.first.len() + self.later.iter().map(BytesMut::len).sum::<usize>()
    }

    fn append(&mut self, data: &[u8]) {
        let last = self.later.back_mut().unwrap_or(&mut self.first);
        if last.is_empty() {
            // An exact fit becomes `Bytes` with no second allocation.
            *last = data.into();
        } else if data.is_empty() || last.len() + data.len() <= CHUNK_SIZE {
            last.extend_from_slice(data);
        } else {
            self.later.push_back(data.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_chunk(inbox: &Inbox) -> Taken<BytesMut> {
        match inbox.poll_read(None, take) {
            Poll::Ready(Ok(Some(taken))) => taken,
            _ => panic!("nothing to read"),
        }
    }

    #[test]
    fn tiny_messages_cost_little_more_than_their_bytes_and_nothing_once_read() {
        let inbox = Inbox::new(1 << 20);
        let held = || {
            let state = lock(&inbox.0);
            state.first.capacity() + state.later.iter().map(BytesMut::capacity).sum::<usize>()
        };
        (0..100_000).for_each(|_| _ = inbox.fill(b"ten bytes!", false));
        assert!((1_000_000..1_400_000).contains(&held()), "{} bytes held", held());
        let mut read = 0;
        while read < 1_000_000 {
            read += read_chunk(&inbox).value.len();
        }
        assert_eq!(held(), 0);
    }

    #[test]
    fn each_byte_earns_credit_once_whoever_returns_it() {
        let inbox = Inbox::new(32 << 10);
        assert_eq!(inbox.fill(&[0; 100], false), 0);
        assert_eq!(read_chunk(&inbox).credit, 100);

        assert!(inbox.poll_read(Some(Waker::noop()), take).is_pending());
        assert_eq!(inbox.fill(&[0; 200], false), 200, "its reader was waiting");
        assert_eq!(inbox.fill(&[0; 5000], false), 0);
        assert_eq!(read_chunk(&inbox).credit, 5000);

        assert!(inbox.poll_read(Some(Waker::noop()), take).is_pending());
        assert_eq!(inbox.fill(&[0; 30], false), 30);
        assert_eq!(inbox.fill(&[0; 70], false), 0);
        assert_eq!(inbox.discard(ReadError::Reset(3)), 70);
    }
}
