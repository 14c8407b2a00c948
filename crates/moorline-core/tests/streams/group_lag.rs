//! Members that fall behind: who is woken, who is reset, and who is spared.

use crate::harness::*;
use crate::room::*;
use moorline_core::SendError;

const OVERFLOWED: Option<Result<(), SendError>> = Some(Err(SendError::Overflow));

#[test]
fn a_member_that_stops_reading_and_then_moves_is_reset() {
    for size in SIZES {
        let (mut world, group, phones) = room(size, |_| {});
        let deaf = &phones[0];
        deaf.client.log().paused = true;
        group.publish(&[0; 100_000]).unwrap();
        world.run_for(SECOND);
        deaf.server.connection.move_to(1).unwrap();
        world.run_for(SECOND);
        group.publish(&[0; BOUND]).unwrap();
        world.expect(4 * SECOND, |_| deaf.server.send_end(deaf.stream) == OVERFLOWED);
        assert_eq!(group.members(), size - 1);
    }
}

#[test]
fn members_that_join_during_a_sweep_take_nobodys_turn() {
    let (mut world, group, mut phones) = room(80, |_| {});
    // A sweep begins where the last one stopped, which after a join is not at the first member.
    for sent in 1..=3 {
        let (group, ends) = (group.clone(), (phones[0].client.clone(), phones[0].server.clone()));
        let joined = world.turn(&phones[0].server, move |turn| {
            group.publish(b"x").unwrap();
            [(); 10].map(|()| turn.open_stream(Unidirectional).map(|it| (it, turn.join(it, &group).ok())).unwrap())
        });
        world.run_for(RTT);
        assert_eq!(phones[..80].iter().filter(|phone| phone.read_len() != sent).count(), 0, "message {sent}");
        phones.extend(joined.map(|(stream, member)| Phone {
            client: ends.0.clone(),
            server: ends.1.clone(),
            stream,
            member,
        }));
    }
}
