//! The handles' connections move between gateways by the calls of a take-over.

use super::loopback::{patiently, until};
use super::moves::balance;
use super::site::Site;
use super::support::*;
use crate::*;
use bytes::Buf;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

/// Three gateways, and a phone that the first has accepted.
struct Scene {
    listeners: [Arc<Listener>; 3],
    phone: Connection,
    /// Where the balancer sends.
    port: Arc<AtomicU16>,
    client: Client,
    _site: Site,
}

fn carrying(_: u16) -> ListenerOptions {
    ListenerOptions::default().carry_over(()).on_unanswered_move(drop)
}

fn refusing(id: u16) -> ListenerOptions {
    carrying(id).admit(move |_, _| if id == 0 { Admission::Accept } else { Admission::Refuse })
}

impl Scene {
    async fn new(options: impl Fn(u16) -> ListenerOptions) -> (Self, Connection) {
        let site = Site::new(3);
        let listen = |id| site.sharing(id).own_threads(true).listen_with(site.wildcard(id), options(id)).unwrap();
        let listeners = [0, 1, 2].map(listen).map(Arc::new);
        site.found(&listeners.each_ref().map(|it| it.health()));
        // A record that crosses a starting sibling's inquiry is refused.
        let totals = |metric| listeners.each_ref().map(|it| it.endpoint().total(metric));
        until(async || {
            let sent = totals(Metric::ClusterLinkBytesSent);
            sleep(Duration::from_millis(200)).await;
            totals(Metric::ClusterLinks) == [2; 3] && totals(Metric::ClusterLinkBytesSent) == sent
        })
        .await;
        let (client, port) = (client().bind(ANY_PORT).unwrap(), Arc::new(AtomicU16::new(site.list[&0].port())));
        let phone = patiently(client.connect(balance(&site.list, port.clone()), "localhost")).await.unwrap();
        let connection = patiently(listeners[0].accept()).await.unwrap();
        (Self { listeners, phone, port, client, _site: site }, connection)
    }

    /// Lets connections move there.
    fn attend(&self, gateway: usize) {
        assert_eq!(self.listeners[gateway].try_accept(), Ok(None));
    }

    async fn accept(&self, gateway: usize) -> Connection {
        patiently(self.listeners[gateway].accept()).await.unwrap()
    }

    /// The phone's halves and the server's, of a stream whose "ab" waits in the server's inbox.
    async fn stream(&self, connection: &Connection) -> [(SendStream, RecvStream); 2] {
        let mut phone = self.phone.open_bi().await.unwrap();
        phone.0.send_all(b"ab").await.unwrap();
        let accepted = patiently(connection.accept_bi()).await.unwrap();
        [phone, patiently(accepted.park("").when_readable(2)).await.unwrap()]
    }

    /// Asks for a move, and sees that several tries leave the connection here.
    async fn expect_stay(&self, connection: &Connection) {
        self.attend(1);
        self.expect_no_move(connection).await;
    }

    async fn expect_no_move(&self, connection: &Connection) {
        connection.move_to_gateway(1);
        sleep(Duration::from_millis(300)).await;
        assert_eq!(self.listeners[0].endpoint().total(Metric::ClusterMovesSent), 0);
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.port.store(0, Relaxed);
    }
}

#[tokio::test]
async fn a_connection_moves_once_it_is_parked_and_read_and_has_no_poster() {
    let (scene, connection) = Scene::new(carrying).await;
    let [(mut upload, mut answer), halves] = scene.stream(&connection).await;
    let parked = halves.park("unread");
    scene.expect_stay(&connection).await;
    let (send, mut recv) = parked.resume().await.unwrap();
    recv.read_u16().await.unwrap();
    connection.stay().await.unwrap().save("player");
    scene.expect_stay(&connection).await;
    let (poster, parked) = (send.poster(), (send, recv).park("read"));
    scene.expect_stay(&connection).await;
    poster.post("12".into()).unwrap();

    let poster = poster.unanchored();
    let moved = scene.accept(1).await;
    assert_eq!(patiently(parked.when_readable(1)).await.err(), Some(Moved));
    assert_eq!(poster.post("lost".into()), Err(Gone));
    let (mut send, mut recv) = moved.accept_bi().await.unwrap();
    assert_eq!([moved.saved(), recv.saved()], ["player", "read"]);
    upload.send_last(&b"cd"[..]).await.unwrap();
    send.send_last(&b"34"[..]).await.unwrap();
    assert_eq!(patiently(recv.recv_to_end(9)).await.unwrap(), b"cd");
    assert_eq!(patiently(answer.recv_to_end(9)).await.unwrap(), b"1234");
}

#[tokio::test]
async fn one_that_is_refused_is_accepted_again_with_its_unread_bytes_although_the_listener_has_stopped() {
    let options = |id| refusing(id).moves_unread(true);
    let (scene, connection) = Scene::new(options).await;
    scene.attend(1);
    let [(mut upload, _answer), halves] = scene.stream(&connection).await;
    let _parked = halves.park("");
    connection.move_to_gateway(1);
    assert_eq!(patiently(connection.closed()).await, ConnectionError::Moved);
    scene.listeners[0].stop();
    let (_send, mut recv) = scene.accept(0).await.accept_bi().await.unwrap();
    upload.send_last(&b"cd"[..]).await.unwrap();
    assert_eq!(patiently(recv.recv_to_end(9)).await.unwrap(), b"abcd");
    assert_eq!(patiently(scene.listeners[0].accept()).await, Err(Stopped));
}

#[tokio::test]
async fn a_member_of_a_cluster_group_moves_and_misses_nothing() {
    let (scene, connection) = Scene::new(|id| carrying(id).moves_unread(true)).await;
    let [(_upload, mut heard), (mut send, recv)] = scene.stream(&connection).await;
    let member = send.join_with(&connection.group(7), b"!").unwrap();
    assert_eq!(patiently(heard.read_u8()).await.unwrap(), b'!');
    // Tasks on both gateways could publish what is unread.
    let parked = (send, recv, member).park("");
    scene.expect_stay(&connection).await;
    let (send, mut recv, member) = patiently(parked.resume()).await.unwrap();
    assert_eq!(patiently(recv.read_u16()).await.unwrap().to_be_bytes(), *b"ab");
    let (_parked, room) = ((send, recv, member).park(""), scene.listeners[2].endpoint().group(7));
    room.publish(b"a").unwrap();
    connection.move_to_gateway(1);
    let moved = scene.accept(1).await;
    room.publish(b"b").unwrap();
    let (mut send, _recv) = moved.accept_bi().await.unwrap();
    let _member = send.join_with(&moved.group(7), b"!").unwrap();
    room.publish(b"cd").unwrap();
    assert_eq!(patiently(heard.read_u32()).await.unwrap().to_be_bytes(), *b"abcd");
}

#[tokio::test]
async fn none_moves_without_carry_over() {
    let (scene, connection) = Scene::new(|_| ListenerOptions::default()).await;
    scene.expect_stay(&connection).await;
}

/// Counts on each stream. It parks only for an instant, so several streams are never at rest together by themselves.
async fn count(connection: Connection) {
    while let Ok((mut send, mut recv)) = connection.accept_bi().await {
        tokio::spawn(async move {
            if send.saved().is_empty() {
                recv.read_u8().await?;
            }
            for number in send.saved().try_get_u32().unwrap_or(0).. {
                (send, recv) = (send, recv).park(number.to_be_bytes()).resume().await?;
                sleep(Duration::from_millis(5)).await;
                send.write_u32(number).await?;
            }
            anyhow::Ok(())
        });
    }
}

#[tokio::test]
async fn tasks_that_always_overlap_survive_an_evacuation() {
    let (scene, connection) = Scene::new(carrying).await;
    tokio::spawn(count(connection));
    for listener in scene.listeners.clone() {
        tokio::spawn(async move {
            while let Ok(connection) = listener.accept().await {
                tokio::spawn(count(connection));
            }
        });
    }
    let mut streams = [(); 3].map(|()| scene.phone.try_open_bi().unwrap().unwrap());
    streams.iter_mut().for_each(|(send, _)| send.post("x".into()).unwrap());
    let mut numbers = 0..;
    let mut read = async |count| {
        for number in numbers.by_ref().take(count) {
            for (_, recv) in &mut streams {
                assert_eq!(patiently(recv.read_u32()).await.unwrap(), number);
            }
        }
    };
    read(10).await;
    let first = scene.listeners[0].clone();
    let evacuation = tokio::spawn(async move { first.evacuate(100, Duration::from_secs(20)).await });
    while scene.listeners[0].endpoint().connections() > 0 {
        read(1).await;
    }
    read(10).await;
    scene.port.store(scene.listeners[1].local_addr().port(), Relaxed);
    patiently(evacuation).await.unwrap();
    scene.listeners[0].endpoint().shut_down();
    read(500).await;
}

#[tokio::test]
async fn an_evacuation_waits_for_the_task_that_relays_a_closed_connections_last_message() {
    let (scene, connection) = Scene::new(carrying).await;
    let [phone, (mut send, mut recv)] = scene.stream(&connection).await;
    let member = send.join_with(&connection.group(7), b"").unwrap();
    patiently(scene.phone.close(0, "")).await.unwrap();
    drop(phone);
    let _task = tokio::spawn(async move {
        let message = recv.read_u16().await.unwrap();
        // A store that takes longer than an empty gateway stays.
        sleep(Duration::from_secs(3)).await;
        member.publish_or_wait(&message.to_be_bytes()).await.unwrap();
        drop((send, recv));
    });
    patiently(scene.listeners[0].evacuate(100, Duration::from_secs(600))).await;
    scene.listeners[0].endpoint().shut_down();
    until(async || scene.listeners.iter().any(|it| it.endpoint().total(Metric::ClusterMessagesOrdered) == 1)).await;
}

#[tokio::test]
async fn one_that_arrives_just_as_accept_ends_is_refused() {
    let (scene, connection) = Scene::new(carrying).await;
    scene.listeners[1].stop_only_accept();
    assert_eq!(scene.listeners[1].accept().await, Err(Stopped));
    connection.move_to_gateway(1);
    let count = |gateway: usize, metric| scene.listeners[gateway].endpoint().total(metric);
    until(async || count(0, Metric::ClusterMovesRefused) + count(1, Metric::ClusterMovesAdopted) > 0).await;
    assert_eq!(scene.listeners[1].try_accept(), Err(Stopped));
    scene.stream(&scene.accept(0).await).await;
}

#[tokio::test]
async fn none_moves_to_a_listener_that_has_never_accepted_or_whose_backlog_is_full() {
    let (scene, connection) = Scene::new(|id| carrying(id).backlog(1)).await;
    scene.expect_no_move(&connection).await;
    connection.move_to_gateway(0);
    patiently(connection.stats()).await.unwrap();
    scene.attend(1);
    let address = std::net::SocketAddr::from((Ipv4Addr::LOCALHOST, scene.listeners[1].local_addr().port()));
    let newcomer = patiently(scene.client.connect(address, "localhost")).await.unwrap();
    let mut hello = newcomer.open_uni().await.unwrap();
    hello.send_last(&b"hello"[..]).await.unwrap();
    patiently(hello.delivered()).await.unwrap();
    scene.expect_no_move(&connection).await;
    let _newcomer = scene.accept(1).await;
    connection.move_to_gateway(1);
    scene.stream(&scene.accept(1).await).await;
}

#[tokio::test]
async fn an_unread_fin_keeps_a_connection() {
    let (scene, connection) = Scene::new(carrying).await;
    let [(mut upload, _answer), (send, mut recv)] = scene.stream(&connection).await;
    recv.read_u16().await.unwrap();
    upload.finish().unwrap();
    let mut parked = (send, recv).park("");
    patiently(parked.readable(1)).await;
    scene.expect_stay(&connection).await;
    let (send, mut recv) = parked.resume().await.unwrap();
    assert_eq!(recv.recv().await, Ok(None));
    let _parked = (send, recv).park("");
    connection.move_to_gateway(1);
    scene.accept(1).await;
}

/// A source that has shut down while its target decided. The phone has sent a datagram that is unread.
struct Unanswered {
    scene: Scene,
    /// The source's stream.
    parked: Parked<(SendStream, RecvStream)>,
    given_back: Connection,
    adopted: Connection,
}

impl Unanswered {
    /// The source has a hook only if there is a state.
    async fn new(state: &str, is_stopped: bool) -> Self {
        let (is_deciding, may_decide) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
        let (to_hook, mut hooked) = tokio::sync::mpsc::unbounded_channel();
        let (scene, connection) = Scene::new(|id| {
            let (is_deciding, may_decide, to_hook) = (is_deciding.clone(), may_decide.clone(), to_hook.clone());
            let options = ListenerOptions::default().carry_over(()).admit(move |_, _| {
                if id == 1 {
                    _ = is_deciding.set(());
                    may_decide.wait();
                }
                Admission::Accept
            });
            if state.is_empty() { options } else { options.on_unanswered_move(move |it| _ = to_hook.send(it)) }
        })
        .await;
        scene.phone.send_datagram("input".into()).unwrap();
        let [_phone, (send, mut recv)] = scene.stream(&connection).await;
        recv.read_u16().await.unwrap();
        let (parked, source) = ((send, recv).park(state), &scene.listeners[0]);
        scene.attend(1);
        if is_stopped {
            source.stop();
            source.endpoint().evacuate(100, Duration::from_secs(600), 0);
        } else {
            connection.move_to_gateway(1);
        }
        until(async || is_deciding.get().is_some()).await;
        source.endpoint().shut_down();
        let given_back = if state.is_empty() { scene.accept(0).await } else { patiently(hooked.recv()).await.unwrap() };
        let reason = given_back.close_reason();
        may_decide.set(()).unwrap();
        assert_eq!(reason, Some(ConnectionError::MoveUnanswered));
        let adopted = scene.accept(1).await;
        Self { scene, parked, given_back, adopted }
    }
}

#[tokio::test]
async fn no_datagram_is_read_twice_after_an_unanswered_move() {
    for state in ["", "ab"] {
        let unanswered = Unanswered::new(state, false).await;
        assert_eq!(patiently(unanswered.given_back.recv_datagram()).await, Err(ConnectionError::MoveUnanswered));
    }
}

#[tokio::test]
async fn no_parked_state_is_resumed_twice_after_an_unanswered_move_but_by_the_hook_for_that() {
    for is_stopped in [false, true] {
        let Unanswered { scene, parked, given_back, adopted } = Unanswered::new("ab", is_stopped).await;
        assert_eq!(patiently(parked.resume()).await.err(), Some(Moved));
        assert_eq!(patiently(scene.listeners[0].accept()).await, Err(Stopped));
        for connection in [given_back, adopted] {
            assert_eq!(patiently(connection.accept_bi()).await.unwrap().1.saved(), "ab");
        }
    }
}

#[tokio::test]
async fn without_that_hook_a_state_or_an_unread_byte_keeps_a_connection() {
    let (scene, connection) = Scene::new(|_| ListenerOptions::default().carry_over(()).moves_unread(true)).await;
    let [_phone, halves] = scene.stream(&connection).await;
    let parked = halves.park("");
    scene.expect_stay(&connection).await;
    let (send, mut recv) = parked.resume().await.unwrap();
    recv.read_u16().await.unwrap();
    let parked = (send, recv).park("ab");
    scene.expect_stay(&connection).await;
    connection.stay().await.unwrap().save("ab");
    let _parked = parked.resume().await.unwrap().park("");
    scene.expect_stay(&connection).await;
    connection.stay().await.unwrap().save("");
    connection.move_to_gateway(1);
    scene.accept(1).await;
}

#[tokio::test]
async fn an_evacuation_after_a_stop_moves_a_connection_or_leaves_its_state_to_its_task() {
    for is_refused in [false, true] {
        let (scene, connection) = Scene::new(if is_refused { refusing } else { carrying }).await;
        let [(mut upload, _answer), (send, mut recv)] = scene.stream(&connection).await;
        recv.read_u16().await.unwrap();
        let parked = (send, recv).park("ab");
        [1, 2].into_iter().for_each(|gateway| scene.attend(gateway));
        let source = &scene.listeners[0];
        source.stop();
        assert_eq!(source.accept().await, Err(Stopped));
        source.endpoint().evacuate(100, Duration::from_secs(20), 0);
        let resumed = patiently(parked.when_readable(1)).await.map(drop);
        assert_eq!(source.endpoint().total(Metric::ClusterMovesSent), 1);
        assert_eq!((resumed.is_ok(), source.try_accept()), (is_refused, Err(Stopped)));
        if is_refused {
            assert!(matches!(patiently(scene.phone.closed()).await, ConnectionError::PeerClosed { code: 0, .. }));
        } else {
            let moved = tokio::select! { it = scene.accept(1) => it, it = scene.accept(2) => it };
            upload.send_last(&b"cd"[..]).await.unwrap();
            let (_send, mut recv) = moved.accept_bi().await.unwrap();
            assert_eq!(patiently(recv.recv_to_end(9)).await.unwrap(), b"cd");
        }
    }
}

#[tokio::test]
async fn an_evacuation_moves_a_phone_whose_requests_always_overlap() {
    async fn serve(connection: Connection) {
        while let Ok((mut send, mut recv)) = connection.accept_bi().await {
            tokio::spawn(async move {
                let request = recv.recv_to_end(9).await?;
                sleep(Duration::from_millis(150)).await;
                anyhow::Ok(send.send_last(&request[..]).await?)
            });
        }
    }
    let (scene, connection) = Scene::new(carrying).await;
    tokio::spawn(serve(connection));
    for listener in scene.listeners.clone() {
        tokio::spawn(async move {
            while let Ok(connection) = listener.accept().await {
                tokio::spawn(serve(connection));
            }
        });
    }
    let (source, mut answers) = (scene.listeners[0].endpoint(), Vec::new());
    while source.total(Metric::ClusterMovesSent) == 0 {
        assert!(source.is_accepting() || source.connections() == 0, "the phone is being drained");
        let (mut send, recv) = patiently(scene.phone.open_bi()).await.unwrap();
        send.send_last(answers.len().to_string().as_bytes()).await.unwrap();
        answers.push(recv);
        if answers.len() == 10 {
            source.evacuate(100, Duration::from_secs(40), 0);
        }
        sleep(Duration::from_millis(20)).await;
    }
    for (number, mut answer) in answers.into_iter().enumerate() {
        assert_eq!(patiently(answer.recv_to_end(9)).await.unwrap(), number.to_string().as_bytes());
    }
}
