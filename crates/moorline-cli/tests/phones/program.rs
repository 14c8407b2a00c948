//! Runs the `moorline` program in a folder of its own.

use serde_json::Value;
use std::process::{Command, Output};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_moorline");

pub struct Folder(pub TempDir);

/// How a run ended, and its last line.
pub struct Run {
    pub passed: bool,
    pub result: Value,
    /// Everything that it printed.
    pub text: String,
}

impl Folder {
    /// Holds `workload.toml`, `cert.pem` and `key.pem`.
    pub fn new(workload: &str) -> Self {
        let folder = Self(tempfile::tempdir().unwrap());
        std::fs::write(folder.0.path().join("workload.toml"), workload).unwrap();
        assert!(folder.run("cert").passed);
        folder
    }

    pub fn read(&self, name: &str) -> Vec<u8> {
        std::fs::read(self.0.path().join(name)).unwrap()
    }

    /// The word `moorline` in `arguments` stands for the program.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split_whitespace().map(|word| if word == "moorline" { PROGRAM } else { word }));
        command.current_dir(self.0.path()).env("TMPDIR", self.0.path()).env("XDG_RUNTIME_DIR", self.0.path());
        command
    }

    pub fn run(&self, arguments: &str) -> Run {
        let Output { status, stdout, stderr } = patience::output(&mut self.command(arguments));
        let stdout = String::from_utf8(stdout).unwrap();
        let result = stdout.lines().last().and_then(|line| serde_json::from_str(line).ok()).unwrap_or_default();
        Run { passed: status.success(), result, text: String::from_utf8_lossy(&stderr).into_owned() + &stdout }
    }
}

impl Run {
    #[track_caller]
    pub fn assert_kept(&self) {
        assert!(self.passed && self.result["promises_kept"] == true, "{}", self.text);
        self.assert_some(&["/delivered_per_s"]);
    }

    /// Asserts that each of these JSON pointers leads to a number above zero.
    #[track_caller]
    pub fn assert_some(&self, pointers: &[&str]) {
        for pointer in pointers {
            let value = self.result.pointer(pointer).and_then(Value::as_f64);
            assert!(value > Some(0.0), "{pointer} is {value:?} in:\n{}", self.text);
        }
    }
}
