//! The keyring file.

use super::{FileError, Line};
use moorline_core::keys::{Keyring, Secret, Stage};
use ring::hmac;
use std::io::{self, Write};
#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const MAGIC: &str = "moorline-keyring";
const VERSION: &str = "1";
#[cfg(unix)]
const OTHERS_READ: u32 = 0o004;

/// Reads a keyring, or a plain secret of 64 hex digits, which counts as config ID 0, minting.
///
/// ```text
/// moorline-keyring 1
/// 0 accepted 64-HEX-DIGITS
/// 1 minting 64-HEX-DIGITS
/// ```
///
/// It logs a warning if anyone may read the file, or if a secret is one byte repeated.
pub fn read_keyring(path: impl AsRef<Path>) -> Result<Keyring, FileError> {
    let (path, name) = (path.as_ref(), path.as_ref().display());
    let keyring = super::read(path, parse)?;
    #[cfg(unix)]
    if path.metadata().is_ok_and(|file| file.mode() & OTHERS_READ != 0) {
        tracing::warn!("every user may read {name}, and so reset any connection: use `chmod o-r`");
    }
    for Secret { config_id, bytes, .. } in keyring.secrets() {
        if bytes.iter().all(|&byte| byte == bytes[0]) {
            tracing::warn!("secret {config_id} of {name} is one byte repeated, so anyone can guess it: replace it");
        }
    }
    Ok(keyring)
}

/// Writes a keyring. A reader, or a crash, finds either the old file or the new one, whole.
///
/// Only its owner can read a new file. One that is replaced keeps its owner, its group, their permissions and on Linux
/// its ACL, and gives other users none. A symbolic link keeps its target, which must exist.
pub fn write_keyring(path: impl AsRef<Path>, keyring: &Keyring) -> Result<(), FileError> {
    let path = path.as_ref();
    let target = if path.is_symlink() { path.canonicalize() } else { Ok(path.into()) };
    target.and_then(|target| put(&target, keyring, true)).map_err(|cause| FileError::Write { path: path.into(), cause })
}

/// Like [`write_keyring`], but it fails with [`io::ErrorKind::AlreadyExists`] if anything is at the path, even if that
/// came at the same moment.
pub fn create_keyring(path: impl AsRef<Path>, keyring: &Keyring) -> Result<(), FileError> {
    let path = path.as_ref();
    put(path, keyring, false).map_err(|cause| FileError::Write { path: path.into(), cause })
}

/// The word for a stage in a keyring file.
pub fn stage_name(stage: Stage) -> &'static str {
    match stage {
        Stage::Accepted => "accepted",
        Stage::Minting => "minting",
        Stage::Retired => "retired",
    }
}

/// Eight hex digits that tell secrets apart, and are safe to show.
pub fn fingerprint(secret: &Secret) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA256, &secret.bytes);
    hex::encode(&hmac::sign(&key, b"moorline fingerprint").as_ref()[..4])
}

fn put(path: &Path, keyring: &Keyring, may_replace: bool) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let prefix = format!(".{}.moorline-", path.file_name().ok_or(io::ErrorKind::IsADirectory)?.display());
    if may_replace {
        // What a killed writer has left holds secrets, which would outlive their retirement.
        let entries = directory.read_dir()?.flatten();
        let left = entries.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()));
        left.for_each(|entry| _ = std::fs::remove_file(entry.path()));
    }
    // Created with mode 0600.
    let mut file = tempfile::NamedTempFile::with_prefix_in(prefix, directory)?;
    #[cfg(unix)]
    if may_replace && path.exists() {
        crate::sys::copy_access(&path, file.as_file())?;
    }
    writeln!(file, "{MAGIC} {VERSION}")?;
    for secret in keyring.secrets() {
        writeln!(file, "{} {} {}", secret.config_id, stage_name(secret.stage), hex::encode(secret.bytes))?;
    }
    file.as_file().sync_all()?;
    if may_replace {
        file.persist(&path)?
    } else {
        file.persist_noclobber(&path)?
    };
    #[cfg(unix)]
    std::fs::File::open(directory).and_then(|directory| directory.sync_all()).map_err(|error| {
        io::Error::new(error.kind(), format!("the new keyring is in place, but may not survive a crash: {error}"))
    })?;
    Ok(())
}

fn parse(lines: &[Line<'_>]) -> Result<Keyring, String> {
    let Some((first, entries)) = lines.split_first() else { return Err("it holds no secret".into()) };
    match first.fields[..] {
        [MAGIC, VERSION] => {
            // A vector that grew would leave copies of the secrets behind.
            let mut secrets = Vec::with_capacity(entries.len());
            for line in entries {
                secrets.push(parse_entry(&line.fields).map_err(|problem| line.problem(problem))?);
            }
            Keyring::new(secrets).map_err(|error| error.to_string())
        }
        [MAGIC, ..] => Err(first.problem(format!("this program reads only version {VERSION} of the keyring format"))),
        [digits] if entries.is_empty() => parse_bytes(digits).map(Keyring::single),
        _ => Err(format!("expected one secret of 64 hex digits, or a keyring that starts with `{MAGIC} {VERSION}`")),
    }
}

fn parse_entry(fields: &[&str]) -> Result<Secret, String> {
    let [config_id, stage, digits] = fields else { return Err("expected a config ID, a stage and a secret".into()) };
    let mut stages = [Stage::Accepted, Stage::Minting, Stage::Retired].into_iter();
    Ok(Secret {
        config_id: config_id.parse().map_err(|_| "the config ID is not a number from 0 to 6")?,
        stage: stages
            .find(|&known| stage_name(known).eq_ignore_ascii_case(stage))
            .ok_or("the stage is not accepted, minting or retired")?,
        bytes: parse_bytes(digits)?,
    })
}

fn parse_bytes(digits: &str) -> Result<[u8; 32], String> {
    hex::FromHex::from_hex(digits).map_err(|error| match error {
        hex::FromHexError::InvalidHexCharacter { index, .. } => {
            format!("character {} of the secret is not a hex digit", index + 1)
        }
        _ => format!("a secret is 64 hex digits, but this one has {} characters", digits.chars().count()),
    })
}

#[cfg(test)]
mod tests {
    use super::super::lines;
    use super::*;

    fn contents(keyring: &Keyring) -> Vec<(u8, Stage, [u8; 32])> {
        keyring.secrets().iter().map(|secret| (secret.config_id, secret.stage, secret.bytes)).collect()
    }

    #[test]
    fn a_plain_secret_works_as_editors_save_it() {
        let (lower, upper) = ("ab".repeat(32), "AB".repeat(32));
        for text in [lower.clone(), format!("{lower}\n"), format!("\u{feff} {upper} \r\n\r\n")] {
            assert_eq!(contents(&parse(&lines(&text)).unwrap()), [(0, Stage::Minting, [0xab; 32])]);
        }
    }

    #[test]
    fn a_bad_keyring_is_refused_with_its_cause_and_without_its_secret() {
        let secret = "ab".repeat(32);
        for (text, cause) in [
            (String::new(), "it holds no secret"),
            (secret[1..].into(), "this one has 63 characters"),
            (format!("g{}", &secret[1..]), "character 1 of the secret"),
            (format!("{secret}\n{secret}"), "expected one secret"),
            (format!("moorline-keyring 2\n0 minting {secret}"), "only version 1"),
            (format!("moorline-keyring 1\n0 {secret} minting"), "line 2: the stage"),
            (format!("moorline-keyring 1\n{secret} minting 0"), "line 2: the config ID"),
            (format!("moorline-keyring 1\n0 accepted {secret}"), "minting"),
        ] {
            let problem = parse(&lines(&text)).unwrap_err();
            assert!(problem.contains(cause) && !problem.contains("abab"), "{problem}");
        }
    }

    #[cfg(unix)]
    #[test]
    fn writing_replaces_a_links_target_with_a_private_file() {
        use std::os::unix::fs::{PermissionsExt, symlink};
        let directory = tempfile::tempdir().unwrap();
        let (target, link) = (directory.path().join("target"), directory.path().join("link"));
        std::fs::write(&target, "old").unwrap();
        std::fs::set_permissions(&target, PermissionsExt::from_mode(0o604)).unwrap();
        symlink(&target, &link).unwrap();
        let secret = |config_id, stage| Secret { config_id, stage, bytes: [config_id; 32] };
        let keyring = Keyring::new(vec![secret(2, Stage::Retired), secret(3, Stage::Minting)]).unwrap();

        write_keyring(&link, &keyring).unwrap();

        assert_eq!(contents(&read_keyring(&target).unwrap()), contents(&keyring));
        assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(directory.path().read_dir().unwrap().count(), 2);
    }
}
