//! A frozen partition's wait for its peers to acknowledge their stops, which a successor of version 1 needs.

use super::Partition;
use crate::connection::{Connection, Key, OwnedDatagram};
use crate::{Instant, MILLISECOND, Micros, Outbox};
use std::collections::HashSet;

/// Everybody waits for the slowest peer, so a loss is repaired well before a probe timeout.
const REPEAT_EVERY: Micros = 25 * MILLISECOND;

#[derive(Default)]
pub(super) struct Telling {
    /// The connections whose peers have yet to answer. `None` until they have been looked for.
    untold: Option<Vec<Key>>,
    /// Those whose peers have answered with a close.
    closed: HashSet<Key>,
    next_repeat: Instant,
    /// How many of the spooled datagrams have been looked at.
    seen: usize,
    /// The last round has copied a connection that version 1 cannot serve rightly.
    pub has_missed_one: bool,
}

impl Telling {
    /// Whether the connection must not pass yet.
    pub fn awaits(&self, connection: &Connection) -> bool {
        connection.leaves_peer_untold() && !self.closed.contains(&connection.key)
    }
}

impl Partition {
    pub(super) fn peers_out_of_reach(&self) -> usize {
        self.connections.iter().filter(|connection| connection.cannot_tell_peer(self.cx.now)).count()
    }

    /// Returns how many peers have yet to answer.
    pub(super) fn tell_peers(&mut self, spool: &[OwnedDatagram], out: &mut Outbox) -> usize {
        let Some(mut export) = self.export.take() else { return 0 };
        let (telling, answers) = (&mut export.telling, &export.terms.answers);
        let mut untold = telling.untold.take().unwrap_or_else(|| {
            let keys = self.connections.iter().filter(|it| it.leaves_peer_untold()).map(|it| it.key);
            keys.inspect(|&key| answers.expect(key)).collect()
        });
        // Steering is only a hint, so any worker may have read an answer.
        for datagram in &spool[std::mem::replace(&mut telling.seen, spool.len())..] {
            if let Some((key, packet)) = self.short_packet(&datagram.bytes) {
                answers.offer(key, packet);
            }
        }
        let is_due = self.cx.now >= telling.next_repeat;
        if is_due {
            telling.next_repeat = self.cx.now + REPEAT_EVERY;
        }
        untold.retain(|&key| {
            let packets = answers.take(key);
            if (is_due || !packets.is_empty()) && self.connections.holds(key) {
                self.connections.with(&mut self.cx, key.slot, |connection, cx| {
                    if packets.into_iter().any(|mut packet| connection.note_answer(cx.now, &mut packet)) {
                        telling.closed.insert(key);
                    }
                    if is_due && telling.awaits(connection) {
                        connection.tell_peer(cx, out);
                    }
                });
            }
            self.connections.get(key.slot).is_some_and(|connection| telling.awaits(connection))
        });
        let left = telling.untold.insert(untold).len();
        self.export = Some(export);
        left
    }
}
