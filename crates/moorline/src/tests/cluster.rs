//! Links between servers on real sockets and threads. The simulator has the faults.

use super::site::Site;
use super::support::*;
use crate::*;
use moorline_core::cluster::{Cluster, ClusterUser, Event, Link, LinkError, Purpose};
use std::sync::{Arc, Mutex};

const PURPOSE: Purpose = Purpose(1);

/// The number that each message began with.
#[derive(Default)]
struct Inbox(Mutex<Vec<u32>>);

impl ClusterUser for Inbox {
    fn purpose(&self) -> Purpose {
        PURPOSE
    }

    fn on_event(&self, _: &Cluster, _: &Event) {}

    fn on_message(&self, _: &Cluster, _: &Link, message: &[u8]) -> bool {
        self.0.lock().unwrap().push(u32::from_be_bytes(*message.first_chunk().unwrap()));
        true
    }
}

fn start(site: &Site, id: u16) -> (Server, Arc<Inbox>) {
    let (mut builder, inbox) = (site.gateway(id).workers(3), Arc::new(Inbox::default()));
    builder.cluster_users = vec![inbox.clone()];
    (builder.serve(site.list[&id], echo).unwrap(), inbox)
}

/// Sends 5 MB from this thread to gateway 1, and returns the link.
fn assert_carries(from: &Server, inbox: &Inbox) -> Link {
    let (cluster, count) = (from.endpoint().cluster().unwrap(), 1000);
    eventually(|| cluster.link(1).is_ok());
    let link = cluster.link(1).unwrap();
    for number in 0..count {
        let message = u32::to_be_bytes(number).repeat(1250);
        eventually(|| link.send(PURPOSE, &message).inspect_err(|&error| assert_eq!(error, LinkError::Full)).is_ok());
    }
    eventually(|| inbox.0.lock().unwrap().len() >= count as usize);
    assert!(inbox.0.lock().unwrap().iter().copied().eq(0..count));
    link
}

#[test]
fn a_link_carries_messages_in_order_and_its_packets_reach_the_right_workers() {
    let site = Site::new(2);
    let [(first, _), (second, inbox)] = [0, 1].map(|id| start(&site, id));
    site.found(&[first.health(), second.health()]);
    eventually(|| [&first, &second].map(Server::cluster_members) == [Some(vec![0, 1]), Some(vec![0, 1])]);
    let link = assert_carries(&first, &inbox);
    assert_eq!([&first, &second].map(|it| it.endpoint().connections()), [0, 0]);
    assert_eq!([&first, &second].map(|it| it.endpoint().total(Metric::Misrouted)), [0, 0]);

    second.shut_down();
    eventually(|| link.send(PURPOSE, &[0; 4]) == Err(LinkError::Down));
}

/// A known issue: a process's links, copies and vote do not pass to a successor.
#[test]
#[should_panic(expected = "there is no take-over in a cluster")]
fn a_take_over_leaves_its_gateway_in_the_cluster() {
    let site = Site::new(1);
    let serve = || site.gateway(0).take_over(true).hand_over(|_| {}).serve(site.list[&0], echo);
    let _old = serve().unwrap();
    let _new = serve().unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn a_take_over_is_refused_if_either_server_is_in_a_cluster() {
    for old_is_in_cluster in [false, true] {
        let site = Site::new(1);
        let serve = |is_in_cluster| {
            let builder = if is_in_cluster { site.gateway(0) } else { site.lone(0) };
            builder.take_over(true).hand_over(|_| {}).serve(site.list[&0], echo)
        };
        let (old, client) = (serve(old_is_in_cluster).unwrap(), client().bind(ANY_PORT).unwrap());
        if old_is_in_cluster {
            site.found(&[old.health()]);
        }
        let phone = Phone::connect(&client, old.local_addr());
        let error = serve(!old_is_in_cluster).unwrap_err();
        assert!(error.to_string().contains("there is no take-over in a cluster"), "{error}");
        phone.expect_echo(1_000);
    }
}
