//! Rule 9: a server's port and connections pass to another process. The core has each worker's steps. Here they are put
//! in order, by one thread in each process: `predecessor` in the old one and `successor` in the new. `messages` has
//! what the two say, and `workers` how each reaches its own. `departure` is the old process from the commit to its
//! exit: it sends what is `late` to the successor's `reception`, and waits for its `dials`.

mod departure;
mod dials;
mod hand_over_thread;
mod import;
mod late;
mod messages;
mod pauser;
mod pieces;
mod predecessor;
mod reception;
mod settling;
mod successor;
mod trust;
mod versions;
mod workers;

pub(crate) use dials::Dialler;
pub(crate) use hand_over_thread::{HandOverThread, PassedSockets};
pub(crate) use successor::succeed;

use std::sync::Arc;
use std::task::{Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

/// How long the other process or a worker may take to answer, outside a freeze.
const PATIENCE: Duration = Duration::from_secs(10);

fn patiently() -> Instant {
    Instant::now() + PATIENCE
}

/// Ends this thread's `park`.
fn unparker() -> Waker {
    unparker_of(thread::current())
}

fn unparker_of(thread: Thread) -> Waker {
    struct Unparker(Thread);
    impl Wake for Unparker {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }
    Arc::new(Unparker(thread)).into()
}
