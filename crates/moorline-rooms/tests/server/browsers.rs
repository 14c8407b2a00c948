use crate::scene::*;
use moorline::{ClientTls, Dial, Direction, Handler, StreamId, Turn};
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
