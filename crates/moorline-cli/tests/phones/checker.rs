//! The phones pass an honest gateway, and name each fault that it commits on purpose.

use crate::faulty_gateway::{self, Fault, TICK_MS};
use crate::program::{Folder, Run};

fn workload(duration_s: u32, more: &str) -> Folder {
    Folder::new(&format!(
        r#"phones = 8
        duration_s = {duration_s}
        [[population]]
        streams = [
          {{ kind = "echo", hz = 10, bytes = [24, 500] }},
          {{ kind = "room", hz = 10, bytes = [24, 500], room_size = [4, 4] }},
          {{ kind = "tick", period_ms = {TICK_MS}, bytes = [16, 500] }},
          {{ kind = "datagram", hz = 10, bytes = [24, 1156] }},
          {{ kind = "download", bytes = [1000, 20000], every_s = 1 }},
        ]
        {more}"#
    ))
}

fn play(folder: &Folder, fault: Fault, flags: &str) -> Run {
    let gateway = faulty_gateway::start(folder, fault);
    folder.run(&format!("phones workload.toml --connect {} {flags}", gateway.local_addr()))
}

#[track_caller]
fn assert_caught(folder: &Folder, fault: Fault, cause: &str) {
    let run = play(folder, fault, "--drain 1");
    assert!(!run.passed && run.result["promises_kept"] == false, "{}", run.text);
    run.assert_some(&[cause]);
}

macro_rules! catches {
    ($($test:ident: $fault:ident as $cause:literal,)*) => {$(
        #[test]
        fn $test() {
            assert_caught(&workload(1, ""), Fault::$fault, concat!("/by_cause/", $cause));
        }
    )*};
}

catches! {
    a_flipped_bit_is_caught: FlipEchoBit as "wrong/echo_bad_bytes",
    a_repeated_echo_is_caught: RepeatEcho as "wrong/echo_duplicate",
    a_swallowed_echo_is_caught: SwallowEcho as "stalled/echo",
    an_unasked_fin_is_caught: FinishEchoEarly as "wrong/echo_early_fin",
    a_stream_reset_is_caught: ResetEcho as "unexpected_stream_resets/echo_code_7",
    an_unanswered_fin_is_caught: IgnoreFin as "stalled/fin",
    a_dropped_room_message_is_caught: DropRoomMessage as "wrong/room_gap",
    a_repeated_room_message_is_caught: RepeatRoomMessage as "wrong/room_duplicate",
    a_skipped_tick_is_caught: SkipTick as "wrong/tick_gap",
    ticks_that_stop_are_caught: StopTicking as "stalled/tick",
    a_short_download_is_caught: ShortenDownload as "wrong/download_gap",
    a_changed_datagram_is_caught: FlipDatagramBit as "wrong/datagram_bad_bytes",
    a_repeated_datagram_is_caught: RepeatDatagram as "wrong/datagram_duplicate",
    a_closed_connection_is_caught: Close as "unexpected_closes/gateway_application_close_9",
}

#[test]
fn a_fin_that_passes_messages_owed_to_a_leaving_member_is_caught() {
    let folder = workload(2, "[churn]\nroom_leaves_per_s = 20");
    assert_caught(&folder, Fault::HoldBackRoomTail, "/by_cause/wrong/room_gap");
}

#[test]
fn a_stream_that_stops_shows_in_the_longest_wait() {
    let waits = &play(&workload(2, ""), Fault::StopTicking, "--drain 1").result["longest_wait_ms"];
    assert!(waits["tick"].as_u64() > Some(2_000), "{waits}");
}

#[test]
fn a_gateway_that_returns_no_datagram_is_caught() {
    assert_caught(&workload(1, ""), Fault::SwallowDatagrams, "/datagrams/lost");
}

#[test]
fn a_bad_handshake_that_completes_is_caught() {
    let folder = workload(1, "[churn]\nhandshakes_per_s = 100\nbad_share = 1");
    assert_caught(&folder, Fault::AcceptAnyProtocol, "/by_cause/wrong/bad_handshake_completed");
}

#[test]
fn a_gateway_that_stops_accepting_is_caught() {
    // No streams, so that no delay can pass for the overload that would excuse it.
    let folder = Folder::new("phones = 30\nduration_s = 5\n[[population]]\n[churn]\nhandshakes_per_s = 30");
    let run = play(&folder, Fault::StopAccepting(50), "--drain 1");
    assert!(!run.passed && run.text.contains("accepting stopped"), "{}", run.text);
}

#[test]
fn an_honest_gateway_passes_with_two_processes_in_rooms_of_their_own() {
    let folder = workload(1, "");
    let gateway = faulty_gateway::start(&folder, Fault::None);
    let play = || folder.run(&format!("phones workload.toml --connect {}", gateway.local_addr())).assert_kept();
    std::thread::scope(|scope| {
        scope.spawn(play);
        play();
    });
}

#[test]
fn expecting_outages_excuses_a_close_but_no_wrong_byte() {
    let folder = workload(1, "");
    let run = play(&folder, Fault::Close, "--expect-outages");
    assert!(run.passed, "{}", run.text);
    run.assert_some(&["/expected_ends/gateway_application_close_9_after_outside_outage"]);
    assert!(!play(&folder, Fault::FlipEchoBit, "--expect-outages").passed);
}

#[test]
fn a_certificate_for_another_name_gives_one_error_and_no_run() {
    let run = play(&workload(1, ""), Fault::None, "--server-name elsewhere.invalid");
    assert!(!run.passed && run.result.is_null() && run.text.contains("no handshake with"), "{}", run.text);
}
