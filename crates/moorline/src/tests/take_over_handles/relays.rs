//! Posts follow their stream to the successor, whoever makes them and whenever.

use super::*;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// The sender has been told that its bytes are delivered, and only the old process has them.
#[tokio::test]
async fn a_task_whose_connection_has_ended_relays_to_one_that_has_passed_twice() {
    let (mut scene, sender) = Scene::new().await;
    let (phone, receiver) = scene.dial().await;
    let news = receiver.open_uni().await.unwrap();
    let (poster, parked) = (news.poster(), news.park(""));
    let (_answer, (send, mut recv)) = scene.confirmed(&sender).await;
    scene.phone.abort(0, "");
    patiently(sender.closed()).await;
    scene.deploy().await;
    assert!(patiently(parked.resume()).await.is_err());
    let message = Bytes::from(recv.recv_to_end(4).await.unwrap());
    poster.post(message.slice(..2)).expect("the receiver has left without the message");
    scene.deploy().await;
    poster.post(message.slice(2..)).unwrap();
    let mut heard = patiently(phone.accept_uni()).await.unwrap();
    assert_eq!(patiently(heard.read_u32()).await.unwrap().to_be_bytes(), *b"abcd");
    assert_eq!(send.poster().post("to nobody".into()), Err(Gone));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thread_that_posts_all_the_time_loses_no_message_and_keeps_their_order() {
    let (mut scene, mut connection) = Scene::new().await;
    for _ in 0..5 {
        let (news, is_over) = (connection.open_uni().await.unwrap(), Arc::new(AtomicBool::new(false)));
        let (poster, _parked, stop) = (news.poster(), news.park(""), is_over.clone());
        let thread = std::thread::spawn(move || {
            // Few enough for the stream's backlog.
            let numbers = (0..30_000u16).take_while(|&number| number == 0 || !stop.load(SeqCst));
            let post = |number: &u16| {
                poster.post(number.to_be_bytes().to_vec().into()).unwrap();
                std::thread::sleep(Duration::from_micros(20));
            };
            Vec::from_iter(numbers.inspect(post))
        });
        connection = scene.deploy().await;
        tokio::time::sleep(Duration::from_millis(20)).await;
        is_over.store(true, SeqCst);
        let mut heard = patiently(scene.phone.accept_uni()).await.unwrap();
        for number in thread.join().unwrap() {
            assert_eq!(patiently(heard.read_u16()).await.unwrap(), number);
        }
    }
}

/// One of the drops falls between the freeze's last copy and the commit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn parked_streams_that_are_dropped_in_the_freeze_cost_no_connection() {
    let (mut scene, connection) = Scene::new().await;
    let mut parked = Some(park_all(std::iter::from_fn(|| connection.try_open_uni().unwrap()).take(60)));
    scene.in_freeze(move || {
        let parked = parked.take().into_iter().flatten();
        std::thread::spawn(|| parked.for_each(|_| std::thread::sleep(Duration::from_micros(20))));
    });
    scene.deploy().await.send_datagram("hello".into()).unwrap();
    flush(&scene.phone).await;
}

#[tokio::test]
async fn such_a_drop_and_a_post_take_effect_here_if_the_take_over_fails() {
    let (scene, connection) = Scene::new().await;
    let (news, dropped) = (connection.open_uni().await.unwrap(), connection.open_uni().await.unwrap());
    let (poster, _parked, mut dropped) = (news.poster(), news.park(""), Some(dropped.park("")));
    scene.in_freeze(move || {
        poster.post("abcd".into()).unwrap();
        drop(dropped.take());
        std::panic::resume_unwind(Box::new("no take-over gets past this"));
    });
    scene.start_successor().await.unwrap().unwrap_err();
    let mut heard = patiently(scene.phone.accept_uni()).await.unwrap();
    assert_eq!(patiently(heard.read_u32()).await.unwrap().to_be_bytes(), *b"abcd");
    let mut reset = patiently(scene.phone.accept_uni()).await.unwrap();
    assert!(patiently(reset.recv_to_end(9)).await.is_err());
}
