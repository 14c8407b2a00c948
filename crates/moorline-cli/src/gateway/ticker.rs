//! The application thread that sends tick records, as a game's simulation would.

use super::wheel::{Key, Wheel};
use super::{Recipient, blocks};
use crate::harbor;
use moorline::Bytes;
use std::collections::HashMap;
use std::hint::black_box;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};
use std::{io, thread};

/// The way to the tick thread, which ends when this is dropped.
pub struct Ticker(Sender<Command>);

enum Command {
    Start(Tick),
    Stop { recipient: Recipient, finish: bool },
}

struct Tick {
    recipient: Recipient,
    sequence: u64,
    period_ms: u32,
    size: u16,
}

impl Ticker {
    pub fn spawn() -> io::Result<Self> {
        let (commands, inbox) = channel();
        let schedule = Schedule { wheel: Wheel::new(), keys: HashMap::new(), origin: Instant::now() };
        thread::Builder::new().name("ticker".into()).spawn(move || schedule.run(&inbox))?;
        Ok(Self(commands))
    }

    pub fn start(&self, recipient: Recipient, period_ms: u32, size: u16) {
        self.send(Command::Start(Tick { recipient, sequence: 0, period_ms, size }));
    }

    /// With `finish`, the thread itself sends the FIN, which thus follows its last record.
    pub fn stop(&self, recipient: Recipient, finish: bool) {
        self.send(Command::Stop { recipient, finish });
    }

    fn send(&self, command: Command) {
        if self.0.send(command).is_err() {
            tracing::error!("the tick thread has ended");
        }
    }
}

struct Schedule {
    wheel: Wheel<Tick>,
    /// Used only to stop a tick.
    keys: HashMap<Recipient, Key>,
    origin: Instant,
}

impl Schedule {
    /// Steps through whole milliseconds, so that the records due in one share a wake-up. Commands
    /// are read between any two steps, so a stream that overflowed stops costing work at once.
    fn run(mut self, inbox: &Receiver<Command>) {
        loop {
            inbox.try_iter().for_each(|command| self.obey(command));
            let step_ms = self.wheel.next_step_ms();
            let wait =
                step_ms.map_or(Duration::MAX, |at| Duration::from_millis(at).saturating_sub(self.origin.elapsed()));
            match step_ms {
                // Not waiting on the channel spares the workers a system call for each command.
                Some(step_ms) if wait <= Duration::from_millis(1) => {
                    thread::sleep(wait);
                    // Looking at every connection first lets their cache misses overlap.
                    black_box(self.wheel.due(step_ms).filter(|tick| tick.recipient.connection.is_open()).count());
                    self.wheel.step(step_ms, Tick::send_record);
                }
                _ => match inbox.recv_timeout(wait) {
                    Ok(command) => self.obey(command),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                },
            }
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Start(tick) => {
                let now_ms = self.origin.elapsed().as_millis() as u64;
                self.keys.insert(tick.recipient.clone(), self.wheel.insert(now_ms, tick));
            }
            Command::Stop { recipient, finish } => {
                if let Some(key) = self.keys.remove(&recipient) {
                    self.wheel.remove(key);
                }
                if finish {
                    let _ = recipient.connection.finish(recipient.stream);
                }
            }
        }
    }
}

impl Tick {
    /// Returns the period. If the connection has gone, its `Stop` is on the way.
    fn send_record(&mut self) -> u32 {
        let Recipient { connection, stream } = &self.recipient;
        if connection.post(*stream, Bytes::new()).is_ok() {
            let (head, rest) = harbor::record(self.sequence, harbor::unix_ns(), self.size);
            self.sequence += 1;
            let _ = connection.post(*stream, blocks::pack(&[head.as_flattened(), rest]));
        }
        self.period_ms
    }
}
