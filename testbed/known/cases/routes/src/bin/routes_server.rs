//! An echo server on the handles. `close CODE` or `abort CODE` on standard input ends all of its connections.

use moorline::rustls::server::{ClientHello, ResolvesServerCert};
use moorline::rustls::sign::CertifiedKey;
use moorline::tls::{certificates_from_pem, crypto_provider, private_key_from_pem};
use moorline::{Connection, EndpointConfig, Server, ServerTls};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Takes its time over each handshake, as one that asks a key server does.
#[derive(Debug)]
struct Slow(Arc<CertifiedKey>, Duration);

impl ResolvesServerCert for Slow {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        std::thread::sleep(self.1);
        Some(self.0.clone())
    }
}

/// Its arguments are its address, its idle timeout in seconds, and perhaps its certificate hook's milliseconds.
#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let (chain, key) = (std::fs::read("cert.pem")?, std::fs::read("key.pem")?);
    let mut tls = ServerTls::from_pem(&chain, &key)?.alpn(["harbor/1"]);
    if let Some(ms) = arguments.get(3) {
        let key =
            CertifiedKey::from_der(certificates_from_pem(&chain)?, private_key_from_pem(&key)?, &crypto_provider())?;
        tls = tls.resolver(Arc::new(Slow(Arc::new(key), Duration::from_millis(ms.parse()?))));
    }
    let tls = tls.build()?;
    let mut config = EndpointConfig::default();
    config.ferry_keys = vec![moorline::files::read_ferry_key("ferry.key")?];
    config.transport.idle_timeout = Duration::from_secs(arguments[2].parse()?);
    let listener = Server::builder(tls).config(config).workers(1).listen(arguments[1].parse()?)?;
    let all = Arc::new(Mutex::new(Vec::<Connection>::new()));
    let ordered = all.clone();
    std::thread::spawn(move || {
        for line in std::io::stdin().lines().map_while(Result::ok) {
            let (order, code) = line.split_once(' ').unwrap();
            for connection in ordered.lock().unwrap().drain(..) {
                match order {
                    "close" => drop(connection.close(code.parse().unwrap(), "told to")),
                    _ => connection.abort(code.parse().unwrap(), "told to"),
                }
            }
        }
    });
    eprintln!("listening");
    while let Ok(connection) = listener.accept().await {
        all.lock().unwrap().push(connection.clone());
        eprintln!("accepted {}", connection.remote_addr());
        tokio::spawn(async move {
            while let Ok((mut send, mut recv)) = connection.accept_bi().await {
                tokio::spawn(async move {
                    if recv.read_u8().await.is_ok() && tokio::io::copy(&mut recv, &mut send).await.is_ok() {
                        _ = send.finish();
                        eprintln!("answer {:?}", send.delivered().await);
                    }
                });
            }
            let end = connection.closed().await;
            eprintln!("closed {} {end:?}", connection.remote_addr());
        });
    }
    Ok(())
}
