use crate::scene::*;
use moorline::{Client, ClientTls, ConnectionError, Dial, Direction, Handler, StreamId, Turn};
use moorline_core::EndpointConfig;
use moorline_rooms::wire::{Down, MARK, Up};
use moorline_web::{WebTransport, http::Request};
use tokio::sync::mpsc;

/// Logs in and joins at once, greets the room, and leaves when it is answered.
struct Page(mpsc::UnboundedSender<String>);

impl Handler for Page {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        for first in [first_join(1, 1), Up::Hello { instance: 1, token: b"page" }] {
            let stream = turn.open_stream(Direction::Bidirectional).unwrap();
            turn.post(stream, &[&MARK[..], &encoded(&[first])].concat()).unwrap();
        }
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let mut rest = data;
        while let Some(frame) = Down::take(&mut rest).unwrap() {
            match frame {
                Down::Welcome(_) => turn.post(stream, &encoded(&[publish(b"ahoy")])).unwrap(),
                Down::Message { .. } => turn.post(stream, &encoded(&[Up::Leave])).unwrap(),
                _ => {}
            }
            _ = self.0.send(show(frame));
        }
        data.len() - rest.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        _ = self.0.send(error.to_string());
    }
}

#[tokio::test]
async fn a_browser_shares_a_room_with_a_phone() {
    let scene = Scene::new();
    let server =
        scene.rooms().serve(scene.builder().layer(WebTransport::at(["/game"]).any_origin()), ANY_PORT).unwrap();
    let ada = scene.member(server.local_addr(), "ada", 1).await;
    let tls = ClientTls::pinned(scene.certificate.clone()).alpn([moorline_web::ALPN]).build().unwrap();
    let (sender, mut frames) = mpsc::unbounded_channel();
    let page = moorline_web::session(Request::get("https://localhost/game").body(()).unwrap(), Page(sender)).unwrap();
    let _page = scene.client.endpoint().dial(Dial::new(tls, server.local_addr(), "localhost"), Box::new(page));
    expect(&ada, &["+page", "page: ahoy"]).await;
    ada.publish("welcome").unwrap();
    expect(&ada, &["Confirmed welcome", "-page"]).await;
    for frame in ["Hello", "Welcome", "Own", "ada: welcome", "Left "] {
        assert_eq!(soon(frames.recv()).await.unwrap(), frame);
    }
}

/// A closing gateway answers no probe, so a page that had to close first would only dial again.
#[tokio::test]
async fn a_graceful_close_with_a_code_does_not_wait_for_a_sessions_page() {
    let (scene, mut patient, mut browser) = (Scene::new(), EndpointConfig::default(), EndpointConfig::default());
    patient.transport.close_timeout = std::time::Duration::from_secs(86_400);
    browser.transport.imitate_other_stack = true;
    let builder = scene.builder().config(patient).layer(WebTransport::at(["/game"]).any_origin());
    let listener = scene.rooms().beside(builder).listen(ANY_PORT).unwrap();
    let tls = ClientTls::pinned(scene.certificate.clone()).alpn([moorline_web::ALPN]).build().unwrap();
    let client = Client::builder(tls.clone()).config(browser).bind(ANY_PORT).unwrap();
    let (sender, mut news) = mpsc::unbounded_channel();
    let page = moorline_web::session(Request::get("https://localhost/game").body(()).unwrap(), Page(sender)).unwrap();
    let _page = client.endpoint().dial(Dial::new(tls, listener.local_addr(), "localhost"), Box::new(page));
    let accepted = soon(listener.accept()).await.unwrap();
    assert_eq!(soon(news.recv()).await.unwrap(), "Hello");
    drop(accepted.close(7, "go away"));
    let closed = ConnectionError::PeerClosed { code: 7, reason: "go away".into() }.to_string();
    while soon(news.recv()).await.expect("the page has heard another end") != closed {}
}
