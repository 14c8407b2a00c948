//! Unreliable datagrams that carry a game's state, through bursts and outages.

use crate::harness::*;
use moorline_core::{DatagramError, DatagramOptions};

const FRAME: Micros = 33 * MS;

/// Sends the time, in 400 bytes, in every frame. Returns how old each that arrived was at the end of its frame.
fn play(world: &mut World, (sender, reader): (&App, &App), options: DatagramOptions, span: Micros) -> Vec<Micros> {
    let mut ages = Vec::new();
    for _ in 0..span / FRAME {
        world.turn(sender, move |turn| {
            let state = [&turn.now().0.to_be_bytes()[..], &[0; 392]].concat();
            turn.send_datagram_with(state.into(), options).unwrap();
        });
        world.run_for(FRAME);
        let age = |data: Vec<u8>| world.now.0 - u64::from_be_bytes(data[..8].try_into().unwrap());
        ages.extend(reader.log().datagrams.drain(..).map(age));
    }
    ages
}

fn oldest_after_an_outage(options: DatagramOptions) -> Micros {
    let (mut world, client, server) = World::connected(|_| {});
    play(&mut world, (&server, &client), options, SECOND);
    world.lose(|_| true);
    play(&mut world, (&server, &client), options, 8 * SECOND);
    world.heal();
    let ages = play(&mut world, (&server, &client), options, 10 * SECOND);
    assert_eq!(ages.last(), Some(&FRAME), "the game did not go on");
    ages.into_iter().max().unwrap()
}

#[test]
fn after_an_outage_nothing_arrives_that_has_outlived_its_lifetime() {
    let oldest = oldest_after_an_outage(DatagramOptions::default());
    assert!(oldest <= SECOND + 5 * RTT + FRAME, "{oldest}");
    let oldest =
        oldest_after_an_outage(DatagramOptions::default().expires_after(std::time::Duration::from_millis(100)));
    assert!(oldest <= 100 * MS + RTT + FRAME, "{oldest}");
}

#[test]
fn after_an_outage_the_state_that_replaced_all_others_comes_first() {
    let oldest = oldest_after_an_outage(DatagramOptions::default().replaces(0));
    assert!(oldest <= 2 * FRAME, "{oldest}");
}

#[test]
fn a_burst_passes_on_a_long_path_even_if_the_close_follows() {
    let mut world = World::pair(|_| {});
    world.one_way = 300 * MS;
    let (client, server) = world.connect();
    world.turn(&client, |turn| {
        (0..200).for_each(|_| turn.send_datagram(&[0; 1000]).unwrap());
        turn.close(0, "");
    });
    world.expect(10 * SECOND, |_| server.error().is_some());
    assert_eq!(server.log().datagrams.len(), 200);
}

#[test]
fn each_datagram_that_was_taken_is_sent_or_counted() {
    let (mut world, client, server) = World::connected(|_| {});
    let mut taken = 0;
    for round in 0..20 {
        taken += world.turn(&client, move |turn| {
            let options = if round % 4 == 0 { DatagramOptions::default().replaces(1) } else { Default::default() };
            let outcomes = (0..1500).map(|_| turn.send_datagram_with(vec![0; 1000].into(), options));
            outcomes.inspect(|outcome| assert!(matches!(outcome, Ok(()) | Err(DatagramError::Full)))).flatten().count()
        });
        (0..400).for_each(|_| client.connection.send_datagram(vec![0; 1000].into()).unwrap());
        client.connection.send_datagram(vec![0; 2000].into()).unwrap();
        taken += 401;
        world.run_for(5 * MS);
    }
    world.turn(&client, |turn| turn.abort(0, ""));
    world.run_for(SECOND);
    use Metric::*;
    let dropped = [UnreliableReplaced, UnreliableQueueFull, UnreliableBacklog, UnreliableClosed]
        .map(|metric| world[CLIENT].endpoint.total(metric));
    assert!(dropped.iter().all(|&count| count > 0), "{dropped:?}");
    let dropped = dropped.iter().sum::<u64>() + world[CLIENT].endpoint.total(UnreliableTooLarge);
    assert_eq!(server.log().datagrams.len() + dropped as usize, taken);
}

#[test]
fn an_end_that_is_sent_full_size_datagrams_can_soon_send_them_back() {
    let (mut world, client, server) = World::connected(|_| {});
    let upload = world.upload(&client, 20_000);
    world.expect_whole(SECOND, &server, upload, 20_000);
    world.quieten();
    let size_max = |world: &mut World, app| world.turn(app, |turn| turn.datagram_size_max()).unwrap();
    let full = size_max(&mut world, &client);
    assert!(size_max(&mut world, &server) < full);

    world.turn(&client, move |turn| turn.send_datagram(&vec![0; full])).unwrap();
    world.quieten();
    assert_eq!(size_max(&mut world, &server), full);
}
