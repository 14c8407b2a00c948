//! At any moment some task is between its read and its store, so the connection rests only because it is wanted.

use super::*;
use tokio::time::sleep;
use tokio_util::codec::{Decoder, LinesCodec};

/// So many milliseconds each way.
#[derive(Default)]
struct Delay<const MS: u64>(std::collections::VecDeque<(Instant, Way, Route, Vec<u8>)>);

impl<const MS: u64> Link for Delay<MS> {
    fn carry(&mut self, now: Instant, way: Way, route: Route, datagram: &[u8], _: &mut dyn FnMut(Way, Route, &[u8])) {
        self.0.push_back((now + MS * 1000, way, route, datagram.to_vec()));
    }

    fn release(&mut self, now: Instant, pass: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
        while let Some((_, way, route, datagram)) = self.0.pop_front_if(|kept| kept.0 <= now) {
            pass(way, route, &datagram);
        }
        self.0.front().map_or(Instant::NEVER, |kept| kept.0)
    }
}

/// Deploys amid requests whose tasks never park, `answer` and then store. Each must be answered, and stored once.
async fn stores_each_request<F: Future<Output = ()> + Send + 'static>(answer: fn(SendStream, RecvStream) -> F) {
    let (store, mut stored) = mpsc::unbounded_channel();
    let serve = |connection: Connection| {
        let store = store.clone();
        tokio::spawn(async move {
            while let Ok((send, mut recv)) = connection.accept_bi().await {
                let store = store.clone();
                tokio::spawn(async move {
                    let number = recv.read_u64().await;
                    answer(send, recv).await;
                    store.send(number.ok())
                });
            }
        })
    };
    let (mut scene, connection) = Scene::with(client().link(|_| Box::new(Delay::<20>::default()))).await;
    serve(connection);
    let (phone, (stop, mut stopped)) = (scene.phone.clone(), oneshot::channel());
    let requests = tokio::spawn(async move {
        let mut answers = Vec::new();
        while stopped.try_recv().is_err() {
            let (mut send, mut recv) = phone.open_bi().await.unwrap();
            send.send_last(&(answers.len() as u64).to_be_bytes()[..]).await.unwrap();
            answers.push(tokio::spawn(async move { recv.recv_to_end(9).await }));
            sleep(Duration::from_millis(10)).await;
        }
        answers
    });
    let mut numbers = vec![patiently(stored.recv()).await.unwrap()];
    serve(scene.deploy().await);
    stop.send(()).unwrap();
    let answers = requests.await.unwrap();
    while numbers.len() < answers.len() {
        numbers.push(patiently(stored.recv()).await.unwrap());
    }
    numbers.sort();
    assert_eq!(numbers, Vec::from_iter((0..answers.len() as u64).map(Some)));
    for answer in answers {
        assert_eq!(patiently(answer).await.unwrap().unwrap(), b"ok");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn short_requests_need_no_parking() {
    stores_each_request(|mut send, _recv| async move {
        sleep(Duration::from_millis(60)).await;
        _ = send.send_last(&b"ok"[..]).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_if_their_tasks_drop_the_reader_and_answer_first() {
    stores_each_request(|mut send, recv| async move {
        drop(recv);
        _ = send.send_last(&b"ok"[..]).await;
        sleep(Duration::from_millis(60)).await;
    })
    .await;
}

/// A freeze opens no ACKs, so these tasks must be done before it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_if_they_wait_for_the_answers_delivery() {
    stores_each_request(|mut send, _recv| async move {
        _ = send.send_last(&b"ok"[..]).await;
        _ = send.delivered().await;
    })
    .await;
}

/// It resumes in the poll in which it parks, so no look finds it parked. A codec's read-ahead is its state.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_codec_that_is_always_behind_stores_each_line_once_through_ten_take_overs() {
    let ((mut scene, connection), (store, mut stored)) = (Scene::new().await, mpsc::unbounded_channel());
    let serve = |connection: Connection| {
        let store = store.clone();
        tokio::spawn(async move {
            let mut recv = connection.accept_uni().await?;
            let mut buffer = bytes::BytesMut::from(recv.saved());
            loop {
                while let Some(line) = LinesCodec::new().decode(&mut buffer)? {
                    store.send(line)?;
                    sleep(Duration::from_millis(1)).await;
                }
                recv = recv.park(&buffer).when_readable(1).await?;
                let mut piece = [0; 7];
                match recv.read(&mut piece).await? {
                    0 => return anyhow::Ok(()),
                    len => buffer.extend(&piece[..len]),
                }
            }
        })
    };
    serve(connection);
    let (mut upload, lines) = (scene.phone.open_uni().await.unwrap(), (0..3000).map(|it| format!("{it}\n")));
    upload.post(String::from_iter(lines).into()).and_then(|()| upload.finish()).unwrap();
    for number in 0..3000 {
        assert_eq!(patiently(stored.recv()).await, Some(number.to_string()));
        if number < 1000 && number % 100 == 0 {
            serve(scene.deploy().await);
        }
    }
}

#[tokio::test]
async fn a_connection_with_a_message_is_accepted_before_the_quiet_and_their_tasks_run_meanwhile() {
    let (mut scene, _first) = Scene::new().await;
    let mut others = Vec::new();
    for _ in 0..200 {
        others.push(scene.dial().await);
    }
    scene.listeners.push(scene.start_successor().await.unwrap().unwrap());
    flush(&others[100].0).await;
    assert!(scene.listeners[1].accept().await.unwrap().try_accept_uni().unwrap().is_some());
    let task = tokio::spawn(async {});
    for _ in 0..200 {
        scene.passed.push(patiently(scene.listeners[1].accept()).await.unwrap());
    }
    assert!(task.is_finished());
}
