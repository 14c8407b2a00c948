//! Real gateways under loss, reordering, rebinding, SIGSTOP and SIGKILL.

use crate::program::Folder;
use rustix::process::{Pid, Signal, kill_process};
use std::process::Stdio;
use std::time::{Duration, Instant};

const ROUGH: &str = r#"
phones = 40
duration_s = 5
[[population]]
skew = 0.3
streams = [
  { kind = "room", hz = 5, bytes = [24, 2000], room_size = [2, 6] },
  { kind = "echo", hz = 5, bytes = [24, 2000] },
  { kind = "echo", hz = 1, bytes = [64, 20000], fresh = true },
  { kind = "tick", period_ms = 200, bytes = [16, 600] },
  { kind = "datagram", hz = 10, bytes = [24, 1156] },
  { kind = "download", bytes = [1000, 100000], every_s = 5 },
]
[churn]
handshakes_per_s = 20
vanish_share = 0.3
resume_share = 0.5
bad_share = 0.7
rebinds_per_s = 20
key_updates_per_s = 10
[network]
loss = 0.03
burst = 2
reorder = 0.02
duplicate = 0.01
delay_ms = 5
jitter_ms = 2
"#;

const CHANGES: &str = "--rotate-reset-key-every 500ms --update-keys-every-packets 50 --shuffle-per-s 50";

#[test]
fn a_fleet_keeps_every_promise_through_loss_rebinding_pauses_and_kills() {
    let run = Folder::new(ROUGH)
        .run(&format!("fleet workload.toml --gateways 4 --workers 2 --kills 2 --pauses 1 -- {CHANGES}"));
    run.assert_kept();
    run.assert_some(&[
        "/expected_ends/stateless_reset_after_kill",
        "/kills/0/back_100_s",
        "/kills/1/back_100_s",
        "/late/over_1s",
        "/delay_ms/datagram/count",
        "/datagrams/lost",
        "/activity/vanished",
        "/activity/nat_rebinds",
        "/activity/migrations",
        "/handshakes/resumed",
        "/handshakes/bad/certificate_refused",
        "/handshakes/bad/wrong_alpn",
        "/handshakes/bad/scanner_bytes",
        "/handshakes/bad/truncated_initial",
        "/handshakes/bad/abandoned",
        "/gateway_counters/reset_key_rotations_total",
        "/gateway_counters/key_updates_total",
        "/gateway_counters/partition_moves_total",
        "/gateway_counters/path_changes_total",
        "/gateways/3/rss_at_end",
    ]);
}

#[test]
fn sessions_keep_every_promise_through_loss_rebinding_and_a_take_over() {
    let events = r#"event = [{ at_s = 1, do = "blackout", share = 0.5, for_s = 1.5 }, { at_s = 3, do = "take_over" }]"#;
    let run = Folder::new(&format!("{events}{ROUGH}"))
        .run(&format!("phones workload.toml --rooms --workers 2 -- moorline gateway --no-pin {CHANGES}"));
    run.assert_kept();
    run.assert_some(&["/activity/rooms_resumed", "/delay_ms/room/count"]);
    assert!(!run.text.contains("gap_after"), "{}", run.text);
}

#[test]
fn phones_that_share_ports_rebind_by_changing_socket() {
    let run =
        Folder::new(ROUGH).run("fleet workload.toml --gateways 1 --kills 0 --pauses 0 --duration 3 --share-ports");
    run.assert_kept();
    run.assert_some(&["/gateway_counters/path_changes_total"]);
}

#[test]
fn a_started_gateway_meets_every_kind_of_event() {
    let events = r#"event = [
      { at_s = 0, do = "flood", per_s = 100, bad_share = 0.5 },
      { at_s = 0, do = "surge", factor = 4 },
      { at_s = 1, do = "mass_rebind" },
      { at_s = 1.5, do = "blackout", share = 0.5, for_s = 0.5 },
      { at_s = 2.5, do = "pause", for_s = 0.5 },
      { at_s = 3.5, do = "kill", for_s = 0.3 },
    ]"#;
    let folder = Folder::new(&format!("{events}{ROUGH}"));
    let run =
        folder.run(&format!("phones workload.toml --workers 2 --json out.json -- moorline gateway --no-pin {CHANGES}"));
    run.assert_kept();
    run.assert_some(&[
        "/expected_ends/stateless_reset_after_kill",
        "/gateway/us_per_delivered",
        "/gateway/bytes_per_phone",
    ]);
    let timeline = &serde_json::from_slice::<serde_json::Value>(&folder.read("out.json")).unwrap()["timeline"];
    let sent = |second: usize| timeline[second]["sent"].as_u64().unwrap();
    assert!(sent(0) > 2 * sent(2), "no surge in {timeline}");
}

#[test]
fn a_gateway_that_will_not_start_gives_an_error() {
    let run = Folder::new(ROUGH).run("phones workload.toml -- moorline gateway --no-such-flag");
    assert!(!run.passed && run.text.contains("ended by itself"), "{}", run.text);
}

#[test]
fn every_shipped_workload_is_valid() {
    let files: Vec<_> = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap().collect();
    assert!(!files.is_empty());
    for file in files {
        let run =
            Folder::new(&std::fs::read_to_string(file.unwrap().path()).unwrap()).run("phones workload.toml --check");
        assert!(run.passed, "{}", run.text);
    }
}

/// The processes whose command line names a file in this folder.
fn gateways_in(folder: &Folder) -> usize {
    let path = folder.0.path().to_str().unwrap();
    let lines = procfs::process::all_processes().unwrap().filter_map(|process| process.ok()?.cmdline().ok());
    lines.filter(|words| words.iter().any(|word| word.starts_with(path))).count()
}

#[test]
fn the_demo_keeps_all_five_promises_and_leaves_nothing_behind() {
    let folder = Folder::new("");
    let run = folder.run("demo");
    let kept = run.text.lines().rev().take(7).filter(|line| line.contains(" kept "));
    assert!(run.passed && kept.count() == 7, "{}", run.text);
    assert_eq!(gateways_in(&folder), 0);
    assert_eq!(std::fs::read_dir(folder.0.path()).unwrap().count(), 3, "only the test's own files are left");
}

#[test]
fn no_gateway_outlives_a_demo_that_is_interrupted_or_killed() {
    for signal in [Signal::INT, Signal::KILL] {
        let folder = Folder::new("");
        let mut demo = folder.command("demo").stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let lines = patience::Lines::of(demo.stdout.take().unwrap());
        assert!(lines.until("the demo to serve").any(|line| line.contains("in service")));
        assert_eq!(gateways_in(&folder), 3);
        kill_process(Pid::from_child(&demo), signal).unwrap();
        assert!(!patience::exit(&mut demo, patience::LIMIT, &format!("a demo after {signal:?}")).success());
        let deadline = Instant::now() + Duration::from_secs(20);
        while gateways_in(&folder) > 0 {
            assert!(Instant::now() < deadline, "gateways are left after {signal:?}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

const MATCHES: &str = r#"
phones = 60
duration_s = 10
[[population]]
streams = [
  { kind = "room", hz = 5, bytes = [24, 200], room_size = [2, 6] },
  { kind = "room", hz = 1, bytes = [24, 200], room_size = [5, 20] },
  { kind = "tick", period_ms = 500, bytes = [16, 100] },
]
[churn]
handshakes_per_s = 2
rebinds_per_s = 5
"#;

#[test]
fn a_gateway_leaves_a_cluster_and_no_stream_or_session_ends() {
    let flags = "--gateways 3 --workers 2 --cluster --leaves 1 --duration 14 --webtransport-share 0.3";
    let run = Folder::new(ROUGH).run(&format!("fleet workload.toml {flags} -- {CHANGES} --webtransport --any-origin"));
    run.assert_kept();
    run.assert_some(&["/leaves_s/0", "/gateway_counters/cluster_moves_adopted_total", "/delay_ms/room/count"]);
}

#[test]
fn the_matches_of_a_gateway_that_stays_dead_meet_again_on_the_others() {
    let run = Folder::new(MATCHES).run("fleet workload.toml --gateways 3 --kills 1 --pauses 0 --failover");
    run.assert_kept();
    run.assert_some(&["/failover/apart_ms/count", "/failover/phones/replaced"]);
    assert_eq!(run.result["failover"]["matches"]["still_apart"], 0, "{}", run.text);
}

#[test]
fn phones_that_could_fail_over_keep_their_connections_through_a_blackout() {
    let blackout = r#"event = [{ at_s = 1, do = "blackout", share = 0.5, for_s = 4 }]"#;
    let workload = format!("{blackout}{}", MATCHES.replace("rebinds_per_s = 5", ""));
    let run = Folder::new(&workload).run("fleet workload.toml --gateways 2 --kills 0 --pauses 0 --failover");
    run.assert_kept();
    run.assert_some(&["/failover/phones/silences"]);
    assert_eq!(run.result["failover"]["matches"]["parted"], 0, "{}", run.text);
}
