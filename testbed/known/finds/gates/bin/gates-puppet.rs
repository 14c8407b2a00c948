//! quinn connections that do what the lines on standard input say, and print the rooms' frames that come back.
//!
//! ```text
//! dial C ADDRESS WINDOW    close C CODE REASON_HEX
//! open S C                 send S HEX TIMES      fin S      reset S      read S all|few      stop S
//! ```
//!
//! `few` prints no entries. Each event begins with the monotonic clock, its kind and its connection or stream.

use anyhow::Result;
use quinn::crypto::rustls::QuicClientConfig;
use quinn::{ClientConfig, Connection, Endpoint, ReadError, RecvStream, SendStream, TransportConfig, VarInt};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::{mpsc, watch};

fn note(text: std::fmt::Arguments) {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut now) };
    println!("{}.{:06} {text}", now.tv_sec, now.tv_nsec / 1000);
}

fn from_hex(text: &str) -> Vec<u8> {
    (0..text.len() / 2).map(|at| u8::from_str_radix(&text[2 * at..][..2], 16).unwrap()).collect()
}

enum Order {
    Send(Vec<u8>, u64),
    Fin,
}

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Not,
    All,
    Few,
    Stop,
}

struct Stream {
    orders: mpsc::UnboundedSender<Order>,
    is_reset: watch::Sender<bool>,
    reading: watch::Sender<Reading>,
}

async fn write(name: &str, send: &mut SendStream, mut orders: mpsc::UnboundedReceiver<Order>) -> Result<()> {
    while let Some(Order::Send(bytes, times)) = orders.recv().await {
        for _ in 0..times {
            send.write_all(&bytes).await?;
            tokio::task::yield_now().await;
        }
        if times > 1 {
            note(format_args!("sent {name}"));
        }
    }
    Ok(send.finish()?)
}

/// The header's length, the kind and the body's length.
fn header(bytes: &[u8]) -> Option<(usize, u64, usize)> {
    let len = 1 << (bytes.first()? >> 6);
    let number =
        bytes.get(..len)?.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)) & (u64::MAX >> (66 - 8 * len));
    Some((len, number & 15, (number >> 4) as usize))
}

async fn read(name: &str, recv: &mut RecvStream, mut reading: watch::Receiver<Reading>) {
    _ = reading.wait_for(|it| *it != Reading::Not).await;
    let mut unread = Vec::new();
    loop {
        match recv.read_chunk(usize::MAX, true).await {
            Ok(Some(chunk)) => unread.extend_from_slice(&chunk.bytes),
            Ok(None) => return note(format_args!("fin {name} {}", unread.len())),
            Err(ReadError::Reset(code)) => return note(format_args!("reset {name} {code}")),
            Err(_) => return note(format_args!("lost {name}")),
        }
        let mut rest = &unread[..];
        while let Some((head, kind, len)) = header(rest).filter(|it| it.0 + it.2 <= rest.len()) {
            if *reading.borrow() == Reading::All || !(2..=8).contains(&kind) {
                let start = String::from_iter(rest[head..][..len.min(320)].iter().map(|byte| format!("{byte:02x}")));
                note(format_args!("frame {name} {kind} {len} {start}"));
            }
            rest = &rest[head + len..];
        }
        unread.drain(..unread.len() - rest.len());
    }
}

fn open(name: String, mut connection: watch::Receiver<Option<Connection>>) -> Stream {
    let (orders, taken) = mpsc::unbounded_channel();
    let ((is_reset, mut resets), (reading, mut stops)) = (watch::channel(false), watch::channel(Reading::Not));
    tokio::spawn(async move {
        let connection = connection.wait_for(Option::is_some).await.ok()?.clone()?;
        let (mut send, mut recv) = connection.open_bi().await.ok()?;
        let mode = stops.clone();
        let writing = async {
            tokio::select! {
                biased;
                _ = async { _ = write(&name, &mut send, taken).await; std::future::pending::<()>().await } => {}
                _ = resets.wait_for(|it| *it) => {}
            }
            _ = send.reset(VarInt::from_u32(0));
        };
        let reading = async {
            tokio::select! {
                biased;
                _ = stops.wait_for(|it| *it == Reading::Stop) => {}
                () = read(&name, &mut recv, mode) => {}
            }
            _ = recv.stop(VarInt::from_u32(0));
        };
        tokio::select! {
            biased;
            _ = async { tokio::join!(writing, reading) } => {}
            _ = connection.closed() => {}
        }
        Some(())
    });
    Stream { orders, is_reset, reading }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file("cert.pem")?)?;
    let tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let mut tls = tls.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![b"harbor/1".to_vec(), b"moorline/1".to_vec()];
    tls.resumption = rustls::client::Resumption::disabled();
    let tls = Arc::new(QuicClientConfig::try_from(tls)?);
    let endpoint = Endpoint::client(std::env::args().nth(1).unwrap_or("127.0.0.1:0".into()).parse()?)?;
    let (mut connections, mut streams) = (HashMap::new(), HashMap::<String, Stream>::new());
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let words = Vec::from_iter(line.split(' '));
        let name = words[1].to_owned();
        match words[0] {
            "dial" => {
                let (mut config, mut transport) = (ClientConfig::new(tls.clone()), TransportConfig::default());
                transport.stream_receive_window(VarInt::from_u32(words[3].parse()?));
                transport.keep_alive_interval(Some(Duration::from_secs(5)));
                config.transport_config(Arc::new(transport));
                let dial = endpoint.connect_with(config, words[2].parse()?, "localhost")?;
                let (tell, connection) = watch::channel(None);
                connections.insert(name.clone(), connection);
                tokio::spawn(async move {
                    let error = match dial.await {
                        Ok(connection) => {
                            note(format_args!("up {name}"));
                            _ = tell.send(Some(connection.clone()));
                            connection.closed().await
                        }
                        Err(error) => error,
                    };
                    note(format_args!("down {name} {}", error.to_string().escape_debug()));
                });
            }
            "close" => {
                if let Some(connection) = connections.remove(&name).and_then(|it| it.borrow().clone()) {
                    connection.close(VarInt::from_u64(words[2].parse()?)?, &from_hex(words[3]));
                }
            }
            "open" => _ = streams.insert(name.clone(), open(name, connections[words[2]].clone())),
            "send" => _ = streams[&name].orders.send(Order::Send(from_hex(words[2]), words[3].parse()?)),
            "fin" => _ = streams[&name].orders.send(Order::Fin),
            "reset" => _ = streams[&name].is_reset.send(true),
            "read" => _ = streams[&name].reading.send(if words[2] == "all" { Reading::All } else { Reading::Few }),
            "stop" => _ = streams[&name].reading.send(Reading::Stop),
            other => anyhow::bail!("no such order: {other}"),
        }
    }
    Ok(())
}
