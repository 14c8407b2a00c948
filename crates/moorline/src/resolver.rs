//! The system's resolver, on threads of its own.

use crate::sync::lock;
use crate::sys;
use crate::tls_pool::ThreadPool;
use moorline_core::{Lookup, Network, Resolver, TlsPool};
use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

type Question = (Arc<str>, u16, Network);

pub(crate) struct SystemResolver {
    threads: ThreadPool,
    /// A look-up cannot be cancelled, so dials that come while one hangs wait for that one.
    waiting: Arc<Mutex<HashMap<Question, Vec<Lookup>>>>,
}

impl SystemResolver {
    pub fn new() -> Self {
        Self { threads: ThreadPool::new().named("moorline-names"), waiting: Arc::default() }
    }
}

impl Resolver for SystemResolver {
    fn look_up(&self, lookup: Lookup) {
        let question = (lookup.host.clone(), lookup.port, sys::network_of_lookup(lookup.network));
        let mut waiting = lock(&self.waiting);
        let lookups = waiting.entry(question.clone()).or_default();
        lookups.push(lookup);
        if lookups.len() > 1 {
            return;
        }
        drop(waiting);
        let ((host, port, network), waiting) = (question.clone(), self.waiting.clone());
        let answer_all = move |answer: Result<Vec<SocketAddr>, String>| {
            let lookups = lock(&waiting).remove(&question).unwrap_or_default();
            lookups.into_iter().for_each(|lookup| lookup.answer(answer.clone().map_err(io::Error::other)));
        };
        let refuse = answer_all.clone();
        let job = move || answer_all(sys::look_up(&host, port, network).map_err(|error| error.to_string()));
        if !self.threads.run(Box::new(job)) {
            refuse(Err("cannot start a thread".into()));
        }
    }
}
