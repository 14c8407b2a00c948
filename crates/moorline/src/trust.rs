//! The operating system's trust store.

use crate::{ClientTls, ClientTlsBuilder, ConfigError};
use rustls_platform_verifier::Verifier;
use std::sync::Arc;

/// Client settings that trust the certificate authorities that the operating system does.
///
/// On Linux, `SSL_CERT_FILE` and `SSL_CERT_DIR` replace the system's bundle. Android needs the set-up
/// that the `rustls-platform-verifier` crate describes. Loading is slow, so do it once.
pub fn platform_trust() -> Result<ClientTlsBuilder, ConfigError> {
    let verifier = Verifier::new(Arc::new(crate::tls::crypto_provider()))
        .map_err(|error| ConfigError(format!("cannot load the platform's trust store: {error}").into()))?;
    Ok(ClientTls::with_verifier(Arc::new(verifier)))
}
