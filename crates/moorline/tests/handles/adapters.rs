//! The calls that an adapter for another crate's traits needs.

use crate::support::*;
use bytes::Buf;
use moorline::rustls::server::WebPkiClientVerifier;
use moorline::rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, crypto};
use moorline::{Bytes, Client, ClientTls, ConnectionError, ListenerOptions, SendError, Server, ServerTls};
use std::future::poll_fn;
use std::io::IoSlice;
use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use tokio::io::AsyncWriteExt;

#[tokio::test]
async fn each_clone_that_is_polled_wakes_its_own_task() {
    let mut ends = Ends::new();
    let client = patiently(ends.client.connect(ends.listener.local_addr(), "localhost")).await.unwrap();
    let server = patiently(poll_fn(|context| ends.listener.poll_accept(context))).await.unwrap();
    let [mut bi, mut uni, mut datagrams, mut end, mut same_end] = [(); 5].map(|()| server.clone());
    let bi = tokio::spawn(poll_fn(move |context| bi.poll_accept_bi(context)));
    let uni = tokio::spawn(poll_fn(move |context| uni.poll_accept_uni(context)));
    let datagram = tokio::spawn(poll_fn(move |context| datagrams.poll_recv_datagram(context)));
    let end = tokio::spawn(poll_fn(move |context| end.poll_closed(context)));
    let same_end = tokio::spawn(poll_fn(move |context| same_end.poll_closed(context)));
    tokio::task::yield_now().await;

    let (mut send, _recv) = client.open_bi().await.unwrap();
    send.send_last(&b"bi"[..]).await.unwrap();
    assert_eq!(patiently(bi).await.unwrap().unwrap().1.recv_to_end(9).await.unwrap(), b"bi");
    client.open_uni().await.unwrap().send_last(&b"uni"[..]).await.unwrap();
    assert_eq!(patiently(uni).await.unwrap().unwrap().recv_to_end(9).await.unwrap(), b"uni");
    client.send_datagram("state".into()).unwrap();
    assert_eq!(patiently(datagram).await.unwrap().unwrap(), "state");
    client.abort(3, "");
    let closed = ConnectionError::PeerClosed { code: 3, reason: String::new() };
    assert_eq!([patiently(end).await.unwrap(), patiently(same_end).await.unwrap()], [closed.clone(), closed]);
}

#[tokio::test]
async fn tasks_wait_for_delivery_beside_a_send_and_after_the_stream_is_dropped() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let send = client.open_uni().await.unwrap();
    let [first, cancelled, second] = [(); 3].map(|()| tokio::spawn(send.delivery()));
    let send = Arc::new(Mutex::new(send));
    let polled = send.clone();
    let polled = tokio::spawn(poll_fn(move |context| polled.lock().unwrap().poll_delivered(context)));
    tokio::task::yield_now().await;
    cancelled.abort();
    let mut data = Bytes::from(pattern(1 << 20));
    tokio::spawn(poll_fn(move |context| send.lock().unwrap().poll_send_last(context, &mut data)));
    let received = patiently(async { server.accept_uni().await.unwrap().recv_to_end(1 << 20).await }).await;
    assert!(received.unwrap() == pattern(1 << 20));
    for waiter in [first, second, polled] {
        assert_eq!(patiently(waiter).await.unwrap(), Ok(()));
    }

    let dropped = client.open_uni().await.unwrap().delivery();
    assert_eq!(patiently(dropped).await, Err(SendError::Reset(0)));
}

#[tokio::test]
async fn a_reset_can_be_awaited_without_reading() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    for code in [Some(9), None] {
        let mut send = client.open_uni().await.unwrap();
        send.send_all(b"unread").await.unwrap();
        let mut recv = patiently(server.accept_uni()).await.unwrap();
        let end = async {
            match code {
                Some(code) => send.reset(code),
                None => send.finish().unwrap(),
            }
        };
        assert_eq!(tokio::join!(biased; patiently(recv.received_reset()), end).0, Ok(code));
        assert_eq!(recv.recv_to_end(9).await.ok(), code.is_none().then(|| b"unread".to_vec()));
    }
}

#[tokio::test]
async fn pieces_are_joined_in_order_whatever_part_of_them_is_taken() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let reading = tokio::spawn(async move { server.accept_uni().await.unwrap().recv_to_end(1 << 20).await });
    let (mut send, data) = (client.open_uni().await.unwrap(), pattern(300_000));
    let cuts = [0, 0, 5, 5, 1300, 90_000, 200_000];
    let mut pieces: Vec<_> = cuts.windows(2).map(|cut| IoSlice::new(&data[cut[0]..cut[1]])).collect();
    let mut pieces = &mut pieces[..];
    assert_eq!(send.send_vectored(&[]).await, Ok(0));
    while !pieces.is_empty() {
        let taken = patiently(AsyncWriteExt::write_vectored(&mut send, pieces)).await.unwrap();
        IoSlice::advance_slices(&mut pieces, taken);
    }
    patiently(send.send_last(data[200_000..200_007].chain(&data[200_007..]))).await.unwrap();
    assert_eq!((send.finish(), send.try_send(b"late")), (Ok(()), Err(SendError::NotOpen)));
    assert!(patiently(reading).await.unwrap().unwrap() == data);
}

#[tokio::test]
async fn both_ends_run_on_sockets_that_the_program_has_bound() {
    let identity = Identity::named("localhost");
    let socket = UdpSocket::bind(ANY_PORT).unwrap();
    let address = socket.local_addr().unwrap();
    let server = Server::builder(identity.server().build().unwrap()).workers(2);
    let listener = server.listen_on(socket, ListenerOptions::default()).unwrap();
    let client = Client::builder(identity.client().build().unwrap()).adopt(UdpSocket::bind(ANY_PORT).unwrap()).unwrap();
    let connection = patiently(client.connect(address, "localhost")).await.unwrap();
    let served = patiently(listener.accept()).await.unwrap();
    tokio::spawn(echo(served.clone()));
    for worker in [1, 0] {
        served.move_to(worker);
        check_echo(&connection, 300_000).await;
    }
}

fn roots(identity: &Identity) -> Arc<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add(identity.certificate.clone()).unwrap();
    roots.into()
}

#[tokio::test]
async fn existing_rustls_settings_keep_their_verifiers() {
    let [gateway, member, stranger] = ["localhost", "member", "localhost"].map(Identity::named);
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots(&member), provider.clone()).build().unwrap();
    let server = ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap();
    let mut server =
        server.with_client_cert_verifier(verifier).with_single_cert(gateway.chain(), gateway.key()).unwrap();
    assert!(ServerTls::from_rustls(server.clone()).unwrap_err().0.contains("ALPN"));
    (server.alpn_protocols, server.max_early_data_size) = (vec![b"h3".into()], 1000);
    let listener = Server::builder(ServerTls::from_rustls(server).unwrap()).workers(1).listen(ANY_PORT).unwrap();
    let client = |trusted: &Identity, own: &Identity| {
        let config = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
        let config: ConfigBuilder<_, _> = config.unwrap().with_root_certificates(roots(trusted));
        let mut config = config.with_client_auth_cert(own.chain(), own.key()).unwrap();
        config.alpn_protocols = vec![b"h3".into()];
        Client::new(ClientTls::from_rustls(config).unwrap()).unwrap()
    };

    let distrustful = client(&stranger, &member);
    assert!(patiently(distrustful.connect(listener.local_addr(), "localhost")).await.is_err());
    let unknown = client(&gateway, &stranger);
    if let Ok(refused) = patiently(unknown.connect(listener.local_addr(), "localhost")).await {
        assert!(matches!(patiently(refused.closed()).await, ConnectionError::PeerFailed(_)));
    }
    let welcome = client(&gateway, &member);
    let connection = patiently(welcome.connect(listener.local_addr(), "localhost")).await.unwrap();
    let served = patiently(listener.accept()).await.unwrap();
    assert_eq!(served.peer().certificates.as_deref(), Some(&member.chain()[..]));
    assert_eq!(served.peer().alpn.as_deref(), Some(&b"h3"[..]));
    tokio::spawn(echo(served));
    check_echo(&connection, 100_000).await;
}
