//! `tracks_cases CASE [control]`, in a folder with `cert.pem` and `key.pem`. This process has the phones, and each server is another.
use anyhow::{Context, Result, bail};
use moorline::*;
use std::io::BufRead;
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn address() -> SocketAddr {
    ([127, 0, 0, 1], 4433).into()
}

fn has(name: &str) -> bool {
    std::env::args().any(|it| it == name)
}

fn number(name: &str, default: u64) -> u64 {
    std::env::args().find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap_or(default)
}

fn builder() -> Result<ServerBuilder> {
    let tls = ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.build()?;
    Ok(Server::builder(tls).workers(1).restart_hints(false))
}

fn client() -> Result<Client> {
    Ok(Client::new(ClientTls::trusting_pem(&std::fs::read("cert.pem")?)?.build()?)?)
}

/// This program again, with this one's options. Dropping it kills it.
struct Process(Child, Arc<Mutex<Vec<String>>>);

impl Process {
    fn spawn(arguments: &[&str]) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        let mut child = command.args(arguments).args(std::env::args().skip(2)).stdout(Stdio::piped()).spawn()?;
        let (output, lines) =
            (std::io::BufReader::new(child.stdout.take().unwrap()), Arc::<Mutex<Vec<String>>>::default());
        let shared = lines.clone();
        std::thread::spawn(move || {
            output.lines().map_while(Result::ok).for_each(|line| shared.lock().unwrap().push(line))
        });
        Ok(Self(child, lines))
    }

    async fn start(arguments: &[&str]) -> Result<Self> {
        let process = Self::spawn(arguments)?;
        process.line("serving", 30).await.context("the server did not start")?;
        Ok(process)
    }

    fn lines(&self, text: &str) -> Vec<String> {
        self.1.lock().unwrap().iter().filter(|it| it.contains(text)).cloned().collect()
    }

    async fn line(&self, text: &str, seconds: u64) -> Option<String> {
        let began = Instant::now();
        while self.lines(text).is_empty() && began.elapsed().as_secs() < seconds {
            sleep(ms(5)).await;
        }
        self.lines(text).pop()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn work() {
    let began = Instant::now();
    while began.elapsed().as_micros() < number("work_us", 200).into() {}
}

/// One thread numbers its calls. It posts the even numbers, and has the handler post the odd ones.
/// At the peer's `w` the handler takes the stream's writer, by which it finishes once the thread is done.
#[derive(Default)]
struct Numberer(Option<StreamId>, Option<StreamWriter>);

impl Handler for Numberer {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if self.0.replace(stream).is_none() {
            let handle = turn.handle();
            std::thread::spawn(move || {
                for number in 0..100u32 {
                    let outcome = match number % 2 {
                        1 => handle.message(Box::new(number)),
                        _ => handle.post(stream, number.to_be_bytes().to_vec().into()),
                    };
                    outcome.is_err().then(|| println!("refused"));
                    (number % 4 == 3).then(|| std::thread::sleep(ms(1)));
                }
                _ = handle.message(Box::new(()));
            });
        }
        if data.contains(&b'w') {
            work();
            if !has("control") {
                self.1 = turn.writer(stream).ok();
            }
        }
        data.len()
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, message: Box<dyn std::any::Any + Send>) {
        let outcome = match (message.downcast::<u32>(), &mut self.1) {
            (Ok(number), _) => turn.post(self.0.unwrap(), &number.to_be_bytes()),
            (_, Some(writer)) => writer.finish(),
            (_, None) => turn.finish(self.0.unwrap()),
        };
        outcome.is_err().then(|| println!("refused"));
    }
}

async fn writer_swaps_posts() -> Result<bool> {
    let (server, client, mut swapped, mut failed) = (Process::start(&["numberer"]).await?, client()?, 0, 0);
    for index in 0..200 {
        let (mut send, mut recv) = client.connect(address(), "localhost").await?.open_bi().await?;
        send.send_all(b"+").await?;
        sleep(ms(8)).await;
        std::thread::sleep(Duration::from_micros(index * 37 % 1000));
        send.send_all(b"w").await?;
        let Ok(bytes) = recv.recv_to_end(1000).await else {
            failed += 1;
            continue;
        };
        let numbers = Vec::from_iter(bytes.chunks(4).map(|it| u32::from_be_bytes(it.try_into().unwrap())));
        if let Some(at) = (0..numbers.len()).find(|&at| numbers[at] != at as u32) {
            swapped += 1;
            (swapped < 4).then(|| {
                println!(
                    "... {:?} ..., {} in all, and a clean end",
                    &numbers[at.max(1) - 1..numbers.len().min(at + 4)],
                    numbers.len()
                )
            });
        }
    }
    println!(
        "{swapped} of 200 streams ended cleanly with numbers out of order; {failed} failed, and {} calls were refused",
        server.lines("refused").len()
    );
    Ok(swapped > 0)
}

/// A thread posts numbers, and tells the handler of each by a message that writes nothing. The handler closes at the peer's `w`.
#[derive(Default)]
struct Closer(Option<Arc<std::sync::atomic::AtomicU64>>);

impl Handler for Closer {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        use std::sync::atomic::Ordering::SeqCst;
        if self.0.is_none() {
            let (handle, posted, is_control) = (turn.handle(), self.0.insert(Arc::default()).clone(), has("control"));
            std::thread::spawn(move || {
                while (is_control || handle.message(Box::new(())).is_ok()) && handle.post(stream, "x".into()).is_ok() {
                    posted.fetch_add(1, SeqCst);
                    std::thread::sleep(ms(1));
                }
            });
        }
        if data.contains(&b'w') {
            work();
            turn.close(self.0.as_ref().unwrap().load(SeqCst), "");
        }
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        println!("closed {error:?}");
    }
}

async fn close_drops_posts() -> Result<bool> {
    let (server, client, mut short) = (Process::start(&["closer"]).await?, client()?, 0);
    for index in 0..200 {
        let connection = client.connect(address(), "localhost").await?;
        let ((mut send, mut recv), mut got) = (connection.open_bi().await?, 0);
        send.send_all(b"+").await?;
        sleep(ms(8)).await;
        std::thread::sleep(Duration::from_micros(index * 37 % 1000));
        send.send_all(b"w").await?;
        while let Ok(Some(bytes)) = recv.recv().await {
            got += bytes.len() as u64;
        }
        match connection.closed().await {
            ConnectionError::PeerClosed { code, .. } => short += u32::from(got < code),
            other => bail!("{other:?}"),
        }
    }
    sleep(ms(300)).await;
    println!(
        "{short} of 200 peers lacked a post that had returned Ok before the close; {} closes said so",
        server.lines("delivered: false").len()
    );
    Ok(short > 0)
}

/// A game's world, which is only its tick's number.
#[derive(Default)]
struct World(tokio::sync::Mutex<u64>);

impl SharedState for World {
    fn save(&self) -> Vec<u8> {
        println!("save began");
        let tick = *self.0.blocking_lock();
        println!("save ended");
        tick.to_be_bytes().into()
    }

    fn amend(&self, _: &[u8], _: &[u8]) {}
}

static POSTER: Mutex<Option<Poster>> = Mutex::new(None);

async fn relay(mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let is_new = recv.saved().is_empty();
    let kind = if is_new { recv.read_u8().await? } else { recv.saved()[0] };
    match kind {
        b'P' => {
            *POSTER.lock().unwrap() = Some(send.poster());
            is_new.then(|| send.post("+".into()));
            let (mut send, _recv) = (send, recv).park([kind]).when_readable(1).await?;
            send.finish()?;
        }
        // An upload, whose store takes until the file is there. It is then relayed at 200 KB/s.
        _ => {
            let upload = recv.recv_to_end(100 << 20).await?;
            while !std::fs::exists("stored")? {
                sleep(ms(5)).await;
            }
            for line in upload.chunks(1000) {
                POSTER
                    .lock()
                    .unwrap()
                    .as_ref()
                    .unwrap()
                    .post(line.to_vec().into())
                    .is_err()
                    .then(|| println!("refused"));
                sleep(ms(4)).await;
            }
            println!("relayed");
        }
    }
    Ok(())
}

async fn relayer() -> Result<bool> {
    let builder = builder()?.take_over(true).hand_over(|it| println!("is_complete={}", it.is_complete));
    let listener = builder.listen_with(address(), ListenerOptions::default().carry_over(()))?;
    println!("serving");
    sleep(ms(number("start", 0))).await;
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(async move {
            while let Ok((send, recv)) = connection.accept_bi().await {
                tokio::spawn(relay(send, recv));
            }
        });
    }
    Ok(false)
}

/// Uploads are confirmed, a deploy leaves their tasks behind, and those relay them to a reader that has passed.
async fn late_relay(kinds: &[u8; 2], uploads: u64, len: u64, start: &str, has_third: bool) -> Result<bool> {
    let (first, client, mut kept) = (Process::start(&["relayer"]).await?, client()?, Vec::new());
    let (mut send, mut recv) = client.connect(address(), "localhost").await?.open_bi().await?;
    send.send_all(&kinds[..1]).await?;
    recv.read_u8().await?;
    for _ in 0..uploads {
        let (mut send, recv) = client.connect(address(), "localhost").await?.open_bi().await?;
        send.send_all(&vec![kinds[1]; len as usize + 1]).await?;
        send.finish()?;
        send.delivered().await?;
        kept.push((send, recv));
    }
    let _second = Process::start(&["relayer", start]).await?;
    let mut third = None;
    if has_third {
        let (mut send, recv) = client.connect(address(), "localhost").await?.open_bi().await?;
        send.send_all(b"an unfinished request").await?;
        kept.push((send, recv));
        sleep(ms(200)).await;
        third.replace(Process::spawn(&["relayer"])?);
    }
    sleep(ms(500)).await;
    std::fs::write("stored", "")?;
    let (mut got, owed) = (0, uploads * len);
    let end = loop {
        match timeout(ms(number("wait", 20) * 1000), recv.recv()).await {
            Ok(Ok(Some(bytes))) => got += bytes.len() as u64,
            Ok(end) => break format!("{end:?}"),
            Err(_) => break format!("nothing for {} s", number("wait", 20)),
        }
        if got == owed {
            break "no error".into();
        }
    };
    let complete = first.line("is_complete", 10).await.unwrap_or("the old process may never exit".into());
    let (done, refused) = (first.lines("relayed").len(), first.lines("refused").len());
    println!(
        "the reader had {got} of {owed} confirmed bytes and then {end}; {done} of {uploads} relays done, {refused} posts refused; {complete}"
    );
    Ok(got < owed)
}

/// Each tick takes the world's lock, and publishes 1,000 bytes to each of 2,000 rooms. No tick begins once the server is replaced.
/// The control has 900 rooms.
async fn game() -> Result<bool> {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    static IS_REPLACED: AtomicBool = AtomicBool::new(false);
    let builder = builder()?.take_over(true).hand_over(|it| println!("is_complete={}", it.is_complete));
    let (builder, world) = (builder.on_replaced(|_| IS_REPLACED.store(true, SeqCst)), Arc::<World>::default());
    let listener = builder.listen_with(address(), ListenerOptions::default().carry_over(world.clone()))?;
    let rooms =
        Vec::from_iter((0..if has("control") { 900 } else { 2000 }).map(|name| listener.endpoint().group(name)));
    tokio::spawn(async move {
        while !IS_REPLACED.load(SeqCst) {
            let mut tick = world.0.lock().await;
            for room in &rooms {
                room.publish_waiting(&[*tick as u8; 1000]).await;
            }
            *tick += 1;
            drop(tick);
            sleep(ms(15)).await;
        }
    });
    println!("serving");
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(async move { connection.closed().await });
    }
    Ok(false)
}

async fn amendment_deadlock() -> Result<bool> {
    let (mut servers, client, mut phones) = (vec![Process::start(&["game"]).await?], client()?, Vec::new());
    for _ in 0..500 {
        phones.push(client.connect(address(), "localhost").await?);
    }
    for _ in 0..40 {
        servers.push(Process::start(&["game"]).await?);
        sleep(ms(300)).await;
    }
    sleep(ms(number("wait", 20) * 1000)).await;
    let hung = servers[..40].iter().filter(|it| it.lines("is_complete").is_empty()).count();
    let saving =
        servers.iter().filter(|it| (it.lines("save began").len(), it.lines("save ended").len()) == (2, 1)).count();
    println!(
        "{hung} of 40 replaced processes had not been told to exit {} s after the last deploy; {saving} were in the amendment's save",
        number("wait", 20)
    );
    Ok(hung > 0)
}

/// Reads a long preamble, says so, and waits until a message is readable. It reads that 20 s later. The control begins to wait later.
async fn waiter() -> Result<bool> {
    let mut config = EndpointConfig::default();
    config.memory_budget = number("budget", 1_200_000) as _;
    let listener = builder()?.config(config).listen_with(address(), ListenerOptions::default().carry_over(()))?;
    println!("serving");
    loop {
        let connection = listener.accept().await?;
        tokio::spawn(async move {
            let ((mut send, mut recv), mut got) = (connection.accept_bi().await?, 0);
            tokio::io::AsyncReadExt::read_exact(&mut recv, &mut vec![0; 200_000]).await?;
            send.send_all(b"+").await?;
            let mut parked = recv.park([]);
            if has("control") {
                sleep(ms(500)).await
            } else {
                parked.readable(1).await
            }
            parked.readable(1000).await;
            println!("readable");
            sleep(ms(20_000)).await;
            recv = parked.resume().await?;
            let end = loop {
                match timeout(ms(100), recv.recv()).await {
                    Ok(Ok(Some(bytes))) => got += bytes.len(),
                    end => break end.ok(),
                }
            };
            println!("read {got} then {end:?}");
            let _: () = sleep(ms(20_000)).await;
            anyhow::Ok(())
        });
    }
}

/// Each phone's 1,000 bytes are readable. It then loses one packet of a burst, and its signal behind that burst.
async fn overflow_discards() -> Result<bool> {
    use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
    let (server, client, mut kept) = (Process::start(&["waiter"]).await?, client()?, Vec::new());
    for _ in 0..50 {
        let (socket, count) = (tokio::net::UdpSocket::bind("127.0.0.1:0").await?, Arc::new(AtomicI32::new(i32::MIN)));
        let (front, counted) = (socket.local_addr()?, count.clone());
        tokio::spawn(async move {
            let (mut buffer, mut phone) = ([0; 9000], front);
            while let Ok((len, from)) = socket.recv_from(&mut buffer).await {
                let is_upward = from != address();
                phone = if is_upward { from } else { phone };
                let count = counted.fetch_add((is_upward && len > 1100).into(), SeqCst);
                if !is_upward || count < 0 || (1..=16).contains(&count) {
                    _ = socket.send_to(&buffer[..len], if is_upward { address() } else { phone }).await;
                }
            }
        });
        let Ok(connection) = client.connect(front, "localhost").await else { continue };
        let (mut send, mut recv) = connection.open_bi().await?;
        send.send_all(&vec![0; 200_000]).await?;
        recv.read_u8().await?;
        sleep(ms(10)).await;
        send.send_all(&[1; 1000]).await?;
        sleep(ms(30)).await;
        count.store(0, SeqCst);
        send.post(vec![2; 28_000].into())?;
        kept.push((send, recv));
    }
    sleep(ms(22_000)).await;
    let (lost, mut ends) = (server.lines("read 0 ").len(), std::collections::BTreeMap::<_, u32>::new());
    server.lines("read ").into_iter().for_each(|it| *ends.entry(it).or_default() += 1);
    println!("{lost} of {} readers lost 1,000 bytes that had been readable: {ends:?}", server.lines("readable").len());
    Ok(lost > 0)
}

/// Closes each connection with code 7 at a time of its own, from when the file is there.
async fn kicker() -> Result<bool> {
    let listener = builder()?
        .take_over(true)
        .hand_over(|_| {})
        .listen_with(address(), ListenerOptions::default().carry_over(()))?;
    let (go, gone) = tokio::sync::watch::channel(false);
    println!("serving");
    tokio::spawn(async move {
        while has("successor") || !std::fs::exists("kick")? {
            sleep(ms(1)).await;
        }
        anyhow::Ok(go.send(true))
    });
    for index in 0.. {
        let (Ok(connection), mut gone) = (listener.accept().await, gone.clone()) else { break };
        tokio::spawn(async move {
            _ = gone.changed().await;
            sleep(ms(index / 10)).await;
            println!("close {:?}", connection.close(7, "").await);
        });
    }
    sleep(ms(1000)).await;
    Ok(false)
}

async fn close_in_the_freeze() -> Result<bool> {
    let (first, client, mut phones) = (Process::start(&["kicker"]).await?, client()?, Vec::new());
    for _ in 0..2500 {
        phones.push(client.connect(address(), "localhost").await?);
    }
    std::fs::write("kick", "")?;
    let _second = Process::start(&["kicker", "successor"]).await?;
    sleep(ms(4000)).await;
    let mut ends = std::collections::BTreeMap::<_, usize>::new();
    phones
        .iter()
        .map(|it| format!("{:?}", it.close_reason()))
        .chain(first.lines("close "))
        .for_each(|it| *ends.entry(it).or_default() += 1);
    println!("{ends:?}");
    Ok(first.lines("close Ok").len() > phones.iter().filter(|it| it.close_reason().is_some()).count())
}

/// A member's stream to a phone that answers each byte. The server wants no more answers, and finishes the member.
async fn caster() -> Result<bool> {
    let listener = builder()?.listen(address())?;
    println!("serving");
    for name in 0.. {
        let connection = listener.accept().await?;
        tokio::spawn(async move {
            let ((mut send, recv), group) = (connection.open_bi().await?, connection.group(name));
            let member = send.join(&group)?;
            group.publish_waiting(&[7; 200_000]).await;
            sleep(ms(300)).await;
            if has("control") {
                member.finish();
                drop(recv);
            } else {
                drop(recv);
                member.finish();
            }
            println!("outcome {:?}", send.delivered().await);
            anyhow::Ok(())
        });
    }
    Ok(false)
}

async fn member_wedges() -> Result<bool> {
    let (server, client) = (Process::start(&["caster"]).await?, client()?);
    for _ in 0..20 {
        let connection = client.connect(address(), "localhost").await?;
        tokio::spawn(async move {
            let (mut send, mut recv) = connection.accept_bi().await?;
            _ = tokio::io::copy(&mut recv, &mut send).await;
            drop((send, recv));
            anyhow::Ok(connection.closed().await)
        });
        sleep(ms(30)).await;
    }
    sleep(ms(15_000)).await;
    let outcomes = server.lines("outcome");
    println!(
        "{} of 20 finished members had no outcome after 15 s; {} were delivered",
        20 - outcomes.len(),
        server.lines("outcome Ok").len()
    );
    Ok(outcomes.len() < 20)
}

macro_rules! printed {
    ($name:ident, $file:literal, $($more:item)*) => { #[allow(dead_code, unused_imports)] mod $name { include!(concat!(env!("OUT_DIR"), $file)); $($more)* } };
}
printed!(
    chat,
    "/chat.rs",
    pub async fn run(c: Connection) {
        while let Ok((s, r)) = c.accept_bi().await {
            tokio::spawn(chat(c.clone(), s, r));
        }
    }
);
printed!(
    scores,
    "/scores.rs",
    pub async fn run(c: Connection) {
        attend(c).await
    }
);
printed!(
    words,
    "/take_over_async.rs",
    pub async fn run(c: Connection) {
        attend(c).await
    }
);
printed!(
    guide,
    "/guide.rs",
    pub async fn run(listener: Listener) {
        gateway(listener).await
    }
);

async fn printed(name: &str) -> Result<bool> {
    let listener = builder()?.listen_with(address(), ListenerOptions::default().carry_over(()))?;
    println!("serving");
    if name == "guide" {
        return Ok((guide::run(listener).await, false).1);
    }
    loop {
        let connection = listener.accept().await?;
        match name {
            "chat" => tokio::spawn(chat::run(connection)),
            "scores" => tokio::spawn(scores::run(connection)),
            _ => tokio::spawn(words::run(connection)),
        };
    }
}

/// The guide's gateway as printed. A phone sends its token, without wanting the welcome, and a room's message behind it.
async fn login_drops_messages() -> Result<bool> {
    let (_server, client) = (Process::start(&["guide"]).await?, client()?);
    let ear = client.connect(address(), "localhost").await?;
    let (mut send, mut recv) = ear.open_bi().await?;
    send.send_last(&b"token of ear"[..]).await?;
    recv.recv_to_end(99).await?;
    let (mut send, mut hearing) = ear.open_bi().await?;
    send.send_all(b"R\0\0\0\0\0\0\0\x07").await?;
    hearing.recv().await?;
    let (mut confirmed, mut ends) = (Vec::new(), std::collections::BTreeMap::<_, u32>::new());
    for index in 0..100 {
        let connection = client.connect(address(), "localhost").await?;
        let (mut token, welcome) = connection.open_bi().await?;
        let _kept = has("control").then_some(welcome);
        let (mut send, _recv) = connection.open_bi().await?;
        _ = token.send_last(format!("token of <{index}>").as_bytes()).await;
        _ = send.send_last(&b"R\0\0\0\0\0\0\0\x07\0\0\0\x03bye"[..]).await;
        confirmed.extend(send.delivered().await.is_ok().then_some(index));
        sleep(ms(10)).await;
        *ends.entry(format!("{:?}", connection.close(0, "").await)).or_default() += 1;
    }
    let mut heard = String::new();
    while let Ok(bytes) = timeout(ms(2000), hearing.recv()).await {
        heard += &String::from_utf8_lossy(&bytes?.context("the room ended")?);
    }
    let lost = confirmed.iter().filter(|index| !heard.contains(&format!("<{index}>: bye"))).count();
    println!("{lost} of {} delivered messages behind a good token were never heard; closes: {ends:?}", confirmed.len());
    Ok(lost > 0)
}

/// Printed programs, and a stream that ends in the middle of a message.
async fn fin_after_half() -> Result<bool> {
    let mut figures = Vec::new();
    for name in ["chat", "scores", "words"] {
        let (_server, client) = (Process::start(&[name]).await?, client()?);
        let (mut send, mut recv) = client.connect(address(), "localhost").await?.open_bi().await?;
        send.send_last(&[1; 67][..if has("control") { 64 } else { 67 }]).await?;
        figures.push((name, send.delivered().await.is_ok() && recv.recv_to_end(999).await.is_ok()));
    }
    println!("delivered and answered with a clean FIN: {figures:?}");
    Ok(!has("control") && figures.iter().any(|it| it.1))
}

/// Reads sessions' streams, and stops or drains once the file is there.
async fn web_store() -> Result<bool> {
    let listener = Arc::new(builder()?.layer(moorline_web::WebTransport::at(["/game"])).listen(address())?);
    println!("serving");
    let accepting = listener.clone();
    tokio::spawn(async move {
        while let Ok(connection) = accepting.accept().await {
            tokio::spawn(async move {
                while let Ok(mut recv) = connection.accept_uni().await {
                    println!("stored {:?}", recv.recv_to_end(99).await);
                }
            });
        }
    });
    while !std::fs::exists("leave")? {
        sleep(ms(5)).await;
    }
    if has("stop") {
        listener.stop()
    } else {
        listener.drain(1000, ms(10_000)).await
    }
    std::future::pending().await
}

/// The session's upload has begun when the drain does, but its prefix (in the control, a later byte) is whole only 2 s after that.
async fn drain_cuts_late_prefix() -> Result<bool> {
    let server = Process::start(&["web-store"]).await?;
    let dial = || {
        let mut command = tokio::process::Command::new(std::env::current_exe()?.with_file_name("tracks_web_client"));
        command.args(["0", if has("control") { "4" } else { "1" }]).stdout(Stdio::piped()).kill_on_drop(true).spawn()
    };
    let clients = (0..5).map(|_| dial()).collect::<Result<Vec<_>, _>>()?;
    sleep(ms(1000)).await;
    std::fs::write("leave", "")?;
    let mut said = String::new();
    for client in clients {
        said += &String::from_utf8(client.wait_with_output().await?.stdout)?;
    }
    anyhow::ensure!(said.matches("connected").count() == 5, "a dial failed");
    let stored = server.lines("stored Ok([9").len();
    println!(
        "{stored} of 5 uploads that ended 2 s into a drain of 10 s were read; {}",
        said.lines().last().unwrap_or_default()
    );
    Ok(stored < 5)
}

/// Ends its one session with code 7, and leaves: at once, or in the control a second later.
async fn web_leaver() -> Result<bool> {
    let listener = builder()?
        .layer(moorline_web::WebTransport::at(["/game"]))
        .listen(([127, 0, 0, 1], number("port", 0) as u16).into())?;
    println!("{{\"listening\": true}}");
    let connection = listener.accept().await?;
    let mut send = connection.open_uni().await?;
    for _ in 0..50 {
        sleep(ms(10)).await;
        send.post("tick".into())?;
    }
    connection.abort(7, "over");
    if has("awaits") {
        connection.closed().await;
    }
    if has("control") {
        sleep(ms(1000)).await;
    }
    listener.endpoint().shut_down();
    drop(listener);
    sleep(ms(200)).await;
    Ok(false)
}

async fn drain_drops_early_streams() -> Result<bool> {
    let server = Process::start(&["web-store"]).await?;
    let dial = || {
        let mut command = tokio::process::Command::new(std::env::current_exe()?.with_file_name("tracks_web_client"));
        command.arg("1500").stdout(Stdio::piped()).kill_on_drop(true).spawn()
    };
    let clients = (0..5).map(|_| dial()).collect::<Result<Vec<_>, _>>()?;
    sleep(ms(if has("control") { 3000 } else { 1000 })).await;
    std::fs::write("leave", "")?;
    let mut said = String::new();
    for client in clients {
        said += &String::from_utf8(client.wait_with_output().await?.stdout)?;
    }
    anyhow::ensure!(said.matches("connected").count() == 5, "a dial failed");
    let (confirmed, stored) = (said.matches("confirmed").count(), server.lines("stored Ok").len());
    println!("{stored} of {confirmed} confirmed streams were read; {}", said.lines().last().unwrap_or_default());
    Ok(stored < confirmed)
}

async fn serve<H: Handler + Default>() -> Result<bool> {
    let _server = builder()?.serve(address(), |_: &mut Turn<'_>| H::default())?;
    println!("serving");
    std::future::pending().await
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let is_slow = !has("control") && !has("third");
    let outcome = match &std::env::args().nth(1).unwrap_or_default()[..] {
        "numberer" => serve::<Numberer>().await,
        "closer" => serve::<Closer>().await,
        "relayer" => relayer().await,
        "caster" => caster().await,
        name @ ("guide" | "chat" | "scores" | "words") => printed(name).await,
        "web-store" => web_store().await,
        "drain-drops-early-streams" => drain_drops_early_streams().await,
        "login-drops-messages" => login_drops_messages().await,
        "fin-after-half" => fin_after_half().await,
        "writer-swaps-posts" => writer_swaps_posts().await,
        "close-drops-posts" => close_drops_posts().await,
        "member-wedges" => member_wedges().await,
        "amendment-deadlock" => amendment_deadlock().await,
        "waiter" => waiter().await,
        "overflow-discards" => overflow_discards().await,
        "kicker" => kicker().await,
        "close-in-the-freeze" => close_in_the_freeze().await,
        "web-leaver" => web_leaver().await,
        "drain-cuts-late-prefix" => drain_cuts_late_prefix().await,
        "game" => game().await,
        "late-posts-overflow" => {
            late_relay(b"Pp", 1, 600_000, if is_slow { "start=5000" } else { "-" }, !has("control") && !is_slow).await
        }
        _ => Err(anyhow::anyhow!("no such case")),
    };
    std::process::exit(outcome.inspect_err(|error| println!("cannot judge: {error:#}")).map_or(2, i32::from))
}
