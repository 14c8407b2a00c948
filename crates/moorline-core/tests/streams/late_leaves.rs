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

/// The group has dropped the member by then, and so tells its connection nothing.
#[test]
#[should_panic(expected = "it was confirmed")]
fn a_close_reports_a_stopped_member_that_is_finished_by_its_handle() {
    expect_unconfirmed(|_, member| member.finish());
}
