//! What a close owes a group's members, and what a group owes a relay whose connection has ended.

use crate::harness::*;
use crate::room::*;
use moorline_core::{Dial, Full, Handler, Member, Turn};

const DELIVERED: Option<ConnectionError> = Some(ConnectionError::Closed { delivered: true });
const UNDELIVERED: Option<ConnectionError> = Some(ConnectionError::Closed { delivered: false });

fn cases() -> impl Iterator<Item = (usize, usize)> {
    SIZES.into_iter().flat_map(|size| [10, 200_000].map(|len| (size, len)))
}

#[test]
fn a_close_delivers_what_was_published_before_it_to_a_member_that_has_not_left() {
    for (size, len) in cases() {
        let (mut world, group, phones) = room(size, |_| {});
        world.turn(&phones[0].server, move |turn| {
            group.publish(&pattern(len)).unwrap();
            turn.close(0, "");
            group.publish(b"too late").unwrap();
        });
        world.run_for(SECOND);
        assert_eq!((phones[0].read_len(), phones[0].server.error()), (len, DELIVERED), "in a group of {size}");
    }
}

#[test]
fn an_abort_does_not_confirm_what_a_member_had_yet_to_fetch() {
    for (size, len) in cases() {
        let (mut world, group, phones) = room(size, |_| {});
        world.turn(&phones[0].server, move |turn| {
            group.publish(&pattern(len)).unwrap();
            turn.abort(0, "");
        });
        world.run_for(SECOND);
        assert_eq!((phones[0].read_len(), phones[0].server.error()), (0, UNDELIVERED), "in a group of {size}");
    }
}

#[test]
fn a_close_waits_for_a_finished_member_whose_turn_is_queued_behind_it() {
    for (size, len) in cases() {
        let (mut world, group, mut phones) = room(size, |_| {});
        let member = phones[0].member.take().unwrap();
        world.turn(&phones[0].server, move |turn| {
            group.publish(&pattern(len)).unwrap();
            member.finish();
            turn.close(0, "");
        });
        world.expect_whole(SECOND, &phones[0].client, phones[0].stream, len);
        world.quieten();
        assert_eq!(phones[0].server.error(), DELIVERED);
    }
}

#[test]
fn a_member_that_is_dropped_or_reset_after_the_close_still_gets_whole_messages() {
    let ways: [fn(&mut Phone); 3] = [
        |phone| drop(phone.member.take()),
        |phone| phone.member.take().unwrap().reset(9),
        |phone| phone.server.connection.reset(phone.stream, 9).unwrap(),
    ];
    for (size, give_up) in SIZES.into_iter().flat_map(|size| ways.map(|way| (size, way))) {
        for has_close_begun in [false, true] {
            let (mut world, group, mut phones) = room(size, |_| {});
            group.publish(&pattern(200_000)).unwrap();
            world.run_for(RTT);
            phones[0].server.connection.close(0, "").unwrap();
            if has_close_begun {
                world.run_for(0);
            }
            give_up(&mut phones[0]);
            world.run_for(SECOND);
            assert_eq!((phones[0].read_len(), phones[0].server.error()), (200_000, DELIVERED));
        }
    }
}

#[test]
fn a_close_does_not_confirm_the_last_messages_of_a_member_that_was_stopped_before_it_fetched_them() {
    for size in SIZES {
        let (mut world, group, mut phones) = room(size, |_| {});
        let (member, Phone { client, server, stream, .. }) = (phones[0].member.take().unwrap(), &phones[0]);
        group.publish(b"first").unwrap();
        world.quieten();
        client.connection.stop(*stream, 5).unwrap();
        world.run_for(RTT / 2);
        world.turn(server, move |turn| {
            group.publish(b"last").unwrap();
            member.finish();
            turn.close(0, "");
        });
        world.run_for(SECOND);
        assert_eq!(server.error(), UNDELIVERED, "in a group of {size}");
    }
}

/// Publishes what its peer sends, as the manual says.
struct Relay(Option<Member>);

impl Handler for Relay {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        match self.0.get_or_insert_with(|| turn.join(stream, &turn.group(7)).unwrap()).publish(data) {
            Ok(()) => data.len(),
            Err(Full) => 0,
        }
    }
}

#[test]
fn a_full_group_takes_what_a_relay_had_left_unread_when_its_connection_ends() {
    let mut world = World::pair(|config| config.transport.backlog_max = 4 << 20);
    world.recording = false;
    // The relay and the group are at the client, where a test can choose the handler.
    let (group, (client, server)) = (world[CLIENT].endpoint.group(7), world.connect());
    let listener = Phone::join(&mut world, (server, client), &group);
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    world[CLIENT].endpoint.dial(dial, Box::new(Relay(None))).unwrap();
    world.quieten();
    let speaker = world[SERVER].accepted().pop().unwrap();
    let stream = world.turn(&speaker, |turn| turn.open_stream(Bidirectional)).unwrap();

    listener.client.log().paused = true;
    let len = 17 << 20;
    group.publish(&vec![0; len]).unwrap();
    world.write(&speaker, stream, &b"goodbye"[..], true);
    world.expect(SECOND, |_| speaker.send_end(stream) == Some(Ok(())));
    speaker.connection.abort(0, "").unwrap();
    world.run_for(RTT);
    assert_eq!(group.publish(b"anybody else"), Err(Full));

    world.resume(&listener.client, listener.stream);
    world.expect(10 * SECOND, |_| listener.read_len() == len + 7);
    assert!(listener.client.read(listener.stream).data.ends_with(b"goodbye"));
}

#[test]
fn messages_that_wait_long_for_room_are_not_evicted_as_half_messages() {
    let mut world = World::pair(|config| {
        (config.memory_budget, config.transport.backlog_max) = (100 << 20, 4 << 20);
        config.transport.stream_window_max = config.transport.stream_window;
    });
    let (group, (client, server)) = (world[CLIENT].endpoint.group(7), world.connect());
    let listener = Phone::join(&mut world, (server, client), &group);
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    world[CLIENT].endpoint.dial(dial, Box::new(Relay(None))).unwrap();
    world.quieten();
    let speaker = world[SERVER].accepted().pop().unwrap();
    let stream = world.turn(&speaker, |turn| turn.open_stream(Bidirectional)).unwrap();

    // The listener's path carries nothing for most of the 9 s that it has.
    let relay_host = world[CLIENT].address;
    world.lose(move |datagram| datagram.from == relay_host && datagram.has(is_data));
    group.publish(&[0; 100_000]).unwrap();
    let _charge = world.turn(&listener.server, |turn| turn.charge(80 << 20));
    world.write(&speaker, stream, pattern(25_000), false);
    world.run_for(7 * SECOND);
    world.heal();
    world.expect(5 * SECOND, |_| listener.read_len() == 125_000);
    assert_eq!(speaker.send_end(stream), None);
}

#[test]
fn a_queued_close_lets_members_hear_on_until_its_turn_unless_it_is_asked_to_cut_them_off() {
    for cuts_off in [false, true] {
        let (mut world, group, phones) = room(1, |_| {});
        let Phone { client, server, stream, .. } = &phones[0];
        group.publish(b"first").unwrap();
        match cuts_off {
            true => server.connection.close_with_members(0, "").unwrap(),
            false => server.connection.close(0, "").unwrap(),
        }
        group.publish(b", second").unwrap();
        world.quieten();
        assert_eq!(client.read(*stream).data, if cuts_off { &b"first"[..] } else { b"first, second" });
    }
}

#[test]
fn a_close_that_a_turn_queues_follows_what_that_turn_publishes() {
    let (mut world, group, phones) = room(1, |_| {});
    let Phone { client, server, stream, .. } = &phones[0];
    world.turn(server, move |turn| {
        turn.handle().close(0, "").unwrap();
        group.publish(b"result").unwrap();
    });
    world.quieten();
    assert_eq!(client.read(*stream).data, b"result");
}
