//! What a gateway tells its operator while it is out, or its list is not in force.

use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    FirstStart,
    NewList,
    RefusedList,
    NoMajority,
    Twin,
}

pub(super) struct Wait {
    pub cause: Cause,
    pub gateways: BTreeSet<u16>,
}

impl Wait {
    pub fn log(&self) {
        let advice = match self.cause {
            Cause::FirstStart => {
                "no cluster can form until these gateways run with this list; start them, or take them off it if they are stopped. Gateways that run with --join never answer: to upgrade, start a second cluster at its own address, and drain this one"
            }
            Cause::NewList => {
                "the earlier judges stay in force until these gateways run with this list; reload or start them, or take them off it"
            }
            Cause::RefusedList => {
                "the list is refused: it drops these silent judges, which may be cut off and still a cluster; if they are stopped, send SIGUSR2 to each of this list's judges, or call vouch_for_list"
            }
            Cause::NoMajority => "this gateway is out of the cluster until more of these judges answer it",
            Cause::Twin => "this gateway is out of the cluster while another process has its number",
        };
        tracing::warn!(gateways = ?self.gateways, "{advice}");
    }
}
