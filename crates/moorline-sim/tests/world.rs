//! The virtual network as a scripted test uses it.

use moorline_core::driver::EndpointSetup;
use moorline_core::{ConnectionError, Dial, Direction, Handler, Instant, StreamId, Turn};
use moorline_sim::world::{Credentials, Datagram, MS, SECOND, World};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

struct Echo;

impl Handler for Echo {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _fin: bool) -> usize {
        connection.send(stream, data).unwrap()
    }
}

struct Greeter(Sender<Result<Vec<u8>, ConnectionError>>);

impl Handler for Greeter {
    fn on_established(&mut self, connection: &mut Turn<'_>) {
        let stream = connection.open_stream(Direction::Bidirectional).unwrap();
        assert_eq!(connection.send(stream, b"hello"), Ok(5));
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _fin: bool) -> usize {
        self.0.send(Ok(data.to_vec())).unwrap();
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        // The test may be over by now.
        self.0.send(Err(error.clone())).ok();
    }
}

fn greet(world: &mut World) -> Receiver<Result<Vec<u8>, ConnectionError>> {
    let credentials = Credentials::generate(0);
    let mut setup = EndpointSetup::new(2);
    setup.server = Some((credentials.server().build().unwrap(), Arc::new(|_: &mut Turn<'_>| Echo)));
    let gateway = world.add_host(setup);
    let phone = world.add_host(EndpointSetup::new(1));
    let (sender, replies) = channel();
    let dial = Dial::new(credentials.client().build().unwrap(), gateway.address(), Credentials::NAME);
    world.endpoint(phone).dial(dial, Box::new(Greeter(sender))).unwrap();
    replies
}

#[test]
fn an_echo_comes_back_after_two_round_trips() {
    let mut world = World::new(1);
    let replies = greet(&mut world);
    world.run_for(4 * World::ONE_WAY);
    assert!(replies.try_recv().is_err());
    world.run_for(2 * MS);
    assert_eq!(replies.try_recv(), Ok(Ok(b"hello".to_vec())));
}

#[test]
fn a_network_that_drops_everything_times_the_handshake_out() {
    let mut world = World::new(1);
    world.set_network(|_: Instant, _: &mut Datagram| None);
    let replies = greet(&mut world);
    world.run_for(11 * SECOND);
    assert_eq!(replies.try_recv(), Ok(Err(ConnectionError::HandshakeTimedOut)));
}
