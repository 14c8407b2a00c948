//! Unreliable datagrams that carry a game's state, through bursts and outages.

use crate::harness::*;
use moorline_core::{DatagramError, DatagramOptions};

/// Sends the time, in 1,000 bytes, 30 times a second.
fn play(world: &mut World, sender: &App, options: DatagramOptions, span: Micros) {
    for _ in 0..span / (33 * MS) {
        world.turn(sender, move |turn| {
            let state = [&turn.now().0.to_be_bytes()[..], &[0; 992]].concat();
            turn.send_datagram_with(state.into(), options).unwrap();
        });
        world.run_for(33 * MS);
    }
}

/// How old each datagram was, of those that were made during an outage of 8 s and arrived after it.
fn ages_after_an_outage(options: DatagramOptions) -> Vec<Micros> {
    let (mut world, client, server) = World::connected(|_| {});
    play(&mut world, &server, options, SECOND);
    world.lose(|_| true);
    play(&mut world, &server, options, 8 * SECOND);
    client.log().datagrams.clear();
    world.heal();
    let healed = world.now;
    play(&mut world, &server, options, 5 * SECOND);
    let made: Vec<_> =
        client.log().datagrams.iter().map(|data| u64::from_be_bytes(data[..8].try_into().unwrap())).collect();
    assert!(made.iter().any(|&made| made > healed.0 + 4 * SECOND), "the game did not go on");
    made.into_iter().filter(|&made| made < healed.0).map(|made| healed.0 - made).collect()
}

#[test]
fn after_an_outage_nothing_arrives_that_has_outlived_its_lifetime() {
    let ages = ages_after_an_outage(DatagramOptions::default());
    assert!(ages.iter().all(|&age| age <= SECOND + 4 * RTT), "{ages:?}");
    let ages = ages_after_an_outage(DatagramOptions::default().expires_after(std::time::Duration::from_millis(100)));
    assert!(ages.iter().all(|&age| age <= 100 * MS), "{ages:?}");
}

#[test]
fn after_an_outage_the_state_that_replaced_all_others_comes_first() {
    let ages = ages_after_an_outage(DatagramOptions::default().replaces(0));
    assert!(ages.len() <= 1 && ages.iter().all(|&age| age <= 33 * MS), "{ages:?}");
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
