//! What a task on the handles finds after a take-over, between two listeners of one process.

use super::loopback::{patiently, pattern, until};
use super::support::*;
use crate::*;
use moorline_io::{Line, LineListener};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

fn listen(address: SocketAddr) -> Listener {
    listen_saving(address, Vec::new)
}

fn listen_saving(address: SocketAddr, save: impl Fn() -> Vec<u8> + Send + Sync + 'static) -> Listener {
    try_listen(address, save).unwrap()
}

pub(super) fn try_listen(
    address: SocketAddr,
    save: impl Fn() -> Vec<u8> + Send + Sync + 'static,
) -> Result<Listener, BindError> {
    server().take_over(true).hand_over(|_| {}).listen_with(address, ListenerOptions::default().carry_over(save))
}

/// One connection, and the listeners that have had it.
pub(super) struct Scene {
    pub listeners: Vec<Listener>,
    _client: Client,
    pub phone: Connection,
    changed_in_pause: Arc<Mutex<Option<Connection>>>,
}

impl Scene {
    pub async fn new() -> (Self, Connection) {
        let changed_in_pause = Arc::new(Mutex::new(None::<Connection>));
        let in_pause = changed_in_pause.clone();
        let save = move || {
            in_pause.lock().unwrap().iter().for_each(|connection| connection.save("late"));
            Vec::new()
        };
        let (listener, client) = (listen_saving(ANY_PORT, save), client().bind(ANY_PORT).unwrap());
        let phone = client.connect(listener.local_addr(), "localhost").await.unwrap();
        let connection = listener.accept().await.unwrap();
        (Self { listeners: vec![listener], _client: client, phone, changed_in_pause }, connection)
    }

    pub fn deploy(&mut self) -> Connection {
        self.listeners.push(listen(self.listeners[0].local_addr()));
        self.listeners.last().unwrap().try_accept().unwrap().unwrap()
    }

    /// Stands between the two, and lowers the newest version in the successor's hello.
    pub fn deploy_in_version_1(&mut self) -> Connection {
        let address = self.listeners[0].local_addr();
        let (old, stand_in) = (Line::dial(address).unwrap().unwrap(), LineListener::bind(address, 1 << 20).unwrap());
        let later = || std::time::Instant::now() + std::time::Duration::from_secs(60);
        let pass = |from: &Line, to: &Line, mut is_hello: bool| {
            while let Ok(mut message) = from.receive(later()) {
                if std::mem::take(&mut is_hello) {
                    message.body[4..8].copy_from_slice(&1u32.to_be_bytes());
                }
                let descriptors = Vec::from_iter(message.descriptors.iter().map(AsFd::as_fd));
                _ = to.send(message.kind, &[&message.body], &descriptors, later());
            }
            to.hang_up();
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let (stop, _open) = UnixStream::pair().unwrap();
                let new = stand_in.accept(stop.as_fd()).unwrap().unwrap();
                drop(stand_in);
                std::thread::scope(|scope| {
                    scope.spawn(|| pass(&new, &old, true));
                    pass(&old, &new, false);
                });
            });
            self.deploy()
        })
    }
}

#[tokio::test]
async fn what_recv_to_end_has_read_so_far_passes_as_unread() {
    let ((mut scene, connection), upload) = (Scene::new().await, pattern(8 << 20));
    let mut send = scene.phone.open_uni().await.unwrap();
    let read = |connection: Connection| {
        tokio::spawn(
            connection
                .clone()
                .pausable(async move { connection.accept_uni().await.unwrap().recv_to_end(8 << 20).await.unwrap() }),
        )
    };
    let mut reader = read(connection);
    // Each piece is longer than a window, so some of it has been read.
    for piece in upload[..6 << 20].chunks(3 << 20) {
        patiently(send.send_all(piece)).await.unwrap();
        reader = read(scene.deploy());
    }
    patiently(send.send_last(&upload[6 << 20..])).await.unwrap();
    let read = patiently(reader).await.unwrap();
    assert!(read == upload, "{} bytes of {}", read.len(), upload.len());
}

#[tokio::test]
async fn a_stream_in_the_middle_of_send_all_is_reset_and_one_that_is_past_it_goes_on() {
    let (mut scene, connection) = Scene::new().await;
    let (mut past, mut amid) = (connection.open_uni().await.unwrap(), connection.open_uni().await.unwrap());
    let (head, phone) = (pattern(3 << 20), scene.phone.clone());
    let whole = tokio::spawn(async move { phone.accept_uni().await.unwrap().recv_to_end(usize::MAX).await });
    patiently(past.send_all(&head)).await.unwrap();
    tokio::spawn(connection.pausable(async move { amid.send_all(&pattern(30 << 20)).await }));
    let mut cut = scene.phone.accept_uni().await.unwrap();

    let [mut past, mut amid] = scene.deploy().restored_uni().try_into().unwrap();
    let code = TransportConfig::default().dropped_code;
    assert_eq!(patiently(amid.send(b"again")).await, Err(SendError::Reset(code)));
    assert_eq!(patiently(cut.received_reset()).await, Ok(Some(code)));
    past.send_last(&b"end"[..]).await.unwrap();
    assert!(patiently(whole).await.unwrap().unwrap() == [&head[..], b"end"].concat());
}

/// Starts a long answer in a task, replaces the server before the phone reads, and returns how the phone's stream ends
/// once a new task has sent the answer again.
async fn answer_twice<F: Future + Send + 'static>(answer: fn(SendStream, Bytes) -> F) -> Result<usize, RecvToEndError>
where
    F::Output: Send,
{
    let ((mut scene, connection), bytes) = (Scene::new().await, Bytes::from(pattern(4_000_000)));
    tokio::spawn(connection.pausable(answer(connection.open_uni().await.unwrap(), bytes.clone())));
    let mut recv = scene.phone.accept_uni().await.unwrap();
    let connection = scene.deploy();
    tokio::spawn(answer(connection.restored_uni().remove(0), bytes));
    patiently(recv.recv_to_end(usize::MAX)).await.map(|read| read.len())
}

#[tokio::test]
async fn a_stream_in_the_middle_of_send_last_or_send_bytes_is_reset() {
    let reset = Err(ReadError::Reset(TransportConfig::default().dropped_code).into());
    assert_eq!(answer_twice(|mut send, bytes| async move { send.send_last(bytes).await }).await, reset);
    let by_reference =
        |mut send: SendStream, mut bytes| async move { send.send_bytes(&mut bytes).await.and_then(|()| send.finish()) };
    assert_eq!(answer_twice(by_reference).await, reset);
}

#[cfg(feature = "tokio")]
#[tokio::test]
async fn a_stream_in_the_middle_of_tokios_write_all_repeats_nothing() {
    use tokio::io::AsyncWriteExt;
    let read =
        answer_twice(|mut send, bytes| async move { send.write_all(&bytes).await.map(|()| send.finish()) }).await;
    assert!(read.is_err() || read == Ok(4_000_000), "bytes were repeated: {read:?}");
}

#[tokio::test]
async fn a_long_recv_to_end_is_not_copied_in_the_freeze() {
    const LEN: usize = 200 << 20;
    let ((mut scene, connection), piece) = (Scene::new().await, Bytes::from(pattern(1 << 20)));
    let mut send = scene.phone.open_uni().await.unwrap();
    let read = |connection: Connection| {
        let read =
            async move |connection: Connection| connection.accept_uni().await.unwrap().recv_to_end(usize::MAX).await;
        tokio::spawn(connection.clone().pausable(read(connection)))
    };
    read(connection.clone());
    for _ in 0..LEN >> 20 {
        patiently(send.send_bytes(&mut piece.clone())).await.unwrap();
    }
    // A change in the pause has the connection copied in the freeze.
    *scene.changed_in_pause.lock().unwrap() = Some(connection);
    let reader = read(scene.deploy());
    send.finish().unwrap();
    let read = patiently(reader).await.unwrap().unwrap();
    assert!(read.len() == LEN && read.chunks(1 << 20).all(|it| it == piece));
}

#[tokio::test]
async fn a_sending_half_has_the_outcome_that_it_would_have_had() {
    let (mut scene, connection) = Scene::new().await;
    let mut sends = Vec::new();
    for len in [10, 10, 1 << 20, 1 << 20, 1 << 20] {
        sends.push(connection.open_uni().await.unwrap());
        sends.last_mut().unwrap().post(pattern(len).into()).unwrap();
    }
    [0, 2, 3, 4].into_iter().for_each(|index| sends[index].finish().unwrap());
    let mut recvs = Vec::new();
    for _ in 0..5 {
        recvs.push(scene.phone.accept_uni().await.unwrap());
    }
    recvs.remove(1).stop(77);
    assert_eq!(patiently(sends[0].delivered()).await, Ok(()));
    assert_eq!(patiently(sends[1].delivered()).await, Err(SendError::Stopped(77)));

    let _between = scene.deploy();
    let connection = scene.deploy();
    let [mut delivered, mut stopped, late, mut stopped_late, mut never] = connection.restored_uni().try_into().unwrap();
    assert_eq!(patiently(delivered.delivered()).await, Ok(()));
    assert_eq!(stopped.send(b"more").await, Err(SendError::Stopped(77)));
    let delivery = late.delivery();
    drop(late);
    assert_eq!(patiently(recvs[1].recv_to_end(1 << 20)).await.unwrap().len(), 1 << 20);
    assert_eq!(patiently(delivery).await, Ok(()));
    recvs.remove(2).stop(78);
    assert_eq!(patiently(stopped_late.delivered()).await, Err(SendError::Stopped(78)));
    scene.phone.abort(42, "");
    let outcome = patiently(never.delivered()).await;
    assert!(matches!(outcome, Err(SendError::Connection(ConnectionError::PeerClosed { code: 42, .. }))), "{outcome:?}");
}

#[tokio::test]
async fn an_end_that_was_met_is_the_same_afterwards_and_a_note_of_it_passes() {
    let (mut scene, connection) = Scene::new().await;
    let (mut send, _answer) = scene.phone.open_bi().await.unwrap();
    send.send_all(b"half").await.unwrap();
    let (_send, mut recv) = connection.accept_bi().await.unwrap();
    recv.recv().await.unwrap();
    scene.phone.abort(42, "battery");
    let end = patiently(recv.recv()).await;
    connection.save("told");

    let connection = scene.deploy();
    assert_eq!(connection.accept_bi().await.unwrap().1.recv().await, end);
    assert_eq!(connection.saved(), "told");
}

#[tokio::test]
async fn unread_datagrams_and_outcomes_pass_and_those_that_were_read_do_not() {
    let (mut scene, connection) = Scene::new().await;
    for id in 0..3 {
        scene.phone.send_datagram_with(vec![id].into(), DatagramOptions::default().report_as(0)).unwrap();
        assert_eq!(patiently(scene.phone.datagram_outcome()).await, Ok((0, DatagramOutcome::Acknowledged)));
        connection.send_datagram_with("state".into(), DatagramOptions::default().report_as(id.into())).unwrap();
        patiently(scene.phone.recv_datagram()).await.unwrap();
    }
    // The answer acknowledges all that came before.
    let mut marker = connection.open_uni().await.unwrap();
    marker.finish().unwrap();
    patiently(marker.delivered()).await.unwrap();
    let mut held = vec![connection];
    for id in 0..3 {
        held.push(scene.deploy());
        let connection = held.last().unwrap();
        assert_eq!(connection.try_recv_datagram(), Ok(Some(vec![id].into())));
        assert_eq!(connection.try_datagram_outcome(), Ok(Some((id.into(), DatagramOutcome::Acknowledged))));
    }
    let connection = scene.deploy();
    assert_eq!((connection.try_recv_datagram(), connection.try_datagram_outcome()), (Ok(None), Ok(None)));
}

#[tokio::test]
async fn a_connection_that_ends_in_the_pause_passes_with_its_unread_bytes() {
    let (doomed, client) = (Arc::new(Mutex::new(None::<Connection>)), client().bind(ANY_PORT).unwrap());
    let in_pause = doomed.clone();
    let old = listen_saving(ANY_PORT, move || {
        in_pause.lock().unwrap().iter().for_each(|connection| connection.abort(5, "kicked"));
        Vec::new()
    });
    let phone = client.connect(old.local_addr(), "localhost").await.unwrap();
    let connection = old.accept().await.unwrap();
    *doomed.lock().unwrap() = Some(connection);
    let mut send = phone.open_uni().await.unwrap();
    send.send_last(&b"report"[..]).await.unwrap();
    patiently(send.delivered()).await.unwrap();

    let new = listen(old.local_addr());
    let mut report = new.try_accept().unwrap().expect("it was lost").accept_uni().await.unwrap();
    assert_eq!(report.recv_to_end(6).await.unwrap(), b"report");
}

#[tokio::test]
async fn ended_connections_are_copied_before_the_freeze_and_again_if_they_change() {
    let (to_read, client) = (Arc::new(Mutex::new(None::<RecvStream>)), client().bind(ANY_PORT).unwrap());
    let in_pause = to_read.clone();
    let options = ListenerOptions::default().carry_over(move || {
        in_pause
            .lock()
            .unwrap()
            .iter_mut()
            .for_each(|recv| while let std::task::Poll::Ready(Ok(Some(_))) = recv.try_recv() {});
        Vec::new()
    });
    let builder = server().hand_over(|_| {});
    let succession = builder.succession.clone();
    let old = builder.listen_with(ANY_PORT, options).unwrap();
    let mut held = Vec::new();
    for _ in 0..2 {
        let phone = client.connect(old.local_addr(), "localhost").await.unwrap();
        held.push(old.accept().await.unwrap());
        phone.open_uni().await.unwrap().send_last(&pattern(20_000)[..]).await.unwrap();
        patiently(phone.close(0, "")).await.unwrap();
    }
    until(async || held.iter().all(|connection| connection.close_reason().is_some())).await;
    let recv = held[0].accept_uni().await.unwrap();
    *to_read.lock().unwrap() = Some(recv);

    let new = listen(old.local_addr());
    for len in [0, 20_000] {
        let mut report = new.try_accept().unwrap().unwrap().accept_uni().await.unwrap();
        assert!(report.recv_to_end(20_000).await.unwrap() == pattern(len));
    }
    let in_freeze = succession.annex().unwrap().wrap(&[]).len();
    assert!(in_freeze < 1000, "{in_freeze} bytes");
}

#[tokio::test]
async fn a_listener_that_has_handed_over_is_idle_and_its_drain_returns() {
    let (mut scene, _connection) = Scene::new().await;
    let old = Arc::new(scene.listeners.remove(0));
    let waiting = old.clone();
    let idle = tokio::spawn(async move { waiting.wait_idle().await });
    tokio::task::yield_now().await;
    let new = listen(old.local_addr());
    patiently(idle).await.unwrap();
    patiently(old.drain(1000, std::time::Duration::from_secs(3600))).await;
    until(async || old.endpoint().connections() == 0).await;
    assert_eq!(new.accept().await.unwrap().close_reason(), None);
}

#[tokio::test]
#[should_panic(expected = "the end was told again")]
async fn an_end_that_was_told_is_not_told_to_a_successor() {
    let (scene, connection) = Scene::new().await;
    scene.phone.abort(42, "");
    patiently(connection.closed()).await;
    let new = listen(scene.listeners[0].local_addr());
    assert!(new.try_accept().unwrap().is_none(), "the end was told again");
}

#[tokio::test]
async fn a_stream_of_a_closing_connection_is_finished_only_if_it_was() {
    let (mut scene, connection) = Scene::new().await;
    let mut sends = Vec::new();
    for _ in 0..2 {
        sends.push(connection.open_uni().await.unwrap());
        // More than the phone has credit for, so that the close waits.
        sends.last_mut().unwrap().post(pattern(1 << 20).into()).unwrap();
    }
    sends[0].finish().unwrap();
    let mut whole = scene.phone.accept_uni().await.unwrap();
    drop(connection.close(7, ""));

    let [mut finished, mut unfinished] = scene.deploy().restored_uni().try_into().unwrap();
    let closed = SendError::Connection(ConnectionError::Closed { delivered: false });
    assert_eq!((unfinished.try_send(b"x"), unfinished.finish()), (Err(closed.clone()), Err(closed)));
    assert_eq!((finished.try_send(b"x"), finished.finish()), (Err(SendError::NotOpen), Ok(())));
    assert_eq!(patiently(whole.recv_to_end(1 << 20)).await.unwrap().len(), 1 << 20);
    assert_eq!(patiently(finished.delivered()).await, Ok(()));
}

#[tokio::test]
async fn a_member_that_has_finished_is_served_to_its_end_and_not_given_again() {
    let (mut scene, connection) = Scene::new().await;
    let (group, message) = (connection.group(1), pattern(1000));
    let [left, _stays] =
        [connection.open_uni().await.unwrap(), connection.open_uni().await.unwrap()].map(|mut send| {
            // More than the phone has credit for, so that the FIN waits.
            send.post(pattern(1 << 20).into()).unwrap();
            send.join(&group).unwrap()
        });
    group.publish(&message).unwrap();
    left.finish();

    let connection = scene.deploy();
    let restored = connection.restored_uni();
    assert_eq!(Vec::from_iter(restored.iter().map(|send| send.id().index())), [1]);
    let _connection = scene.deploy();
    let read = patiently(async { scene.phone.accept_uni().await.unwrap().recv_to_end(usize::MAX).await }).await;
    assert!(read.unwrap() == [pattern(1 << 20), message].concat());
}

/// Whether a close claims delivery after `late`, on a member's stream that was stopped before the take-over with nothing owed.
async fn confirms_stopped_member(
    deploy: fn(&mut Scene) -> Connection,
    late: impl FnOnce(&Group, Member) -> Option<Member>,
) -> bool {
    let (mut scene, connection) = Scene::new().await;
    let (mut request, answer) = scene.phone.open_bi().await.unwrap();
    request.send_all(b"join").await.unwrap();
    let (mut send, _recv) = patiently(connection.accept_bi()).await.unwrap();
    let _member = send.join(&connection.group(1)).unwrap();
    answer.stop(7);
    assert_eq!(patiently(send.delivered()).await, Err(SendError::Stopped(7)));

    let connection = deploy(&mut scene);
    let ((mut send, _recv), group) = (connection.try_accept_bi().unwrap().unwrap(), connection.group(1));
    let _member = late(&group, send.join(&group).unwrap());
    patiently(connection.close(0, "")).await.is_ok()
}

#[tokio::test]
async fn a_close_answers_for_a_member_that_was_stopped_before_the_take_over() {
    for deploy in [Scene::deploy, Scene::deploy_in_version_1] {
        assert!(!confirms_stopped_member(deploy, |group, member| group.publish(b"late").map(|()| member).ok()).await);
        assert!(
            !confirms_stopped_member(deploy, |_, member| {
                member.finish();
                None
            })
            .await
        );
        assert!(confirms_stopped_member(deploy, |_, member| Some(member)).await);
    }
}

/// The same after a publication, if the predecessor keeps either the member or the stream's halves, and nobody joins again.
async fn confirms_beside_stopped_stream(keeps_member: bool) -> bool {
    let (mut scene, connection) = Scene::new().await;
    let (mut request, answer) = scene.phone.open_bi().await.unwrap();
    request.send_all(b"join").await.unwrap();
    let (mut send, recv) = patiently(connection.accept_bi()).await.unwrap();
    let member = send.join(&connection.group(1)).unwrap();
    answer.stop(7);
    assert_eq!(patiently(send.delivered()).await, Err(SendError::Stopped(7)));
    let _kept = (keeps_member.then_some(member), (!keeps_member).then_some((send, recv)));

    let connection = scene.deploy();
    connection.group(1).publish(b"late").unwrap();
    patiently(connection.close(0, "")).await.is_ok()
}

#[tokio::test]
async fn a_stopped_stream_passes_with_its_member_alone() {
    assert!(!confirms_beside_stopped_stream(true).await);
}

#[tokio::test]
async fn a_stopped_streams_dropped_member_does_not_come_back() {
    assert!(confirms_beside_stopped_stream(false).await);
}
