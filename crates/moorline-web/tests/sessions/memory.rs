//! What a session takes beside a native connection.

use crate::scene::*;

/// What a server frees for each of its connections, a second after they have opened seven streams.
fn bytes_each(dial: impl Fn(&mut World, i64) -> App) -> i64 {
    const CONNECTIONS: i64 = 50;
    let mut world = world_with(with_layer);
    let phones = Vec::from_iter((0..CONNECTIONS).map(|number| dial(&mut world, number)));
    world.expect(SECOND, |_| phones.iter().all(|phone| phone.log().established));
    for phone in &phones {
        let open = |turn: &mut moorline_core::Turn<'_>| {
            for _ in 0..7 {
                let stream = turn.open_stream(moorline_core::Direction::Bidirectional).unwrap();
                turn.post(stream, b"E").unwrap();
            }
        };
        phone.connection.run(open).unwrap();
    }
    world.run_for(SECOND);
    -allocation_counter::measure(|| world.kill(SERVER)).bytes_current / CONNECTIONS
}

#[test]
fn a_session_takes_under_a_tenth_of_a_phones_4_kb_more_and_its_request_if_that_is_its_own() {
    let native = bytes_each(|world, _| world.dial());
    let alike = bytes_each(|world, _| dial(world, URL));
    let with_tokens = bytes_each(|world, number| dial(world, &format!("{URL}?token={number:032}")));
    println!("{native} bytes for a native connection, {alike} for a session, and {with_tokens} with a token");
    assert!(native > 1500 && alike - native < 400 && with_tokens - alike < 250);
}
