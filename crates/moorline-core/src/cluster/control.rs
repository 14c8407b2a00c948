//! What the core sees of the Raft group. It never sees a vote, a disk or a seed, and no call blocks.

use crate::Instant;
use moorline_log::{Id, Plan, Report};
use std::sync::Arc;
use std::task::Waker;

/// One process's way to the cluster's plan. journal/numbers-and-leases.md has the proofs that rest on these rules.
///
/// 1. All processes see one sequence of plans, each perhaps with gaps and delays.
/// 2. A process leaves the plan only once it has ended, or by an operator's word, and never returns.
/// 3. A member is `Lapsed` only after the plan has had it `Silent` for all of its `lease_s`.
/// 4. A number passes to another disk only by an operator's word, or when none of its IDs can be in use.
pub trait Control: Send {
    /// This process. It is the same for as long as that lives, admitted or not.
    fn id(&self) -> Id;

    /// Replaces the last report. Control repeats it in every beat.
    fn report(&mut self, report: Report);

    /// Asks for a plan that is current at some time after this call. [`ControlEvent::Renewed`] follows that plan, or a
    /// later one, and returns `asked`. A request may be dropped.
    fn renew(&mut self, asked: Instant);

    /// Whether most voters have lately answered this process. A fault is then repaired, however long an election takes.
    fn hears_most_voters(&self) -> bool;

    /// Whether the process before this one had its number, on the same disk and at the same address. Otherwise another
    /// gateway may have the number, and would reset this one's phones, so it takes none until it is admitted.
    fn is_plain_restart(&self) -> bool {
        true
    }

    /// This process has shut down, and has no connection and no copy. It is to leave the plan, if that can be done soon.
    fn leave(&mut self);

    /// The next event. After `None`, the `waker` is woken when there is one.
    fn poll(&mut self, waker: &Waker) -> Option<ControlEvent>;
}

/// What [`Control`] tells a gateway.
#[derive(Clone, Debug)]
pub enum ControlEvent {
    /// It is committed, and later than the one before. The first should need no leader, and may be an old one.
    Plan(Arc<Plan>),
    /// The answer to [`Control::renew`].
    Renewed(Instant),
    /// Another process may have this one's number, or could get it unnoticed, so the gateway shuts down.
    Expelled(Expulsion),
}

/// Why a process may not go on with its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Expulsion {
    /// An operator has removed it.
    #[error("an operator has removed this gateway from the cluster")]
    Removed,
    /// Another process was given the number while this one was silent.
    #[error("another gateway was started with this one's number while this one was silent")]
    Replaced,
    /// It was never admitted.
    #[error("a running gateway of the cluster already has this one's number")]
    NumberInUse,
    /// It had none, and all are in use or resting.
    #[error(
        "the cluster has no number left to give: remove gateways that have ended for good, or give this one an unused \
         number below the cluster's first"
    )]
    NoNumberLeft,
    /// It has acted on plans that its cluster has discarded.
    #[error(
        "the cluster has been recovered from an earlier state, or this gateway has run on an old disk, so it must start again"
    )]
    Superseded,
    /// The other gateways cannot reach it at the address that it was admitted with.
    #[error("this gateway's address has changed, so it must start again")]
    AddressChanged,
    /// It would never hear of its removal. The log has the cause.
    #[error(
        "this gateway cannot follow its cluster any more, since its state directory or its control thread has failed"
    )]
    ControlFailed,
    /// Copies with different rules would diverge in silence.
    #[error(
        "this cluster has gateways of 0.3.0, whose rooms have other rules; to upgrade, stop every gateway, and then start each \
         on the new release with its state directory"
    )]
    EarlierRelease,
}
