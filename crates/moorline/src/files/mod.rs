//! The files that a fleet shares: its keyring, its list of gateways and its ferries' key.
//!
//! All are UTF-8 text with one entry a line. Blank lines are skipped, `#` starts a comment, and
//! fields are separated by spaces, tabs or commas.

mod ferry_key;
mod gateway_list;
mod keyring;

pub use ferry_key::{create_ferry_key, read_ferry_key};
pub use gateway_list::read_gateway_list;
pub use keyring::{create_keyring, fingerprint, read_keyring, stage_name, write_keyring};

use std::path::{Path, PathBuf};
use std::{fs, io};

/// Why a file could not be used. The text never quotes a secret.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum FileError {
    /// It could not be read.
    #[error("cannot read {}: {cause}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// It could not be written.
    #[error("cannot write {}: {cause}", path.display())]
    Write {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// Its content is wrong.
    #[error("{}: {problem}", path.display())]
    Invalid {
        /// The file.
        path: PathBuf,
        /// What is wrong, and on which line.
        problem: String,
    },
}

/// A line that holds something.
struct Line<'a> {
    number: usize,
    fields: Vec<&'a str>,
}

impl Line<'_> {
    fn problem(&self, problem: impl std::fmt::Display) -> String {
        format!("line {}: {problem}", self.number)
    }
}

fn lines(text: &str) -> Vec<Line<'_>> {
    let numbered = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r')).zip(1..);
    let lines = numbered.map(|(line, number)| {
        let content = line.split_once('#').map_or(line, |(content, _comment)| content);
        let fields = content.split(|c: char| c.is_whitespace() || c == ',').filter(|field| !field.is_empty());
        Line { number, fields: fields.collect() }
    });
    lines.filter(|line| !line.fields.is_empty()).collect()
}

fn read<T>(path: &Path, parse: fn(&[Line<'_>]) -> Result<T, String>) -> Result<T, FileError> {
    let text = fs::read_to_string(path).map_err(|cause| FileError::Read { path: path.into(), cause })?;
    // It may be a keyring.
    let text = zeroize::Zeroizing::new(text);
    parse(&lines(&text)).map_err(|problem| FileError::Invalid { path: path.into(), problem })
}
