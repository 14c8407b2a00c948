//! Users copy the example `backend`, which `cargo test` runs, so it must be right under faults.

#[expect(dead_code, reason = "only its gateway and its phone are tested")]
#[path = "../examples/backend.rs"]
mod backend;
mod support;

use backend::{ask, expect, gateway, join};
use moorline::{Connection, ConnectionError};
use support::*;

const LAST_WORDS: &[u8] = b"R\0\0\0\0\0\0\0\x07\0\0\0\x03bye";

/// The gateway's tasks begin only once `speak` has returned, as on a busy machine.
async fn assert_last_words_are_heard(speak: impl AsyncFnOnce(&Connection)) {
    let ends = Ends::new();
    let (bo, served) = ends.connect().await;
    tokio::spawn(backend::attend(served));
    patiently(ask(&bo, b"token of Bo")).await.unwrap();
    let (_send, mut heard) = patiently(join(&bo, 7)).await.unwrap();
    let (ada, served) = ends.connect().await;
    patiently(speak(&ada)).await;
    tokio::spawn(backend::attend(served));
    patiently(expect(&mut heard, "Ada: bye")).await.unwrap();
}

/// Returns the reader, unless it is to be stopped.
async fn deliver(phone: &Connection, bytes: &[u8], stops: bool) -> Option<moorline::RecvStream> {
    let (mut send, recv) = phone.open_bi().await.unwrap();
    let recv = Some(recv).filter(|_| !stops);
    send.send_last(bytes).await.unwrap();
    send.delivered().await.unwrap();
    recv
}

#[tokio::test]
async fn a_phone_that_does_not_listen_to_its_room_is_heard() {
    let mut kept = None;
    assert_last_words_are_heard(async |ada| {
        kept = deliver(ada, b"token of Ada", false).await;
        deliver(ada, LAST_WORDS, true).await;
    })
    .await;
}

#[tokio::test]
async fn a_phone_that_does_not_read_its_welcome_is_heard() {
    let mut kept = None;
    assert_last_words_are_heard(async |ada| {
        deliver(ada, b"token of Ada", true).await;
        kept = deliver(ada, LAST_WORDS, false).await;
    })
    .await;
}

#[tokio::test]
async fn a_phone_that_has_closed_is_heard() {
    assert_last_words_are_heard(async |ada| {
        let _readers = (deliver(ada, b"token of Ada", false).await, deliver(ada, LAST_WORDS, false).await);
        ada.close(0, "").await.unwrap();
    })
    .await;
}

/// Any other code would end a failover for good.
#[tokio::test]
async fn a_late_login_gets_code_0_and_a_bad_token_code_1() {
    let Ends { listener, client, .. } = Ends::new();
    let address = listener.local_addr();
    tokio::spawn(gateway(listener));
    let [late, bad] = [client.connect(address, "localhost").await, client.connect(address, "localhost").await];
    _ = ask(bad.as_ref().unwrap(), b"nonsense").await;
    for (phone, wanted) in [(late, 0), (bad, 1)] {
        let end = patiently(phone.unwrap().closed()).await;
        assert!(matches!(end, ConnectionError::PeerClosed { code, .. } if code == wanted), "{end}");
    }
}

/// A task that holds its stream keeps the connection from moving.
#[tokio::test]
async fn a_rooms_task_ends_without_waiting_for_a_phone_that_has_left_it() {
    let ends = Ends::new();
    let (phone, served) = ends.connect().await;
    let (mut send, _recv) = phone.open_bi().await.unwrap();
    send.send_last(LAST_WORDS).await.unwrap();
    patiently(send.delivered()).await.unwrap();
    ends.loss.set_percent(100);
    let (send, recv) = served.accept_bi().await.unwrap();
    patiently(backend::serve(served, "Ada".into(), send, recv)).await.unwrap();
}
