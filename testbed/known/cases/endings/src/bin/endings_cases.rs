//! `endings_cases CASE [control]`. This process is the client. The server, and the proxy if there is one, are others.

use endings::*;
use moorline::*;
use std::sync::Arc;
use std::time::Instant;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

fn main() {
    let (role, is_control) = (role(), std::env::args().nth(2).is_some_and(|it| it == "control"));
    let has_failed = runtime(setting("THREADS", 2)).block_on(async {
        match &role[..] {
            "echo" => serve(echo).await,
            "waiter" => serve(waiter).await,
            "part-reader" => serve(part_reader).await,
            "numberer" => numberer(),
            "leaver" => leaver().await,
            "drainer" => drainer().await,
            "close-waits-for-held-stop" => close_waits_for_held_stop(is_control).await,
            "drain-waits-for-ended-stream" => drain_waits_for_ended_stream(is_control).await,
            "drop-then-finish" => drop_then_finish(is_control).await,
            "discard-in-close" => discard_in_close(is_control).await,
            "stop-never-told" => stop_never_told(is_control).await,
            "second-largest-post" => second_largest_post(is_control).await,
            "finish-reorders-calls" => finish_reorders_calls(is_control).await,
            _ => cannot_judge("no such case"),
        }
    });
    std::process::exit(has_failed.into())
}

fn listen() -> Listener {
    let listener = Server::builder(server_tls()).workers(1).restart_hints(false).listen(address(0)).unwrap();
    println!("ready");
    listener
}

async fn serve<F: Future<Output = ()> + Send + 'static>(stream: fn(SendStream, RecvStream) -> F) -> bool {
    let listener = listen();
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(async move {
            while let Ok((send, recv)) = connection.accept_bi().await {
                tokio::spawn(stream(send, recv));
            }
        });
    }
    false
}

/// Plays `case` on so many connections at once.
async fn on_connections<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    count: usize,
    port_offset: u16,
    case: impl Fn(usize, Connection) -> F,
) -> Vec<T> {
    let (client, mut tasks) = (Client::new(client_tls()).unwrap(), JoinSet::new());
    for index in 0..count {
        let connection = client.connect(address(port_offset), "localhost").await;
        tasks.spawn(case(index, connection.unwrap_or_else(|error| cannot_judge(&error.to_string()))));
        sleep(ms(30)).await;
    }
    tasks.join_all().await
}

fn message(len: usize) -> Bytes {
    pattern(0, 0, len).into()
}

/// The server of docs/library.md.
async fn echo(mut send: SendStream, mut recv: RecvStream) {
    if tokio::io::copy(&mut recv, &mut send).await.is_ok() {
        _ = send.finish();
    }
}

/// A finished stream must get an outcome, of either kind. The control finishes first, and then drops the reader.
async fn drop_then_finish(is_control: bool) -> bool {
    let _server = (setting("OWN_SERVER", 1) == 1).then(|| Process::start("echo", &[]));
    let wait = setting("WAIT_S", 45);
    let hung = on_connections(10, 0, |_, connection| async move {
        let (mut send, recv) = connection.open_bi().await.unwrap();
        send.post([b"E", &message(200_000)[..]].concat().into()).unwrap();
        sleep(ms(300)).await;
        if is_control {
            send.finish().unwrap();
            drop(recv);
        } else {
            drop(recv);
            _ = send.finish();
        }
        let (began, outcome) = (Instant::now(), timeout(ms(wait * 1000), send.delivered()).await);
        println!(
            "{outcome:?} after {:.2?}, {:?}, ended: {:?}",
            began.elapsed(),
            send.blocked().await,
            connection.close_reason()
        );
        outcome.is_err()
    });
    let hung = hung.await.into_iter().filter(|&it| it).count();
    println!("{hung} of 10 finished streams had neither arrived nor failed after {wait} s");
    hung > 0
}

/// A close must deliver what was posted to a peer that reads on. The control never calls `discard`.
async fn discard_in_close(is_control: bool) -> bool {
    let _others = [Process::start("echo", &[]), Process::start("proxy", &[("DELAY_MS", "20")])];
    let failed = on_connections(5, 1, |_, connection| async move {
        let (mut send, recv) = connection.open_bi().await.unwrap();
        send.post(message(1_000_000)).unwrap();
        send.finish().unwrap();
        let (began, closing) = (Instant::now(), connection.close(0, ""));
        sleep(ms(setting("AFTER_MS", 100))).await;
        if !is_control {
            recv.discard();
        }
        let (closed, delivered) = (closing.await, send.delivered().await);
        println!("close {closed:?} after {:.2?}, delivered {delivered:?}", began.elapsed());
        closed.is_err()
    });
    let failed = failed.await.into_iter().filter(|&it| it).count();
    println!("{failed} of 5 closes left their posted megabyte undelivered");
    failed > 0
}

/// Says whether it is to tick, and reads no more. It prints how long it then took to hear of the stop.
async fn waiter(mut send: SendStream, mut recv: RecvStream) {
    let (ticks, began) = (recv.read_u8().await.unwrap() == 1, Instant::now());
    let told = timeout(ms(setting("WAIT_S", 20) * 1000), async {
        while send.send_all(b"please wait").await.is_ok() && ticks {
            sleep(ms(1000)).await;
        }
        send.delivered().await
    });
    println!("ticks: {ticks}, told: {:?} after {:.2?}", told.await.ok(), began.elapsed());
}

/// A peer must hear of a dropped reader once the finished half has lain unread for 2 s. In the control that half fits the window.
async fn stop_never_told(is_control: bool) -> bool {
    let mut server = Process::start("waiter", &[]);
    on_connections(4, 0, |index, connection| async move {
        let (mut send, recv) = connection.open_bi().await.unwrap();
        send.post([&[index as u8 % 2], &message(if is_control { 20_000 } else { 100_000 })[..]].concat().into())
            .unwrap();
        send.finish().unwrap();
        drop(recv);
        _ = send.delivered().await;
        sleep(ms(2500)).await;
    })
    .await;
    let lines = Vec::from_iter((0..4).map(|_| server.line().unwrap_or_else(|| cannot_judge("the server has gone"))));
    let untold = lines.iter().inspect(|line| println!("{line}")).filter(|line| line.contains("told: None")).count();
    println!("{untold} of 4 senders had not heard of the dropped reader after {} s", setting("WAIT_S", 20));
    untold > 0
}

/// Reads as many bytes as it is asked to, at 250 KB/s, says so, works for a second, and reads the rest.
async fn part_reader(mut send: SendStream, mut recv: RecvStream) {
    use tokio::io::AsyncReadExt;
    let len = recv.read_u32().await.unwrap();
    for _ in 0..len / 5000 {
        _ = recv.read_exact(&mut [0; 5000]).await;
        sleep(ms(20)).await;
    }
    _ = send.send_last(&b"!"[..]).await;
    sleep(ms(1000)).await;
    _ = recv.recv_to_end(usize::MAX).await;
}

/// Up to 256 KiB may wait beside the largest message. The control leaves the first message out, which has long been read.
async fn second_largest_post(is_control: bool) -> bool {
    let _server = Process::start("part-reader", &[]);
    let failed = on_connections(5, 0, |_, connection| async move {
        let (mut send, mut recv) = connection.open_bi().await.unwrap();
        let first = if is_control { 0 } else { 300_000 };
        send.post([&(first as u32).to_be_bytes(), &message(first)[..]].concat().into()).unwrap();
        send.post(message(250_000)).unwrap();
        recv.recv_to_end(1).await.unwrap();
        let mut beside = 0;
        while beside < 240_000 && send.post(message(10_000)).is_ok() {
            beside += 10_000;
            sleep(ms(10)).await;
        }
        _ = send.finish();
        let outcome = send.delivered().await;
        println!("{outcome:?} with {beside} bytes posted beside the largest message");
        outcome.is_err()
    });
    let failed = failed.await.into_iter().filter(|&it| it).count();
    println!("{failed} of 5 streams were reset with under 256 KiB beside their largest message");
    failed > 0
}

/// One thread numbers its calls. It posts the even numbers, and has the handler post the odd ones. The handler answers FIN with FIN.
struct Numberer(Option<StreamId>, Arc<()>);

impl Handler for Numberer {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        if let (None, &[mixes]) = (self.0, data) {
            self.0 = Some(stream);
            let (handle, handler) = (turn.handle(), Arc::downgrade(&self.1));
            std::thread::spawn(move || {
                for number in (0u32..).take_while(|_| handler.strong_count() > 0) {
                    _ = match mixes == 1 && number % 2 == 1 {
                        true => handle.message(Box::new(number)),
                        false => handle.post(stream, number.to_be_bytes().to_vec().into()),
                    };
                    if number % 4 == 3 {
                        std::thread::sleep(ms(1));
                    }
                }
            });
        }
        if fin {
            let began = Instant::now();
            while began.elapsed().as_micros() < setting("WORK_US", 200) {}
            _ = turn.finish(stream);
            self.1 = Arc::new(());
        }
        data.len()
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, number: Box<dyn std::any::Any + Send>) {
        _ = turn.post(self.0.unwrap(), &number.downcast::<u32>().unwrap().to_be_bytes());
    }
}

fn numberer() -> bool {
    let builder = Server::builder(server_tls()).workers(1).restart_hints(false);
    let _server = builder.serve(address(0), |_: &mut Turn<'_>| Numberer(None, Arc::new(()))).unwrap();
    println!("ready");
    loop {
        std::thread::park();
    }
}

/// One thread's calls take effect in order, so the reader must get 0, 1, 2 and so on up to the FIN. The control only posts.
async fn finish_reorders_calls(is_control: bool) -> bool {
    let _server = Process::start("numberer", &[]);
    let holed = on_connections(200, 0, |index, connection| async move {
        let (mut send, mut recv) = connection.open_bi().await.unwrap();
        send.send_all(&[!is_control as u8]).await.unwrap();
        sleep(ms(10)).await;
        std::thread::sleep(std::time::Duration::from_micros(index as u64 * 37 % 1000));
        send.finish().unwrap();
        let bytes = recv.recv_to_end(usize::MAX).await.unwrap_or_default();
        let numbers = Vec::from_iter(bytes.chunks(4).map(|it| u32::from_be_bytes(it.try_into().unwrap())));
        let has_hole = !numbers.iter().copied().eq(0..numbers.len() as u32);
        if has_hole {
            println!("... {:?} and a clean end", &numbers[numbers.len().saturating_sub(5)..]);
        }
        has_hole
    });
    let holed = holed.await.into_iter().filter(|&it| it).count();
    println!("{holed} of 200 streams ended cleanly with a number missing before their last");
    holed > 0
}

/// Posts its last words on the client's stream, and a megabyte on another, and closes. The client says whether to finish the first.
async fn leaver() -> bool {
    let listener = listen();
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(async move {
            let (mut send, mut recv) = connection.accept_bi().await.unwrap();
            let (finishes, mut file) = (recv.read_u8().await.unwrap() == 1, connection.open_uni().await.unwrap());
            send.post(message(20_000)).unwrap();
            if finishes {
                send.finish().unwrap();
            }
            file.post(message(1_000_000)).unwrap();
            file.finish().unwrap();
            _ = connection.close(0, "").await;
        });
    }
    false
}

/// The client finishes its half at the first of those words, awaits its outcome, and then reads the megabyte, which must come.
async fn close_waits_for_held_stop(is_control: bool) -> bool {
    let _others = [Process::start("leaver", &[]), Process::start("proxy", &[("DELAY_MS", "20")])];
    let failed = on_connections(5, 1, |_, connection| async move {
        let (mut send, mut recv) = connection.open_bi().await.unwrap();
        send.send_all(&[is_control as u8]).await.unwrap();
        recv.read_u8().await.unwrap();
        tokio::spawn(async move { recv.recv_to_end(usize::MAX).await });
        _ = send.finish();
        let (began, outcome) = (Instant::now(), send.delivered().await);
        let (waited, file) = (began.elapsed(), connection.accept_uni().await.unwrap().recv_to_end(usize::MAX).await);
        println!("{outcome:?} after {waited:.2?}, and then {:?}", file.as_ref().map(Vec::len));
        file.is_err()
    });
    let failed = failed.await.into_iter().filter(|&it| it).count();
    println!("{failed} of 5 closes left their posted megabyte undelivered");
    failed > 0
}

/// Reads one request of a known size, answers it, and drains. The request says whether to read the stream's end too.
async fn drainer() -> bool {
    let listener = listen();
    let connection = listener.accept().await.unwrap();
    let (mut send, mut recv) = connection.accept_bi().await.unwrap();
    if recv.read_u8().await.unwrap() == 1 {
        recv.recv().await.unwrap();
    }
    send.send_last(&b"welcome"[..]).await.unwrap();
    sleep(ms(500)).await;
    listener.drain(1000, ms(10_000)).await;
    false
}

/// A drain closes at once a connection whose only stream has ended both ways.
async fn drain_waits_for_ended_stream(is_control: bool) -> bool {
    let _server = Process::start("drainer", &[]);
    let waited = on_connections(1, 0, |_, connection| async move {
        let (mut send, mut recv) = connection.open_bi().await.unwrap();
        send.send_last(&[is_control as u8][..]).await.unwrap();
        recv.recv_to_end(100).await.unwrap();
        send.delivered().await.unwrap();
        let began = Instant::now();
        connection.closed().await;
        began.elapsed().saturating_sub(ms(500))
    });
    let waited = waited.await[0];
    println!("a drain of 10 s took {waited:.2?} to close a connection whose only stream had ended both ways");
    waited > ms(5000)
}
