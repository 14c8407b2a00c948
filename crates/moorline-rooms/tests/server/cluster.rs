//! Rooms across gateways. The simulator has the faults, and these have the real wiring.

use crate::scene::*;
use moorline::cluster::{self, Join};
use moorline::{Keyring, ListenerOptions, Server, ServerBuilder};
use moorline_rooms::{RoomControl, player_of};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::block_in_place;

/// Three gateways' places.
struct Fleet {
    addresses: [SocketAddr; 3],
    state: tempfile::TempDir,
}

fn keyring() -> Keyring {
    Keyring::single([1; 32])
}

impl Fleet {
    fn new() -> Self {
        Self { addresses: [(); 3].map(|()| patience::free_address()), state: tempfile::tempdir().unwrap() }
    }

    fn builder(&self, scene: &Scene, place: usize) -> ServerBuilder {
        let builder = scene.builder().own_threads(true).keyring(keyring()).gateway_id(place as u16);
        let builder = builder.shared_addresses([Ipv4Addr::LOCALHOST.into()]).shared_port(443);
        builder.state_dir(self.state.path().join(place.to_string())).join_cluster(Join::seeds(self.addresses))
    }

    fn serve(&self, scene: &Scene, place: usize) -> Server {
        scene.rooms().serve(self.builder(scene, place), self.addresses[place]).unwrap()
    }

    async fn found(&self) {
        block_in_place(|| cluster::init(self.addresses[0], &keyring(), cluster::FIRST_NUMBER, cluster::SHARDS))
            .unwrap();
        let status = || block_in_place(|| cluster::status(self.addresses[0], &keyring()));
        until(|| status().is_ok_and(|status| status.shards_by_copies == Some([0, 0, 0, 64]))).await;
    }

    /// One client's way to the gateway at the place in `target`, until that is dropped. Any gateway may answer.
    fn balancer(&self, target: &Arc<AtomicUsize>) -> SocketAddr {
        let (socket, gateways, target) = (UdpSocket::bind(ANY_PORT).unwrap(), self.addresses, Arc::downgrade(target));
        socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        let (address, mut client, mut buffer) = (socket.local_addr().unwrap(), ANY_PORT, [0; 2000]);
        std::thread::spawn(move || {
            while let Some(target) = target.upgrade() {
                let Ok((len, from)) = socket.recv_from(&mut buffer) else { continue };
                let is_reply = gateways.contains(&from);
                client = if is_reply { client } else { from };
                _ = socket.send_to(&buffer[..len], if is_reply { client } else { gateways[target.load(Relaxed)] });
            }
        });
        address
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_game_server_hears_and_kicks_players_of_other_gateways_and_an_evacuation_loses_nothing() {
    let (scene, fleet, target) = (Scene::new(), Fleet::new(), Arc::new(AtomicUsize::new(0)));
    let [first, _second, third] = [0, 1, 2].map(|place| fleet.serve(&scene, place));
    fleet.found().await;
    let (front, control) = (fleet.balancer(&target), RoomControl::new(third.endpoint(), 1));
    let mut rooms = Vec::new();
    for (player, at) in [("ada", front), ("bo", front), ("cy", fleet.addresses[1])] {
        rooms.push(entered(scene.steadfast(at, player).join(1)).await);
    }
    rooms.push(entered(control.join()).await);

    let evacuate = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        target.store(1, Relaxed);
        tokio::task::spawn_blocking(move || first.evacuate(1000, Duration::from_secs(100))).await.unwrap();
    };
    tokio::join!(converse(&rooms, 500, 100, Duration::from_millis(1)), soon(evacuate));
    assert_eq!((scene.rules.count("login"), scene.rules.count("join") >= 5), (3, true));

    soon(control.kick(b"ada")).await.unwrap();
    soon(control.publish(b"secret")).await.unwrap();
    expect(&rooms[0], &["Kicked(\"\")"]).await;
    expect(&rooms[2], &["-ada", ": secret"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listeners_connection_moves_with_its_login_once_its_request_is_answered() {
    let (scene, fleet, target) = (Scene::new(), Fleet::new(), Arc::new(AtomicUsize::new(0)));
    let listeners = [0, 1, 2].map(|place| {
        let options = ListenerOptions::default().carry_over(());
        scene.rooms().beside(fleet.builder(&scene, place)).listen_with(fleet.addresses[place], options).unwrap()
    });
    fleet.found().await;
    let session = scene.steadfast(fleet.balancer(&target), "ada");
    let (room, request) = (entered(session.join(1)).await, session.request("hold"));
    let connection = soon(listeners[0].accept()).await.unwrap();
    until(|| scene.rules.count("request") == 1).await;

    let ask_to_move = async {
        loop {
            connection.move_to_gateway(1);
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let answer = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        scene.rules.held.lock().unwrap().remove(0).send(Ok("done".into()));
    };
    let moved = tokio::select! {
        (moved, ()) = async { tokio::join!(soon(listeners[1].accept()), answer) } => moved.unwrap(),
        () = ask_to_move => unreachable!(),
    };
    assert_eq!(soon(request).await.unwrap(), "done");
    assert_eq!(soon(player_of(&moved)).await.unwrap(), "ada");
    room.publish("moved").unwrap();
    room.hurry();
    expect(&room, &["Confirmed moved"]).await;
    assert_eq!((scene.rules.count("login"), scene.rules.count("request")), (1, 1));
}
