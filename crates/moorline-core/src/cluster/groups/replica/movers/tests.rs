//! What other threads can do to a member between the steps of its departure.

use crate::cluster::ClusterSetup;
use crate::cluster::groups::frame::{Entry, Field, Given, Mark};
use crate::cluster::groups::saved::Place;
use crate::cluster::groups::seat::{Feed, Seat, Sent};
use crate::connection::Key;
use crate::driver::EndpointSetup;
use crate::keys::Identity;
use crate::{Endpoint, Handler, Partition, StreamId, Turn};

const ROOM: u64 = 7;
const START: Mark = Mark { epoch: 1, offset: 0 };

struct Nobody;

impl Handler for Nobody {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, _: &[u8], _: bool) -> usize {
        0
    }
}

/// A gateway that never runs, with one member at the head.
fn gateway() -> (Endpoint, Key, Vec<Partition>) {
    let mut setup = EndpointSetup::new(1);
    setup.server = Some((crate::tls::anonymous("test").unwrap().0, std::sync::Arc::new(|_: &mut Turn<'_>| Nobody)));
    (setup.identity, setup.cluster) = (Identity::Numbered(0), Some(ClusterSetup::default()));
    let (endpoint, partitions) = Endpoint::new(setup).unwrap();
    let key = endpoint.directory().register(1, 0).unwrap();
    endpoint.cluster().unwrap().with_shard_of(ROOM, |replicas, _, scope| {
        let seat = Seat::new(scope.unique(), Some((key, StreamId(0))), Feed::Owed(Vec::new()));
        replicas.open(&endpoint.cluster_group(ROOM));
        replicas.with(scope, ROOM, |replica, cx| replica.add(cx, seat, Some(START), None));
    });
    (endpoint, key, partitions)
}

#[test]
fn a_place_is_kept_from_the_moment_that_it_is_saved_until_its_connection_stays() {
    let (endpoint, key, _partitions) = gateway();
    let (cluster, mut entries) = (endpoint.cluster().unwrap(), Default::default());
    let places = cluster.hold_places_by(key, Some(cluster.groups().own_ways[0].clone())).unwrap();
    Entry { sender: 0, number: 1, message: b"meanwhile" }.put(&mut entries);
    cluster.with_replica(ROOM, |replica, cx| replica.on_entries(cx, START, &entries));
    let state = || cluster.with_replica(ROOM, |it, _| (it.kept().unwrap().offset, it.seat(0).is_left_behind));
    assert_eq!(state(), Some((0, true)));
    drop(places);
    assert_eq!(state(), Some((entries.len() as u64, false)));
}

#[test]
fn a_member_that_is_cut_off_does_not_move_before_its_stream_is_reset() {
    let (endpoint, key, _partitions) = gateway();
    let cluster = endpoint.cluster().unwrap();
    assert!(cluster.hold_places_by(key, None).is_some());
    cluster.with_replica(ROOM, |replica, _| match &replica.seat(0).feed {
        Feed::Shared(member) => member.cut_off_untold(),
        Feed::Owed(_) | Feed::None => unreachable!("it is at the head"),
    });
    assert!(cluster.hold_places_by(key, None).is_none());
}

#[test]
fn a_place_is_refused_unless_its_entries_and_what_was_sent_of_them_are_whole() {
    let (endpoint, key, _partitions) = gateway();
    for (unconfirmed, sent, is_sound) in [(20, 20, true), (20, 21, false), (20, 19, false), (21, 20, false)] {
        let (sent, mut saved) = (Sent { len: sent, ..Sent::default() }, Vec::new());
        let (name, at, unconfirmed) = (ROOM, Some(START), &[0; 21][..unconfirmed]);
        let (stream, ticket, home, owed, has_handle, is_lost, has_overrun) = Default::default();
        Place { name, stream, ticket, home, at, owed, unconfirmed, sent, has_handle, is_lost, has_overrun }
            .put(&mut saved);
        assert_eq!(endpoint.cluster().unwrap().restore_places(&endpoint, key, &saved, None).is_some(), is_sound);
    }
}

#[test]
fn a_member_that_stays_after_all_keeps_what_its_lost_log_has_not_given() {
    let (endpoint, key, _partitions) = gateway();
    let cluster = endpoint.cluster().unwrap();
    let sender = cluster.with_replica(ROOM, |replica, _| {
        replica.publish(0, b"in doubt");
        let len = replica.seat(0).unconfirmed.len();
        replica.seat(0).take_to_send(START, len);
        replica.set_aside(0);
        replica.seat(0).sender
    });
    let (places, given) = (cluster.hold_places_by(key, None).unwrap(), Given { sender: sender.unwrap(), number: 0 });
    cluster.with_replica(ROOM, |replica, cx| replica.on_gave(cx, START.epoch, 0, &[given]));
    drop(places);
    assert_eq!(cluster.with_replica(ROOM, |replica, _| replica.seat(0).oldest().is_some()), Some(true));
}
