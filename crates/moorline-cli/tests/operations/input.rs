//! Flags and files that cannot be what the operator meant.

use crate::site::{Gateway, Site, assert_echoes, block_on};
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::time::Duration;

/// What a gateway logs until it listens.
fn start_up_log(site: &Site, flags: &str) -> Vec<String> {
    let mut child = site.gateway_command("127.0.0.1:0".parse().unwrap(), flags).spawn().unwrap();
    let lines = patience::Lines::of(child.stderr.take().unwrap());
    let log = lines.until("the gateway to listen").take_while(|line| !line.contains("listening on")).collect();
    patience::kill(&mut child);
    log
}

#[test]
fn a_misspelt_level_or_a_size_without_its_unit_is_refused() {
    let site = Site::new();
    for (flags, cause) in [
        ("--log warning", "\"warning\" is not a level"),
        ("--log verbose,moorline=debug", "\"verbose\" is not a level"),
        ("--log info,moorline=", "\"moorline=\" has no level"),
        ("--memory-budget 512", "512 B is under 1 MiB"),
    ] {
        let output = site.run(&format!("gateway --cert missing.pem {flags}"), b"");
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && error.contains(cause), "{flags}: {error}");
    }
    site.succeed("keys show keyring --log WARN,moorline_core,rustls=debug");
}

#[test]
fn a_weak_or_public_keyring_and_a_list_that_misplaces_the_gateway_are_named() {
    let site = Site::new();
    let warns =
        |flags, cause| start_up_log(&site, flags).iter().any(|line| line.contains("WARN") && line.contains(cause));
    assert!(!warns("", "keyring"));
    site.write("keyring", "00".repeat(32));
    assert!(warns("", "secret 0 of keyring is one byte repeated"));
    fs::set_permissions(site.path("keyring"), Permissions::from_mode(0o644)).unwrap();
    assert!(warns("", "every user may read keyring"));
    site.write("list", "1 127.0.0.1:9\n");
    assert!(warns("--id 1 --gateways list", "lists gateway 1 at 127.0.0.1:9"));
    assert!(warns("--id 2 --gateways list", "does not list gateway 2"));
}

#[test]
fn a_list_that_gives_the_gateways_address_another_number_is_refused() {
    let site = Site::new();
    let address = site.gateway("").address;
    site.write("list", format!("1 {address}\n2 127.0.0.1:9\n"));
    let error = site.fail(&format!("gateway --listen {address} --secret-file keyring --id 2 --gateways list"));
    assert!(error.contains(&format!("lists {address} as gateway 1, but --id is 2")), "{error}");
    Gateway::start(site.gateway_command(address, "--id 1 --gateways list"));
}

#[test]
fn a_roll_keeps_the_keyrings_group_and_its_permission() {
    let (site, is_root) = (Site::new(), rustix::process::geteuid().is_root());
    let keyring = site.path("keyring");
    chown(&keyring, None, is_root.then_some(4321)).unwrap();
    fs::set_permissions(&keyring, Permissions::from_mode(0o640)).unwrap();
    let before = keyring.metadata().unwrap();
    site.succeed("keys roll keyring");
    let after = keyring.metadata().unwrap();
    assert_eq!((after.uid(), after.gid(), after.mode()), (before.uid(), before.gid(), before.mode()));
}

#[test]
fn json_logs_are_one_object_a_line() {
    let log = start_up_log(&Site::new(), "--log-format json");
    let lines: Vec<serde_json::Value> = log.iter().map(|line| line.parse().unwrap()).collect();
    let is_metrics = |line: &serde_json::Value| line["message"].as_str().unwrap().starts_with("metrics at");
    assert!(lines.iter().any(|line| is_metrics(line) && line["level"] == "INFO"), "{log:?}");
}

#[test]
fn a_state_directory_that_cannot_be_used_is_counted_and_keeps_no_gateway_down() {
    let site = Site::new();
    site.write("state", "a file is in the way");
    let gateway = site.gateway("");
    block_on(async {
        assert_echoes(&gateway.connect(&site.client()).await).await;
        while gateway.metric("restart_hint_failures_total") == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn a_blank_filter_or_a_stray_comma_silences_nothing() {
    let site = Site::new();
    fs::set_permissions(site.path("keyring"), Permissions::from_mode(0o644)).unwrap();
    for filter in ["", " ", "info,", ",warn", "error, moorline=warn"] {
        let output = site.command("keys show keyring").env("MOORLINE_LOG", filter).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("every user may read"), "{filter:?}: {output:?}");
    }
}

#[test]
fn a_gateway_on_the_wildcard_address_is_refused_a_siblings_number() {
    let site = Site::new();
    let port = Gateway::start(site.gateway_command("0.0.0.0:0".parse().unwrap(), "")).address.port();
    site.write("list", format!("1 127.0.0.1:{port}\n2 127.0.0.1:9\n"));
    let listen = ([0; 4], port).into();
    let mut twin = Gateway::spawn(site.gateway_command(listen, "--id 2 --gateways list"));
    twin.await_log(&format!("lists 127.0.0.1:{port} as gateway 1, but --id is 2"));
    assert_eq!(twin.await_exit().code(), Some(1));
    Gateway::start(site.gateway_command(listen, "--id 1 --gateways list"));
}
