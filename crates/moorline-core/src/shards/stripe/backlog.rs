//! What a raw group has accepted at this gateway, and may not send yet.
//!
//! A closing connection's last messages cannot be refused. Sent at once, a crowd's would outrun every reader.

use moorline_log::RoomId;
use std::collections::VecDeque;

/// A command and its token, for the node.
pub(super) type Queued = (RoomId, u64, Vec<u8>);

#[derive(Default)]
pub(super) struct Backlog {
    /// With the cost of each.
    commands: VecDeque<(Queued, usize)>,
    cost: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn cost(&self) -> usize {
        self.cost
    }

    pub fn push(&mut self, command: Queued, cost: usize) {
        self.cost += cost;
        self.commands.push_back((command, cost));
    }

    /// A join or a leave costs nothing, and waits only for what is ahead of it.
    pub fn pop(&mut self, may_send: bool) -> Option<(Queued, usize)> {
        let (command, cost) = self.commands.pop_front_if(|(_, cost)| may_send || *cost == 0)?;
        self.cost -= cost;
        if self.is_empty() {
            self.commands.shrink_to_fit();
        }
        Some((command, cost))
    }
}
