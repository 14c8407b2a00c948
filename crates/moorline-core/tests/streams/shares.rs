//! Every stream that is owed something gets its turn, whichever way it and its siblings are written.

use crate::harness::*;
use crate::race::*;
use moorline_core::{Dial, Handler, Turn};

#[track_caller]
fn expect_even(kbit: u64, groups: &[(usize, Way)]) {
    let got = race(kbit, &equals(groups));
    let bytes = || got.iter().map(|it| it.bytes as u64);
    assert!(bytes().max().unwrap() <= 2 * bytes().min().unwrap(), "{groups:?} at {kbit} kbit/s: {got:?}");
    assert!(bytes().sum::<u64>() > kbit * 5000 / 8 * 7 / 10, "{groups:?} left {kbit} kbit/s unused: {got:?}");
}

#[test]
fn two_equal_downloads_share_evenly_whichever_way_each_is_written() {
    let ways = [Way::Post, Way::Handler, BULK, Way::Task(2000, 0), Way::Task(1000, 0), Way::Task(65_536, 1)];
    for kbit in [500, 10_000] {
        for (first, second) in ways.into_iter().flat_map(|first| ways.map(|second| (first, second))) {
            expect_even(kbit, &[(1, first), (1, second)]);
        }
    }
}

#[test]
fn many_equal_downloads_share_evenly() {
    for count in [3, 6, 16, 64] {
        expect_even(5000, &[(count, BULK)]);
        expect_even(5000, &[(count, Way::Task(2000, 0)), (2, Way::Post), (1, Way::Handler)]);
    }
}

#[test]
fn a_stream_of_large_pieces_has_its_share_beside_many_of_small_ones() {
    for count in [8, 32] {
        expect_even(2000, &[(count, Way::Task(1000, 0)), (1, BULK)]);
    }
}

#[test]
fn a_download_moves_beside_messages_that_would_fill_the_path() {
    for messages in [Way::Requests(1000), Way::Poller(1000, 1)] {
        for download in [Way::Post, BULK] {
            let got = race(2000, &equals(&[(1, download), (20, messages)]))[0];
            assert!(got.bytes > 10_000 && got.longest_wait_ms < 1000, "{download:?} beside {messages:?}: {got:?}");
        }
    }
}

#[test]
fn downloads_of_lower_priority_get_some_of_the_path_and_share_it() {
    for (high, low) in [(BULK, BULK), (Way::Post, BULK), (BULK, Way::Post), (Way::Poller(65_536, 1), BULK)] {
        let got = race(5000, &[vec![(high, 1)], vec![(low, 0); 7]].concat());
        let lows: usize = got[1..].iter().map(|it| it.bytes).sum();
        assert!(got[0].bytes > 3 * lows && got[0].bytes < 16 * lows, "{high:?} above {low:?}: {got:?}");
        let has_share = |it: &Got| it.bytes * 2 * 7 > lows && it.longest_wait_ms < 1000;
        assert!(got.iter().all(has_share), "{high:?} above {low:?}: {got:?}");
    }
}

#[test]
fn a_sender_that_comes_late_for_its_turn_still_gets_room() {
    for late in [Way::Poller(2000, 16), Way::Poller(2000, 250), Way::Task(2000, 30), Way::Task(2000, 250)] {
        for download in [Way::Post, BULK] {
            let got = race(5000, &equals(&[(1, download), (1, late)]));
            assert!(got[1].bytes > 20_000 && got[1].longest_wait_ms < 700, "{late:?} beside {download:?}: {got:?}");
            assert!(got[0].bytes + got[1].bytes > 2_400_000, "{late:?} beside {download:?}: {got:?}");
        }
    }
}

#[test]
fn writers_that_never_come_for_their_turns_hold_a_download_up_only_briefly() {
    for kbit in [500, 5000] {
        let got = race(kbit, &equals(&[(1, Way::Post), (8, Way::Cancelled)]))[0];
        assert!(got.bytes as u64 > kbit * 5000 / 8 * 6 / 10 && got.longest_wait_ms < 700, "{got:?}");
    }
}

/// A sibling's bytes end the trickle, and so take back the credit with which the writer was woken.
#[test]
fn a_writer_has_its_turns_under_a_small_connection_window() {
    for window in (1000..10_000).step_by(500) {
        for ways in [[(1, Way::Handler), (1, BULK)], [(1, BULK), (1, Way::Handler)], [(2, BULK), (1, Way::Post)]] {
            let got = race_under(window, 20 * MS, 1_000_000, &equals(&ways));
            assert!(got.iter().all(|it| it.longest_wait_ms < 400), "{ways:?} under {window}: {got:?}");
        }
    }
}

#[test]
fn messages_that_wait_leave_the_order_of_the_downloads_alone() {
    for (window, kbit, messages) in [(32 << 20, 2000, Way::Messages(1000, 5)), (8000, 10_000, Way::Messages(1000, 16))]
    {
        let got = race_under(window, 20 * MS, kbit, &equals(&[(5, BULK), (1, messages)]));
        let bytes = || got[..5].iter().map(|it| it.bytes);
        assert!(bytes().max().unwrap() <= 2 * bytes().min().unwrap(), "under {window}: {got:?}");
    }
}

#[test]
fn a_lower_priority_moves_although_room_comes_only_once_in_a_long_round_trip() {
    for (window, kbit, way) in [(16 << 10, 2000, BULK), (16 << 10, 2000, Way::Handler), (32 << 20, 300, Way::Handler)] {
        let got = race_under(window, 60 * MS, kbit, &[(way, 0), (way, -1)]);
        assert!(got[1].bytes * 20 > got[0].bytes && got[0].bytes > 3 * got[1].bytes, "{way:?} under {window}: {got:?}");
    }
}

#[test]
fn loops_that_seldom_poll_leave_a_download_most_of_the_path() {
    let got = race_under(32 << 20, MS, 20_000, &equals(&[(1, BULK), (60, Way::Ticks(2000, 250))]))[0];
    assert!(got.bytes > 8_000_000 && got.longest_wait_ms < 100, "{got:?}");
}

#[test]
fn senders_that_seldom_try_all_get_turns() {
    for (count, seldom) in [(20, Way::Ticks(1000, 250)), (1, Way::Timer(65_536, 200))] {
        let got = race_under(32 << 20, 2 * MS, 2000, &equals(&[(2, BULK), (count, seldom)]));
        assert!(got.iter().all(|it| it.longest_wait_ms < 3000), "{seldom:?}: {got:?}");
    }
}

#[test]
fn loops_that_seldom_poll_leave_a_download_most_of_a_small_connection_window() {
    let [alone, beside] = [0, 4]
        .map(|count| race_under(8000, 20 * MS, 10_000, &equals(&[(1, BULK), (count, Way::Ticks(3000, 200))]))[0].bytes);
    assert!(beside * 4 > alone * 3, "the path is idle: {beside} bytes of {alone}");
}

#[test]
fn dozens_of_loops_that_seldom_poll_each_move_within_the_bound() {
    let got = race_under(32 << 20, 2 * MS, 2000, &equals(&[(2, BULK), (60, Way::Ticks(1000, 250))]));
    assert!(got.iter().all(|it| it.longest_wait_ms < 3000), "one waited too long");
}

#[test]
fn many_streams_of_small_posts_share_a_path_that_they_overfill() {
    let got = race(1000, &equals(&[(100, Way::Posts(30, 10))]));
    let bytes = || got.iter().map(|it| it.bytes);
    assert!(bytes().max().unwrap() <= 2 * bytes().min().unwrap(), "they are served unevenly");
}

#[test]
fn many_streams_of_small_posts_all_move_on_a_path_that_they_overfill() {
    let got = race(1000, &equals(&[(100, Way::Posts(30, 10))]));
    assert!(got.iter().all(|it| it.longest_wait_ms < 2000), "{got:?}");
}

#[test]
fn sends_that_are_given_up_again_and_again_leave_a_download_most_of_the_path() {
    for (kbit, download) in [(2000, BULK), (2000, Way::Post), (20_000, BULK)] {
        let got = race(kbit, &equals(&[(1, download), (120, Way::Impatient(4000, 700))]));
        let bytes: usize = got.iter().map(|it| it.bytes).sum();
        assert!(bytes as u64 > kbit * 5000 / 8 / 2 && got[0].longest_wait_ms < 700, "{bytes} in all, {:?}", got[0]);
    }
}

/// It answers each byte with a hundred, from `on_data`, and leaves unread what it cannot answer.
struct Amplifier {
    priority: i8,
}

impl Handler for Amplifier {
    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        let stream = turn.open_stream(Unidirectional).unwrap();
        turn.post(stream, &ZEROS).unwrap();
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        turn.set_priority(stream, self.priority);
        turn.send(stream, &ZEROS[..100 * data.len()]).unwrap_or(0).div_ceil(100)
    }
}

#[test]
fn answers_that_are_sent_as_requests_arrive_do_not_pass_a_sibling_that_waits() {
    for (priority, ratio_max) in [(0, 2), (1, 16)] {
        let mut world = World::pair(|config| config.transport.stream_window = 8 << 20);
        let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        world[CLIENT].endpoint.dial(dial, Box::new(Amplifier { priority })).unwrap();
        world.recording = false;
        limit_rate(&mut world, CLIENT, 8000);
        world.quieten();
        let server = world[SERVER].accepted().pop().unwrap();
        let asked = world.turn(&server, |turn| turn.open_stream(Bidirectional)).unwrap();
        let before = server.read_len(client_stream(0));
        // Each request carries an ACK, so that its answer is the first to see the room.
        for _ in 0..3000 {
            world.turn(&server, move |turn| turn.post(asked, &[0; 20])).unwrap();
            world.run_for(MS);
        }
        let (posted, answers) = (server.read_len(client_stream(0)) - before, server.read_len(asked));
        assert!(posted * ratio_max > answers && answers * 2 > posted, "{posted} posted, and {answers} of answers");
    }
}

#[test]
fn a_long_message_gets_the_last_of_the_connections_credit_beside_datagrams_or_ticks() {
    for has_ticks in [false, true] {
        let (mut world, client, server) = World::connected(|config| {
            (config.transport.receive_limit, config.transport.stream_window) = (Some(64 << 10), 64 << 10);
        });
        let (ticks, first, second) = (world.open(&client), world.open(&client), world.open(&client));
        let send_beside_traffic = |world: &mut World, stream, len| {
            // Only whole messages are taken, so the ticks stay unread too.
            server.log().message_len = len;
            world.write(&client, stream, pattern(len), false);
            for _ in 0..100 {
                world.turn(&client, move |turn| match has_ticks {
                    true => turn.post(ticks, b"t").unwrap(),
                    false => turn.send_datagram(&[0; 40]).unwrap(),
                });
                world.run_for(8 * MS);
            }
            assert_eq!(server.read_len(stream), len);
        };
        send_beside_traffic(&mut world, first, 30_000);
        send_beside_traffic(&mut world, second, 40_000);
    }
}

/// An even share is less than the tick needs.
#[test]
fn a_tick_that_has_fallen_behind_catches_up_beside_many_downloads() {
    for (kbit, downloads) in [(2000, 8), (2000, 40), (10_000, 40)] {
        let got = race(kbit, &equals(&[(1, Way::LatePosts(1000, 16)), (downloads, BULK)]));
        assert!(got[0].bytes > 300_000 && got[1..].iter().all(|it| it.bytes > 5000), "{kbit} kbit/s: {got:?}");
    }
}

#[test]
fn a_writer_that_tries_before_it_waits_has_no_more_than_its_share() {
    for (window, one_way) in [(8000, MS), (8000, 20 * MS), (20_000, MS), (20_000, 20 * MS)] {
        let ways = [equals(&[(3, Way::Task(500, 0)), (1, Way::TryFirst(500))]), vec![(Way::Ticks(5000, 900), 1)]];
        let got = race_under(window, one_way, 10_000, &ways.concat());
        assert!(got[..3].iter().all(|it| got[3].bytes <= 2 * it.bytes), "{got:?}");
    }
}

#[test]
fn writers_that_always_come_a_frame_late_keep_their_turns_beside_those_that_never_come() {
    let ways = equals(&[(3, Way::Task(65_536, 16)), (2, BULK), (10, Way::Impatient(4000, 300))]);
    let got = race_under(8000, 20 * MS, 10_000, &ways);
    assert!(got[..3].iter().all(|it| it.bytes * 2 > got[3].bytes && it.longest_wait_ms < 1500), "{got:?}");
}

#[test]
fn a_poller_of_higher_priority_has_more_than_each_stream_of_messages_that_fill_the_path() {
    let lower = equals(&[(1, BULK), (30, Way::Messages(1000, 100))]);
    let got = race(1000, &[vec![(Way::Ticks(65_536, 100), 1)], lower].concat());
    assert!(got[1..].iter().all(|it| got[0].bytes > it.bytes), "it is outranked: {got:?}");
}

#[test]
fn small_posts_that_are_behind_leave_a_modest_tick_its_share() {
    let got = race(2000, &equals(&[(4, Way::Posts(1000, 16)), (1, Way::Posts(2000, 100)), (4, BULK)]));
    // At no time are more than two of its posts on their way.
    assert!(got[4].behind_max <= 4000, "{got:?}");
}

#[test]
fn posts_that_cannot_catch_up_take_only_from_downloads_and_at_most_half() {
    for modest in [Way::Posts(2000, 100), Way::Writes(2000, 100), Way::Publishes(2000, 100)] {
        // An even share is about 113,000 bytes.
        let got = race(2000, &equals(&[(1, modest), (1, Way::Pieces(1000)), (8, BULK)]));
        assert!(got[0].bytes > 95_000 && got[2..].iter().all(|it| it.bytes > 56_000), "{modest:?}: {got:?}");
        assert!(got[1].bytes < 130_000 + (256 << 10), "it was helped without end: {:?}", got[1]);
    }
}

#[test]
fn a_tick_that_has_fallen_behind_catches_up_beside_downloads_in_small_pieces() {
    let got = race(2000, &equals(&[(1, Way::LatePosts(1000, 16)), (8, Way::Task(1000, 0))]));
    assert!(got[0].bytes > 300_000, "it stays behind: {:?}", got[0]);
}

#[test]
fn messages_that_fill_the_path_do_not_keep_a_dip_from_ending() {
    let got = race(
        1000,
        &[vec![(Way::Ticks(65_536, 100), 1)], equals(&[(1, BULK), (30, Way::Messages(1000, 100))])].concat(),
    );
    assert!(got[1].longest_wait_ms < 1000, "{:?}", got[1]);
    let got = race_under(32 << 20, 2 * MS, 1000, &equals(&[(1, Way::Post), (1, BULK), (10, Way::Requests(1000))]));
    assert!(got[..2].iter().all(|it| it.longest_wait_ms < 1000), "{:?}", &got[..2]);
}

#[test]
fn a_writer_whose_room_messages_take_each_time_that_it_is_woken_still_moves() {
    let got =
        race_under(8000, 10 * MS, 10_000, &equals(&[(1, Way::Posts(200, 16)), (1, BULK), (10, Way::Requests(1000))]));
    assert!(got[1].longest_wait_ms < 1000, "{:?}", got[1]);
}

#[test]
fn one_stream_of_another_priority_does_not_starve_many_streams_of_small_posts() {
    let ways = [vec![(Way::Posts(200, 16), 1)], equals(&[(100, Way::Posts(30, 10))])].concat();
    let got = race_under(32 << 20, 2 * MS, 1000, &ways);
    assert!(got.iter().all(|it| it.longest_wait_ms < 2000), "{got:?}");
}

/// The loop offers 18 KB a second, of the path's 125.
fn beside_a_seldom_poller(priority: i8, siblings: (usize, Way)) -> Vec<Got> {
    let ways = [vec![(Way::Ticks(16_000, 900), priority)], equals(&[siblings])].concat();
    race_for(20, 32 << 20, 20 * MS, 1000, &ways)
}

fn expect_a_full_path_beside_a_poller(priority: i8) {
    let bytes: usize = beside_a_seldom_poller(priority, (1, BULK)).iter().map(|it| it.bytes).sum();
    assert!(bytes > 2_500_000 * 7 / 10, "the path is idle: {bytes} bytes");
}

fn expect_ticks_to_last_beside_a_poller(priority: i8) {
    let got = beside_a_seldom_poller(priority, (2, Way::Posts(1000, 20)));
    assert!(got.iter().all(|it| !it.is_reset), "a tick was reset: {got:?}");
}

#[test]
fn a_poller_of_equal_priority_leaves_a_narrow_path_to_downloads_and_ticks() {
    expect_a_full_path_beside_a_poller(0);
    expect_ticks_to_last_beside_a_poller(0);
}

#[test]
fn a_poller_of_higher_priority_leaves_a_narrow_path_to_a_download() {
    expect_a_full_path_beside_a_poller(1);
}

#[test]
fn a_poller_of_higher_priority_leaves_a_narrow_path_to_ticks_that_fit() {
    expect_ticks_to_last_beside_a_poller(1);
}

/// It offers 1,625,000 bytes in all.
fn expect_a_stalled_tick_to_catch_up(siblings: Way) {
    let got = race_for(25, 32 << 20, 20 * MS, 2000, &equals(&[(1, Way::Stalled(1000, 16)), (8, siblings)]))[0];
    assert!(!got.is_reset, "the tick was reset: {got:?}");
    assert!(got.bytes > 1_600_000, "it stays behind: {got:?}");
}

#[test]
fn a_tick_that_is_a_second_late_catches_up_beside_sends_of_8_kib_or_more() {
    expect_a_stalled_tick_to_catch_up(Way::Writes(8192, 10));
    expect_a_stalled_tick_to_catch_up(Way::Writes(30_000, 10));
}

#[test]
fn a_tick_that_is_a_second_late_catches_up_beside_sends_of_4_kib() {
    expect_a_stalled_tick_to_catch_up(Way::Writes(4096, 10));
}

#[test]
fn a_tick_that_is_a_second_late_catches_up_beside_large_posts_that_pile_up() {
    expect_a_stalled_tick_to_catch_up(Way::Posts(30_000, 1100));
}
