//! What a run leaves behind: its result, and no process.

use crate::program::{Folder, PROGRAM};
use std::process::Stdio;

const SMALL: &str = "phones = 2\nduration_s = 1\n[[population]]\nstreams = [{ kind = 'echo', hz = 5 }]";

#[test]
fn a_result_that_cannot_be_stored_is_an_error() {
    let run = Folder::new(SMALL).run("phones workload.toml --workers 1 --json /dev/full -- moorline gateway");
    assert!(!run.passed && run.text.contains("error: cannot write /dev/full"), "{}", run.text);
}

#[test]
fn output_that_cannot_be_written_is_an_error_and_no_panic() {
    let folder = Folder::new(SMALL);
    for words in ["phones workload.toml --check", "phones workload.toml --workers 1 -- moorline gateway", "demo"] {
        let [full, log] =
            ["/dev/full".into(), folder.0.path().join("log")].map(|it| std::fs::File::create(it).unwrap());
        let status = folder.command(words).stdout(full).stderr(log).status().unwrap();
        let log = String::from_utf8(folder.read("log")).unwrap();
        assert!(status.code() == Some(1) && log.contains("error: cannot write to standard output"), "{log}");
    }
}

#[test]
fn a_gateway_that_a_script_starts_does_not_outlive_the_run() {
    let folder = Folder::new(SMALL);
    // The gateway inherits the lock. `timeout` ends it if nothing else does.
    let script = format!("exec 9>lock; flock 9; timeout --foreground -s KILL 90 {PROGRAM} gateway \"$@\"; true");
    std::fs::write(folder.0.path().join("start"), script).unwrap();
    let mut run = folder.command("phones workload.toml --workers 1 -- sh start");
    assert!(run.stdout(Stdio::null()).stderr(Stdio::null()).status().unwrap().success());
    let mut lock = std::process::Command::new("flock");
    assert!(lock.args(["-w", "30", "lock", "true"]).current_dir(folder.0.path()).status().unwrap().success());
}
