//! Orders of last calls after which two ends could each wait for the other.

use super::*;

/// The server's end of a connection to an [`Echo`], and what that has read.
fn with_echo(world: &mut World) -> (App, Arc<Mutex<Reading>>) {
    let echoed = Arc::<Mutex<Reading>>::default();
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    world[CLIENT].endpoint.dial(dial, Box::new(Echo(echoed.clone()))).unwrap();
    world.quieten();
    (world[SERVER].accepted().pop().unwrap(), echoed)
}

#[test]
fn a_finish_just_behind_a_dropped_reader_is_delivered_to_an_echo_that_has_run_out_of_credit() {
    let mut world = World::pair(|_| {});
    let (sender, _) = with_echo(&mut world);
    sender.log().paused = true;
    let stream = shared_stream(&mut world, &sender);
    sender.connection.post(stream, pattern(200_000).into()).unwrap();
    world.run_for(SECOND);
    world.turn(&sender, move |turn| (turn.drop_reader(stream), turn.finish(stream).unwrap()));
    world.expect(SECOND, |_| sender.send_end(stream) == Some(Ok(())));
}

#[test]
fn a_discard_during_a_close_goes_on_crediting_the_echo_that_the_close_delivers_to() {
    let mut world = World::pair(|_| {});
    let (sender, _) = with_echo(&mut world);
    let stream = shared_stream(&mut world, &sender);
    post_rest(&sender, stream, 1_000_000);
    sender.connection.close(0, "").unwrap();
    world.run_for(3 * RTT);
    world.turn(&sender, move |turn| turn.discard(stream));
    world.expect(5 * SECOND, |_| sender.error() == closed(true));
}

#[test]
fn a_quiet_peer_hears_of_a_dropped_reader_once_the_other_half_has_lain_unread_for_2_s() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = shared_stream(&mut world, &client);
    server.log().paused = true;
    post_rest(&client, stream, 200_000);
    world.turn(&client, move |turn| turn.drop_reader(stream));
    world.run_for(2 * SECOND);
    assert!(!world.frames().any(is_stop));
    world.expect(SECOND, |_| server.send_end(stream) == Some(Err(SendError::Stopped(0))));
    world.resume(&server, stream);
    world.expect_whole(SECOND, &server, stream, 200_000);
}

#[test]
fn so_it_does_from_a_phone_whose_every_frame_is_long() {
    for frame in [300 * MS, 600 * MS, 1500 * MS] {
        let (mut world, client, server) = World::connected(|_| {});
        let stream = shared_stream(&mut world, &client);
        server.log().paused = true;
        post_rest(&client, stream, 200_000);
        world.turn(&client, move |turn| turn.drop_reader(stream));
        for _ in 0..20 {
            world[CLIENT].paused = true;
            world.run_for(frame);
            world[CLIENT].paused = false;
            world.run_for(MS);
        }
        assert_eq!(server.send_end(stream), Some(Err(SendError::Stopped(0))), "frames of {frame} µs");
    }
}

#[test]
fn neither_an_outage_nor_a_pause_is_taken_for_an_echo_that_does_not_read() {
    for (fault, after_ms) in (0..4).flat_map(|fault| (0..20).map(move |step| (fault, 5 * step))) {
        let mut world = World::pair(|_| {});
        let (sender, _) = with_echo(&mut world);
        sender.log().paused = true;
        let stream = shared_stream(&mut world, &sender);
        post_rest(&sender, stream, 500_000);
        world.run_for(SECOND);
        sender.connection.run(move |turn| turn.drop_reader(stream)).unwrap();
        _ = (after_ms > 0).then(|| world.run_for(after_ms * MS));
        let (host, pauses) = ([CLIENT, SERVER][fault % 2], fault >= 2);
        let address = world[host].address;
        world.lose(move |datagram| datagram.from == address && !pauses);
        world[host].paused = pauses;
        world.run_for(5 * SECOND);
        world.heal();
        world[host].paused = false;
        world.expect(10 * SECOND, |_| sender.send_end(stream).is_some());
        assert_eq!(sender.send_end(stream), Some(Ok(())), "fault {fault} after {after_ms} ms");
    }
}

#[test]
fn a_close_delivers_to_a_peer_that_first_awaits_the_outcome_of_a_stream_whose_other_half_has_no_fin() {
    for stops_lost in [0, 3] {
        let (mut world, client, server) = World::connected(|_| {});
        let (stream, download) = (shared_stream(&mut world, &client), world.open(&server));
        server.connection.post(stream, pattern(20_000).into()).unwrap();
        server.connection.run(move |turn| turn.set_priority(download, -1)).unwrap();
        server.connection.post(download, pattern(1_000_000).into()).and(server.connection.close(0, "")).unwrap();
        client.log().paused = true;
        client.connection.finish(stream).unwrap();
        world.run_for(10 * RTT);
        world.resume(&client, stream);
        client.log().paused = true;
        assert_eq!(client.read_len(stream), 20_000);
        world.treat(stops_lost, Fate::Lose, |datagram| datagram.has(is_stop));
        world.expect(SECOND, |_| client.send_end(stream) == Some(Err(SendError::Stopped(0))));
        world.resume(&client, download);
        world.expect(5 * SECOND, |_| server.error() == closed(true));
    }
}

/// As the handles do with a slow task, it keeps the credit for small reads until that is awaited.
struct Sipper(Option<StreamId>);

impl Handler for Sipper {
    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        turn.defer_credit(*self.0.insert(stream));
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    /// It reads in every other half of a second.
    fn on_credit_awaited(&mut self, turn: &mut Turn<'_>) {
        if let Some(stream) = self.0.filter(|_| turn.now().0 % SECOND < SECOND / 2) {
            turn.return_credit(stream, 100);
        }
    }
}

#[test]
fn a_quiet_peer_that_reads_slowly_on_another_thread_is_not_taken_for_one_that_does_not_read() {
    let mut world = World::pair(|_| {});
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    world[CLIENT].endpoint.dial(dial, Box::new(Sipper(None))).unwrap();
    world.quieten();
    let sender = world[SERVER].accepted().pop().unwrap();
    let stream = shared_stream(&mut world, &sender);
    post_rest(&sender, stream, 200_000);
    world.turn(&sender, move |turn| turn.drop_reader(stream));
    world.run_for(20 * SECOND);
    assert!(!world.frames().any(is_stop));
}

/// At the word "quit" it answers at length, has another stream discarded through its queue, and closes.
struct Quitter(StreamId);

impl Handler for Quitter {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if data == b"quit" {
            let other = self.0;
            turn.handle().run(move |turn| turn.discard(other)).unwrap();
            turn.handle().post(stream, pattern(200_000).into()).unwrap();
            turn.close(0, "");
        }
        data.len()
    }
}

#[test]
fn a_discard_that_was_queued_ahead_of_a_turns_close_goes_on_crediting_behind_what_that_has_thrown_away() {
    let (mut world, bulk) = (World::pair(|_| {}), StreamId(5));
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    world[CLIENT].endpoint.dial(dial, Box::new(Quitter(bulk))).unwrap();
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    let [first, second] = [(); 2].map(|()| shared_stream(&mut world, &server));
    assert_eq!(second, bulk);
    // The close waits for this reader, and the rest of the word's packet meets it.
    server.log().paused = true;
    world.turn(&server, move |turn| turn.post(first, b"quit").and(turn.post(bulk, b"more"))).unwrap();
    post_rest(&server, bulk, 1_000_000);
    world.expect(SECOND, |_| server.send_end(bulk).is_some());
    assert_eq!(server.send_end(bulk), Some(Ok(())));
}
