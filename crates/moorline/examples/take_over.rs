//! A deploy that no client notices: a new server takes the old one's connections, and each handler's state with them.
//!
//! The two servers would be two processes, both built as in `server`. Linux only.

mod certificate;

use anyhow::{Result, ensure};
use moorline::{Client, Handler, Server, ServerTls, Service, StreamId, Turn};
use std::net::SocketAddr;
use std::sync::mpsc;

/// Answers each byte with the sum of all that the connection has sent.
struct Tally(u8);

impl Handler for Tally {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        for &byte in data {
            self.0 = self.0.wrapping_add(byte);
            _ = connection.post(stream, &[self.0]);
        }
        if fin {
            _ = connection.finish(stream);
        }
        data.len()
    }

    /// The streams and their bytes pass by themselves.
    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.push(self.0);
        true
    }
}

struct Tallies;

impl Service for Tallies {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Tally(0))
    }

    fn restore(&self, _: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Tally(*saved.first()?)))
    }
}

/// Takes over from whatever runs at the address. The receiver hears when this one has been replaced in turn.
fn server(tls: ServerTls, address: SocketAddr) -> Result<(Server, mpsc::Receiver<()>)> {
    let (replaced, is_replaced) = mpsc::channel();
    let builder = Server::builder(tls).workers(2).take_over(true).hand_over(move |_| _ = replaced.send(()));
    Ok((builder.serve(address, Tallies)?, is_replaced))
}

#[tokio::main]
async fn main() -> Result<()> {
    if cfg!(not(target_os = "linux")) {
        return Ok(());
    }
    let (server_tls, client_tls) = certificate::localhost()?;
    let (old, is_replaced) = server(server_tls.clone(), "127.0.0.1:0".parse()?)?;
    let address = old.local_addr();

    let client = Client::new(client_tls)?;
    let connection = client.connect(address, "localhost").await?;
    let (mut send, mut recv) = connection.open_bi().await?;
    send.send_all(&[40]).await?;
    ensure!(recv.read_u8().await? == 40, "the old server miscounted");

    let _new = server(server_tls, address)?;
    is_replaced.recv()?;
    drop(old);

    send.send_last(&[2][..]).await?;
    ensure!(recv.recv_to_end(1).await? == [42], "the new server miscounted");
    println!("the stream went on in the new server at {address}");
    Ok(())
}
