//! Files for finding out what a connection did: qlog traces, and the TLS secrets that open a capture.

mod appender;
mod key_log;
#[cfg(feature = "qlog")]
pub(crate) mod qlog;

pub use key_log::key_log;
