//! The promises for seeded sessions, through loss, reordering, key updates, moves and changes of address.

use crate::scene::*;
use moorline_core::{Handler, Service, Turn};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub fn churn(setup: &mut EndpointSetup) {
    with_layer(setup);
    setup.config.shuffle_per_s = 20;
    setup.config.rotate_reset_key_every = Duration::from_secs(1);
    setup.config.transport.update_keys_every_packets = 1000;
}

pub fn spoil_link(world: &mut World, seed: u64) {
    let mut rng = StdRng::seed_from_u64(!seed);
    world.recording = false;
    world.set_link(move |_| match rng.random_range(0..20) {
        0 => Fate::Lose,
        1 => Fate::Delay(rng.random_range(0..3 * RTT)),
        _ => Fate::Pass,
    });
}

fn play(seed: u64, is_hasty: bool) {
    let (mut world, rng) = (world_with(churn), &mut StdRng::seed_from_u64(seed));
    spoil_link(&mut world, seed);
    let browser = dial(&mut world, URL);
    world.expect(10 * SECOND, |world| !world[SERVER].accepted().is_empty());
    let (ends, mut streams) = ([browser, world[SERVER].accepted()[0].clone()], Vec::new());
    let mut changes = 0;
    for _ in 0..60 {
        let from = if ends[0].log().established { rng.random_range(0..2) } else { 1 };
        let (direction, len) =
            ([Bidirectional, Unidirectional][rng.random_range(0..2)], (1 << rng.random_range(0..17)) - 1);
        let stream = world.turn(&ends[from], move |turn| turn.open_stream(direction)).unwrap();
        let reset = rng.random_ratio(1, 5).then(|| u64::from(rng.random::<u32>()));
        world.write(&ends[from], stream, pattern(len), reset.is_none());
        world.run_for(rng.random_range(0..2) * rng.random_range(0..RTT));
        reset.into_iter().for_each(|code| ends[from].connection.reset(stream, code).unwrap());
        streams.push((from, stream, len, reset));
        match rng.random_range(0..30) {
            0 if ends[0].log().confirmed && ends[1].log().paths.len() == changes => {
                world.rebind_client();
                changes += 1;
            }
            1..4 => world.turn(&ends[from], |turn| turn.update_keys()),
            0 | 4..15 if is_hasty && ends[0].log().confirmed => _ = world.rebind_client(),
            _ => {}
        }
    }
    for &(from, stream, len, reset) in &streams {
        let (writer, reader) = (&ends[from], &ends[1 - from]);
        let has_ended =
            world.run_until(30 * SECOND, |_| reader.read_end(stream).is_some() && writer.send_end(stream).is_some());
        assert!(has_ended, "seed {seed}, stream {stream} of {len} bytes has stalled: {:?}", reader.error());
        let Reading { data, end } = reader.read(stream);
        assert!(if reset.is_some() { pattern(len).starts_with(&data) } else { data == pattern(len) }, "seed {seed}");
        assert_eq!(end, Some(reset.map(ReadError::Reset).map_or(Ok(()), Err)), "seed {seed}");
        assert_eq!(writer.send_end(stream), Some(reset.map(SendError::Reset).map_or(Ok(()), Err)), "seed {seed}");
    }
    assert_eq!(ends.iter().map(|end| end.log().opened.len()).sum::<usize>(), streams.len(), "seed {seed}");
    let closer = rng.random_range(0..2);
    ends[closer].connection.close(seed, "over").unwrap();
    world.expect(30 * SECOND, |world| [SERVER, CLIENT].iter().all(|&host| world[host].endpoint.connections() == 0));
    assert_eq!(ends[1 - closer].error(), peer_closed(seed, "over"));
}

#[test]
fn every_stream_arrives_whole_or_fails_at_both_ends() {
    (0..200).for_each(|seed| play(seed, false));
}

#[test]
fn so_it_does_however_soon_one_change_of_address_follows_another() {
    (0..200).for_each(|seed| play(seed, true));
}

#[test]
fn a_restarted_server_resets_the_session() {
    let (mut world, browser, _) = connected();
    world.restart_server(with_layer);
    world.upload(&browser, 100);
    world.expect(SECOND, |_| browser.error() == Some(ConnectionError::Reset));
}

/// Reads nothing, and answers a datagram with what is unread on the page's first stream.
struct Peeker;

impl Service for Peeker {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Self)
    }
}

impl Handler for Peeker {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, _: &[u8], _: bool) -> usize {
        0
    }

    fn on_datagram(&mut self, turn: &mut Turn<'_>, _: &[u8]) {
        let unread = turn.unread(StreamId(4)).0.to_vec();
        turn.post(StreamId(4), &unread).unwrap();
    }
}

/// Chromium sends the prefix apart from the page's bytes.
#[test]
fn a_prefix_that_fills_a_gap_is_never_among_the_unread_bytes() {
    let mut world = world_with(|setup| {
        with_layer(setup);
        setup.server.as_mut().unwrap().1 = Arc::new(Peeker);
    });
    let raw = add_raw(&mut world, SERVER, |_| {});
    open_raw(&mut world, raw);
    send(&mut world, raw, 4, 3, b"the page's own bytes", false);
    let prefix = Frame::Stream { stream: StreamId(4), offset: 0, data: b"\x40\x41\0", fin: false };
    world[raw].send(&[prefix, Frame::Datagram(&[0, 1])]);
    world.quieten();
    assert_eq!(received(&world[raw], 4), b"the page's own bytes");
}
