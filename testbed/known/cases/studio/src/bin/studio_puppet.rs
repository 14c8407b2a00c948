//! Phones that do as standard input says. A line's steps, split by `;`, run in order, and its `|` parts side by side.
use anyhow::{Context, Result, bail};
use moorline::{Client, Connection, RecvStream, SendStream};
use repro_studio::*;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use tokio::io::AsyncBufReadExt;
use tokio::time::{sleep, timeout};

#[derive(Default)]
struct Phone {
    connection: Option<Connection>,
    failover: Option<moorline::Failover>,
    sends: HashMap<String, SendStream>,
    recvs: HashMap<String, RecvStream>,
    heard: HashMap<String, Heard>,
}

fn unhex(text: &str) -> Vec<u8> {
    (0..text.len() / 2).map(|at| u8::from_str_radix(&text[2 * at..2 * at + 2], 16).unwrap()).collect()
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().flat_map(|it| [it >> 4, it & 15]).map(|it| char::from_digit(it.into(), 16).unwrap()).collect()
}

async fn step(client: &Client, phone: &mut Phone, words: &[&str]) -> Result<String> {
    let connection = phone.connection.clone().context("no connection");
    let send = words.get(1).and_then(|it| phone.sends.get_mut(*it)).context("no such sender");
    let shown = |it: &dyn std::fmt::Debug| format!("{it:?}");
    Ok(match *words {
        ["connect", source, remote] => {
            let route = moorline::Route { remote: remote.parse()?, local: Some(source.parse()?) };
            phone.connection = Some(client.connect_with(moorline::Dial::new(phone_tls()?, route, "localhost")).await?);
            "ok".into()
        }
        ["failover", ref all @ ..] => {
            phone.failover =
                Some(client.connect_any(&all.iter().map(|it| it.parse().unwrap()).collect::<Vec<_>>(), "localhost")?);
            "ok".into()
        }
        ["next", wait] => {
            phone.connection = Some(timeout(ms(wait.parse()?), phone.failover.as_ref().unwrap().connection()).await??);
            "ok".into()
        }
        ["keep-alive", every] => shown(&connection?.set_keep_alive(Some(ms(every.parse()?)))),
        ["open", name] => {
            let (send, recv) = timeout(ms(8000), connection?.open_bi()).await??;
            phone.sends.insert(name.into(), send);
            phone.recvs.insert(name.into(), recv);
            "ok".into()
        }
        ["uni", name] => {
            phone.sends.insert(name.into(), timeout(ms(8000), connection?.open_uni()).await??);
            "ok".into()
        }
        ["accept", name] => {
            phone.recvs.insert(name.into(), timeout(ms(3000), connection?.accept_uni()).await??);
            "ok".into()
        }
        ["send", _, bytes] => format!("{:?}", timeout(ms(20_000), send?.send_all(&unhex(bytes))).await?),
        ["last", _, bytes] => format!("{:?}", timeout(ms(20_000), send?.send_last(&unhex(bytes)[..])).await?),
        ["finish", _] => shown(&send?.finish()),
        ["delivered", _] => format!("{:?}", timeout(ms(20_000), send?.delivered()).await?),
        ["drop-sender", name] => shown(&phone.sends.remove(name).is_some()),
        ["drop-reader", name] => shown(&phone.recvs.remove(name).is_some()),
        ["discard", name] => shown(&phone.recvs.remove(name).map(RecvStream::discard)),
        ["read", name, len, wait] => {
            let (recv, mut all, len) =
                (phone.recvs.get_mut(name).context("no such reader")?, Vec::new(), len.parse::<usize>()?);
            let reading = async {
                while all.len() < len {
                    match recv.recv().await {
                        Ok(Some(bytes)) => all.extend(bytes),
                        Ok(None) => return "fin".to_string(),
                        Err(error) => return format!("{error:?}"),
                    }
                }
                "open".into()
            };
            let end = timeout(ms(wait.parse()?), reading).await.unwrap_or("open".into());
            format!("{}/{end}", hex(&all))
        }
        ["listen", name] => {
            let (mut recv, heard) = (
                phone.recvs.remove(name).context("no such reader")?,
                Arc::new(Mutex::new((Vec::new(), "open".to_string()))),
            );
            phone.heard.insert(name.into(), heard.clone());
            tokio::spawn(async move {
                let end = loop {
                    match recv.recv().await {
                        Ok(Some(bytes)) => heard.lock().unwrap().0.extend(bytes),
                        Ok(None) => break "fin".to_string(),
                        Err(error) => break format!("{error:?}"),
                    }
                };
                heard.lock().unwrap().1 = end;
            });
            "ok".into()
        }
        ["heard", name] => {
            let heard = phone.heard.get(name).context("nobody listens")?.lock().unwrap();
            format!("{}/{}", hex(&heard.0), heard.1)
        }
        ["migrate", source] => shown(&connection?.migrate(Some(source.parse()?))),
        ["close"] => format!("{:?}", connection?.close(0, "").await),
        ["state"] => shown(&connection?.close_reason()),
        ["now"] => unix().to_string(),
        ["sleep", wait] => format!("{:?}", sleep(ms(wait.parse()?)).await),
        _ => bail!("no such step"),
    })
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let client = Arc::new(Client::builder(phone_tls()?).source_addresses(true).bind("0.0.0.0:0".parse()?)?);
    let (mut phones, mut lines) =
        (HashMap::<String, Phone>::new(), tokio::io::BufReader::new(tokio::io::stdin()).lines());
    println!("ready");
    while let Some(line) = lines.next_line().await? {
        let tasks = Vec::from_iter(line.split('|').map(|part| {
            let (name, steps) = part.trim().split_once(' ').map(|(a, b)| (a.to_string(), b.to_string())).unwrap();
            let (mut phone, client) = (phones.remove(&name).unwrap_or_default(), client.clone());
            tokio::spawn(async move {
                let mut answers = Vec::new();
                for words in steps.split(';') {
                    let answer = step(&client, &mut phone, &Vec::from_iter(words.split_whitespace())).await;
                    answers.push(answer.unwrap_or_else(|error| format!("failed: {error}")).replace([';', '|'], ","));
                }
                (name, phone, answers.join(";"))
            })
        }));
        let mut answers = Vec::new();
        for task in tasks {
            let (name, phone, answer) = task.await?;
            phones.insert(name, phone);
            answers.push(answer);
        }
        println!("{}", answers.join("|"));
    }
    Ok(())
}

/// A stream's bytes so far, and its end.
type Heard = Arc<Mutex<(Vec<u8>, String)>>;
