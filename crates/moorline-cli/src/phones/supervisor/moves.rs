//! Reads from a gateway's log where it has sent each connection. No packet shows that before the target's first.

use crate::phones::clock::{self, Micros};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::sync::mpsc::Sender;
use std::time::SystemTime;

/// The `--log` filter that has a gateway write them.
pub const LOG_MOVES: &str = "moorline_core::moves=debug";

/// A move that was refused is followed by one to its source.
#[derive(Clone, Copy)]
pub struct Move {
    pub at: Micros,
    pub phone: SocketAddr,
    pub to: usize,
}

impl Move {
    fn parse(line: &str) -> Option<Self> {
        let (stamp, rest) = line.split_once(' ')?;
        let (phone, to) = rest.split_once("a connection moves remote=")?.1.split_once(" to=")?;
        let age = SystemTime::now().duration_since(humantime::parse_rfc3339(stamp).ok()?).unwrap_or_default();
        let at = clock::now().saturating_sub(age.as_micros() as Micros);
        Some(Self { at, phone: phone.parse().ok()?, to: to.parse().ok()? })
    }
}

/// Passes every other line on to our standard error.
pub(super) fn sift(log: impl Read, moves: &Sender<Move>) {
    for line in BufReader::new(log).lines().map_while(Result::ok) {
        match Move::parse(&line) {
            Some(logged) => _ = moves.send(logged),
            None => _ = writeln!(std::io::stderr(), "{line}"),
        }
    }
}
