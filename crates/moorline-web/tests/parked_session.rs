//! A session on the async handles, through a take-over on real sockets.

#![cfg(target_os = "linux")]

use moorline::{
    Client, ClientTls, Connection, ConnectionError, Dial, Direction, Handler, Listener, ListenerOptions, Park, Server,
    ServerTls, StreamId, Turn,
};
use moorline_web::{SessionRequest, WebTransport, http::Request};
use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::Duration;

/// The first after the request's.
const STREAM: StreamId = StreamId(4);
const PATIENCE: Duration = Duration::from_secs(30);

fn start(tls: ServerTls, address: SocketAddr) -> Listener {
    let builder = Server::builder(tls)
        .workers(2)
        .layer(WebTransport::at(["/game"]).any_origin())
        .take_over(true)
        .hand_over(|_| {});
    builder.listen_with(address, ListenerOptions::default().carry_over(())).unwrap()
}

/// Answers each word on a stream of its own, with the server's name and the session's query.
async fn answer(connection: Connection, name: &str) -> anyhow::Result<()> {
    let mut halves = connection.accept_bi().await?;
    loop {
        halves = halves.park([]).when_readable(1).await?;
        let word = halves.1.recv().await?.unwrap_or_default();
        let request = connection.request().unwrap();
        let answer = format!("{name} {} {}", request.uri().query().unwrap(), str::from_utf8(&word)?);
        connection.open_uni().await?.send_last(answer.as_bytes()).await?;
    }
}

async fn serve(listener: Listener, name: &'static str) {
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(answer(connection, name));
    }
}

struct Browser(mpsc::Sender<String>);

impl Handler for Browser {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        assert_eq!(turn.open_stream(Direction::Bidirectional), Some(STREAM));
        turn.post(STREAM, b"ahoy").unwrap();
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        if fin {
            self.0.send(String::from_utf8_lossy(data).into()).unwrap();
        }
        if fin { data.len() } else { 0 }
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        _ = self.0.send(error.to_string());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parked_session_passes_with_its_request_and_its_prefixes() {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes());
    let tls = tls.unwrap().build().unwrap();
    let listener = start(tls.clone(), "127.0.0.1:0".parse().unwrap());
    let (address, old) = (listener.local_addr(), tokio::spawn(serve(listener, "old")));

    let client_tls = ClientTls::pinned(made.cert.der().clone()).alpn([moorline_web::ALPN]).build().unwrap();
    let (client, (sender, answers)) = (Client::new(client_tls.clone()).unwrap(), mpsc::channel());
    let session = moorline_web::session(Request::get("https://localhost/game?id=7").body(()).unwrap(), Browser(sender));
    let browser = client.endpoint().dial(Dial::new(client_tls, address, "localhost"), Box::new(session.unwrap()));
    assert_eq!(answers.recv_timeout(PATIENCE).unwrap(), "old id=7 ahoy");

    tokio::spawn(serve(start(tls, address), "new"));
    old.await.unwrap();
    browser.unwrap().post(STREAM, "mate".into()).unwrap();
    assert_eq!(answers.recv_timeout(PATIENCE).unwrap(), "new id=7 mate");
}
