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
