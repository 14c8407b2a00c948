//! A member leaves its group between the peer's stop and its stream's outcome.

use crate::harness::*;
use moorline_core::{Dial, Handler, Member, Turn};
use std::sync::{Arc, Mutex};

/// It answers the peer's bytes with a last message, and leaves at the peer's FIN.
struct Leaver(Option<Member>, Arc<Mutex<Option<ConnectionError>>>, fn(&mut Turn<'_>, Member));

impl Handler for Leaver {
    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        let (stream, group) = (turn.open_stream(Unidirectional).unwrap(), turn.group(1));
        self.0 = turn.join(stream, &group).ok();
        group.publish(b"first").unwrap();
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        match self.0.take_if(|_| fin) {
            Some(member) => self.2(turn, member),
            None => turn.group(1).publish(b"last").unwrap(),
        }
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        *self.1.lock().unwrap() = Some(error.clone());
    }
}

fn expect_unconfirmed(leave: fn(&mut Turn<'_>, Member)) {
    let (mut world, leaver) = (World::pair(|_| {}), Leaver(None, Arc::default(), leave));
    let (raw, end) = (world.add_raw_server(|_| {}), leaver.1.clone());
    let dial = Dial::new(world.client_tls(), world[raw].address, NAME);
    let connection = world[CLIENT].endpoint.dial(dial, Box::new(leaver)).unwrap();
    world.quieten();
    let stream = StreamId::new(Side::Server, Unidirectional, 0);
    let stop = Frame::StopSending { stream: client_stream(0), code: 1 };
    world[raw].send(&[stop, Frame::Stream { stream, offset: 0, data: b"bye", fin: false }]);
    world.run_for(MS);
    world[raw].send(&[Frame::Stream { stream, offset: 3, data: b"", fin: true }]);
    world.quieten();
    connection.run(|turn| turn.close(0, "")).unwrap();
    world.quieten();
    assert_eq!(world[raw].stream_len(client_stream(0)), 5);
    assert_eq!(*end.lock().unwrap(), Some(ConnectionError::Closed { delivered: false }), "it was confirmed");
}

#[test]
fn a_close_does_not_confirm_the_last_messages_of_a_member_that_was_just_stopped() {
    expect_unconfirmed(|turn, member| turn.leave(member));
}

#[test]
fn a_close_reports_a_stopped_member_that_is_finished_by_its_handle() {
    expect_unconfirmed(|_, member| member.finish());
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Stopped,
    Reset,
}

/// Ends a stream that owes nothing, and waits until it has gone. Returns whether a close after `late` claims delivery.
fn is_confirmed(ending: Ending, joins: bool, late: fn(&mut World, &App, StreamId, &mut Option<Member>)) -> bool {
    let (mut world, client, server) = World::connected(|_| {});
    // Another stream's stop does not count against this one.
    let [other, stream] = [(); 2].map(|()| world.open(&server));
    [other, stream].into_iter().for_each(|stream| world.write(&server, stream, pattern(5), false));
    let mut member = joins.then(|| world.turn(&server, move |turn| turn.join(stream, &turn.group(1))).unwrap());
    world.quieten();
    client.connection.stop(other, 1).unwrap();
    match ending {
        Ending::Stopped => client.connection.stop(stream, 1).unwrap(),
        Ending::Reset => server.connection.reset(stream, 1).unwrap(),
    }
    world.quieten();
    assert_eq!(world.stats(&server).open_streams, 0);
    late(&mut world, &server, stream, &mut member);
    world.quieten();
    server.connection.close(0, "").unwrap();
    world.expect(SECOND, |_| server.error().is_some());
    server.error() == Some(ConnectionError::Closed { delivered: true })
}

#[test]
fn a_close_answers_for_what_a_group_took_for_a_stopped_stream_that_has_gone_but_not_for_one_that_was_reset() {
    for ending in [Ending::Stopped, Ending::Reset] {
        let confirmed = [
            is_confirmed(ending, true, |_, _, _, member| member.take().unwrap().finish()),
            is_confirmed(ending, true, |_, _, _, member| member.as_ref().unwrap().group().publish(b"last").unwrap()),
            is_confirmed(ending, true, |world, server, _, member| {
                let member = member.take().unwrap();
                world.turn(server, |turn| turn.leave(member));
            }),
        ];
        assert_eq!(confirmed, [ending == Ending::Reset; 3], "{ending:?}");
        assert!(is_confirmed(ending, true, |_, _, _, member| drop(member.take())), "nothing was lost");
    }
}

#[test]
fn a_close_answers_for_a_queued_finish_of_a_stopped_stream_that_has_gone_even_through_a_snapshot() {
    for ending in [Ending::Stopped, Ending::Reset] {
        let is_confirmed = is_confirmed(ending, false, |world, server, stream, _| {
            let (now, partition) = (world.now, server.connection.partition().unwrap());
            assert_eq!(world[SERVER].partition(partition).reload_all(now).len(), 1);
            server.connection.finish(stream).unwrap();
        });
        assert_eq!(is_confirmed, ending == Ending::Reset, "{ending:?}");
    }
}

#[test]
fn a_close_answers_for_a_member_that_is_given_back_after_its_stream_was_stopped() {
    for ending in [Ending::Stopped, Ending::Reset] {
        let is_confirmed = is_confirmed(ending, false, |world, server, stream, _| {
            world.turn(server, move |turn| turn.rejoin(stream, 1)).finish();
        });
        assert_eq!(is_confirmed, ending == Ending::Reset, "{ending:?}");
    }
}

/// The peer's stop is lost for a while, and crosses the member's last message or only its FIN.
#[test]
fn a_close_confirms_no_member_whose_stop_is_lost() {
    for (has_last_message, outage) in [false, true].into_iter().flat_map(|it| [0, 5, 30, 300].map(|ms| (it, ms * MS))) {
        let (mut world, client, server) = World::connected(|_| {});
        let stream = world.open(&server);
        let member = world.turn(&server, move |turn| turn.join(stream, &turn.group(1))).unwrap();
        member.group().publish(b"first").unwrap();
        world.quieten();
        world.lose(|_| true);
        world.turn(&client, move |turn| turn.stop(stream, 1));
        world.run_for(outage);
        if has_last_message {
            member.group().publish(b"last").unwrap();
        }
        member.finish();
        server.connection.close(0, "").unwrap();
        world.heal();
        world.expect(5 * SECOND, |_| server.error().is_some());
        assert_eq!(client.read_len(stream), 5);
        assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: false }), "after {outage}");
    }
}
