//! An echo server and its client as handlers, which run on the transport's own threads.

mod certificate;

use moorline::{Client, ConnectionError, Direction, Handler, Server, StreamId, Turn};
use std::sync::mpsc;

struct Echo;

impl Handler for Echo {
    /// Bytes that cannot leave yet stay unread, which slows the peer. They are offered again.
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let taken = connection.send(stream, data).unwrap_or(data.len());
        if fin && taken == data.len() {
            _ = connection.finish(stream);
        }
        taken
    }
}

struct Caller(mpsc::Sender<Result<Vec<u8>, ConnectionError>>);

impl Handler for Caller {
    fn on_established(&mut self, connection: &mut Turn<'_>) {
        let sent = connection
            .open_stream(Direction::Bidirectional)
            .is_some_and(|stream| connection.post(stream, b"ahoy").and_then(|()| connection.finish(stream)).is_ok());
        if !sent {
            connection.abort(1, "the server takes no stream");
        }
    }

    /// Takes nothing until the answer is whole.
    fn on_data(&mut self, connection: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        if !fin {
            return 0;
        }
        _ = self.0.send(Ok(data.to_vec()));
        connection.close(0, "done");
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        _ = self.0.send(Err(error.clone()));
    }
}

fn main() -> anyhow::Result<()> {
    let (server_tls, client_tls) = certificate::localhost()?;
    let server = Server::builder(server_tls).serve("127.0.0.1:0".parse()?, |_: &mut Turn<'_>| Echo)?;

    let (outcome, outcomes) = mpsc::channel();
    let client = Client::new(client_tls)?;
    client.dial(server.local_addr(), "localhost", Caller(outcome))?;
    let answer = outcomes.recv()??;
    anyhow::ensure!(answer == b"ahoy", "the echo differs");
    println!("{} answered {:?}", server.local_addr(), String::from_utf8(answer)?);
    Ok(())
}
