//! A session whose request comes after its listener's stop, on real sockets.

use moorline::{Client, ClientTls, Metric, Server, ServerTls, Stopped};
use moorline_web::WebTransport;
use std::time::Duration;

const GREETING: &[u8] = &[0x00, 0x04, 2, 0x33, 1];
const CONNECT: &[u8] = b"\x01\x26\0\0\xcf\xd7\x50\x01a\x51\x05/game\x27\x02:protocol\x0cwebtransport";

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_that_came_before_a_stop_are_read_and_confirmed_although_their_request_comes_after_it() {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes());
    let server =
        Server::builder(tls.unwrap().build().unwrap()).workers(1).layer(WebTransport::at(["/game"]).any_origin());
    let listener = server.listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let client_tls = ClientTls::pinned(made.cert.der().clone()).alpn([moorline_web::ALPN]).build().unwrap();
    let client = Client::new(client_tls).unwrap();

    let play = async {
        let page = client.connect(listener.local_addr(), "localhost").await.unwrap();
        let (mut control, mut early) = (page.open_uni().await.unwrap(), page.open_uni().await.unwrap());
        control.send_all(GREETING).await.unwrap();
        let total = |metric| listener.endpoint().total(metric);
        // Once the server's own greeting is confirmed, it holds nothing.
        let _greeting = page.accept_uni().await.unwrap();
        until(|| total(Metric::HandshakesCompleted) == 1 && total(Metric::HeldBytes) == 0).await;
        early.send_last(&b"\x40\x54\0ahoy"[..]).await.unwrap();
        let too_soon = tokio::time::timeout(Duration::from_millis(300), early.delivered()).await;
        assert!(too_soon.is_err(), "it has an outcome ahead of its session");
        until(|| total(Metric::HeldBytes) > 0).await;
        listener.stop();
        let (mut request, _response) = page.open_bi().await.unwrap();
        request.send_all(CONNECT).await.unwrap();

        let session = listener.accept().await.unwrap();
        assert_eq!(session.accept_uni().await.unwrap().recv_to_end(9).await.unwrap(), b"ahoy");
        early.delivered().await.unwrap();
        assert_eq!(listener.accept().await, Err(Stopped));
    };
    tokio::time::timeout(Duration::from_secs(30), play).await.unwrap();
}
