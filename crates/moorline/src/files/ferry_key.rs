//! The file of a ferry's key. Neither it nor a keyring can be mistaken for the other.

use super::{FileError, Line};
use moorline_core::ferry::FerryKey;
use moorline_core::keys::Keyring;
use std::io::Write;
use std::path::Path;
use zeroize::Zeroizing;

const MAGIC: &str = "moorline-ferry-key";

/// Reads one line: `moorline-ferry-key 64-HEX-DIGITS`.
pub fn read_ferry_key(path: impl AsRef<Path>) -> Result<FerryKey, FileError> {
    super::read(path.as_ref(), |lines| {
        let mut bytes = Zeroizing::new([0; 32]);
        if let [Line { fields, .. }] = lines
            && let [MAGIC, digits] = fields[..]
            && hex::decode_to_slice(digits, &mut *bytes).is_ok()
        {
            return Ok(FerryKey::new(&bytes));
        }
        Err("this is not a ferry's key, which `moorline keys ferry FILE` makes".into())
    })
}

/// Writes a random key that only its owner can read. It fails if anything is at the path.
pub fn create_ferry_key(path: impl AsRef<Path>) -> Result<(), FileError> {
    let (path, digits) = (path.as_ref(), Zeroizing::new(hex::encode(Keyring::random().minting().bytes)));
    let create = || {
        let mut file = tempfile::NamedTempFile::new_in(std::path::absolute(path)?.parent().unwrap_or(path))?;
        writeln!(file, "{MAGIC} {}", *digits)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path).map(drop).map_err(|refusal| refusal.error)
    };
    create().map_err(|cause| FileError::Write { path: path.into(), cause })
}
