//! What a client's worker asks and tells its partition about its socket.

use super::Partition;
use crate::connection::{Connection, FormerSocket};
use crate::endpoint::Key;
use crate::wire::ConnectionId;
use crate::{Outbox, Route};
use std::io;
use std::num::NonZeroU16;

impl Partition {
    /// The system refused an Initial from the connection that has this ID.
    pub(super) fn on_initial_refused(&mut self, source: &ConnectionId, route: Route, error: &io::Error) {
        let key = self.cx.keys.decode(source).map(|id| Key { slot: id.slot, tag: id.tag });
        if let Some(key) = key.filter(|&key| self.connections.holds(key)) {
            self.connections.with(&mut self.cx, key.slot, |connection, cx| {
                connection.on_initial_refused(cx, route, error.to_string())
            });
        }
    }

    /// Whether a socket that is only a guess would be of use: not if all that are open lack an ID to spare for it.
    pub(super) fn can_try_new_socket(&self) -> bool {
        let open = || self.connections.iter().filter(|it| !it.has_ended() && !it.route().has_via());
        open().next().is_none() || open().any(Connection::can_try_new_socket)
    }

    /// Says that what is put in the outbox from now on leaves from a new socket. A connection in its handshake, with
    /// no ID to spare, or whose server forbids migration stays on the old one. If any does, this names that socket:
    /// keep receiving from it, and send [`Self::take_former_outbox`] from it.
    pub(super) fn replace_socket(&mut self, is_guess: bool) -> Option<FormerSocket> {
        let mut names = (1..=u16::MAX).filter_map(NonZeroU16::new).map(FormerSocket);
        let former = names.find(|&name| !self.is_using(name));
        self.cx.former_outboxes.retain(|(socket, _)| Some(*socket) != former);
        self.for_all(|connection, cx| match former {
            _ if is_guess && connection.route().has_via() => {}
            Some(former) if is_guess && !connection.can_try_new_socket() => connection.stay_on(former),
            _ => connection.on_network_changed(cx, former),
        });
        former.filter(|&former| self.is_using(former))
    }

    /// Whether a connection is still on that socket. It looks at all of them. Once false, the name may be used again.
    pub(super) fn is_using(&self, socket: FormerSocket) -> bool {
        self.connections.iter().any(|connection| connection.former_socket() == Some(socket))
    }

    /// What waits to leave from that socket.
    pub(super) fn take_former_outbox(&mut self, socket: FormerSocket) -> Option<Outbox> {
        let at = self.cx.former_outboxes.iter().position(|(other, _)| *other == socket)?;
        Some(self.cx.former_outboxes.swap_remove(at).1)
    }
}
