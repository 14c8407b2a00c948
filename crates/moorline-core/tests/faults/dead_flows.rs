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
