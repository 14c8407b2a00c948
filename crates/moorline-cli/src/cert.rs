//! `moorline cert`: a self-signed ECDSA P-256 certificate for development.

use anyhow::{Context, Result, ensure};
use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// The host names and IP addresses that it is valid for
    #[arg(value_name = "NAME", default_values = ["localhost", "127.0.0.1", "::1"])]
    names: Vec<String>,
    /// Where to write the certificate
    #[arg(long, value_name = "FILE", default_value = "cert.pem")]
    cert: PathBuf,
    /// Where to write its private key
    #[arg(long, value_name = "FILE", default_value = "key.pem")]
    key: PathBuf,
}

pub fn run(Arguments { names, cert, key }: Arguments) -> Result<ExitCode> {
    write_self_signed(&names, &cert, &key)?;
    let done = format!("wrote {} and {} for {}", cert.display(), key.display(), names.join(", "));
    writeln!(std::io::stdout(), "{done}").with_context(|| format!("{done}, but cannot write to standard output"))?;
    Ok(ExitCode::SUCCESS)
}

/// Writes a new certificate and its key. Neither file may exist yet.
pub fn write_self_signed(names: &[String], cert: &Path, key: &Path) -> Result<()> {
    // rcgen's default is P-384, which makes a handshake much dearer.
    let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let made = rcgen::CertificateParams::new(names).and_then(|parameters| parameters.self_signed(&pair));
    let made = made.context("cannot make a certificate for these names")?;
    for path in [cert, key] {
        ensure!(!path.exists(), "{} already exists: remove it or name another file", path.display());
    }
    create(key, 0o600, &pair.serialize_pem())?;
    create(cert, 0o644, &made.pem())
}

/// Writes a file that must not exist yet.
pub fn create(path: &Path, mode: u32, text: &str) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_key_is_p256() {
        let folder = tempfile::tempdir().unwrap();
        let [cert, key] = ["cert", "key"].map(|name| folder.path().join(name));
        super::write_self_signed(&["localhost".into()], &cert, &key).unwrap();
        let pair = rcgen::KeyPair::from_pem(&std::fs::read_to_string(key).unwrap()).unwrap();
        assert_eq!(pair.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
    }
}
