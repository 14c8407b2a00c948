//! Raw streams and datagrams on a session's connection.

use crate::scene::*;
use moorline::{Bytes, Connection, Handler, ReadError, SendError, Service, StreamId, Turn};
use moorline_rooms::{LoggedIn, player_of};
use std::any::Any;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Answers a whole stream with the player's name and the stream's bytes, and echoes datagrams.
#[derive(Clone, Default)]
pub struct Echo {
    player: Bytes,
    pub events: Arc<Mutex<Vec<String>>>,
}

impl Service for Echo {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(self.clone())
    }

    fn restore(&self, _: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Self { player: Bytes::copy_from_slice(saved), ..self.clone() }))
    }
}

impl Handler for Echo {
    fn on_stream_opened(&mut self, _: &mut Turn<'_>, _: StreamId) {
        self.events.lock().unwrap().push("opened".into());
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        if !fin {
            return 0;
        }
        _ = turn.post(stream, &[&self.player, data].concat()).and_then(|()| turn.finish(stream));
        data.len()
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        self.events.lock().unwrap().push(format!("{error:?}"));
        turn.reset(stream, 1);
    }

    fn on_send_ended(&mut self, _: &mut Turn<'_>, _: StreamId, outcome: Result<(), SendError>) {
        self.events.lock().unwrap().push(format!("{outcome:?}"));
    }

    fn on_datagram(&mut self, turn: &mut Turn<'_>, data: &[u8]) {
        _ = turn.send_datagram(data);
    }

    fn on_message(&mut self, _: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        self.player = message.downcast::<LoggedIn>().unwrap().player;
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.extend_from_slice(&self.player);
        true
    }
}

pub async fn ask(connection: &Connection, request: &[u8]) -> Vec<u8> {
    let (mut send, mut recv) = soon(connection.open_bi()).await.unwrap();
    soon(send.send_last(request)).await.unwrap();
    soon(recv.recv_to_end(1000)).await.unwrap()
}

#[tokio::test]
async fn a_handler_gets_its_own_streams_and_datagrams_and_hears_nothing_of_the_others() {
    let (scene, echo) = (Scene::new(), Echo::default());
    let server = scene.rooms().beside(scene.builder()).serve(ANY_PORT, echo.clone()).unwrap();
    let session = scene.session(server.local_addr(), "ada");
    let room = entered(session.join(1)).await;
    assert_eq!(soon(session.request("!")).await.unwrap(), "ada!");
    room.leave();
    expect(&room, &["Left"]).await;
    let connection = soon(session.connection()).await.unwrap();
    for request in [&b" asks"[..], b"", b"\xf7ro", b"\xf7rod"] {
        assert_eq!(ask(&connection, request).await, [b"ada", request].concat());
    }
    connection.send_datagram("ping".into()).unwrap();
    assert_eq!(soon(connection.recv_datagram()).await.unwrap(), "ping");
    until(|| echo.events.lock().unwrap().len() >= 8).await;
    let mut events = echo.events.lock().unwrap().clone();
    events.sort();
    assert_eq!(events, [["Ok(())"; 4], ["opened"; 4]].concat());
}

#[tokio::test]
async fn a_stream_that_is_stopped_or_reset_before_its_first_byte_is_announced_first() {
    let (scene, echo) = (Scene::new(), Echo::default());
    let server = scene.rooms().beside(scene.builder()).serve(ANY_PORT, echo.clone()).unwrap();
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    let (mut send, recv) = phone.open_bi().await.unwrap();
    recv.stop(7);
    tokio::time::sleep(Duration::from_millis(50)).await;
    send.reset(8);
    until(|| echo.events.lock().unwrap().len() >= 3).await;
    assert_eq!(*echo.events.lock().unwrap(), ["opened", "Err(Stopped(7))", "Reset(8)"]);
}

#[tokio::test]
async fn a_listener_gets_its_own_streams_and_can_ask_who_has_logged_in() {
    let scene = Scene::new();
    let listener = scene.rooms().beside(scene.builder()).listen(ANY_PORT).unwrap();
    let session = scene.session(listener.local_addr(), "ada");
    let accepted = soon(listener.accept()).await.unwrap();
    assert_eq!(soon(player_of(&accepted)).await.unwrap(), "ada");
    let room = entered(session.join(1)).await;
    let serve = async {
        let (mut send, mut recv) = soon(accepted.accept_bi()).await.unwrap();
        send.send_last(recv.recv_to_end(100).await.unwrap().as_slice()).await.unwrap();
    };
    let connection = soon(session.connection()).await.unwrap();
    assert_eq!(tokio::join!(serve, ask(&connection, b"raw")).1, b"raw");
    assert!(accepted.try_accept_bi().unwrap().is_none());
    room.publish("hi").unwrap();
    room.hurry();
    expect(&room, &["Confirmed hi"]).await;

    let _denied = scene.session(listener.local_addr(), "forged");
    assert_eq!(soon(player_of(&soon(listener.accept()).await.unwrap())).await, None);
}

#[tokio::test]
async fn a_connection_that_has_ended_still_has_its_player() {
    let scene = Scene::new();
    let listener = scene.rooms().beside(scene.builder()).listen(ANY_PORT).unwrap();
    let phone = scene.stock_phone(listener.local_addr(), "ada").await;
    let accepted = soon(listener.accept()).await.unwrap();
    drop(phone);
    soon(accepted.closed()).await;
    assert_eq!(soon(player_of(&accepted)).await.unwrap(), "ada");
}
