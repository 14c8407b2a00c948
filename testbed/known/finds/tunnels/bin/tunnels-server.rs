//! A lone game server for browsers and phones, on the public API: `tunnels-server STREAMS`, in a folder with cert.pem and key.pem.
//! STREAMS is its `bidirectional_streams`. A request `MS …` is answered after so many milliseconds.

use moorline::{Bytes, EndpointConfig, Server, ServerTls};
use moorline_rooms::{Game, Refusal, RequestId, Rooms, Terms};
use moorline_web::WebTransport;
use std::{fs, time::Duration};

struct Rules;

impl Game for Rules {
    async fn login(&self, token: Bytes) -> Result<Bytes, Refusal> {
        println!("login");
        Ok(token)
    }

    async fn admit(&self, _: Bytes, _: u64) -> Result<Terms, Refusal> {
        Ok(Terms::default())
    }

    async fn request(&self, _: Bytes, _: RequestId, body: Bytes) -> Result<Bytes, Refusal> {
        let text = String::from_utf8_lossy(&body).into_owned();
        println!("ran {text}");
        tokio::time::sleep(Duration::from_millis(text.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0)))
            .await;
        Ok(body)
    }
}

#[tokio::main(worker_threads = 1)]
async fn main() -> anyhow::Result<()> {
    let mut config = EndpointConfig::default();
    config.transport.bidirectional_streams = std::env::args().nth(1).expect("a count").parse()?;
    let tls = ServerTls::from_pem(&fs::read("cert.pem")?, &fs::read("key.pem")?)?.build()?;
    let builder = Server::builder(tls).config(config).workers(1).layer(WebTransport::at(["/harbor"]).any_origin());
    let _server = Rooms::new(Rules).serve(builder, "127.0.0.1:4433".parse()?)?;
    println!("ready");
    std::future::pending().await
}
