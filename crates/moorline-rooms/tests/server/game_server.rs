//! A member and calls in the server's own process.

use crate::scene::*;
use moorline_rooms::wire::MESSAGE_MAX;
use moorline_rooms::{Event, RoomConfig, RoomControl, ServerError, Start};
use std::time::Duration;

#[tokio::test]
async fn a_game_server_hears_publishes_kicks_and_closes() {
    let (scene, server) = Scene::started();
    let control = RoomControl::new(server.endpoint(), 1);
    assert_eq!(soon(control.publish(b"to nobody")).await, Ok(()));
    let referee = entered(control.join()).await;
    let [ada, bo] =
        [scene.member(server.local_addr(), "ada", 1).await, scene.member(server.local_addr(), "bo", 1).await];
    referee.publish("rude").unwrap();
    expect(&referee, &["+ada", "+bo", "Confirmed rude"]).await;
    bo.publish("hi").unwrap();
    expect(&referee, &["bo: hi"]).await;
    soon(control.kick(b"bo")).await.unwrap();
    soon(control.publish(b"secret")).await.unwrap();
    assert_eq!(soon(control.publish(&[0; MESSAGE_MAX + 1])).await, Err(ServerError::TooLong));
    soon(control.close()).await.unwrap();
    let closed = "Kicked(\"the room was closed\")";
    expect(&bo, &[": rude", "Confirmed hi", "Kicked(\"\")"]).await;
    expect(&ada, &["+bo", ": rude", "bo: hi", "-bo", ": secret", closed]).await;
    expect(&referee, &["-bo", ": secret", closed]).await;
}

#[tokio::test]
async fn a_raw_group_of_the_same_number_is_another_room() {
    let (scene, server) = Scene::started();
    let ada = scene.member(server.local_addr(), "ada", 1).await;
    server.endpoint().cluster_group(1).publish(b"raw").unwrap();
    soon(RoomControl::new(server.endpoint(), 1).publish(b"framed")).await.unwrap();
    expect(&ada, &[": framed"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn game_servers_and_players_that_fill_every_queue_lose_nothing() {
    let (scene, server) = Scene::started();
    let control = RoomControl::new(server.endpoint(), 1);
    let ada = scene.member(server.local_addr(), "ada", 1).await;
    converse(&[ada, entered(control.join()).await, entered(control.join()).await], 1000, 1000, Duration::ZERO).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_game_server_that_stops_reading_resumes_within_the_history_and_past_it_has_a_gap() {
    let (_scene, server) = Scene::started();
    for (room, count) in [(1, 50u8), (2, 200)] {
        let control = RoomControl::new(server.endpoint(), room);
        let referee = entered(control.join()).await;
        for number in 0..count {
            soon(control.publish(&[number; 60_000])).await.unwrap();
        }
        let mut heard = 0;
        while heard < count {
            match soon(referee.next()).await.unwrap() {
                Event::Message { message, .. } => assert_eq!(message[0], (heard, heard += 1).0),
                Event::Gap { .. } => break,
                other => assert!(matches!(other, Event::Away | Event::Back), "{other:?}"),
            }
        }
        assert_eq!(heard == count, room == 1, "{heard}");
    }
}

#[tokio::test]
async fn a_late_game_server_begins_at_the_position_of_a_snapshot() {
    let (_scene, server) = Scene::started();
    let control = RoomControl::new(server.endpoint(), 1);
    let first = entered(control.join()).await;
    soon(control.publish(b"one")).await.unwrap();
    soon(control.publish(b"two")).await.unwrap();
    expect(&first, &[": one"]).await;
    let second = control.join_from(Start::At(first.position().unwrap()), RoomConfig::default());
    expect(&second, &["in with ", ": two"]).await;
}

#[tokio::test]
async fn a_shutdown_ends_a_game_servers_room_and_fails_its_calls() {
    let (_scene, server) = Scene::started();
    let control = RoomControl::new(server.endpoint(), 1);
    let referee = entered(control.join()).await;
    drop(server);
    expect(&referee, &["Closed"]).await;
    expect(&control.join(), &["Closed"]).await;
    assert_eq!(soon(control.publish(b"late")).await, Err(ServerError::Unconfirmed));
    assert_eq!(soon(control.kick(b"ada")).await, Err(ServerError::Unconfirmed));

    let never_used = Scene::started().1.endpoint().clone();
    assert_eq!(soon(RoomControl::new(&never_used, 1).publish(b"late")).await, Err(ServerError::Unconfirmed));
}

#[tokio::test]
async fn a_game_servers_room_that_is_dropped_with_a_full_inbox_leaves_no_task() {
    let (_scene, server) = Scene::started();
    let tasks = || tokio::runtime::Handle::current().metrics().num_alive_tasks();
    let (before, control) = (tasks(), RoomControl::new(server.endpoint(), 1));
    let referee = entered(control.join()).await;
    for _ in 0..60 {
        soon(control.publish(&[1; 60_000])).await.unwrap();
    }
    assert_eq!(tasks(), before + 1);
    drop(referee);
    until(|| tasks() == before).await;
}
