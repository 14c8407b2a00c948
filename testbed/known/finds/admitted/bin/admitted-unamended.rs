//! A service with `pause` and no `amendment`, which counts the whole lines that phones upload. `?` asks for the count.
//! It is a program of its own because a fix that requires `amendment` stops it from compiling: then delete it and its script.

use moorline::{ConnectionError, Handler, Server, ServerTls, Service, StreamId, Turn};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

static LINES: AtomicU64 = AtomicU64::new(0);

/// It counts an upload when the connection ends, and saves nothing.
struct Upload;

impl Handler for Upload {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if data == b"?" {
            _ = connection.post(stream, LINES.load(SeqCst).to_string().as_bytes());
        }
        (data == b"?").into()
    }

    fn on_closed(&mut self, connection: &mut Turn<'_>, _: &ConnectionError) {
        LINES.fetch_add(connection.unread(StreamId(0)).0.iter().filter(|&&it| it == b'\n').count() as u64, SeqCst);
    }
}

struct Uploads;

impl Service for Uploads {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Upload)
    }

    fn pause(&self) -> Vec<u8> {
        LINES.load(SeqCst).to_be_bytes().into()
    }

    fn on_taken_over(&self, saved: &[u8]) {
        LINES.store(u64::from_be_bytes(saved.try_into().unwrap()), SeqCst);
    }
}

fn main() -> anyhow::Result<()> {
    let tls =
        ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn(["harbor/1"]).build()?;
    let (may_exit, exit) = std::sync::mpsc::channel();
    let builder = Server::builder(tls).workers(1).state_dir("state").take_over(true);
    let _server =
        builder.hand_over(move |it| _ = may_exit.send(it.is_complete)).serve("127.0.0.1:4433".parse()?, Uploads)?;
    println!(r#"{{"name": "", "ev": "ready", "what": ""}}"#);
    println!(r#"{{"name": "", "ev": "handed_over", "what": "{}"}}"#, exit.recv()?);
    Ok(())
}
