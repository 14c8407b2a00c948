//! What the gateway reads from files, at the start and on SIGHUP.

use super::Arguments;
use crate::harbor;
use anyhow::{Context, Result};
use moorline::rustls::KeyLogFile;
use moorline::{Endpoint, Keyring, ServerTls, files};
use std::collections::HashMap;
use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;

pub struct Settings {
    pub tls: ServerTls,
    pub keyring: Option<Keyring>,
    pub siblings: Option<HashMap<u16, SocketAddr>>,
}

impl Settings {
    pub fn read(arguments: &Arguments) -> Result<Self> {
        Ok(Self {
            tls: read_tls(arguments)?,
            keyring: arguments.secret_file.as_ref().map(files::read_keyring).transpose()?,
            siblings: arguments.gateways.as_ref().map(files::read_gateway_list).transpose()?,
        })
    }

    /// All or nothing: the one step that can fail comes first.
    pub fn apply(&self, endpoint: &Endpoint) -> Result<()> {
        if let Some(keyring) = &self.keyring {
            endpoint.set_keyring(keyring).context("the keyring cannot follow the one in use")?;
        }
        endpoint.set_server_tls(self.tls.clone());
        if let Some(siblings) = &self.siblings {
            endpoint.set_siblings(siblings.clone());
        }
        Ok(())
    }
}

fn read_tls(Arguments { cert, key, .. }: &Arguments) -> Result<ServerTls> {
    let cert_pem = fs::read(cert).with_context(|| format!("cannot read the certificate {}", cert.display()))?;
    let key_pem = fs::read(key).with_context(|| format!("cannot read the private key {}", key.display()))?;
    ServerTls::from_pem(&cert_pem, &key_pem)
        .and_then(|builder| builder.alpn([harbor::ALPN]).key_log(Arc::new(KeyLogFile::new())).build())
        .with_context(|| format!("cannot use {} with {}", cert.display(), key.display()))
}
