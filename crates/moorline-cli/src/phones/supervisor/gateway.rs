//! One gateway's processes: one at a time, and more during a take-over.

use super::port::Port;
use super::{Cpus, Move, Usage, moves};
use crate::phones::clock::{self, Micros, NEVER};
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process_group, set_parent_process_death_signal};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use std::ffi::OsString;
use std::fs::File;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::Sender;

/// How each of a gateway's processes is started.
pub struct Launch {
    pub program: OsString,
    pub arguments: Vec<OsString>,
    pub workers: usize,
    pub cpus: Option<Cpus>,
    pub wire: Option<PathBuf>,
    pub moves: Option<Sender<Move>>,
}

impl Launch {
    fn spawn(&self, more_flags: &[&str]) -> Result<Child> {
        let mut command = Command::new(&self.program);
        command.args(&self.arguments).arg("--workers").arg(self.workers.to_string()).args(more_flags);
        // In a group of its own it does not get the terminal's Ctrl-C, which would look like a crash.
        command.stdin(Stdio::null()).stdout(std::io::stderr()).process_group(0);
        let (cpus, namespace) = (self.cpus, self.wire.as_ref().map(File::open).transpose()?);
        // SAFETY: the closure makes only system calls, and neither allocates nor takes a lock.
        unsafe {
            command.pre_exec(move || {
                set_parent_process_death_signal(Some(Signal::KILL))?;
                if let Some(namespace) = &namespace {
                    move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
                }
                cpus.as_ref().map_or(Ok(()), Cpus::enter)
            });
        }
        command.stderr(if self.moves.is_some() { Stdio::piped() } else { Stdio::inherit() });
        let mut child = command.spawn().with_context(|| format!("cannot start {:?}", self.program))?;
        if let Some((log, sender)) = child.stderr.take().zip(self.moves.clone()) {
            std::thread::spawn(move || moves::sift(log, &sender));
        }
        Ok(child)
    }
}

pub struct Gateway {
    pub address: SocketAddr,
    /// From each successor's start until an older process ended, which is `NEVER` until it happens.
    pub take_overs: Vec<Range<Micros>>,
    /// The same from each SIGTERM until an exit with 0.
    pub leaves: Vec<Range<Micros>>,
    port: Port,
    launch: Option<Launch>,
    /// Oldest first, each with its usage when it was last seen beside another.
    processes: Vec<(Child, Usage)>,
    /// Of the processes that have ended.
    earlier: Usage,
    /// On a wire the kernel's threads do part of a gateway's work, on these CPUs.
    wire_cpus: Option<Cpus>,
}

impl Gateway {
    pub(super) fn new(address: SocketAddr, port: Port, wire_cpus: Option<Cpus>) -> Self {
        let (take_overs, leaves, processes, earlier) = Default::default();
        Self { address, take_overs, leaves, port, launch: None, processes, earlier, wire_cpus }
    }

    pub(super) fn launch(&mut self, launch: Launch) -> Result<()> {
        self.launch = Some(launch);
        self.port.open_to_gateway();
        self.start()
    }

    /// Call it on the main thread: a child is killed when the thread that started it ends.
    pub fn start(&mut self) -> Result<()> {
        self.spawn(None, &[])
    }

    /// The same for a successor. Its number of workers stays for later starts.
    pub fn start_successor(&mut self, workers: Option<usize>) -> Result<()> {
        self.take_overs.push(clock::now()..NEVER);
        self.spawn(workers, &["--take-over"])
    }

    fn spawn(&mut self, workers: Option<usize>, more_flags: &[&str]) -> Result<()> {
        let launch = self.launch.as_mut().context("the gateway was never launched")?;
        launch.workers = workers.unwrap_or(launch.workers);
        self.processes.push((launch.spawn(more_flags)?, Usage::default()));
        Ok(())
    }

    pub(super) fn find_crash(&mut self) -> Option<String> {
        let is_replaced = self.processes.len() > 1;
        let is_leaving = self.leaves.last().is_some_and(|leave| leave.end == NEVER);
        for (child, usage) in self.processes.iter_mut().filter(|_| is_replaced || is_leaving) {
            *usage = Some(Usage::of(child.id())).filter(|now| now.rss > 0).unwrap_or(*usage);
        }
        let mut processes = self.processes.iter_mut().enumerate();
        let (index, status) = processes.find_map(|(index, (child, _))| Some((index, child.try_wait().ok()??)))?;
        self.earlier = self.earlier.followed_by(Usage { rss: 0, ..self.processes.remove(index).1 });
        if is_replaced && status.success() {
            self.end_take_overs(1);
            return None;
        }
        if let Some(leave) = self.leaves.last_mut().filter(|leave| leave.end == NEVER && status.success()) {
            leave.end = clock::now();
            return None;
        }
        Some(format!("the gateway at {} ended by itself ({status})", self.address))
    }

    fn end_take_overs(&mut self, count: usize) {
        let unfinished = self.take_overs.iter_mut().filter(|span| span.end == NEVER);
        unfinished.take(count).for_each(|span| span.end = clock::now());
    }

    pub fn is_being_taken_over(&self) -> bool {
        self.processes.len() > 1
    }

    pub fn kill(&mut self) -> Result<()> {
        self.earlier = Usage { rss: 0, ..self.usage() };
        self.signal(Signal::KILL)?;
        self.end_take_overs(usize::MAX);
        Ok(self.processes.drain(..).try_for_each(|(mut child, _)| child.wait().map(drop))?)
    }

    pub fn terminate(&mut self) -> Result<()> {
        self.leaves.push(clock::now()..NEVER);
        self.signal(Signal::TERM)
    }

    pub fn set_paused(&self, paused: bool) -> Result<()> {
        self.signal(if paused { Signal::STOP } else { Signal::CONT })
    }

    /// The whole group, since the child may be a script that has started the gateway.
    fn signal(&self, signal: Signal) -> Result<()> {
        (self.processes.iter().try_for_each(|(child, _)| kill_process_group(Pid::from_child(child), signal)))
            .with_context(|| format!("cannot signal the gateway at {}", self.address))
    }

    /// Over all its lives.
    pub fn usage(&self) -> Usage {
        let present = |(child, last): &(Child, Usage)| {
            Some(Usage::of(child.id())).filter(|now| now.rss > 0).unwrap_or(Usage { rss: 0, ..*last })
        };
        let own = self.earlier.followed_by(self.processes.iter().map(present).sum());
        let busy_s = self.wire_cpus.and_then(|cpus| cpus.busy_s());
        Usage { system_s: busy_s.map_or(own.system_s, |busy_s| busy_s - own.user_s), ..own }
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        if let Err(error) = self.kill() {
            tracing::warn!("{error:#}");
        }
    }
}
