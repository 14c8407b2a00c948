//! What adding the library does to the rest of a program.

use std::process::Command;

/// rustls picks a program's provider by its features, and panics if both are on.
#[test]
fn the_library_turns_on_neither_of_rustlss_providers() {
    let arguments = "tree --offline --locked -p moorline --all-features --edges normal --prefix none --format {p}:{f}";
    let output = Command::new(env!("CARGO")).args(arguments.split(' ')).output().unwrap();
    let tree = String::from_utf8(output.stdout).unwrap();
    let rustls = tree.lines().find(|line| line.starts_with("rustls v"));
    let features =
        rustls.unwrap_or_else(|| panic!("{}", String::from_utf8_lossy(&output.stderr))).split([':', ',', ' ']);
    assert_eq!(features.filter(|feature| ["ring", "aws_lc_rs", "custom-provider"].contains(feature)).count(), 0);
}
