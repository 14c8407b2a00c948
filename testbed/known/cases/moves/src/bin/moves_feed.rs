//! `role=server`: each connection gets a stream of the server's, to which another thread posts a numbered feed. After a move the
//! thread goes on at `Turn::written`, as docs/cluster.md says. `role=phone` reads the feed, natively or by WebTransport.
use anyhow::Result;
use moorline::{ConnectionError, ConnectionRef, Direction, Handler, Service, StreamId, Turn};
use repro_moves::*;
use std::sync::mpsc::{Sender, channel};

const TOTAL: u64 = 10_000;

fn post_from(connection: ConnectionRef, stream: StreamId, mut at: u64) {
    std::thread::spawn(move || {
        let (piece, rest) = (arg("piece", 100), std::time::Duration::from_micros(arg("rest", 10_000)));
        while at < TOTAL {
            let len = (TOTAL - at).min(piece);
            connection.post(stream, pattern(0, at, len as usize).into())?;
            at += len;
            std::thread::sleep(rest);
        }
        connection.finish(stream)
    });
}

struct Feed(StreamId);

impl Handler for Feed {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    fn on_timer(&mut self, connection: &mut Turn<'_>) {
        connection.move_to_gateway(arg("target", 2));
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.extend(self.0.0.to_be_bytes());
        true
    }
}

struct Feeds;

impl Service for Feeds {
    fn accept(&self, connection: &mut Turn<'_>) -> Box<dyn Handler> {
        let stream = connection.open_stream(Direction::Unidirectional).unwrap();
        post_from(connection.handle(), stream, 0);
        connection.set_timer(Some(connection.now() + 300_000));
        Box::new(Feed(stream))
    }

    fn restore(&self, connection: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        let stream = StreamId(u64::from_be_bytes(saved.try_into().ok()?));
        post_from(connection.handle(), stream, connection.written(stream));
        if let again @ 1.. = arg("again", 0) {
            connection.set_timer(Some(connection.now() + again));
        }
        Some(Box::new(Feed(stream)))
    }
}

struct Reader(Vec<u8>, Sender<String>);

impl Handler for Reader {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        self.0.extend(data);
        if fin {
            let is_whole = self.0 == pattern(0, 0, TOTAL as usize);
            _ = self.1.send(if is_whole {
                "ok".into()
            } else {
                format!("FIN after {} of {TOTAL} bytes", self.0.len())
            });
        }
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        _ = self.1.send(format!("{error:?}"));
    }
}

fn main() -> Result<()> {
    if arg("role", String::new()) == "server" {
        let builder = builder(Default::default())?.layer(moorline_web::WebTransport::at(["/feed"]));
        let server = builder.serve("0.0.0.0:4433".parse()?, Feeds)?;
        serve_metrics(server.endpoint().clone());
        loop {
            std::thread::park();
        }
    }
    let (is_web, count, (tell, told)) = (arg("web", true), arg("count", 20), channel());
    let tls = moorline::ClientTls::trusting_pem(&std::fs::read("cert.pem")?)?;
    let tls = tls.alpn([if is_web { moorline_web::ALPN } else { "harbor/1" }]).build()?;
    let client = moorline::Client::new(tls.clone())?;
    for _ in 0..count {
        let reader = Reader(Vec::new(), tell.clone());
        let request = moorline_web::http::Request::get("https://localhost/feed").body(())?;
        let handler: Box<dyn Handler> =
            if is_web { Box::new(moorline_web::session(request, reader)?) } else { Box::new(reader) };
        client
            .endpoint()
            .dial(moorline::Dial::new(tls.clone(), FLEET.parse::<std::net::SocketAddr>()?, "localhost"), handler)?;
    }
    println!("ready");
    let ends = (0..count).map(|_| Ok(serde_json::json!({"end": told.recv_timeout(ms(20_000))?})));
    println!("{}", serde_json::json!(ends.collect::<Result<Vec<_>>>()?));
    Ok(())
}
