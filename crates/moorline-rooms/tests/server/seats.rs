//! A player's seat, when the application's verdicts cross its joins.

use crate::scene::*;
use moorline::{Bytes, Connection, Server};
use moorline_rooms::wire::{self, Up};
use moorline_rooms::{Position, Refusal, Reply, RoomControl, RoomHandler, Rooms, Start, Terms};
use std::sync::{Arc, Mutex};

/// The test answers each join.
#[derive(Clone, Default)]
struct Door(Arc<Mutex<Vec<Reply<Terms>>>>);

impl RoomHandler for Door {
    fn on_login(&self, token: &[u8], reply: Reply<Bytes>) {
        reply.send(Ok(Bytes::copy_from_slice(token)));
    }

    fn on_join(&self, _: &Bytes, _: u64, reply: Reply<Terms>) {
        self.0.lock().unwrap().push(reply);
    }
}

impl Door {
    fn started() -> (Self, Scene, Server) {
        let (door, scene) = (Self::default(), Scene::new());
        let server = Rooms::with_handler(door.clone()).serve(scene.builder(), ANY_PORT).unwrap();
        (door, scene, server)
    }

    async fn knock(&self) -> Reply<Terms> {
        until(|| !self.0.lock().unwrap().is_empty()).await;
        self.0.lock().unwrap().remove(0)
    }

    /// That try of a phone's first call of `join`.
    async fn ask(
        &self,
        phone: &Connection,
        tries: u64,
        at: Option<Position>,
        answer: Result<Terms, Refusal>,
    ) -> Frames {
        let (attempt, from) = ((1 << wire::TRY_BITS) + tries, at.map_or(Start::Now, Start::At));
        let stream =
            Frames::open(phone, &[Up::Join(wire::Join { room: 1, attempt, is_first: at.is_none(), from })]).await;
        self.knock().await.send(answer);
        stream
    }
}

async fn expect_frames(stream: &mut Frames, frames: &[&str]) {
    for frame in frames {
        assert_eq!(stream.next().await.unwrap(), *frame);
    }
}

#[tokio::test]
async fn a_join_that_was_admitted_before_a_kick_is_put_to_the_application_again() {
    let (door, scene, server) = Door::started();
    let room = scene.steadfast(server.local_addr(), "ada").join(1);
    let admitted_before_the_ban = door.knock().await;
    soon(RoomControl::new(server.endpoint(), 1).kick(b"ada")).await.unwrap();
    admitted_before_the_ban.send(Ok(Terms::default()));
    let ban = tokio::spawn(async move { door.knock().await.send(Err(Refusal::denied("banned"))) });
    expect(&room, &["Denied(\"banned\")"]).await;
    ban.await.unwrap();
}

#[tokio::test]
async fn a_denied_resume_learns_its_fates_skips_nothing_and_hears_nothing_after_them() {
    let (door, scene, server) = Door::started();
    let referee = entered(RoomControl::new(server.endpoint(), 1).join()).await;
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    let mut first = door.ask(&phone, 0, None, Ok(Terms::default())).await;
    expect_frames(&mut first, &["Welcome"]).await;
    expect(&referee, &["+ada"]).await;
    let at = referee.position();
    referee.publish("before").unwrap();
    expect(&referee, &["Confirmed before"]).await;
    first.put(&[publish(b"mine")]).await;
    expect(&referee, &["ada: mine"]).await;
    referee.publish("secret").unwrap();
    expect(&referee, &["Confirmed secret"]).await;

    let mut resume = door.ask(&phone, 1, at, Err(Refusal::denied("banned"))).await;
    expect_frames(&mut resume, &["Welcome", ": before", "Own", "Denied banned", "FIN"]).await;
    expect(&referee, &["-ada"]).await;
}

#[tokio::test]
async fn a_player_whose_first_welcome_was_lost_hears_the_deal_and_the_close() {
    let (door, scene, server) = Door::started();
    let control = RoomControl::new(server.endpoint(), 1);
    let referee = entered(control.join()).await;
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    let _unread = door.ask(&phone, 0, None, Ok(Terms::default())).await;
    expect(&referee, &["+ada"]).await;
    soon(control.publish(b"deal")).await.unwrap();
    soon(control.close()).await.unwrap();
    let mut repeat = door.ask(&phone, 1, None, Ok(Terms::default())).await;
    expect_frames(&mut repeat, &["Welcome", ": deal", "Kicked the room was closed", "FIN"]).await;
}

#[tokio::test]
async fn the_contest_of_a_cancelled_join_does_not_pass_for_the_next() {
    let (scene, server) = Scene::started();
    let _tablet = scene.member(server.local_addr(), "ada", 1).await;
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    for (membership, tries, answer) in [(1, 0, "FIN"), (2, 0, "FIN"), (2, 1, "Welcome")] {
        let mut stream = Frames::open(&phone, &[first_join(1, (membership << wire::TRY_BITS) + tries)]).await;
        expect_frames(&mut stream, &[answer]).await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_take_over_keeps_the_history_until_the_successor_has_set_its_limits() {
    let scene = Scene::new();
    let start = |at| {
        let builder = scene.builder().take_over(true).hand_over(|_| {});
        tokio::task::block_in_place(|| scene.rooms().serve(builder, at).unwrap())
    };
    let limits = moorline_rooms::HistoryLimits { len_max: 64 << 20, ..Default::default() };
    let limits = moorline_rooms::HistoryLimits { time_min: 600_000, ..limits };
    let old = start(ANY_PORT);
    old.endpoint().limit_history(limits);
    let referee = entered(RoomControl::new(old.endpoint(), 1).join()).await;
    for _ in 0..100 {
        soon(referee.publish_or_wait(vec![b'.'; 60_000])).await.unwrap();
        assert!(next(&referee).await.starts_with("Confirmed"));
    }
    let new = start(old.local_addr());
    let control = RoomControl::new(new.endpoint(), 1);
    soon(control.publish(&[b'.'; 60_000])).await.unwrap();
    new.endpoint().limit_history(limits);
    soon(control.publish(b"last")).await.unwrap();
    let late = entered(control.join_from(Start::Oldest, Default::default())).await;
    let mut heard = 0;
    while next(&late).await != ": last" {
        heard += 1;
    }
    assert_eq!(heard, 101);
}
