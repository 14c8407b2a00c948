//! Threads that no client or server waits for, since what they call may hang.

use crate::sync::lock;
use std::io;
use std::sync::Mutex;
use std::thread::{Builder, JoinHandle};

static THREADS: Mutex<Vec<JoinHandle<()>>> = Mutex::new(Vec::new());

pub(crate) fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let thread = Builder::new().name(name.into()).spawn(work)?;
    let mut threads = lock(&THREADS);
    threads.retain(|thread| !thread.is_finished());
    threads.push(thread);
    Ok(())
}

/// Waits until the threads that ran TLS hooks, tunnels and look-ups have ended, as a library must before it is unloaded.
/// Drop every client and server first, with all their handles and dials.
pub fn join_tls_threads() {
    let threads = std::mem::take(&mut *lock(&THREADS));
    threads.into_iter().for_each(|thread| _ = thread.join());
}
