//! Links between servers on real sockets and threads. The simulator has the faults.

use super::support::*;
use crate::*;
use moorline_core::cluster::{Cluster, ClusterUser, Event, Link, LinkError, Purpose};
use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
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

fn free_addresses() -> HashMap<u16, SocketAddr> {
    let sockets = [(); 2].map(|()| UdpSocket::bind(ANY_PORT).unwrap());
    (0..).zip(sockets.iter().map(|socket| socket.local_addr().unwrap())).collect()
}

fn start(builder: ServerBuilder, id: u16, list: &HashMap<u16, SocketAddr>) -> (Server, Arc<Inbox>) {
    let builder = builder.workers(3).keyring(Keyring::single([1; 32])).restart_hints(false);
    let (mut builder, inbox) = (builder.gateway_id(id).cluster(list.clone()), Arc::new(Inbox::default()));
    builder.cluster = Some(vec![inbox.clone()]);
    (builder.serve(list[&id], echo).unwrap(), inbox)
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
    let list = free_addresses();
    let [(first, _), (second, inbox)] = [0, 1].map(|id| start(server(), id, &list));
    eventually(|| [&first, &second].map(Server::cluster_members) == [Some(vec![0, 1]), Some(vec![0, 1])]);
    let link = assert_carries(&first, &inbox);
    assert_eq!([&first, &second].map(|it| it.endpoint().connections()), [0, 0]);
    if !server().socket_options(ANY_PORT).unwrap().is_portable() {
        assert_eq!([&first, &second].map(|it| it.endpoint().total(Metric::Misrouted)), [0, 0]);
    }

    second.shut_down();
    eventually(|| link.send(PURPOSE, &[0; 4]) == Err(LinkError::Down));
}

#[test]
#[cfg(target_os = "linux")]
fn a_successor_has_neither_its_predecessors_links_nor_its_term() {
    let (list, replaceable) = (free_addresses(), || server().take_over(true).hand_over(|_| {}));
    let [(sibling, _), (old, old_inbox)] = [0, 1].map(|id| start(replaceable(), id, &list));
    let term = |server: &Server| Some(server.endpoint().cluster()?.view(now())?.own().term);
    eventually(|| term(&old).is_some());
    let (old_link, old_term) = (assert_carries(&sibling, &old_inbox), term(&old).unwrap());

    let (new, new_inbox) = start(replaceable(), 1, &list);
    eventually(|| term(&new).is_some());
    assert_eq!(term(&old), None);
    eventually(|| old_link.send(PURPOSE, &[0; 4]) == Err(LinkError::Down));
    let new_link = assert_carries(&sibling, &new_inbox);
    assert!(old_link.reaches(old_term) && !new_link.reaches(old_term));
}
