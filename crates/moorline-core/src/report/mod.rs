//! What the core tells applications and operators.

mod error;
mod metrics;
mod status;

pub use error::*;
pub use metrics::*;
pub use status::*;
