//! Phones that take orders as JSON lines, record what they send and get in Harbor's rooms, and check that record.
use anyhow::{Context, Result};
use bytes::{Buf, BufMut, BytesMut};
use moorline::{Client, ClientTls, Connection, ReadError, RecvStream, SendStream, TransportConfig};
use serde_json::{Value, json};
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::{mpsc, watch};

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

#[derive(Default)]
struct From {
    first: u32,
    last: u32,
    count: u32,
    delay: f64,
    last_at: f64,
    pause: f64,
}

#[derive(Default)]
struct Record {
    room: u64,
    connection: u64,
    opened: f64,
    greeted: Option<f64>,
    end: Option<(String, f64)>,
    send_end: Option<(String, f64)>,
    finished: Option<f64>,
    sent: Vec<f64>,
    got: Vec<(u32, u32, f64)>,
    from: BTreeMap<u32, From>,
    faults: Vec<String>,
    hushed: bool,
}
type Shared = Arc<Mutex<Record>>;

enum Order {
    Send { count: u64, size: usize, every: f64 },
    Raw(Vec<u8>),
    Finish,
    Reset,
}

struct Stream {
    record: Shared,
    orders: mpsc::UnboundedSender<Order>,
    /// Bytes a second. 0 pauses, and under 0 stops.
    pace: watch::Sender<f64>,
}

async fn write(id: u32, mut send: SendStream, record: Shared, mut orders: mpsc::UnboundedReceiver<Order>) {
    let (delivery, ends) = (send.delivery(), record.clone());
    tokio::spawn(async move {
        let outcome = delivery.await.map_or_else(|error| format!("{error:?}"), |()| "delivered".into());
        ends.lock().unwrap().send_end = Some((outcome, now()));
    });
    while let Some(order) = orders.recv().await {
        match order {
            Order::Raw(bytes) => _ = send.send_all(&bytes).await,
            Order::Send { count, size, every } => {
                let mut next = tokio::time::Instant::now();
                for _ in 0..count {
                    let mut message = Vec::with_capacity(size + 2);
                    {
                        let mut record = record.lock().unwrap();
                        if record.hushed {
                            break;
                        }
                        let (number, at) = (record.sent.len() as u32, now());
                        message.put_u16(size as u16);
                        message.put_u32(id);
                        message.put_u32(number);
                        message.put_f64(at);
                        message.resize(size + 2, (id ^ number) as u8);
                        record.sent.push(at);
                    }
                    if send.send_all(&message).await.is_err() {
                        record.lock().unwrap().sent.pop();
                        return;
                    }
                    if every > 0.0 {
                        next = (next + Duration::from_secs_f64(every))
                            .max(tokio::time::Instant::now() - Duration::from_millis(20));
                        tokio::time::sleep_until(next).await;
                    } else {
                        tokio::task::yield_now().await;
                    }
                }
            }
            Order::Finish => {
                record.lock().unwrap().finished = Some(now());
                return drop(send.finish());
            }
            Order::Reset => return send.reset(9),
        }
    }
}

async fn read(id: u32, mut recv: RecvStream, record: Shared, mut pace: watch::Receiver<f64>) {
    let (mut buffer, mut next) = (BytesMut::new(), tokio::time::Instant::now());
    let end = loop {
        let rate = *pace.borrow_and_update();
        if rate < 0.0 {
            recv.stop(9);
            break "stopped".into();
        }
        let piece = tokio::select! {
            piece = recv.recv(), if rate > 0.0 => piece,
            _ = pace.changed() => continue,
        };
        let len = match piece {
            Ok(Some(piece)) => (buffer.extend_from_slice(&piece), piece.len()).1,
            Ok(None) => break if buffer.is_empty() { "fin".into() } else { "fin in a message".into() },
            Err(ReadError::Reset(code)) => break format!("reset {code}"),
            Err(error) => break format!("{error:?}"),
        };
        {
            let (record, at) = (&mut *record.lock().unwrap(), now());
            while let Some(len) =
                (&buffer[..]).try_get_u16().ok().map(usize::from).filter(|len| buffer.len() >= len + 2)
            {
                let whole = buffer.split_to(len + 2);
                let mut body = &whole[2..];
                if len < 16 {
                    if len > 0 || record.greeted.replace(at).is_some() {
                        record.faults.push(format!("a stray message of {len} bytes"));
                    }
                    continue;
                }
                let (sender, number, sent) = (body.get_u32(), body.get_u32(), body.get_f64());
                if record.greeted.is_none() || sender == id || body.iter().any(|&it| it != (sender ^ number) as u8) {
                    record.faults.push(format!("ungreeted, own or damaged: {sender}/{number}"));
                }
                let from = record.from.entry(sender).or_insert(From { first: number, last_at: at, ..From::default() });
                if from.count > 0 && number != from.last + 1 {
                    record.faults.push(format!("{sender}: {number} after {} at {at:.3}", from.last));
                }
                (from.last, from.count, from.delay) = (number, from.count + 1, from.delay.max(at - sent));
                (from.pause, from.last_at) = (from.pause.max(at - from.last_at), at);
                record.got.push((sender, number, at));
            }
        }
        if rate < 1e9 {
            next = next.max(tokio::time::Instant::now() - Duration::from_millis(30))
                + Duration::from_secs_f64(len as f64 / rate);
            if next > tokio::time::Instant::now() {
                tokio::time::sleep_until(next).await;
            }
        }
    };
    record.lock().unwrap().end = Some((end, now()));
}

/// Returns the breaches, and apart from them the delivered messages without a FIN that a member to the end lacks.
fn check(streams: &BTreeMap<u32, Stream>, end: f64) -> Value {
    let records = BTreeMap::from_iter(streams.iter().map(|(&id, it)| (id, it.record.lock().unwrap())));
    let (mut rooms, mut wrong, mut unheard, mut total) = (BTreeMap::<u64, Vec<u32>>::new(), Vec::new(), Vec::new(), 0);
    records.iter().for_each(|(&id, it)| rooms.entry(it.room).or_default().push(id));
    let fin = |it: &Record| it.end.as_ref().filter(|end| end.0 == "fin").map(|end| end.1);
    for (room, ids) in rooms {
        let (mut nodes, mut first_seen) = (HashMap::<(u32, u32), usize>::new(), Vec::<f64>::new());
        let (mut after, mut before) = (Vec::<Vec<u32>>::new(), Vec::<u32>::new());
        for id in &ids {
            wrong.extend(records[id].faults.iter().take(3).map(|it| format!("room {room} stream {id}: {it}")));
            let mut last: Option<usize> = None;
            for &(sender, number, at) in &records[id].got {
                let node = *nodes.entry((sender, number)).or_insert_with(|| {
                    (first_seen.push(at), after.push(Vec::new()), before.push(0), first_seen.len() - 1).3
                });
                first_seen[node] = first_seen[node].min(at);
                if let Some(last) = last.replace(node).filter(|&last| !after[last].contains(&(node as u32))) {
                    after[last].push(node as u32);
                    before[node] += 1;
                }
                total += 1;
            }
        }
        let (mut ready, mut ordered) = (Vec::from_iter((0..before.len()).filter(|&it| before[it] == 0)), 0);
        while let Some(node) = ready.pop() {
            ordered += 1;
            for &next in &after[node] {
                before[next as usize] -= 1;
                ready.extend((before[next as usize] == 0).then_some(next as usize));
            }
        }
        wrong.extend((ordered < before.len()).then(|| format!("room {room} has two orders")));
        for id in &ids {
            let member = &records[id];
            let Some(greeted) = member.greeted else { continue };
            for other in ids.iter().filter(|other| *other != id) {
                let (sender, from) = (&records[other], member.from.get(other));
                let owed = sender.sent.partition_point(|&at| at <= greeted) as u32;
                if from.is_some_and(|from| from.first > owed) {
                    wrong.push(format!(
                        "room {room}: {id} began at {other}/{}, and was owed {owed}",
                        from.unwrap().first
                    ));
                }
                let next = from.map_or(owed, |from| owed.max(from.last + 1));
                let Some(left) =
                    member.finished.filter(|_| fin(member).is_some() && (next as usize) < sender.sent.len())
                else {
                    continue;
                };
                let seen = nodes.get(&(*other, next)).map(|&node| first_seen[node]);
                if fin(sender).filter(|_| sender.finished.is_some()).into_iter().chain(seen).any(|at| at < left) {
                    wrong.push(format!(
                        "room {room}: {id} had a FIN without {other}/{next}, which was confirmed or heard before"
                    ));
                } else if left >= end
                    && sender
                        .send_end
                        .as_ref()
                        .is_some_and(|it| it.1 < end && (it.0 == "delivered" || it.0.contains("delivered: true")))
                {
                    unheard.push(json!([room, id, other, next, sender.sent.len(), sender.sent[next as usize]]));
                }
            }
        }
    }
    json!({"wrong": wrong, "unheard": unheard, "messages": total})
}

fn summary(it: &Record) -> Value {
    let from = it.from.iter().map(|(id, it)| {
        let fields = json!({"first": it.first, "last": it.last, "count": it.count, "delay": it.delay, "last_at": it.last_at, "pause": it.pause});
        (id.to_string(), fields)
    });
    json!({"room": it.room, "connection": it.connection, "opened": it.opened, "greeted": it.greeted, "end": it.end,
        "send_end": it.send_end, "finished": it.finished, "sent": it.sent.len(), "got": it.got.len(),
        "faults": it.faults[..it.faults.len().min(5)], "from": serde_json::Map::from_iter(from)})
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let tls = ClientTls::trusting_pem(&std::fs::read("cert.pem")?)?.alpn(["harbor/1"]).build()?;
    let client = Client::builder(tls).source_addresses(true).own_threads(true).bind("0.0.0.0:0".parse()?)?;
    let (mut connections, mut streams) =
        (HashMap::<u64, watch::Receiver<Option<Result<Connection, String>>>>::new(), BTreeMap::<u32, Stream>::new());
    let ends = Arc::new(Mutex::new(BTreeMap::<String, (String, f64)>::new()));
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let order: Vec<Value> = serde_json::from_str(&line)?;
        let int = |at: usize| order.get(at).and_then(Value::as_u64).unwrap_or(0);
        let float = |at: usize| order.get(at).and_then(Value::as_f64).unwrap_or(0.0);
        let text = |at: usize| order.get(at).and_then(Value::as_str).unwrap_or("");
        let (id, mut answer) = (int(1) as u32, Value::Null);
        let connection = |id| {
            connections
                .get(&id)
                .and_then(|it: &watch::Receiver<Option<Result<Connection, String>>>| it.borrow().clone()?.ok())
        };
        match text(0) {
            "connect" => {
                let mut dial = client.dials(&[text(2).parse()?], "localhost").remove(0);
                dial.route.local = text(3).parse().ok();
                let mut transport = TransportConfig::default();
                if int(4) > 0 {
                    (transport.stream_window, transport.stream_window_max) = (int(4) as u32, int(4) as u32);
                }
                dial.transport = Some(Arc::new(transport));
                let ((tell, told), connecting, ends) =
                    (watch::channel(None), client.try_connect_with(dial)?, ends.clone());
                connections.insert(int(1), told);
                tokio::spawn(async move {
                    let outcome = connecting.await.map_err(|error| format!("dial: {error:?}"));
                    _ = tell.send(Some(outcome.clone()));
                    let end = match outcome {
                        Ok(connection) => format!("{:?}", connection.closed().await),
                        Err(error) => error,
                    };
                    ends.lock().unwrap().insert(id.to_string(), (end, now()));
                });
            }
            "open" => {
                let mut told = connections.get(&int(2)).context("no such connection")?.clone();
                let record = Arc::new(Mutex::new(Record {
                    room: int(3),
                    connection: int(2),
                    opened: now(),
                    ..Record::default()
                }));
                let ((orders, ordered), (pace, paced)) = (mpsc::unbounded_channel(), watch::channel(1e9));
                _ = orders.send(Order::Raw([text(4).as_bytes(), &int(3).to_be_bytes()].concat()));
                streams.insert(id, Stream { record: record.clone(), orders, pace });
                tokio::spawn(async move {
                    let connection = told.wait_for(Option::is_some).await.unwrap().clone().unwrap();
                    let halves = match connection {
                        Ok(connection) => connection.open_bi().await.map_err(|error| format!("open: {error:?}")),
                        Err(error) => Err(error),
                    };
                    match halves {
                        Ok((send, recv)) => {
                            tokio::spawn(write(id, send, record.clone(), ordered));
                            read(id, recv, record, paced).await
                        }
                        Err(error) => record.lock().unwrap().end = Some((error, now())),
                    }
                });
            }
            "send" => {
                _ = streams[&id].orders.send(Order::Send { count: int(2), size: int(3) as usize, every: float(4) })
            }
            "raw" => _ = streams[&id].orders.send(Order::Raw(serde_json::from_value(order[2].clone())?)),
            "hush" => streams[&id].record.lock().unwrap().hushed = true,
            "finish" => _ = streams[&id].orders.send(Order::Finish),
            "reset" => _ = streams[&id].orders.send(Order::Reset),
            "pace" => _ = streams[&id].pace.send(float(2)),
            "close" => {
                let mut told = connections[&int(1)].clone();
                tokio::spawn(async move {
                    if let Some(Ok(connection)) = &*told.wait_for(Option::is_some).await.unwrap() {
                        drop(connection.close(0, ""));
                    }
                });
            }
            "migrate" => connection(int(1)).into_iter().for_each(|it| it.migrate(text(2).parse().ok())),
            "stat" => answer = summary(&streams[&id].record.lock().unwrap()),
            "stats" => {
                answer = Value::Object(
                    streams.iter().map(|(id, it)| (id.to_string(), summary(&it.record.lock().unwrap()))).collect(),
                )
            }
            "ended" => {
                let ids: Vec<u32> = serde_json::from_value(order[1].clone())?;
                answer = ids.into_iter().filter(|id| streams[id].record.lock().unwrap().end.is_some()).collect();
            }
            "ends" => answer = json!(*ends.lock().unwrap()),
            "check" => answer = check(&streams, float(1)),
            other => anyhow::bail!("no such order: {other}"),
        }
        println!("{answer}");
    }
    std::process::exit(0)
}
