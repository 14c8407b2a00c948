//! One phone on each gateway joins the same rooms, and speaks five times a second. Each member's record is one line of JSON.
//!
//! keepers_probe CA SERVER[,SERVER] FIRST_ROOM ROOMS SECONDS SIZE MILLISECONDS_BEFORE_THE_FIN
//! SIGTERM ends the talk early. A member that is reset joins again.
#![allow(deprecated)]
use quinn::crypto::rustls::QuicClientConfig;
use quinn::{Connection, ReadError, ReadExactError};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use tokio::time::sleep;

static NEXT: AtomicU32 = AtomicU32::new(0);
static OVER: AtomicBool = AtomicBool::new(false);

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as f64 / 1e3
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (first, rooms, seconds): (u64, u64, f64) =
        (args[3].parse().unwrap(), args[4].parse().unwrap(), args[5].parse().unwrap());
    let (size, linger) = (args[6].parse().unwrap(), Duration::from_millis(args[7].parse().unwrap()));
    let mut roots = rustls::RootCertStore::empty();
    CertificateDer::pem_file_iter(&args[1]).unwrap().for_each(|it| roots.add(it.unwrap()).unwrap());
    let mut tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    tls.alpn_protocols = vec![b"harbor/1".to_vec()];
    let mut config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let mut transport = quinn::TransportConfig::default();
    transport.keep_alive_interval(Some(Duration::from_secs(5))).initial_rtt(Duration::from_millis(50));
    config.transport_config(Arc::new(transport));
    let mut stop = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::terminate()).unwrap();
    let tasks = tokio::task::LocalSet::new();
    for server in args[2].split(',') {
        let address: std::net::SocketAddr = server.parse().unwrap();
        let own = if address.is_ipv6() {
            "[::]:0"
        } else if address.ip().is_loopback() {
            "127.9.9.9:0"
        } else {
            "0.0.0.0:0"
        };
        let dial = quinn::Endpoint::client(own.parse().unwrap())
            .unwrap()
            .connect_with(config.clone(), address, "localhost")
            .unwrap();
        tasks.spawn_local(async move {
            let connection = dial.await.unwrap();
            for room in first..first + rooms {
                let connection = connection.clone();
                tokio::task::spawn_local(async move {
                    while member(&connection, room, size, linger).await && !OVER.load(Relaxed) {
                        std::hint::spin_loop()
                    }
                });
            }
        });
    }
    tasks.spawn_local(async move {
        _ = tokio::time::timeout(Duration::from_secs_f64(seconds), stop.recv()).await;
        OVER.store(true, Relaxed);
    });
    tasks.await
}

/// Returns whether it was reset.
async fn member(connection: &Connection, room: u64, size: u16, linger: Duration) -> bool {
    let Ok((mut send, mut recv)) = connection.open_bi().await else { return false };
    let (id, opened) = (NEXT.fetch_add(1, Relaxed), now());
    let (greeted, mut finished, mut sent, mut got) = (RefCell::new(0.0), 0.0, Vec::new(), Vec::new());
    _ = send.write_all(&[&b"R"[..], &room.to_be_bytes()].concat()).await;
    let speak = async {
        while !OVER.load(Relaxed) {
            if *greeted.borrow() > 0.0 {
                let number = sent.len() as u32;
                sent.push(now());
                _ = send
                    .write_all(
                        &[
                            &size.to_be_bytes()[..],
                            &id.to_be_bytes(),
                            &number.to_be_bytes(),
                            &vec![7; size as usize - 8],
                        ]
                        .concat(),
                    )
                    .await;
            }
            sleep(Duration::from_millis(fastrand::u64(100..300))).await;
        }
        sleep(linger).await;
        finished = now();
        _ = send.finish();
        std::future::pending().await
    };
    let listen = async {
        loop {
            let mut length = [0; 2];
            if let Err(error) = recv.read_exact(&mut length).await {
                return error;
            }
            let mut body = vec![0; u16::from_be_bytes(length).into()];
            if let Err(error) = recv.read_exact(&mut body).await {
                return error;
            }
            let word = |at: usize| f64::from(u32::from_be_bytes(body[at..at + 4].try_into().unwrap()));
            if body.is_empty() { *greeted.borrow_mut() = now() } else { got.push([word(0), word(4), now()]) }
        }
    };
    let patience = async {
        while !OVER.load(Relaxed) {
            sleep(Duration::from_millis(500)).await
        }
        sleep(Duration::from_secs(5)).await
    };
    let end = tokio::select! {
        () = speak => unreachable!(),
        () = patience => "hung".to_string(),
        error = listen => match error {
            ReadExactError::FinishedEarly(0) => "fin".into(),
            ReadExactError::ReadError(ReadError::Reset(code)) => format!("code {code}"),
            error => format!("error: {error:?}"),
        },
    };
    println!(
        "{{\"id\": {id}, \"at\": \"{}\", \"room\": {room}, \"opened\": {opened}, \"greeted\": {}, \"finished\": {finished}, \"ended\": {}, \"end\": {end:?}, \"sent\": {sent:?}, \"got\": {got:?}}}",
        connection.remote_address(),
        greeted.borrow(),
        now(),
    );
    end.starts_with("code")
}
