//! Gateways as child processes: their files, their starts, kills and pauses, and what they use.
//! None outlives this process, however it ends.

mod cpus;
mod port;
mod usage;

pub use cpus::Cpus;
pub use usage::Usage;

use crate::cert::write_self_signed;
use anyhow::{Context, Result};
use ipnet::Ipv4Net;
use port::Port;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use std::ffi::OsString;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use tempfile::TempDir;

/// The two ends of the wire that `testbed/bench/comparison/wire.py` lays.
const WIRE_GATEWAY: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
pub const WIRE_PHONES: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(100, 64, 0, 0), 10);

/// The name in the certificate that is made for the gateways.
pub const SERVER_NAME: &str = "localhost";

/// Where gateways that are started here run.
#[derive(clap::Args, Default)]
pub struct Placement {
    /// CPUs for the gateways, such as 4-7; the phones' threads are pinned to the others
    #[arg(long, value_name = "LIST")]
    pub gateway_cpus: Option<Cpus>,
    /// The first gateway's port on 127.0.0.1, with the others after it [default: any free ports]
    #[arg(long)]
    pub port: Option<u16>,
    /// The network namespace at the far end of the testbed's wire. All the busy time of the gateway's CPUs then counts
    #[arg(long, value_name = "FILE", requires = "gateway_cpus", hide = true)]
    pub wire: Option<PathBuf>,
}

pub struct Supervisor {
    pub gateways: Vec<Gateway>,
    cpus: Option<Cpus>,
    wire: Option<PathBuf>,
    /// Declared last, so that it is removed only once the gateways have ended.
    files: TempDir,
}

pub struct Gateway {
    pub address: SocketAddr,
    port: Port,
    command: Option<Command>,
    child: Option<Child>,
    /// Up to the last kill.
    earlier: Usage,
    /// On a wire the kernel's threads do part of a gateway's work, on these CPUs.
    wire_cpus: Option<Cpus>,
}

impl Supervisor {
    /// Makes a certificate and a secret, and finds `count` ports.
    pub fn new(count: usize, placement: &Placement) -> Result<Self> {
        let files = tempfile::Builder::new().prefix("moorline-").tempdir().context("cannot make a temporary folder")?;
        let path = |name| files.path().join(name);
        write_self_signed(&[SERVER_NAME.to_owned()], &path("cert.pem"), &path("key.pem"))?;
        let secret = format!("{:032x}{:032x}\n", rand::random::<u128>(), rand::random::<u128>());
        crate::cert::create(&path("secret"), 0o600, &secret)?;
        let reserve = |index: usize| {
            let port = if let Some(first) = placement.port {
                let port = u16::try_from(usize::from(first) + index).context("the gateways' ports would pass 65535")?;
                Port::given(port).with_context(|| format!("port {port} is not free"))?
            } else {
                Port::any().context("no port is free")?
            };
            let wire_cpus = placement.wire.as_ref().and(placement.gateway_cpus);
            let ip = if wire_cpus.is_some() { WIRE_GATEWAY } else { Ipv4Addr::LOCALHOST };
            let address = (ip, port.number).into();
            Ok(Gateway { address, port, command: None, child: None, earlier: Usage::default(), wire_cpus })
        };
        Ok(Self {
            gateways: (0..count).map(reserve).collect::<Result<_>>()?,
            cpus: placement.gateway_cpus,
            wire: placement.wire.clone(),
            files,
        })
    }

    /// A path in the folder that is removed at the end.
    pub fn path(&self, name: &str) -> PathBuf {
        self.files.path().join(name)
    }

    /// Starts a gateway as `words`, followed by the flags that every Harbor gateway takes.
    pub fn launch(&mut self, index: usize, words: &[OsString], workers: usize) -> Result<()> {
        let (program, arguments) = words.split_first().context("no gateway command")?;
        let mut command = Command::new(program);
        command.args(arguments).arg("--listen").arg(self.gateways[index].address.to_string());
        command.arg("--workers").arg(workers.to_string());
        for (flag, name) in [("--cert", "cert.pem"), ("--key", "key.pem"), ("--secret-file", "secret")] {
            command.arg(flag).arg(self.path(name));
        }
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
        self.gateways[index].command = Some(command);
        self.gateways[index].start()
    }

    /// Describes a gateway that has ended by itself, if there is one.
    pub fn find_crash(&mut self) -> Option<String> {
        self.gateways.iter_mut().find_map(|gateway| {
            let status = gateway.child.as_mut()?.try_wait().ok()??;
            gateway.child = None;
            Some(format!("the gateway at {} ended by itself ({status})", gateway.address))
        })
    }
}

impl Gateway {
    /// Call it on the main thread: a child is killed when the thread that started it ends.
    pub fn start(&mut self) -> Result<()> {
        let command = self.command.as_mut().context("the gateway was never launched")?;
        self.port.open_to_gateway();
        self.child = Some(command.spawn().with_context(|| format!("cannot start {:?}", command.get_program()))?);
        Ok(())
    }

    pub fn kill(&mut self) -> Result<()> {
        self.earlier = Usage { rss: 0, ..self.usage() };
        self.signal(Signal::KILL)?;
        self.child.take().map(|mut child| child.wait()).transpose()?;
        Ok(())
    }

    pub fn set_paused(&self, paused: bool) -> Result<()> {
        self.signal(if paused { Signal::STOP } else { Signal::CONT })
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        let Some(child) = &self.child else { return Ok(()) };
        kill_process(Pid::from_child(child), signal)
            .with_context(|| format!("cannot signal the gateway at {}", self.address))
    }

    /// Over all its lives.
    pub fn usage(&self) -> Usage {
        let own =
            self.earlier.followed_by(self.child.as_ref().map_or_else(Usage::default, |child| Usage::of(child.id())));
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
