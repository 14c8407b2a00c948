//! RESET_STREAM_AT for a reader on the async handles, on real sockets.

use moorline::{Client, ClientTls, Dial, Direction, Handler, ReadError, Server, ServerTls, StreamId, Turn};
use moorline_web::{WebTransport, http::Request};
use std::time::Duration;
use tokio::io::AsyncReadExt;

/// Resets its stream once that is answered.
struct Browser;

impl Handler for Browser {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        let stream = turn.open_stream(Direction::Bidirectional).unwrap();
        turn.post(stream, b"ahoy").unwrap();
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        turn.reset(stream, 7);
        data.len()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_had_arrived_is_read_before_the_error() {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes());
    let server =
        Server::builder(tls.unwrap().build().unwrap()).workers(1).layer(WebTransport::at(["/game"]).any_origin());
    let listener = server.listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let client_tls = ClientTls::pinned(made.cert.der().clone()).alpn([moorline_web::ALPN]).build().unwrap();
    let client = Client::new(client_tls.clone()).unwrap();
    let session = moorline_web::session(Request::get("https://localhost/game").body(()).unwrap(), Browser).unwrap();
    let _browser = client.endpoint().dial(Dial::new(client_tls, listener.local_addr(), "localhost"), Box::new(session));

    let serving = async {
        let connection = listener.accept().await.unwrap();
        let (mut send, mut recv) = connection.accept_bi().await.unwrap();
        recv.read_exact(&mut [0]).await.unwrap();
        send.send(b"go").await.unwrap();
        assert_eq!(recv.received_reset().await, Ok(Some(7)));
        assert_eq!(recv.recv().await, Ok(Some("hoy".into())));
        assert_eq!(recv.recv().await, Err(ReadError::Reset(7)));
    };
    tokio::time::timeout(Duration::from_secs(30), serving).await.unwrap();
}
