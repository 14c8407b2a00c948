//! Running a worker as a task on the application's tokio runtime, while that serves it well.
//!
//! Waking another thread costs more than a request does, and a worker on its own thread needs that twice for each. So
//! the thread lends its [`Driver`] to a task, and sleeps. It takes the driver back when the runtime is blocked or
//! saturated, when the worker has a crowd to serve or falls idle, and at the end.

mod send_first;

pub(crate) use send_first::let_worker_send;

use crate::driver::Driver;
use crate::sync::lock;
use crate::wake_ups::Courier;
use moorline_core::driver::{Next, SocketId};
use moorline_core::{Instant, Micros};
use moorline_io::{Timer, now};
use send_first::LaterTasks;
use std::fs::{DirEntry, read_dir, read_link};
use std::future::poll_fn;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::*};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Handle, RuntimeFlavor};

/// How often the thread looks whether the task still runs. A blocked runtime holds the worker for up to two of these,
/// which must stay within the 50 ms that accepted bytes may wait (P1).
const WATCH: Duration = Duration::from_millis(15);
/// How long a worker stays on its thread after it has fallen idle, so that sparse messages do not each move it twice.
const IDLE_INTERVAL: Micros = 250_000;
/// A task that waits this long for its turns, on average, is better off on its thread.
const LATENESS_MAX: Micros = 2_000;
/// How long a worker stays on its thread after the runtime has failed it, or after it has served a crowd.
const ATTEMPT_INTERVAL: Micros = 2_000_000;

/// What a worker's thread and its task share.
#[derive(Default)]
pub(crate) struct Handover {
    state: Mutex<State>,
    returned: Condvar,
    /// Spares the thread the lock while there is no task.
    has_task: AtomicBool,
}

#[derive(Default)]
struct State {
    delegation: Option<Delegation>,
    task: Option<Waker>,
    polls: u64,
    /// The task has run since the thread last woke it.
    has_answered: bool,
    /// The task is to end, and no other to begin.
    is_closed: bool,
}

/// A driver, and what its task waits on. All of it can be dropped by the thread.
struct Delegation {
    driver: Driver,
    wake_up: Arc<WakeUp>,
    sockets: Vec<(SocketId, AsyncFd<OwnedFd>)>,
    timer: Option<AsyncFd<Timer>>,
    timer_deadline: Instant,
    last_sleep: Instant,
    lateness: Micros,
    /// Its last step asked for a sleep, which nothing has ended yet.
    is_asleep: bool,
    is_given_back: bool,
    rearguard: LaterTasks,
    /// Whether the task's runtime has several.
    has_threads: Option<bool>,
}

/// Wakes the task for other threads' operations, and notes since when it has been wanted.
struct WakeUp {
    task: Waker,
    since: AtomicU64,
}

impl Wake for WakeUp {
    fn wake(self: Arc<Self>) {
        self.since.store(now().0, Relaxed);
        self.task.wake_by_ref();
    }
}

impl Handover {
    /// Starts the task, if the caller is in a runtime.
    pub fn spawn_task(self: &Arc<Self>) {
        if let Ok(runtime) = Handle::try_current()
            && !self.has_task.swap(true, AcqRel)
        {
            let task = Task(self.clone());
            runtime.spawn(async move {
                while poll_fn(|context| task.poll(context)).await {
                    tokio::task::yield_now().await;
                }
            });
        }
    }

    /// Keeps the worker on its thread from now on.
    pub fn close(&self) {
        // A handler that ends its own endpoint is inside the task's step, and so holds the lock.
        if is_in_task() {
            return;
        }
        let mut state = lock(&self.state);
        state.is_closed = true;
        let task = state.task.take();
        drop(state);
        self.returned.notify_one();
        task.into_iter().for_each(Waker::wake);
    }

    /// [`Driver::run`], for the worker's thread.
    pub fn run(&self, mut driver: Driver) -> Driver {
        let (mut traffic, mut next_attempt) = (driver.traffic(), Instant::default());
        let (mut is_taken_back, mut has_io_driver) = (false, false);
        loop {
            let next = driver.step();
            match next {
                Next::Stopped => return driver,
                Next::Pause(until) => next_attempt = until + ATTEMPT_INTERVAL,
                Next::Sleep(_) if self.has_task.load(Relaxed) => {
                    let was_busy = std::mem::replace(&mut traffic, driver.traffic()) != traffic;
                    if std::mem::take(&mut is_taken_back) && was_busy {
                        tracing::debug!("the runtime left a worker waiting, so that is back on its thread");
                        next_attempt = now() + ATTEMPT_INTERVAL;
                    } else if was_busy
                        && now() >= next_attempt
                        && let Some(task) = self.responsive_task()
                    {
                        has_io_driver = has_io_driver || may_have_io_driver();
                        if !has_io_driver {
                            next_attempt = now() + ATTEMPT_INTERVAL;
                            continue;
                        }
                        let delegation = self.lend(driver, task);
                        next_attempt = now() + if delegation.is_given_back { ATTEMPT_INTERVAL } else { IDLE_INTERVAL };
                        (traffic, is_taken_back) = (delegation.driver.traffic(), !delegation.is_given_back);
                        driver = delegation.driver;
                        driver.reset_waker();
                        continue;
                    }
                }
                Next::Again | Next::Sleep(_) => {}
            }
            driver.wait(next);
        }
    }

    /// The task, if it has answered the last wake-up. If not, it gets another.
    fn responsive_task(&self) -> Option<Waker> {
        let mut state = lock(&self.state);
        let (task, has_answered) = (state.task.clone()?, std::mem::take(&mut state.has_answered));
        drop(state);
        if !has_answered {
            task.wake_by_ref();
        }
        has_answered.then_some(task)
    }

    /// Blocks until the task has given the driver back, or has not run for a while.
    fn lend(&self, mut driver: Driver, task: Waker) -> Delegation {
        let wake_up = Arc::new(WakeUp { task, since: AtomicU64::new(0) });
        driver.set_waker(&wake_up.clone().into());
        lock(&self.state).delegation = Some(Delegation::new(driver, wake_up.clone()));
        wake_up.task.wake_by_ref();
        let mut state = lock(&self.state);
        loop {
            let polls = state.polls;
            let is_running =
                |state: &mut State| state.task.is_some() && !state.delegation.as_ref().is_some_and(Delegation::is_over);
            let woken = self.returned.wait_timeout_while(state, WATCH, is_running);
            let waited;
            (state, waited) = woken.unwrap_or_else(PoisonError::into_inner);
            if !waited.timed_out() || state.polls == polls {
                return state.delegation.take().expect("only the thread ends a delegation");
            }
        }
    }
}

thread_local! {
    static IS_IN_TASK: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Whether the caller is inside a step that a task is taking, and so must not wait for the worker.
pub(crate) fn is_in_task() -> bool {
    IS_IN_TASK.get()
}

/// Has the courier run on the caller's runtime, unless it has one.
pub(crate) fn offer_to(courier: &Courier) {
    if courier.dispatch.get().is_none()
        && let Ok(runtime) = Handle::try_current()
    {
        _ = courier.dispatch.set(Box::new(move |courier| drop(runtime.spawn(async move { courier.deliver() }))));
    }
}

/// Waits in the caller's runtime's queue, if it has one, behind the tasks that are there now.
pub(crate) async fn spawned_tasks_have_run() {
    let Ok(runtime) = Handle::try_current() else { return };
    let (mut marker, mut yields) = (runtime.spawn(async {}), 0..64);
    poll_fn(|context| {
        // Nobody may be running a runtime that has no threads of its own.
        if runtime.runtime_flavor() == RuntimeFlavor::CurrentThread {
            let Some(_) = yields.next() else { return Poll::Ready(()) };
            context.waker().wake_by_ref();
        }
        Pin::new(&mut marker).poll(context).map(drop)
    })
    .await;
}

struct Task(Arc<Handover>);

impl Task {
    /// Ready with `true` to let other tasks run, and with `false` at the end.
    fn poll(&self, context: &mut Context<'_>) -> Poll<bool> {
        let mut guard = lock(&self.0.state);
        let state = &mut *guard;
        if state.is_closed {
            return Poll::Ready(false);
        }
        state.task.get_or_insert_with(|| context.waker().clone());
        state.polls += 1;
        let Some(delegation) = state.delegation.as_mut().filter(|delegation| !delegation.is_over()) else {
            state.has_answered = true;
            return Poll::Pending;
        };
        let outcome = delegation.poll(context).unwrap_or_else(|error| {
            tracing::debug!(%error, "the runtime cannot watch a worker's sockets");
            delegation.give_back()
        });
        if delegation.is_over() {
            self.0.returned.notify_one();
        }
        outcome.map(|()| true)
    }
}

/// The runtime may shut down first. Another can then take its place, but not after a panic, which would only recur.
impl Drop for Task {
    fn drop(&mut self) {
        let mut state = lock(&self.0.state);
        state.is_closed |= std::thread::panicking();
        let task = state.task.take();
        drop(state);
        self.0.returned.notify_one();
        self.0.has_task.store(false, Release);
        drop(task);
    }
}

impl Delegation {
    fn new(driver: Driver, wake_up: Arc<WakeUp>) -> Self {
        let (sockets, timer, last_sleep, lateness, is_asleep, is_given_back) = Default::default();
        Self {
            driver,
            wake_up,
            sockets,
            timer,
            timer_deadline: Instant::NEVER,
            last_sleep,
            lateness,
            is_asleep,
            is_given_back,
            rearguard: LaterTasks::default(),
            has_threads: None,
        }
    }

    fn is_over(&self) -> bool {
        self.is_given_back
    }

    fn has_threads(&mut self) -> bool {
        *self.has_threads.get_or_insert_with(|| Handle::current().runtime_flavor() != RuntimeFlavor::CurrentThread)
    }

    fn give_back(&mut self) -> Poll<()> {
        self.is_given_back = true;
        Poll::Pending
    }

    /// Ready if there is more to do once the other tasks have run.
    fn poll(&mut self, context: &mut Context<'_>) -> io::Result<Poll<()>> {
        send_first::set_waiting(None);
        let since = Instant(self.wake_up.since.swap(0, Relaxed));
        if since != Instant::default() {
            // It takes three in a row, so that one preemption of the whole process does not count.
            self.lateness = (7 * self.lateness + (now() - since).min(4 * LATENESS_MAX)) / 8;
        }
        if self.lateness > LATENESS_MAX {
            return Ok(self.give_back());
        }
        // Readiness is by edge, so it is cleared only just before the sockets are read, which a round does first.
        let has_event = self.driver.is_between_rounds() && self.poll_events(context)?;
        // tokio ends a yield with a wake-up of its own, even if the task has run since.
        if self.is_asleep && !has_event && since == Instant::default() {
            return Ok(Poll::Pending);
        }
        self.is_asleep = false;
        loop {
            let received = self.driver.received();
            IS_IN_TASK.set(true);
            let next = if self.driver.is_between_rounds() && !self.has_threads() {
                self.rearguard.split(|| self.driver.step())
            } else {
                self.driver.step()
            };
            if self.driver.is_between_rounds() {
                self.rearguard.wake();
            }
            IS_IN_TASK.set(false);
            let has_received = self.driver.received() != received;
            match next {
                // Nothing is about to leave, and on several threads a needless yield is dear (`journal/handles-tail.md`).
                Next::Again if has_received && !self.driver.has_turns_to_give() && self.has_threads() => {}
                // The tasks that were woken run first, so that their replies carry the ACK.
                Next::Again if has_received || self.driver.is_between_rounds() => {
                    self.wake_up.since.store(now().0, Relaxed);
                    send_first::set_waiting((has_received && !self.has_threads()).then(|| context.waker()));
                    return Ok(Poll::Ready(()));
                }
                Next::Again => {}
                Next::Pause(_) | Next::Stopped => return Ok(self.give_back()),
                Next::Sleep(until) => {
                    self.watch(until)?;
                    self.is_asleep = !self.poll_events(context)?;
                    return Ok(if self.is_asleep { Poll::Pending } else { Poll::Ready(()) });
                }
            }
        }
    }

    /// Follows the worker's sockets and its deadline.
    fn watch(&mut self, until: Instant) -> io::Result<()> {
        self.sockets.retain(|(id, _)| self.driver.sockets().any(|(interest, _)| interest.socket == *id));
        for (interest, socket) in self.driver.sockets() {
            if interest.write {
                // Every send would wake a task that watched for this, and a blocked socket is a sign of load.
                return Err(io::ErrorKind::WouldBlock.into());
            }
            if self.sockets.iter().all(|(id, _)| *id != interest.socket) {
                let socket = register(socket.try_clone_to_owned()?)?;
                self.sockets.push((interest.socket, socket));
            }
        }
        let timer = match &mut self.timer {
            Some(timer) => timer,
            none => none.insert(register(Timer::new()?)?),
        };
        // Setting it is a system call. A task that runs all the time may as well be woken early.
        let now = now();
        let runs_often = now - std::mem::replace(&mut self.last_sleep, now) < 1_000;
        let may_stay = self.timer_deadline == until || (runs_often && self.timer_deadline < until);
        if !may_stay || self.timer_deadline <= now {
            timer.get_ref().set(until)?;
            self.timer_deadline = until;
        }
        Ok(())
    }

    /// Returns whether anything has happened since the last call. If not, the task is woken when something does.
    fn poll_events(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut any = false;
        for (_, socket) in &self.sockets {
            any |= take_edge(socket, context)?;
        }
        Ok(any | self.timer.as_ref().map_or(Ok(false), |timer| take_edge(timer, context))?)
    }
}

/// tokio cannot be asked whether a runtime has an I/O driver, and panics at the first use of one that is missing. A
/// process with no epoll instance has none.
fn may_have_io_driver() -> bool {
    let is_epoll = |entry: DirEntry| read_link(entry.path()).is_ok_and(|to| to.as_os_str() == "anon_inode:[eventpoll]");
    read_dir("/proc/self/fd").map_or(true, |entries| entries.flatten().any(is_epoll))
}

#[allow(deprecated, reason = "it is sound for a source that owns its descriptor, and older tokios have nothing else")]
fn register<T: AsRawFd>(source: T) -> io::Result<AsyncFd<T>> {
    AsyncFd::with_interest(source, Interest::READABLE)
}

fn take_edge<T: AsRawFd>(source: &AsyncFd<T>, context: &mut Context<'_>) -> io::Result<bool> {
    let Poll::Ready(mut ready) = source.poll_read_ready(context)? else { return Ok(false) };
    ready.clear_ready();
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::support::{ANY_PORT, echo, server};

    /// Lets the runtime see what has arrived, and polls once. Returns whether there is more to do.
    async fn turn(delegation: &mut Delegation) -> bool {
        tokio::time::sleep(Duration::from_millis(5)).await;
        delegation.lateness = 0;
        poll_fn(|context| Poll::Ready(delegation.poll(context).unwrap().is_ready())).await
    }

    #[tokio::test]
    async fn a_datagram_that_comes_while_a_round_yields_is_not_slept_on() {
        let (server, mut drivers) = server().workers(1).serve_hosted(ANY_PORT, echo).unwrap();
        let wake_up = Arc::new(WakeUp { task: Waker::noop().clone(), since: AtomicU64::new(0) });
        let (mut delegation, socket) =
            (Delegation::new(drivers.remove(0), wake_up), std::net::UdpSocket::bind(ANY_PORT));
        let send = || socket.as_ref().unwrap().send_to(&[0x40; 30], server.local_addr()).unwrap();
        while turn(&mut delegation).await {}
        for round in 1..=5 {
            send();
            while delegation.driver.received() < 2 * round - 1 {
                turn(&mut delegation).await;
            }
            assert!(!delegation.driver.is_between_rounds());
            send();
            while turn(&mut delegation).await {}
            assert_eq!(delegation.driver.received(), 2 * round, "it sleeps with a datagram in its socket");
        }
    }
}
