//! A game on the handles keeps its world behind one lock. Its ticker holds that lock while it takes a stay for each tick, as
//! docs/take-over.md asks, and `SharedState::save` takes the same lock. Deploys follow each other. Whether one succeeds or
//! fails, the phones must be answered afterwards. `control`: the ticker lets go of the lock before its stays.

use anyhow::Result;
use bytes::Buf;
use moorline::*;
use repro_parked::*;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::timeout;

#[derive(Default)]
struct World {
    tick: u64,
    players: Vec<(Connection, Poster)>,
}

#[derive(Default)]
struct Game(tokio::sync::Mutex<World>);

impl SharedState for Game {
    fn save(&self) -> Vec<u8> {
        self.0.blocking_lock().tick.to_be_bytes().into()
    }

    fn amend(&self, _: &[u8], _: &[u8]) {}
}

async fn tell(players: &[(Connection, Poster)], tick: u64) -> Result<(), Moved> {
    for (connection, poster) in players {
        let _stay = connection.stay().await?;
        _ = poster.post(tick.to_be_bytes().to_vec().into());
    }
    Ok(())
}

async fn ticker(game: Arc<Game>) -> Result<(), Moved> {
    loop {
        sleep_ms(16).await;
        let mut world = game.0.lock().await;
        world.tick += 1;
        let (players, tick) = (world.players.clone(), world.tick);
        let _world = (!has_argument("control")).then_some(world);
        tell(&players, tick).await?;
    }
}

/// A phone's first stream gets the ticks, and its others are echoed.
async fn serve(game: Arc<Game>, connection: Connection, mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    if send.id().0 == 0 {
        game.0.lock().await.players.push((connection, send.poster()));
    }
    loop {
        (send, recv) = (send, recv).park([1]).when_readable(1).await?;
        let Some(bytes) = recv.recv().await? else { return Ok(send.finish()?) };
        send.post(bytes)?;
    }
}

async fn server() -> Result<bool> {
    let game = Arc::new(Game::default());
    let options = ListenerOptions::default().carry_over(game.clone());
    let listener = builder()?.take_over(true).hand_over(|_| {}).listen_with(address(4433), options)?;
    game.0.lock().await.tick = listener.saved().unwrap_or_default().try_get_u64().unwrap_or(0);
    tokio::spawn(ticker(game.clone()));
    println!("serving");
    while let Ok(connection) = listener.accept().await {
        let game = game.clone();
        tokio::spawn(async move {
            while let Ok((send, recv)) = connection.accept_bi().await {
                tokio::spawn(serve(game.clone(), connection.clone(), send, recv));
            }
        });
    }
    Ok(false)
}

async fn phone(client: &Client) -> Result<(Connection, SendStream, RecvStream)> {
    let connection = client.connect(address(4433), "localhost").await?;
    let (mut send, mut ticks) = connection.open_bi().await?;
    send.send_all(b"t").await?;
    tokio::spawn(async move { while let (Ok(Some(_)), _) = (ticks.recv().await, &send) {} });
    let (send, recv) = connection.open_bi().await?;
    Ok((connection, send, recv))
}

/// How many of the phones get an echo within the time.
async fn answered(phones: &mut [(Connection, SendStream, RecvStream)], seconds: u64) -> usize {
    let (deadline, mut count) = (Instant::now() + Duration::from_secs(seconds), 0);
    phones.iter_mut().for_each(|phone| _ = phone.1.post("?".into()));
    for (_, _, recv) in phones {
        count += usize::from(matches!(tokio::time::timeout_at(deadline.into(), recv.recv()).await, Ok(Ok(Some(_)))));
    }
    count
}

async fn run() -> Result<bool> {
    let (scratch, arguments) = (Scratch::new()?, ["server", if has_argument("control") { "control" } else { "-" }]);
    let (client, mut serving, mut phones) = (scratch.client()?, Process::again(&scratch, &arguments)?, Vec::new());
    serving.await_line("serving").await?;
    for _ in 0..300 {
        phones.push(phone(&client).await?);
    }
    anyhow::ensure!(answered(&mut phones, 20).await == phones.len(), "phones went unanswered before any deploy");
    let (began, mut deploys) = (Instant::now(), 0);
    while deploys < 300 && began.elapsed().as_secs() < 80 {
        deploys += 1;
        sleep_ms(rand::random_range(50..100)).await;
        let mut new = Process::again(&scratch, &arguments)?;
        while !new.has_said("serving") && !new.has_ended() {
            sleep_ms(2).await;
        }
        let count = answered(&mut phones, 40).await;
        if count < phones.len() {
            let told = phones.iter().filter(|phone| phone.0.close_reason().is_some()).count();
            let newcomer = answered(&mut [timeout(Duration::from_secs(10), phone(&client)).await??], 3).await;
            let mut next = Process::again(&scratch, &arguments)?;
            sleep_ms(4000).await;
            println!("the successor: {:?}\nthe next one: {:?}", new.matching("failed"), next.matching("failed"));
            let (all, is_refused) = (phones.len(), next.has_ended());
            println!(
                "after deploy {deploys}: {count} of {all} phones answered in 40 s, {told} told of an end, \
                 {newcomer} of 1 newcomer answered, next deploy refused: {is_refused}"
            );
            return Ok(true);
        }
        if !new.has_ended() {
            serving = new;
        }
    }
    drop(serving);
    println!("all {} phones were answered after each of {deploys} deploys", phones.len());
    Ok(false)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    exit(if has_argument("server") { server().await } else { run().await })
}
