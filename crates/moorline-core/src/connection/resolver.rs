//! How a dial learns a name's addresses.

use crate::Network;
use std::net::SocketAddr;
use std::sync::Arc;
use std::{fmt, io};

/// Looks names up for [dials](crate::Dial::to_host).
pub trait Resolver: Send + Sync + 'static {
    /// It runs on a worker, so it must not block. Answer at once, or later from any thread.
    fn look_up(&self, lookup: Lookup);
}

impl<F: Fn(Lookup) + Send + Sync + 'static> Resolver for F {
    fn look_up(&self, lookup: Lookup) {
        self(lookup);
    }
}

/// It is told too whether the answer is whole.
pub(crate) type Reply = Box<dyn Fn(Result<Vec<SocketAddr>, String>, bool) + Send>;

/// A question for a [`Resolver`]. Dropping it unanswered is a failure.
pub struct Lookup {
    /// The name. It is never an IP address.
    pub host: Arc<str>,
    /// The port that was dialled.
    pub port: u16,
    /// The network whose name servers should be asked, if the system allows that.
    pub network: Network,
    pub(super) reply: Option<Reply>,
}

impl Lookup {
    /// A dial tries up to 16 of the addresses, IPv6 and IPv4 in turn.
    pub fn answer(mut self, addresses: io::Result<Vec<SocketAddr>>) {
        self.reply(match addresses {
            Ok(addresses) if addresses.is_empty() => Err("it has no address".into()),
            Ok(addresses) => Ok(interleave(addresses)),
            Err(error) => Err(error.to_string()),
        });
    }

    /// Lets the dial begin with some addresses, while its answer is still to come.
    #[doc(hidden)]
    pub fn answer_in_part(&self, addresses: Vec<SocketAddr>) {
        if let Some(reply) = self.reply.as_ref().filter(|_| !addresses.is_empty()) {
            reply(Ok(interleave(addresses)), false);
        }
    }

    fn reply(&mut self, answer: Result<Vec<SocketAddr>, String>) {
        if let Some(reply) = self.reply.take() {
            reply(answer, true);
        }
    }
}

/// RFC 8305 4.
fn interleave(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    const ADDRESSES_MAX: usize = 16;
    let (v6, v4): (Vec<_>, Vec<_>) = addresses.into_iter().map(crate::driver::canonical).partition(SocketAddr::is_ipv6);
    (0..ADDRESSES_MAX).flat_map(|at| [v6.get(at), v4.get(at)]).flatten().copied().take(ADDRESSES_MAX).collect()
}

impl Drop for Lookup {
    fn drop(&mut self) {
        self.reply(Err("the resolver gave no answer".into()));
    }
}

impl fmt::Debug for Lookup {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Lookup").field("host", &self.host).finish_non_exhaustive()
    }
}
