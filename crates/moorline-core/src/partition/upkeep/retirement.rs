//! Takes a partition's connections off a retired secret: new IDs for all, then the grace, then a close for holdouts.

use crate::connection::{Connection, Context};
use crate::endpoint::Retirement;
use crate::{Code, Instant, MILLISECOND, Partition, micros};
use std::sync::Arc;

/// Each visit may send a packet and draw an answer, so this takes about a tenth of a core.
const VISITS_PER_MS: usize = 8;

#[derive(Clone, Copy)]
enum Pass {
    Reissuing,
    /// The grace runs from the last reissue, so that no connection has less of it.
    AwaitingGrace,
    Closing,
}

/// This partition's part in one retirement.
pub(super) struct Progress {
    retirement: Arc<Retirement>,
    pass: Pass,
    /// The slots that the pass has yet to visit.
    unvisited: Vec<u32>,
    /// `NEVER` once it is done.
    pub due: Instant,
}

/// Closes a connection whose peer sends to an ID that we are about to be unable to read, or already are.
pub(super) fn close_holdout(connection: &mut Connection, cx: &mut Context) {
    connection.fail(cx, Code::NO_ERROR.because("its connection ID is under a retired secret"));
}

impl Partition {
    pub(super) fn follow_retirements(&mut self, current: &[Arc<Retirement>]) {
        let known = &mut self.upkeep.retirements;
        known.retain(|known| current.iter().any(|retirement| Arc::ptr_eq(retirement, &known.retirement)));
        for retirement in current {
            if !known.iter().any(|known| Arc::ptr_eq(retirement, &known.retirement)) {
                let (retirement, unvisited) = (retirement.clone(), self.connections.slots());
                known.push(Progress { retirement, pass: Pass::Reissuing, unvisited, due: self.cx.now });
            }
        }
    }

    /// A successor's began before it had any connection.
    pub(in crate::partition) fn restart_retirements(&mut self) {
        for Progress { pass, unvisited, due, .. } in &mut self.upkeep.retirements {
            (*pass, *unvisited, *due) = (Pass::Reissuing, self.connections.slots(), self.cx.now);
        }
    }

    pub(super) fn continue_retirements(&mut self) {
        let (cx, connections) = (&mut self.cx, &mut self.connections);
        for Progress { retirement, pass, unvisited, due } in &mut self.upkeep.retirements {
            if *due > cx.now {
                continue;
            }
            if let Pass::AwaitingGrace = pass {
                let holdouts = connections.iter().filter(|it| it.config_in_use() == retirement.config_id);
                (*pass, *unvisited) = (Pass::Closing, holdouts.map(|holdout| holdout.key.slot).collect());
            }
            for slot in unvisited.drain(unvisited.len().saturating_sub(VISITS_PER_MS)..) {
                connections.with(cx, slot, |connection, cx| match pass {
                    // Whatever ID is in use, since a spare may be under this secret.
                    Pass::Reissuing => connection.reissue_ids(),
                    _ if connection.config_in_use() == retirement.config_id => close_holdout(connection, cx),
                    _ => {}
                });
            }
            *due = match pass {
                _ if !unvisited.is_empty() => cx.now + MILLISECOND,
                Pass::Reissuing => {
                    *pass = Pass::AwaitingGrace;
                    retirement.begin_grace(cx.now + micros(cx.endpoint().config().retired_secret_grace)).max(cx.now)
                }
                _ => {
                    cx.endpoint().finish_retirement(retirement);
                    Instant::NEVER
                }
            };
        }
    }
}
