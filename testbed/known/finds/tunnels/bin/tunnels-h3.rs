//! A raw HTTP/3 client on quinn: `tunnels-h3 ADDRESS`, in a folder with cert.pem. Each line of its input is one connection's steps:
//! `u0:HEX` or `b0:HEX` writes on a stream, `b0:fin`, `b0:reset` and `b0:stop` end a half, `b0:read` waits up to a second for bytes,
//! `d:HEX` is a datagram, `w:MS` waits, and `keep:` leaves the connection open. It prints the line's number, what it read, and any close.

use quinn::{ClientConfig, Connection, Endpoint, RecvStream, SendStream, crypto::rustls::QuicClientConfig};
use std::{fs, sync::Arc, time::Duration};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use tokio::{sync::Semaphore, time::timeout};

const AT_ONCE: u32 = 16;
const SECOND: Duration = Duration::from_secs(1);

fn bytes(hex: &str) -> Vec<u8> {
    (0..hex.len() / 2).map(|at| u8::from_str_radix(&hex[2 * at..][..2], 16).expect("hex")).collect()
}

async fn play(connection: &Connection, line: &str, read: &mut String) -> anyhow::Result<()> {
    let mut streams: [Vec<(SendStream, Option<RecvStream>)>; 2] = Default::default();
    for (what, value) in line.split(' ').filter_map(|step| step.split_once(':')) {
        match what {
            "w" => _ = timeout(Duration::from_millis(value.parse()?), connection.closed()).await,
            "d" => connection.send_datagram(bytes(value).into())?,
            "keep" => std::mem::forget((connection.clone(), std::mem::take(&mut streams))),
            _ => {
                let (is_bi, at) = (what.starts_with('b'), what[1..].parse::<usize>()?);
                let streams = &mut streams[usize::from(is_bi)];
                while streams.len() <= at {
                    streams.push(match is_bi {
                        true => timeout(SECOND, connection.open_bi()).await?.map(|(send, recv)| (send, Some(recv)))?,
                        false => (timeout(SECOND, connection.open_uni()).await??, None),
                    });
                }
                match (value, &mut streams[at]) {
                    ("fin", (send, _)) => _ = send.finish(),
                    ("reset", (send, _)) => _ = send.reset(0x52e4_a40f_a8dbu64.try_into()?),
                    ("stop", (_, recv)) => _ = recv.as_mut().map(|recv| recv.stop(0x10cu32.into())),
                    ("read", (_, Some(recv))) => match timeout(SECOND, recv.read_chunk(64, true)).await {
                        Ok(Ok(Some(chunk))) => *read += &format!(" {what}={:x}", chunk.bytes),
                        other => *read += &format!(" {what}={other:?}"),
                    },
                    (hex, (send, _)) => _ = timeout(20 * SECOND, send.write_all(&bytes(hex))).await?,
                }
            }
        }
    }
    *read += &connection.close_reason().map_or(" open".into(), |reason| format!(" {reason}"));
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let address = std::env::args().nth(1).expect("an address").parse()?;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(moorline::tls::certificates_from_pem(&fs::read("cert.pem")?)?.remove(0))?;
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let tls = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let mut tls = tls.with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![b"h3".into()];
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
    let mut transport = quinn::TransportConfig::default();
    transport.keep_alive_interval(Some(10 * SECOND));
    config.transport_config(transport.into());
    let mut endpoint = Endpoint::client("0.0.0.0:0".parse()?)?;
    endpoint.set_default_client_config(config);
    let (mut lines, turns, mut number) =
        (BufReader::new(stdin()).lines(), Arc::new(Semaphore::new(AT_ONCE as usize)), 0);
    while let Some(line) = lines.next_line().await? {
        let (turn, dial) = (turns.clone().acquire_owned().await?, endpoint.connect(address, "localhost")?);
        tokio::spawn(async move {
            let mut read = String::new();
            let outcome = async { play(&dial.await?, &line, &mut read).await }.await;
            println!("{number}{read}{}", outcome.err().map_or(String::new(), |error| format!(" failed: {error}")));
            drop(turn);
        });
        number += 1;
    }
    drop(turns.acquire_many(AT_ONCE).await?);
    Ok(())
}
