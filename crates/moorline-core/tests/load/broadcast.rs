//! One message to very many phones takes each worker only as long as its own members do.

use crate::crowd::*;
use crate::harness::*;

/// Each worker has its share of 500,000 phones on 12.
#[test]
fn a_broadcast_reaches_every_workers_42_000_members_in_half_a_second_and_spares_the_others() {
    const SLOWDOWN: u64 = 40;
    for workers in [1, 3] {
        let mut world = gateway_with_setup(1, |setup| setup.partitions = workers);
        let (members, group) = (42_000 / SLOWDOWN as usize * workers, world[SERVER].endpoint.group(1));
        let join = |_| {
            let member = world.dial();
            world.expect(SECOND, |_| member.log().confirmed);
            let stream = world.turn(&member, |turn| turn.open_stream(Bidirectional)).unwrap();
            world.write(&member, stream, [0, 7, 1].map(u64::to_ne_bytes).concat(), false);
            member
        };
        let audience: Vec<_> = (0..members).map(join).collect();
        let bystanders = dial_crowd(&mut world, 10 * workers, 10.0);
        world[SERVER].slowdown = SLOWDOWN;
        world.run_for(4 * SECOND);
        bystanders.take_delay(1.0);

        group.publish(&[0; 100]).unwrap();
        world.run_for(500 * MS);
        let stream = StreamId::new(Side::Server, Unidirectional, 0);
        assert_eq!(audience.iter().filter(|member| member.read_len(stream) == 100).count(), members);
        // One batch of sends takes this worker 14 ms.
        let delay = bystanders.take_delay(0.99);
        assert!(delay < 50 * MS, "{delay} µs");
    }
}
