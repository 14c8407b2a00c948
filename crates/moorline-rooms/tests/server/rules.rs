//! What the application decides, and what players then see.

use crate::scene::*;
use moorline::{Bytes, ReadError};
use moorline_rooms::wire::{self, Up};
use moorline_rooms::{End, Game, Refusal, RequestError, RequestId, Rooms, Start, Terms};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

#[tokio::test]
async fn a_denied_login_reaches_no_room_and_no_request() {
    let (scene, server) = Scene::started();
    for (token, reason) in [("forged", "a bad token"), ("", "the server gave a bad player's name")] {
        let session = scene.session(server.local_addr(), token);
        let (room, request) = (session.join(1), session.request("x"));
        assert_eq!(soon(session.ended()).await, End::LoginDenied(reason.into()));
        assert!(soon(request).await.is_err() && next(&room).await.starts_with("LoginDenied"));
    }
    assert_eq!((scene.rules.count("join"), scene.rules.count("request")), (0, 0));
}

#[tokio::test]
async fn a_login_and_a_request_with_no_answer_come_again_under_the_same_id() {
    let (scene, server) = Scene::started();
    let session = scene.session(server.local_addr(), "flaky");
    assert_eq!(soon(session.request("flaky")).await.unwrap(), "flakyflaky");
    let calls = scene.rules.calls.lock().unwrap();
    assert!(calls.len() == 4 && calls[0] == calls[1] && calls[2] == calls[3], "{calls:?}");
}

#[tokio::test]
async fn a_task_that_panics_has_its_request_come_again() {
    struct Shaky(AtomicBool);
    impl Game for Shaky {
        async fn login(&self, token: Bytes) -> Result<Bytes, Refusal> {
            Ok(token)
        }
        async fn admit(&self, _: Bytes, _: u64) -> Result<Terms, Refusal> {
            Ok(Terms::default())
        }
        async fn request(&self, _: Bytes, _: RequestId, request: Bytes) -> Result<Bytes, Refusal> {
            assert!(self.0.swap(true, Relaxed), "a planned panic");
            Ok(request)
        }
    }
    let scene = Scene::new();
    let server = Rooms::new(Shaky(false.into())).serve(scene.builder(), ANY_PORT).unwrap();
    assert_eq!(soon(scene.session(server.local_addr(), "ada").request("x")).await.unwrap(), "x");
}

#[tokio::test]
async fn requests_and_answers_may_be_as_long_as_their_limits() {
    let (scene, server) = Scene::started();
    let session = scene.session(server.local_addr(), "ada");
    assert_eq!(soon(session.request(vec![1; wire::MESSAGE_MAX])).await.unwrap().len(), wire::MESSAGE_MAX + 3);
    assert_eq!(soon(session.request("most")).await.unwrap().len(), wire::DOWN_BODY_MAX);
    assert_eq!(
        soon(session.request("more")).await,
        Err(RequestError::Ended(End::Full("the answer is over 1 MiB".into())))
    );
    assert_eq!(soon(session.request("deny")).await, Err(RequestError::Ended(End::Denied("é".repeat(512)))));
}

#[tokio::test]
async fn messages_pass_or_are_rewritten_or_refused_and_players_come_and_go() {
    let (scene, server) = Scene::started();
    let ada = scene.member(server.local_addr(), "ada", 1).await;
    let session = scene.session(server.local_addr(), "bo");
    let bo = session.join(1);
    expect(&session.join(FORBIDDEN), &["Denied(\"members only\")"]).await;
    ["hi", "rude", "darn", "swell", ""].into_iter().for_each(|message| _ = bo.publish(message).unwrap());
    bo.leave();
    expect(&bo, &["in with ada bo", "Confirmed hi", "Refused rude", "Confirmed darn", "Refused swell"]).await;
    expect(&bo, &["Confirmed ", "Left"]).await;
    expect(&ada, &["+bo", "bo: hi", "bo: d**n", "bo: ", "-bo"]).await;
    assert_eq!(soon(session.close()).await, Ok(()));
}

#[tokio::test]
async fn a_late_joiner_hears_the_history_unless_its_terms_forbid_that() {
    let (scene, server) = Scene::started();
    for (room, heard) in
        [(1, &["in with ", "+ada", "ada: old", "+bo", "ada: new"][..]), (PLAIN, &["in with ", ": new"])]
    {
        let ada = scene.member(server.local_addr(), "ada", room).await;
        ada.publish("old").unwrap();
        soon(ada.decided()).await;
        let bo = scene.session(server.local_addr(), "bo").join_from(room, Start::Oldest);
        expect(&bo, &heard[..1]).await;
        ada.publish("new").unwrap();
        expect(&bo, &heard[1..]).await;
    }
}

#[tokio::test]
async fn a_second_device_replaces_the_first_and_nobody_else_notices() {
    let (scene, server) = Scene::started();
    let [bo, old] =
        [scene.member(server.local_addr(), "bo", 1).await, scene.member(server.local_addr(), "ada", 1).await];
    let new = scene.member(server.local_addr(), "ada", 1).await;
    expect(&old, &["Replaced"]).await;
    new.publish("again").unwrap();
    expect(&bo, &["+ada", "ada: again"]).await;
}

#[tokio::test]
async fn another_sessions_first_join_takes_the_seat_only_by_asking_again() {
    let (scene, server) = Scene::started();
    let living = scene.member(server.local_addr(), "ada", 1).await;
    let other = scene.stock_phone(server.local_addr(), "ada").await;
    assert_eq!(Frames::open(&other, &[first_join(1, 1)]).await.next().await.unwrap(), "FIN");
    living.publish("still here").unwrap();
    living.hurry();
    expect(&living, &["Confirmed still here"]).await;
    let _stream = Frames::joined(&other, 1, 2).await;
    expect(&living, &["Replaced"]).await;
}

#[tokio::test]
async fn a_phone_that_vanishes_leaves_after_its_grace() {
    let (scene, server) = Scene::started();
    let ada = scene.member(server.local_addr(), "ada", STRICT).await;
    let phone = scene.stock_phone(server.local_addr(), "bo").await;
    let _stream = Frames::joined(&phone, STRICT, 1).await;
    phone.abort(0, "");
    expect(&ada, &["+bo", "-bo"]).await;
}

#[tokio::test]
async fn a_confirmation_waits_for_another_frame_or_for_an_ask() {
    let (scene, server) = Scene::started();
    let ada = scene.member(server.local_addr(), "ada", 1).await;
    let phone = scene.stock_phone(server.local_addr(), "bo").await;
    let mut bo = Frames::joined(&phone, 1, 1).await;
    bo.put(&[publish(b"one")]).await;
    expect(&ada, &["+bo", "bo: one"]).await;
    assert!(tokio::time::timeout(Duration::from_millis(100), bo.next()).await.is_err());
    ada.publish("two").unwrap();
    assert_eq!([bo.next().await.unwrap(), bo.next().await.unwrap()], ["Own", "ada: two"]);
    bo.put(&[publish(b"three"), Up::Ask]).await;
    assert_eq!(bo.next().await.unwrap(), "Own");
    bo.put(&[publish(b"four"), Up::Leave]).await;
    assert_eq!([bo.next().await.unwrap(), bo.next().await.unwrap(), bo.next().await.unwrap()], ["Own", "Left ", "FIN"]);
}

#[tokio::test]
async fn a_newer_join_fences_the_stream_before_it_and_a_late_one_is_reset() {
    let (scene, server) = Scene::started();
    let ada = scene.member(server.local_addr(), "ada", 1).await;
    let phone = scene.stock_phone(server.local_addr(), "bo").await;
    let mut old = Frames::joined(&phone, 1, 5).await;
    let mut new = Frames::joined(&phone, 1, 7).await;
    _ = old.send.send_all(&encoded(&[publish(b"late")])).await;
    assert!(matches!(old.next().await, Err(ReadError::Reset(_))));
    assert!(matches!(Frames::open(&phone, &[first_join(1, 6)]).await.next().await, Err(ReadError::Reset(_))));
    new.put(&[publish(b"live")]).await;
    expect(&ada, &["+bo", "bo: live"]).await;
}

#[tokio::test]
async fn what_a_phone_sent_just_before_its_close_is_heard() {
    let (scene, server) = Scene::started();
    let ada = scene.member(server.local_addr(), "ada", 1).await;
    let phone = scene.stock_phone(server.local_addr(), "bo").await;
    let mut bo = Frames::joined(&phone, 1, 1).await;
    bo.put(&[publish(b"bye")]).await;
    _ = soon(phone.close(0, "")).await;
    expect(&ada, &["+bo", "bo: bye"]).await;
}
