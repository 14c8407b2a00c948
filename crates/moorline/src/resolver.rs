//! The system's resolver, on threads of its own.
//!
//! A look-up answers only dials that were made before it began, since one that hangs may be on a network that has gone.

use crate::sync::lock;
use crate::sys;
use crate::tls_pool::ThreadPool;
use moorline_core::{Lookup, Network, Resolver, TlsPool};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, mem};

/// A look-up cannot be cancelled, so dials that find so many under way for their name share the next.
const RUNNING_MAX: usize = 16;
/// Some name servers never answer AAAA (RFC 4074 4.1), so after this long IPv4 is asked for alone too (RFC 8305 3).
/// Asking for each version apart from the start would let DNS add to a name that the hosts file pins.
const IPV4_ALONE_AFTER: Duration = Duration::from_millis(250);

type Question = (Arc<str>, u16, Network);
/// It is told whether only IPv4 is wanted.
type System = dyn Fn(&Question, bool) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct LookupQueue {
    running: usize,
    waiting: Vec<Lookup>,
}

pub(crate) struct SystemResolver {
    threads: ThreadPool,
    shared: Arc<Shared>,
}

struct Shared {
    system: Box<System>,
    lines: Mutex<HashMap<Question, LookupQueue>>,
    /// Look-ups that hang must not hold these up.
    ipv4_threads: ThreadPool,
}

impl SystemResolver {
    pub fn new() -> Self {
        Self::asking(Box::new(|(host, port, network), only_ipv4| sys::look_up(host, *port, *network, only_ipv4)))
    }

    fn asking(system: Box<System>) -> Self {
        let [threads, ipv4_threads] = [(); 2].map(|()| ThreadPool::new().named("moorline-names"));
        Self { threads, shared: Arc::new(Shared { system, lines: Mutex::default(), ipv4_threads }) }
    }
}

impl Resolver for SystemResolver {
    fn look_up(&self, lookup: Lookup) {
        let question = (lookup.host.clone(), lookup.port, sys::network_of_lookup(lookup.network));
        let mut lines = lock(&self.shared.lines);
        let line = lines.entry(question.clone()).or_default();
        line.waiting.push(lookup);
        if line.waiting.len() > 1 || line.running == RUNNING_MAX {
            return;
        }
        line.running += 1;
        drop(lines);
        let (shared, asked) = (self.shared.clone(), question.clone());
        let job = move || shared.batches(&asked).for_each(|lookups| shared.answer(&asked, lookups));
        if !self.threads.run(Box::new(job)) {
            let refused = self.shared.batches(&question).flatten();
            refused.for_each(|lookup| lookup.answer(Err(io::Error::other("cannot start a thread"))));
        }
    }
}

impl Shared {
    /// All that wait, again and again. The caller counts as running until none is left.
    fn batches(&self, question: &Question) -> impl Iterator<Item = Vec<Lookup>> {
        std::iter::from_fn(move || {
            let mut lines = lock(&self.lines);
            let line = lines.get_mut(question)?;
            let lookups = mem::take(&mut line.waiting);
            line.running -= usize::from(lookups.is_empty());
            if line.running == 0 {
                lines.remove(question);
            }
            Some(lookups).filter(|lookups| !lookups.is_empty())
        })
    }

    fn answer(self: &Arc<Self>, question: &Question, lookups: Vec<Lookup>) {
        let (lookups, (is_running, running)) = (Arc::new(Mutex::new(lookups)), channel::<()>());
        let (shared, asked, unanswered) = (self.clone(), question.clone(), lookups.clone());
        self.ipv4_threads.run(Box::new(move || {
            if running.recv_timeout(IPV4_ALONE_AFTER) == Err(RecvTimeoutError::Timeout)
                && let Ok(addresses) = (shared.system)(&asked, true)
            {
                lock(&unanswered).iter().for_each(|lookup| lookup.answer_in_part(addresses.clone()));
            }
        }));
        let answer = (self.system)(question, false).map_err(|error| error.to_string());
        drop(is_running);
        let lookups = mem::take(&mut *lock(&lookups));
        lookups.into_iter().for_each(|lookup| lookup.answer(answer.clone().map_err(io::Error::other)));
    }
}

#[cfg(test)]
mod tests;
