//! The checker's handle, which every observer shares.

use super::packets::Wire;
use super::{Call, Checker, End, Observation, Terms, Verdict, trace};
use crate::world::{HostId, SECOND, Threads};
use moorline_core::{Instant, Side, Tap, TapEvent, TapFactory};
use std::fmt::{Arguments, Write};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Opening a tap panics for the connection with this first ID.
pub(crate) const PANICKING_ID: [u8; 8] = *b"tappanic";

struct Record {
    checker: Checker,
    verdict: Verdict,
    trace: Option<String>,
}

/// Stamps each observation, traces it and judges it. The first violation closes the record.
#[derive(Clone)]
pub(crate) struct Recorder {
    threads: Threads,
    record: Arc<Mutex<Record>>,
}

impl Recorder {
    pub fn new(threads: Threads, terms: Terms, is_traced: bool) -> Self {
        let record = Record { checker: Checker::new(terms), verdict: Ok(()), trace: is_traced.then(String::new) };
        Self { threads, record: Arc::new(Mutex::new(record)) }
    }

    pub fn note(&self, observation: Observation<'_>) {
        let mut record = self.up_to_date();
        if record.verdict.is_ok() {
            if let Some(line) = record.trace.as_ref().and_then(|_| trace::describe(&record.checker, &observation)) {
                record.write(self.threads.now(), format_args!("{line}"));
            }
            record.checker.running = self.threads.running();
            record.checker.worked_until = self.threads.worked_until();
            record.verdict = record.checker.observe(observation);
        }
    }

    pub fn note_call(&self, end: End, call: Call<'_>) {
        self.note(Observation::Call(end, call));
    }

    /// Adds a line to the trace alone.
    pub fn remark(&self, line: Arguments<'_>) {
        let mut record = self.up_to_date();
        if record.verdict.is_ok() {
            record.write(self.threads.now(), line);
        }
    }

    /// Records a violation that an observer has found by itself.
    pub fn report(&self, verdict: Verdict) {
        let mut record = self.up_to_date();
        record.verdict = record.verdict.clone().and(verdict);
    }

    pub fn verdict(&self) -> Verdict {
        self.up_to_date().verdict.clone()
    }

    pub fn with_checker<T>(&self, ask: impl FnOnce(&mut Checker) -> T) -> T {
        ask(&mut self.up_to_date().checker)
    }

    pub fn reach(&self, event: &'static str) {
        self.with_checker(|checker| checker.reach(event));
    }

    pub fn take_trace(&self) -> String {
        self.up_to_date().trace.take().unwrap_or_default()
    }

    pub fn taps(&self, host: HostId) -> Arc<dyn TapFactory> {
        Arc::new(Taps(self.clone(), host))
    }

    fn up_to_date(&self) -> MutexGuard<'_, Record> {
        // A panic fails the seed anyway, and its trace is still wanted.
        let mut record = self.record.lock().unwrap_or_else(PoisonError::into_inner);
        if record.verdict.is_ok() {
            record.verdict = record.checker.advance(self.threads.now());
        }
        record
    }
}

impl Record {
    fn write(&mut self, now: Instant, line: Arguments<'_>) {
        if let Some(trace) = &mut self.trace {
            writeln!(trace, "{:4}.{:06} {line}", now.0 / SECOND, now.0 % SECOND).expect("a String takes any text");
        }
    }
}

struct Taps(Recorder, HostId);

impl TapFactory for Taps {
    fn open(&self, side: Side, original_id: &[u8]) -> Option<Box<dyn Tap>> {
        if original_id == PANICKING_ID {
            crate::panics::inject_panic();
        }
        let tap = self.0.with_checker(|checker| {
            checker.wires.push(Wire::new(self.1, side, &checker.terms));
            checker.wires.len() - 1
        });
        self.0.remark(format_args!("  tap {tap} is a {side:?} on {:?}", self.1));
        Some(Box::new(WireTap(self.0.clone(), tap)))
    }
}

struct WireTap(Recorder, usize);

impl Tap for WireTap {
    fn on_event(&mut self, reading: Instant, event: TapEvent<'_>) {
        let reading = match event {
            // The code under test names this time, and could excuse its own probes by backdating a packet.
            TapEvent::Sent(_) => reading.clamp(self.0.threads.now(), self.0.threads.worked_until()),
            _ => reading,
        };
        self.0.note(Observation::Tapped { tap: self.1, reading, event: &event });
    }

    fn on_refused(&mut self, number: u64) {
        self.0.note(Observation::Refused { tap: self.1, number });
    }
}
