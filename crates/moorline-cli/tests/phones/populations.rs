//! Populations with networks and figures of their own, against the real gateway.

use crate::program::Folder;

const TWO_CELLS: &str = r#"phones = 8
    duration_s = 3
    [[population]]
    name = "wired"
    share = 0.5
    streams = [{ kind = "room", hz = 20, room_size = [4, 4] }]
    [[population]]
    name = "one-cell"
    share = 0.5
    streams = [{ kind = "download", bytes = [50000, 50000], every_s = 2 }]
    network = { delay_ms = 20, rate_mbit = [0.5, 1.5], rate_every_ms = 100, buffer_ms = 100, phones_per_cell = 4 }
    [churn]
    room_leaves_per_s = 10"#;

#[test]
fn each_population_has_its_own_bottleneck_and_delays_and_members_leave_rooms() {
    let run = Folder::new(TWO_CELLS).run("phones workload.toml --threads 1 --workers 2 -- moorline gateway");
    run.assert_kept();
    run.assert_some(&[
        "/activity/rooms_left",
        "/populations/0/delay_ms/room/count",
        "/populations/1/longest_wait_ms/download",
    ]);
    let populations = &run.result["populations"];
    assert_eq!((&populations[0]["delay_ms"]["download"]["count"], &populations[1]["phones"]), (&0.into(), &4.into()));
    // Even alone in its cell, a download of 50 KB takes over 300 ms at these rates.
    assert!(populations[1]["delay_ms"]["download"]["p50"].as_f64() > Some(300.0), "{}", run.text);
}

#[test]
fn networks_by_population_are_refused_where_phones_share_ports() {
    let run = Folder::new(TWO_CELLS).run("phones workload.toml --share-ports -- moorline gateway");
    assert!(!run.passed && run.text.contains("an address for each phone"), "{}", run.text);
}

#[test]
fn browsers_and_phones_share_rooms_through_churn_and_a_deploy() {
    let folder = Folder::new(
        r#"phones = 40
        duration_s = 4
        [[population]]
        streams = [
          { kind = "room", hz = 5, room_size = [4, 4] },
          { kind = "echo", hz = 5, fresh = true },
          { kind = "tick", period_ms = 100 },
          { kind = "datagram", hz = 5 },
        ]
        [churn]
        handshakes_per_s = 10
        rebinds_per_s = 5
        key_updates_per_s = 5
        [[event]]
        at_s = 1
        do = "take_over""#,
    );
    let phones = "phones workload.toml --threads 1 --workers 2 --webtransport-share 0.5 -- moorline gateway";
    let run = folder.run(&format!("{phones} --webtransport --any-origin"));
    run.assert_kept();
    run.assert_some(&["/activity/sessions_dialled"]);
}
