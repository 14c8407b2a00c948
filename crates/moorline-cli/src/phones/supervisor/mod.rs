//! Gateways as child processes: their files, their starts, kills, pauses and take-overs, and what they use.
//! None outlives this process, however it ends.

mod cpus;
mod gateway;
mod moves;
mod port;
mod usage;

pub use cpus::Cpus;
pub use gateway::Gateway;
pub use moves::{LOG_MOVES, Move};
pub use usage::Usage;

use crate::cert::write_self_signed;
use anyhow::{Context, Result};
use gateway::Launch;
use ipnet::Ipv4Net;
use port::Port;
use std::ffi::OsString;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, channel};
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
    moves: Option<(Sender<Move>, Receiver<Move>)>,
    cpus: Option<Cpus>,
    wire: Option<PathBuf>,
    /// Declared last, so that it is removed only once the gateways have ended.
    files: TempDir,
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
            Ok(Gateway::new(address, port, wire_cpus))
        };
        Ok(Self {
            gateways: (0..count).map(reserve).collect::<Result<_>>()?,
            moves: None,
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
        let mut arguments = arguments.to_vec();
        arguments.extend(["--listen".into(), self.gateways[index].address.to_string().into()]);
        for (flag, name) in [("--cert", "cert.pem"), ("--key", "key.pem"), ("--secret-file", "secret")] {
            arguments.extend([flag.into(), self.path(name).into()]);
        }
        let (wire, moves) = (self.wire.clone(), self.moves.as_ref().map(|(sender, _)| sender.clone()));
        self.gateways[index].launch(Launch {
            program: program.clone(),
            arguments,
            workers,
            cpus: self.cpus,
            wire,
            moves,
        })
    }

    /// Reads the logs of the gateways that are launched from now on, which must be given [`LOG_MOVES`].
    pub fn watch_moves(&mut self) {
        self.moves = Some(channel());
    }

    /// Those that were logged since the last call.
    pub fn take_moves(&self) -> impl Iterator<Item = Move> {
        self.moves.iter().flat_map(|(_, receiver)| receiver.try_iter())
    }

    /// Describes a gateway that has ended by itself, if there is one.
    pub fn find_crash(&mut self) -> Option<String> {
        self.gateways.iter_mut().find_map(Gateway::find_crash)
    }
}
