//! A host or a path that silently drops one kind of traffic, while another kind would pass.

use crate::harness::*;

/// A known issue: only an established connection asks for a new port.
#[test]
#[should_panic(expected = "every dial kept the dead port")]
fn dials_leave_a_port_whose_flow_has_gone_astray() {
    let mut world = World::pair(|_| {});
    world.let_client_rebind();
    let dead = world[CLIENT].address;
    world.lose(move |datagram| datagram.from == dead);
    let connects = |world: &mut World| {
        let app = world.dial();
        world.expect(60 * SECOND, |_| app.log().confirmed || app.error().is_some());
        app.error().is_none()
    };
    let has_left = (0..5).any(|_| connects(&mut world));
    world.rebind_client();
    assert!(connects(&mut world), "another port does not help");
    assert!(has_left, "every dial kept the dead port");
}

/// How much of `len` bytes arrives in 30 s, if the server's host drops each batch of over `batch_max` datagrams.
fn downloaded(len: usize, batch_max: usize) -> usize {
    let (mut world, client, server) = World::connected(|_| {});
    // So the datagrams of one transmit, and only they, leave at the same time.
    world[SERVER].costs = Costs { send_ns: 2_000, ..Costs::FREE };
    let from = world[SERVER].address;
    world.set_link(move |datagram| if datagram.from == from { Fate::Hold } else { Fate::Pass });
    let (stream, deadline) = (world.upload(&server, len), world.now + 30 * SECOND);
    while world.now < deadline && client.read_len(stream) < len {
        world.run_for(RTT / 2);
        let held = std::mem::take(&mut world.held);
        let batches = held.chunk_by(|one, next| one.sent == next.sent).filter(|batch| batch.len() <= batch_max);
        batches.flatten().for_each(|datagram| world.deliver(datagram.clone()));
    }
    client.read_len(stream)
}

/// A known issue: batches (GSO) are given up only after an error.
#[test]
#[should_panic(expected = "the transfer crawled")]
fn a_transfer_goes_on_in_single_datagrams_where_batches_are_dropped() {
    const LEN: usize = 2_000_000;
    assert_eq!(downloaded(LEN, usize::MAX), LEN);
    assert_eq!(downloaded(LEN, 1), LEN, "the transfer crawled");
}
