//! Connection IDs.

use crate::harness::*;
use std::collections::BTreeSet;

fn retired(raw: &RawPeer) -> Vec<u64> {
    raw.frames().filter_map(|frame| if let Frame::RetireConnectionId(it) = frame { Some(it) } else { None }).collect()
}

fn used(raw: &RawPeer) -> BTreeSet<u64> {
    raw.ids_used_at(raw.address)
}

/// Fault: NEW_CONNECTION_ID out of order (RFC 9000 5.1.2, 19.15).
#[test]
fn ids_that_arrive_below_retire_prior_to_are_retired_once_and_never_used() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
    world[raw].received.clear();
    world.issue_ids(raw, &[(3, 3), (1, 0), (2, 0), (1, 0)]);
    assert_eq!((retired(&world[raw]), used(&world[raw]), client.error()), (vec![0, 1, 2], [3].into(), None));
}

/// Fault: retirement across a gap (RFC 9000 5.1.2, 19.15).
#[test]
fn retirement_reaches_across_ids_that_have_not_arrived() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
    assert_eq!(world[raw].peer_parameters.active_connection_id_limit, 8);
    world[raw].received.clear();
    let sequences = [15].into_iter().chain(8..15).chain(1..8u64);
    world.issue_ids(raw, &Vec::from_iter(sequences.map(|sequence| (sequence, sequence.saturating_sub(7)))));
    assert_eq!(retired(&world[raw]), Vec::from_iter(0..8));

    for _ in 0..7 {
        world.turn(&client, |turn| turn.migrate(None));
        world.quieten();
    }
    assert_eq!((used(&world[raw]), client.error()), ((8..16).collect(), None));
}

/// Fault: issuing past the peer's limit (RFC 9000 5.1.1, 19.16).
#[test]
fn a_retired_id_is_replaced_once_and_the_peers_limit_is_never_passed() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |raw| raw.parameters.active_connection_id_limit = 2);
    let mut retire_prior_to = 0;
    let mut retired = 0;
    for round in 0..20 {
        if round % 2 == 0 {
            server.connection.move_to(round / 2).unwrap();
            world.quieten();
        }
        let asked =
            |frame| if let Frame::NewConnectionId { retire_prior_to, .. } = frame { retire_prior_to } else { 0 };
        retire_prior_to = world[raw].frames().map(asked).fold(retire_prior_to, u64::max);
        assert_eq!(world[raw].peer_ids.range(retired.max(retire_prior_to)..).count(), 2);

        // It gives the server an ID for the new address, rebinds under the newest, and retires all others twice.
        world.issue_ids(raw, &[(round as u64 + 1, 0)]);
        let (&newest, &(id, _)) = world[raw].peer_ids.last_key_value().unwrap();
        (world[raw].address, world[raw].destination) = (world.new_address(), id);
        for sequence in (retired..newest).chain(retired..newest) {
            world[raw].send(&[Frame::RetireConnectionId(sequence)]);
            world.run_for(RTT);
        }
        retired = newest;
        world.quieten();
        assert_eq!(world[raw].peer_ids.range(retired..).count(), 2);
    }
    assert!(retire_prior_to > 20 && server.error().is_none());

    world[raw].send(&[Frame::RetireConnectionId(retired + 2)]);
    world.expect(RTT, |world| world[raw].close_code() == Some(Code::PROTOCOL_VIOLATION));
}
