//! Connections whose queues begin with a post, and whose turns can wait while there is other work.
//!
//! A packet costs far more than a message does. So when a thread falls behind, this is the best place for
//! its backlog: the longer a message waits here, the more others come to share its packet. A backlog in
//! the socket would instead delay acknowledgements, and draw retransmissions that deepen it.

use crate::{Instant, MILLISECOND, Micros};
use std::collections::VecDeque;

/// After this long a post is as pressing as anything else, which leaves it within P1's 50 ms.
const WAIT_MAX: Micros = 40 * MILLISECOND;

/// Each slot with the time since when it has waited, oldest first.
#[derive(Default)]
pub(crate) struct Posts(VecDeque<(Instant, (u32, usize))>);

impl Posts {
    pub fn push(&mut self, now: Instant, slot: (u32, usize)) {
        self.0.push_back((now, slot));
    }

    pub fn holds(&self, slot: u32) -> bool {
        self.0.iter().any(|&(_, waiting)| waiting.0 == slot)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn oldest(&self) -> Option<Instant> {
        self.0.front().map(|&(since, _)| since)
    }

    pub fn longest_wait(&self, now: Instant) -> Micros {
        self.oldest().map_or(0, |since| now - since)
    }

    pub fn next(&self, count: usize) -> impl Iterator<Item = (u32, usize)> {
        self.0.iter().take(count).map(|&(_, slot)| slot)
    }

    /// Takes the oldest `count`, and any more that are overdue.
    pub fn take(&mut self, now: Instant, count: usize) -> impl Iterator<Item = u32> {
        let overdue = self.0.iter().take_while(|&&(since, _)| since + WAIT_MAX <= now).count();
        self.0.drain(..overdue.max(count.min(self.0.len()))).map(move |(since, slot)| {
            note_wait(now, now - since);
            slot.0
        })
    }
}

thread_local! { static WAITS: std::cell::RefCell<(u64, [[u64; 41]; 3])> = const { std::cell::RefCell::new((0, [[0; 41]; 3])) }; }

fn note_wait(now: Instant, wait: Micros) {
    WAITS.with_borrow_mut(|(second, waits)| {
        // The start of each period still has the last one's backlog.
        waits[usize::from(crate::trial(16)) + usize::from(crate::trial(256))][(wait as usize / 1000).min(40)] +=
            u64::from(now.0 % (1 << 19) > 150_000);
        if std::mem::replace(second, now.0 >> 22) != now.0 >> 22
            && let Ok(path) = std::env::var("WAITS")
        {
            let mut file = std::fs::OpenOptions::new().create(true).append(true).open(path).unwrap();
            std::io::Write::write_all(&mut file, format!("[{second}, {waits:?}]\n").as_bytes()).unwrap();
            *waits = [[0; 41]; 3];
        }
    });
}
