//! A throwaway certificate, so that the examples need no files.

use moorline::{ClientTls, ServerTls};

/// Settings for a server named `localhost`, and for a client that trusts that server alone.
pub fn localhost() -> anyhow::Result<(ServerTls, ClientTls)> {
    let made = rcgen::generate_simple_self_signed(["localhost".into()])?;
    let server = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes())?;
    Ok((server.build()?, ClientTls::pinned(made.cert.der().clone()).build()?))
}
