//! TLS secrets in the form that Wireshark reads (RFC 9850).

use super::appender::{self, Appender};
use rustls::KeyLog;
use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

/// A key log for either TLS builder's `key_log`. Whoever reads the file can read the traffic.
///
/// It appends to `path`, and creates it for its owner alone. Unlike with rustls's `KeyLogFile`, no handshake waits
/// for the disk. Secrets are left out, with a warning, while the disk is 16 MiB behind, and after 1 GiB.
pub fn key_log(path: impl AsRef<Path>) -> io::Result<Arc<dyn KeyLog>> {
    let path: Arc<Path> = std::path::absolute(path)?.into();
    let theirs = path.clone();
    let appender = Appender::start("key-log", move || appender::open(&theirs).map(drop))?;
    tracing::warn!("writing TLS secrets to {}: whoever reads it can read the traffic", path.display());
    Ok(Arc::new(File { path, appender }))
}

struct File {
    path: Arc<Path>,
    appender: Appender,
}

impl KeyLog for File {
    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        let line = format!("{label} {} {}\n", hex::encode(client_random), hex::encode(secret));
        self.appender.append(&self.path, line.as_bytes());
    }
}

impl fmt::Debug for File {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("KeyLog").field(&self.path).finish()
    }
}
