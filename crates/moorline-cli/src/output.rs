//! Standard output. Unlike `println!`, this does not panic on a full disk or a closed pipe.

use anyhow::{Context, Result};
use std::io::Write;

pub fn print(text: &str) -> Result<()> {
    std::io::stdout().write_all(text.as_bytes()).context("cannot write to standard output")
}
