//! `moorline cert`: a self-signed ECDSA P-256 certificate for development.

use anyhow::{Context, Result, ensure};
use sha2::{Digest, Sha256};
use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

/// A browser takes a certificate by its hash only if it is valid for two weeks at most.
const BROWSER_DAYS: u64 = 13;
/// For a browser whose clock is behind.
const BACKDATED: Duration = Duration::from_hours(12);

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
    /// Make one that a browser takes by `serverCertificateHashes`, and print its hash. It expires in 13 days
    #[arg(long)]
    browser: bool,
}

pub fn run(Arguments { names, cert, key, browser }: Arguments) -> Result<ExitCode> {
    let hash = write(&names, &cert, &key, browser.then_some(Duration::from_hours(24 * BROWSER_DAYS)))?;
    let mut done = format!("wrote {} and {} for {}", cert.display(), key.display(), names.join(", "));
    if browser {
        done += &format!(", valid for {BROWSER_DAYS} days\nsha-256 {hash}");
    }
    writeln!(std::io::stdout(), "{done}").with_context(|| format!("{done}, but cannot write to standard output"))?;
    Ok(ExitCode::SUCCESS)
}

/// Writes a new certificate and its key. Neither file may exist yet.
pub fn write_self_signed(names: &[String], cert: &Path, key: &Path) -> Result<()> {
    write(names, cert, key, None).map(drop)
}

/// Returns the certificate's SHA-256 hash, in hex.
fn write(names: &[String], cert: &Path, key: &Path, lifetime: Option<Duration>) -> Result<String> {
    // rcgen's default is P-384, which makes a handshake much dearer.
    let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let made = rcgen::CertificateParams::new(names).and_then(|mut parameters| {
        // Strict verifiers, such as aioquic's, refuse a certificate without it.
        parameters.use_authority_key_identifier_extension = true;
        if let Some(lifetime) = lifetime {
            let now = SystemTime::now();
            (parameters.not_before, parameters.not_after) = ((now - BACKDATED).into(), (now + lifetime).into());
        }
        parameters.self_signed(&pair)
    });
    let made = made.context("cannot make a certificate for these names")?;
    for path in [cert, key] {
        ensure!(!path.exists(), "{} already exists: remove it or name another file", path.display());
    }
    create(key, 0o600, &pair.serialize_pem())?;
    create(cert, 0o644, &made.pem())?;
    Ok(Sha256::digest(made.der()).iter().map(|byte| format!("{byte:02x}")).collect())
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
