//! What is counted against an endpoint's memory budget, and what is kept for reuse.

pub(crate) mod budget;
mod charge;
pub(crate) mod networks;
pub(crate) mod spares;

pub use charge::Charge;
