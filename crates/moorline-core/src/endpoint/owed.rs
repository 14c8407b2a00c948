//! The one question that is asked before a process is told that it may exit.

use super::Endpoint;
use std::fmt;
use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;

/// What a process has accepted or confirmed, and would lose if it exited now. See [`Endpoint::owed`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Owed {
    /// Connections that were sent to other gateways, which have yet to say whether they have them.
    pub moves: usize,
    /// On the handles: connections that have ended after receiving on streams, and of which tasks still have a stream, a
    /// member or a stay, or have yet to accept one. A listener that has never accepted has none.
    pub tasks: usize,
    /// Logins, joins and requests that a game has yet to answer, whether or not their phones still wait. One may wait for
    /// ever, so they count only until a drain's deadline, or for 30 s after a hand-over.
    pub calls: usize,
    /// Posts and publications since a hand-over that the successor has yet to take.
    pub late: usize,
    /// A cluster's group has yet to confirm something that was published here.
    pub messages: bool,
    /// It is leaving its cluster, and still holds a copy of a shard that a sibling may need.
    pub logs: bool,
}

impl Owed {
    /// Whether an exit would lose none of these.
    pub fn is_nothing(&self) -> bool {
        *self == Self::default()
    }
}

impl fmt::Display for Owed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { moves, tasks, calls, late, messages, logs } = *self;
        let parts = [
            (moves > 0).then(|| format!("connections whose moves have no answer ({moves})")),
            (tasks > 0).then(|| format!("ended connections whose streams tasks have yet to accept and drop ({tasks})")),
            (calls > 0).then(|| format!("logins, joins and requests that the game has yet to answer ({calls})")),
            (late > 0).then(|| format!("posts and publications that the successor lacks ({late})")),
            messages.then(|| "messages that their groups have not confirmed".into()),
            logs.then(|| "groups' logs that no other gateway has taken, and that others' messages may wait for".into()),
            self.is_nothing().then(|| "nothing".into()),
        ];
        formatter.write_str(&Vec::from_iter(parts.into_iter().flatten()).join("; "))
    }
}

impl Endpoint {
    /// What an exit would lose now, beside the connections that it would end. Ask it before you give up on a drain or an
    /// evacuation.
    pub fn owed(&self) -> Owed {
        let (groups, service) = (self.spanning(), self.0.service.as_ref().and_then(Weak::upgrade));
        // In this order, since each passes its work to a later one before it lets go.
        Owed {
            moves: self.cluster().and_then(|it| it.moves()).map_or(0, |it| it.ledger().unanswered()),
            tasks: service.as_ref().map_or(0, |it| it.unfinished_connections()),
            calls: service.filter(|_| !self.0.has_given_up_calls.load(Relaxed)).map_or(0, |it| it.unanswered_calls()),
            late: self.late().map_or(0, |it| it.waiting()),
            messages: groups.is_some_and(|it| !it.has_confirmed_all()),
            logs: self.evacuation().is_some() && groups.is_some_and(|it| !it.has_handed_over_logs()),
        }
    }

    /// The time for [`Owed::calls`] is up.
    #[doc(hidden)]
    pub fn give_up_calls(&self) {
        let calls = self.owed().calls;
        if !self.0.has_given_up_calls.swap(true, Relaxed) && calls > 0 {
            tracing::warn!(
                calls,
                "an exit no longer waits for logins, joins and requests that the game has not answered"
            );
        }
    }

    /// Whether a [drain](Self::drain) or an [evacuation](Self::evacuate) is over: no connection is left, no packet needs
    /// forwarding, and nothing is [owed](Self::owed). No deadline ends the wait for what is owed, but for its `calls`.
    pub fn may_exit(&self) -> bool {
        // Only once it drains can no connection come after the look.
        self.drain_code().is_some()
            && !self.is_accepting()
            && self.evacuation().is_none_or(|it| it.has_served_out())
            && self.is_idle()
            && self.owed().is_nothing()
    }
}
