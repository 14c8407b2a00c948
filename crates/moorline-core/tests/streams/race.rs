//! Streams of one connection that are written in different ways, over a bottleneck.

use crate::harness::*;
use bytes::Bytes;
use moorline_core::{Group, Member, StreamWriter};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};

pub static ZEROS: [u8; 16 << 20] = [0; 16 << 20];

#[derive(Clone, Copy, Debug)]
pub enum Way {
    /// One long post.
    Post,
    Handler,
    /// A task that sends pieces of this size until it must wait. It runs this many milliseconds after it is woken.
    Task(usize, u64),
    /// A loop that tries pieces of this size until one is cut short, once in this many milliseconds.
    Poller(usize, u64),
    /// A loop that tries one piece of this size, once in this many milliseconds.
    Ticks(usize, u64),
    /// The same from a handler's timer, which does nothing when it is told of room.
    Timer(usize, u64),
    /// A post of this size, once in this many milliseconds.
    Posts(usize, u64),
    /// The same, and ten more at once after a second.
    LatePosts(usize, u64),
    /// The same as `Posts`, but those of the first second all come at its end.
    Stalled(usize, u64),
    /// A task that sends a message of this size, once in this many milliseconds, and waits if it must.
    Messages(usize, u64),
    /// A task that tries each piece of this size before it waits.
    TryFirst(usize),
    /// A task that gives up its first wait.
    Cancelled,
    /// A task that tries one piece of this size once in this many milliseconds, and gives up if it must wait.
    Impatient(usize, u64),
    /// A post of this size on a new stream, as often as the last has been taken.
    Requests(usize),
    /// A task that owes this many more bytes once in this many milliseconds, and waits until it has sent them all.
    Writes(usize, u64),
    /// A group that publishes a message of this size, once in this many milliseconds.
    Publishes(usize, u64),
    /// A task with large pieces, which runs at once after one wake-up and this many milliseconds after the next.
    Fitful(u64),
    /// A download in posts of this size, of which it keeps 50 KB waiting.
    Pieces(usize),
}

pub const BULK: Way = Way::Task(65_536, 0);

pub struct Woken(pub AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

struct Sender {
    way: Way,
    stream: StreamId,
    writer: Option<StreamWriter>,
    woken: Arc<Woken>,
    runs_at: Option<u64>,
    is_late: bool,
    group: Option<(Group, Member)>,
    /// What it has wanted to send so far, if it goes by the clock, and what it has handed over.
    offered: usize,
    written: usize,
}

impl Sender {
    fn start(world: &mut World, server: &App, (way, priority): (Way, i8)) -> Self {
        let (stream, mut writer, mut group) = (world.open(server), None, None);
        world.turn(server, move |turn| turn.set_priority(stream, priority));
        match way {
            Way::Post => server.connection.post(stream, Bytes::from_static(&ZEROS)).unwrap(),
            Way::Handler => world.write(server, stream, Bytes::from_static(&ZEROS), false),
            Way::Requests(_)
            | Way::Timer(..)
            | Way::Posts(..)
            | Way::LatePosts(..)
            | Way::Stalled(..)
            | Way::Pieces(_) => {}
            Way::Publishes(..) => {
                let joined = world[SERVER].endpoint.group(stream.index());
                group = Some((joined.clone(), world.turn(server, move |turn| turn.join(stream, &joined)).unwrap()));
            }
            _ => writer = world.turn(server, move |turn| turn.writer(stream)).ok(),
        }
        let woken = Arc::new(Woken(true.into()));
        Self { way, stream, writer, woken, runs_at: None, is_late: false, group, offered: 0, written: 0 }
    }

    fn run(&mut self, world: &mut World, server: &App, ms: u64, read: usize) {
        let waker = Waker::from(self.woken.clone());
        let send_all = |writer: &mut StreamWriter, len: usize| {
            while let Poll::Ready(taken) = writer.poll_send(&mut Context::from_waker(&waker), &ZEROS[..len]) {
                taken.unwrap();
            }
        };
        match (self.way, &mut self.writer) {
            (Way::Task(len, delay), Some(writer)) => {
                if self.woken.0.swap(false, Relaxed) {
                    self.runs_at.get_or_insert(ms + delay);
                }
                if self.runs_at.take_if(|at| *at <= ms).is_some() {
                    send_all(writer, len);
                }
            }
            (Way::Poller(len, period), Some(writer)) if ms.is_multiple_of(period) => {
                while writer.try_send(&ZEROS[..len]).unwrap() == len {}
            }
            (Way::Ticks(len, period), Some(writer)) if ms.is_multiple_of(period) => _ = writer.try_send(&ZEROS[..len]),
            (Way::Timer(len, period), _) if ms.is_multiple_of(period) => {
                let stream = self.stream;
                world.turn(server, move |turn| turn.send(stream, &ZEROS[..len])).unwrap();
            }
            (Way::Posts(len, period), _) if ms.is_multiple_of(period) => self.post(server, len),
            (Way::Pieces(len), _) if self.written < read + 50_000 => {
                (0..4000 / len)
                    .for_each(|_| server.connection.post(self.stream, Bytes::from_static(&ZEROS[..len])).unwrap());
                self.written += 4000 / len * len;
            }
            (Way::Publishes(len, period), _) if ms.is_multiple_of(period) => {
                self.offered += len;
                _ = self.group.as_ref().unwrap().0.publish(&ZEROS[..len]);
            }
            (Way::Writes(len, period), Some(writer)) => {
                let is_due = self.written == self.offered && ms.is_multiple_of(period);
                self.offered += if ms.is_multiple_of(period) { len } else { 0 };
                let runs = self.woken.0.swap(false, Relaxed) || is_due;
                while runs
                    && self.written < self.offered
                    && let piece = &ZEROS[self.written % len..len]
                    && let Poll::Ready(taken) = writer.poll_send(&mut Context::from_waker(&waker), piece)
                {
                    self.written += taken.unwrap();
                }
            }
            (Way::Fitful(delay), Some(writer)) => {
                if self.woken.0.swap(false, Relaxed) && self.runs_at.is_none() {
                    self.is_late = !self.is_late;
                    self.runs_at = Some(ms + if self.is_late { delay } else { 0 });
                }
                if self.runs_at.take_if(|at| *at <= ms).is_some() {
                    send_all(writer, 65_536);
                }
            }
            (Way::LatePosts(len, period), _) if ms.is_multiple_of(period) => {
                for _ in 0..if ms / period == 1000 / period { 11 } else { 1 } {
                    self.post(server, len);
                }
            }
            (Way::Stalled(len, period), _) if ms >= 1000 => {
                while self.offered <= (ms / period) as usize * len {
                    self.post(server, len);
                }
            }
            (Way::Messages(len, period), Some(writer)) if self.runs_at.is_none_or(|at| at <= ms) => {
                let is_sent = writer.poll_send(&mut Context::from_waker(&waker), &ZEROS[..len]).is_ready();
                self.runs_at = is_sent.then_some(ms + period);
            }
            (Way::TryFirst(len), Some(writer)) if self.woken.0.swap(false, Relaxed) => {
                while writer.try_send(&ZEROS[..len]).unwrap() == len {}
                send_all(writer, len);
            }
            (Way::Cancelled, Some(writer)) if ms == 1500 => send_all(writer, 65_536),
            (Way::Impatient(len, period), Some(writer)) if ms.is_multiple_of(period) => {
                _ = writer.poll_send(&mut Context::from_waker(&waker), &ZEROS[..len]);
            }
            (Way::Requests(len), _) => {
                let last = self.stream;
                self.stream = world.turn(server, move |turn| {
                    let next = turn.blocked(last).is_none().then(|| turn.open_stream(Unidirectional)).flatten();
                    next.inspect(|&it| turn.post(it, &ZEROS[..len]).and_then(|()| turn.finish(it)).unwrap())
                        .unwrap_or(last)
                });
            }
            _ => {}
        }
    }

    /// One that overflows shows in [`Got::is_reset`].
    fn post(&mut self, server: &App, len: usize) {
        self.offered += len;
        server.connection.post(self.stream, Bytes::from_static(&ZEROS[..len])).unwrap();
    }
}

/// The host's packets pass a bottleneck with 50 ms of buffer.
pub fn limit_rate(world: &mut World, host: HostId, kbit: u64) {
    let (sender, mut free_at) = (world[host].address, 0u64);
    world.set_link(move |datagram| {
        let wait = free_at.saturating_sub(datagram.sent.0);
        if datagram.from != sender {
            return Fate::Pass;
        }
        if wait > 50 * MS {
            return Fate::Lose;
        }
        free_at = datagram.sent.0 + wait + datagram.bytes.len() as u64 * 8000 / kbit;
        Fate::Delay(free_at - datagram.sent.0)
    });
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Got {
    pub bytes: usize,
    pub longest_wait_ms: u64,
    /// The most that it had wanted to send and that had not arrived, if it goes by the clock.
    pub behind_max: usize,
    pub is_reset: bool,
}

/// What each stream gets in 5 s, after one of warming up. The senders always run in the order given.
pub fn race(kbit: u64, ways: &[(Way, i8)]) -> Vec<Got> {
    race_under(32 << 20, 20 * MS, kbit, ways)
}

pub fn race_under(connection_window: u32, one_way: Micros, kbit: u64, ways: &[(Way, i8)]) -> Vec<Got> {
    race_for(5, connection_window, one_way, kbit, ways)
}

pub fn race_for(seconds: u64, connection_window: u32, one_way: Micros, kbit: u64, ways: &[(Way, i8)]) -> Vec<Got> {
    let (mut world, client, server) = World::connected(|config| {
        (config.transport.stream_window, config.transport.unidirectional_streams) = (4 << 20, 1000);
        config.transport.connection_window = connection_window;
    });
    (world.recording, world.one_way) = (false, one_way);
    limit_rate(&mut world, SERVER, kbit);
    let mut senders: Vec<_> = ways.iter().map(|&way| Sender::start(&mut world, &server, way)).collect();
    let mut got = vec![(Got::default(), 0, 1000); ways.len()];
    for ms in 0..(1 + seconds) * 1000 {
        senders.iter_mut().zip(&got).for_each(|(sender, got)| sender.run(&mut world, &server, ms, got.1));
        world.run_for(MS);
        for (sender, (got, read, moved_at)) in senders.iter().zip(&mut got) {
            let gain = client.read_len(sender.stream).saturating_sub(*read);
            *read += gain;
            if ms >= 1000 {
                (got.bytes, got.longest_wait_ms) = (got.bytes + gain, got.longest_wait_ms.max(ms - *moved_at));
                got.behind_max = got.behind_max.max(sender.offered.saturating_sub(*read));
                *moved_at = if gain > 0 { ms } else { *moved_at };
            }
        }
    }
    let is_reset = |sender: &Sender| matches!(server.send_end(sender.stream), Some(Err(_)));
    senders.iter().zip(got).map(|(sender, (got, ..))| Got { is_reset: is_reset(sender), ..got }).collect()
}

pub fn equals(groups: &[(usize, Way)]) -> Vec<(Way, i8)> {
    groups.iter().flat_map(|&(count, way)| vec![(way, 0); count]).collect()
}
