//! The library's client and server, with a ferry between them.

use super::*;
use moorline::{Client, ClientTls, Connection, EndpointConfig, FerryKey, Listener, Metric, Server};
use tokio::net::UdpSocket;

const PLAYER: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 77);

pub fn gateway() -> Listener {
    let mut config = EndpointConfig::default();
    config.ferry_keys = vec![FerryKey::new(&[9; 32]), FerryKey::new(&[1; 32])];
    Server::builder(server_tls(&IDENTITY)).workers(2).config(config).listen(ANY_PORT).unwrap()
}

/// It sends nothing unasked.
pub fn phone(ferry: &Running) -> Client {
    let mut config = EndpointConfig::default();
    config.transport.keep_alive = None;
    let builder = Client::builder(ClientTls::trusting(vec![IDENTITY.cert.der().clone()]).build().unwrap());
    builder.config(config).tcp_port(Some(ferry.address.port())).udp(false).bind((PLAYER, 0).into()).unwrap()
}

pub async fn connect(phone: &Client, gateway: &Listener) -> (Connection, Connection) {
    (phone.connect(gateway.local_addr(), "localhost").await.unwrap(), gateway.accept().await.unwrap())
}

pub async fn assert_carries(from: &Connection, to: &Connection, len: usize) {
    let data = Vec::from_iter((0..len).map(|at| (at % 251) as u8));
    let send = async { from.open_uni().await.unwrap().send_last(&data[..]).await.unwrap() };
    let receive = async { to.accept_uni().await.unwrap().recv_to_end(len).await.unwrap() };
    assert!(tokio::join!(send, receive).1 == data);
}

#[test]
fn the_gateway_sees_the_players_address_only_by_a_key_that_it_has() {
    block_on(async {
        for (key, seen) in [(Some(1), PLAYER), (Some(2), Ipv4Addr::LOCALHOST), (None, Ipv4Addr::LOCALHOST)] {
            let gateway = gateway();
            let mut config = Config::new(gateway.local_addr());
            config.key = key.map(|byte| FerryKey::new(&[byte; 32]));
            let phone = phone(&Running::start(config, ANY_PORT).await);
            let (ours, theirs) = connect(&phone, &gateway).await;
            tokio::join!(assert_carries(&ours, &theirs, 1 << 20), assert_carries(&theirs, &ours, 1 << 20));
            assert_eq!(
                [theirs.route(), theirs.route().last_hop()].map(|it| it.remote.ip()),
                [seen, Ipv4Addr::LOCALHOST]
            );
            assert_eq!(gateway.endpoint().total(Metric::FerriedUnproved) > 0, key == Some(2));
        }
    });
}

#[test]
fn a_silent_phone_follows_a_drained_ferry_to_the_next_and_its_last_close_arrives() {
    block_on(async {
        let gateway = gateway();
        let old = Running::start(Config::new(gateway.local_addr()), ANY_PORT).await;
        let phone = phone(&old);
        let (ours, theirs) = connect(&phone, &gateway).await;
        assert_carries(&theirs, &ours, 10).await;
        old.ferry.drain(Duration::from_millis(100));
        old.task.await.unwrap();
        let new = Running::start(Config::new(gateway.local_addr()), old.address).await;
        assert_carries(&theirs, &ours, 100_000).await;
        phone.shut_down();
        assert!(matches!(theirs.closed().await, moorline::ConnectionError::PeerFailed(_)));
        new.await_metric("tunnels", 0).await;
    });
}

#[test]
fn a_dial_fails_with_the_cause_if_the_ferry_is_a_stranger_or_gone() {
    block_on(async {
        let gateway = gateway();
        let running = Running::start(Config::new(gateway.local_addr()), ANY_PORT).await;
        let phone = phone(&running);
        let error = async || phone.connect(gateway.local_addr(), "localhost").await.unwrap_err().to_string();
        running.ferry.set_tls(&server_tls(&identity())).unwrap();
        let text = error().await;
        assert!(text.contains(&format!("the ferry at {}: invalid peer certificate", running.address)), "{text}");
        running.ferry.drain(Duration::ZERO);
        running.task.await.unwrap();
        while !error().await.contains("refused") {}
    });
}

#[test]
fn a_connection_that_fell_back_stays_on_tcp_when_it_changes_its_address_or_worker() {
    block_on(async {
        let (gateway, wall) = (gateway(), UdpSocket::bind(ANY_PORT).await.unwrap());
        let running = Running::start(Config::new(gateway.local_addr()), ANY_PORT).await;
        let builder = Client::builder(ClientTls::trusting(vec![IDENTITY.cert.der().clone()]).build().unwrap());
        let phone = builder.workers(2).tcp_port(Some(running.address.port())).bind(([0; 4], 0).into()).unwrap();
        let ours = phone.connect(wall.local_addr().unwrap(), "localhost").await.unwrap();
        let theirs = gateway.accept().await.unwrap();
        let changes: [&dyn Fn(); 3] =
            [&|| ours.move_to(ours.partition().unwrap() + 1), &|| ours.migrate(Some(PLAYER.into())), &|| {
                phone.rebind_any().unwrap()
            }];
        for change in changes {
            let before = theirs.route();
            change();
            while theirs.route() == before {
                assert_carries(&ours, &theirs, 10_000).await;
            }
            assert_carries(&theirs, &ours, 10_000).await;
        }
    });
}

/// Dials through a ferry that is replaced once the gateway has answered, and before that hears any more.
fn dial_across_two_ferries(hears_answer: bool) {
    block_on(async {
        let (gateway, relay) = (gateway(), UdpSocket::bind(ANY_PORT).await.unwrap());
        let old = Running::start(Config::new(relay.local_addr().unwrap()), ANY_PORT).await;
        let phone = phone(&old);
        let replace = async {
            let (mut buffer, mut is_answered, tunnel) = ([0; 1500], false, relay.peek_sender().await.unwrap());
            loop {
                let (len, sender) = relay.recv_from(&mut buffer).await.unwrap();
                is_answered |= sender != tunnel;
                if is_answered && (sender == tunnel || !hears_answer) {
                    break;
                }
                relay.send_to(&buffer[..len], if is_answered { tunnel } else { gateway.local_addr() }).await.unwrap();
            }
            old.ferry.drain(Duration::ZERO);
            old.task.await.unwrap();
            Running::start(Config::new(gateway.local_addr()), old.address).await
        };
        let both = async { tokio::join!(phone.connect(gateway.local_addr(), "localhost"), gateway.accept(), replace) };
        let (ours, theirs, _) = tokio::time::timeout(Duration::from_secs(15), both).await.expect("no handshake");
        assert_carries(&ours.unwrap(), &theirs.unwrap(), 10).await;
    });
}

#[test]
fn an_unanswered_dial_outlasts_its_tunnel() {
    dial_across_two_ferries(false);
}

#[test]
fn an_answered_dial_outlasts_its_tunnel() {
    dial_across_two_ferries(true);
}

#[test]
fn once_tcp_has_won_a_dial_to_any_name_gives_it_the_head_start() {
    block_on(async {
        let (gateway, blocked) = (gateway(), UdpSocket::bind(ANY_PORT).await.unwrap());
        let (ferry, other) = (
            Running::start(Config::new(gateway.local_addr()), ANY_PORT).await,
            UdpSocket::bind(ANY_PORT).await.unwrap(),
        );
        let resolver = |lookup: moorline::Lookup| {
            let address = (Ipv4Addr::LOCALHOST, lookup.port).into();
            lookup.answer(Ok(vec![address]));
        };
        let builder = Client::builder(ClientTls::pinned(IDENTITY.cert.der().clone()).build().unwrap());
        let phone = builder.resolver(resolver).tcp_port(Some(ferry.address.port())).bind(ANY_PORT).unwrap();
        assert!(phone.connect_host("one.test", blocked.local_addr().unwrap().port()).await.unwrap().route().is_tcp());
        let began = std::time::Instant::now();
        tokio::select! {
            biased;
            _ = async { other.recv(&mut [0; 1500]).await } => assert!(began.elapsed().as_millis() >= 240, "UDP went first"),
            second = phone.connect_host("two.test", other.local_addr().unwrap().port()) => drop(second.unwrap()),
        }
    });
}

/// As when a balancer gives the flow to another machine in the tunnel's own handshake.
#[test]
fn a_dial_outlasts_a_tunnel_that_is_cut_before_it_opens() {
    block_on(async {
        let (gateway, front) = (gateway(), TcpListener::bind(ANY_PORT).await.unwrap());
        let running = Running::start(Config::new(gateway.local_addr()), ANY_PORT).await;
        let ferry = running.address;
        let running = Running { address: front.local_addr().unwrap(), ..running };
        tokio::spawn(async move {
            front.accept().await?.0.readable().await?;
            let mut second = front.accept().await?.0;
            tokio::io::copy_bidirectional(&mut second, &mut tokio::net::TcpStream::connect(ferry).await?).await
        });
        let phone = phone(&running);
        let (ours, theirs) = connect(&phone, &gateway).await;
        assert_carries(&ours, &theirs, 10).await;
    });
}
