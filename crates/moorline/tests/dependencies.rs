//! What adding the library does to the rest of a program.

use std::process::Command;

/// rustls picks a program's provider by its features, and panics if both are on.
#[test]
fn the_library_turns_on_neither_of_rustlss_providers() {
    let arguments = "tree --offline --locked -p moorline --all-features --edges normal --prefix none --format {p}:{f}";
    let output = patience::output(Command::new(env!("CARGO")).args(arguments.split(' ')));
    let tree = String::from_utf8(output.stdout).unwrap();
    let rustls = tree.lines().find(|line| line.starts_with("rustls v"));
    let features =
        rustls.unwrap_or_else(|| panic!("{}", String::from_utf8_lossy(&output.stderr))).split([':', ',', ' ']);
    assert_eq!(features.filter(|feature| ["ring", "aws_lc_rs", "custom-provider"].contains(feature)).count(), 0);
}

/// Cargo keeps any version in a program's lock file that a manifest allows, and only the locked ones are ever built here.
#[test]
fn no_library_allows_an_older_dependency_than_it_is_tested_with() {
    let arguments = "metadata --offline --locked --no-deps --format-version 1";
    let output = patience::output(Command::new(env!("CARGO")).args(arguments.split(' ')));
    let workspace: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let lock =
        std::fs::read_to_string(format!("{}/Cargo.lock", workspace["workspace_root"].as_str().unwrap())).unwrap();
    let libraries = [
        "moorline",
        "moorline-control",
        "moorline-core",
        "moorline-ferry",
        "moorline-heap",
        "moorline-io",
        "moorline-web",
    ];
    let packages = workspace["packages"].as_array().unwrap().iter();
    let needs = packages.filter(|it| libraries.iter().any(|name| it["name"] == *name));
    let needs =
        Vec::from_iter(needs.flat_map(|it| it["dependencies"].as_array().unwrap()).filter(|it| it["kind"].is_null()));
    assert!(needs.len() > 20);
    for need in needs {
        let (name, least) = (&need["name"], need["req"].as_str().unwrap().trim_start_matches(['^', '=']));
        assert!(
            lock.contains(&format!("name = {name}\nversion = \"{least}\"")),
            "require the locked {name}, not {least}"
        );
    }
}

/// Otherwise the first reading of the clock crashes under valgrind.
#[cfg(target_os = "linux")]
#[test]
fn the_clock_is_found_through_the_c_library() {
    let arguments =
        "tree --offline --locked -p moorline --no-default-features --edges normal --prefix none --format {p}:{f}";
    let tree =
        String::from_utf8(patience::output(Command::new(env!("CARGO")).args(arguments.split(' '))).stdout).unwrap();
    assert!(tree.lines().any(|line| line.starts_with("rustix v") && line.contains("use-libc-auxv")), "{tree}");
}

#[test]
fn a_phones_build_links_neither_raft_nor_a_database() {
    for package in ["moorline --no-default-features", "moorline-ffi"] {
        let arguments = format!("tree --offline --locked -p {package} --edges normal --prefix none");
        let tree =
            String::from_utf8(patience::output(Command::new(env!("CARGO")).args(arguments.split(' '))).stdout).unwrap();
        assert!(tree.contains("moorline-core") && !tree.contains("openraft") && !tree.contains("redb"), "{tree}");
    }
}
