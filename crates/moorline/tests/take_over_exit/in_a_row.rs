//! Deploys follow each other faster than the store answers, so several old processes are at work at once.
//!
//! Each record that a phone had confirmed must be stored, published and counted exactly once.

use crate::support::{ANY_PORT, patiently};
use crate::*;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use tokio::io::AsyncReadExt;
use tokio::task::JoinSet;

const TEST: &str = "in_a_row::each_confirmed_record_is_stored_published_and_counted_once";
const DEPLOYS: usize = 20;
/// Longer than a take-over holds tasks back, so some always stay.
const STORE: Duration = Duration::from_millis(1300);
const ADDRESS: &str = "TAKE_OVER_EXIT_AT";

#[derive(Default)]
struct Count(AtomicU32);

fn number(bytes: &[u8]) -> u32 {
    u32::from_be_bytes(bytes.try_into().unwrap())
}

impl SharedState for Count {
    fn save(&self) -> Vec<u8> {
        self.0.load(SeqCst).to_be_bytes().into()
    }

    fn amend(&self, before: &[u8], after: &[u8]) {
        self.0.fetch_add(number(after) - number(before), SeqCst);
    }
}

async fn serve(Old { builder, backend, _client }: Old) {
    let (address, count) = (std::env::var(ADDRESS).unwrap().parse().unwrap(), Arc::<Count>::default());
    let options = ListenerOptions::default().carry_over(count.clone());
    let listener = builder.take_over(true).listen_with(address, options).unwrap();
    count.0.store(listener.saved().map_or(0, |saved| number(&saved)), SeqCst);
    println!("\nlistening {}", listener.local_addr());
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(watch(connection.clone(), count.clone()));
        tokio::spawn(record(connection, backend.clone(), count.clone()));
    }
    std::future::pending().await
}

/// A connection's first unidirectional stream is a record.
async fn record(connection: Connection, backend: Connection, count: Arc<Count>) -> anyhow::Result<()> {
    let mut recv = connection.accept_uni().await?.park("").when_readable(4).await?;
    let record = recv.recv_to_end(4).await?;
    sleep(STORE * if number(&record).is_multiple_of(10) { 3 } else { 1 }).await;
    count.0.fetch_add(1, SeqCst);
    connection.group(7).publish_or_wait(&record).await.unwrap();
    let mut to = backend.open_uni().await?;
    to.post(record.into())?;
    Ok(to.finish()?)
}

/// Its first bidirectional stream hears the records, and its second asks for the count.
async fn watch(connection: Connection, count: Arc<Count>) -> anyhow::Result<()> {
    let (mut send, recv) = connection.accept_bi().await?;
    if send.saved().is_empty() {
        send.post(vec![0].into())?;
    }
    let member = send.join(&connection.group(7))?;
    let _parked = (send, recv, member).park("joined");
    let (mut send, _recv) = connection.accept_bi().await?;
    send.send_last(&count.save()[..]).await?;
    Err(connection.closed().await.into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_confirmed_record_is_stored_published_and_counted_once() {
    if let Some(old) = Old::from_environment().await {
        return serve(old).await;
    }
    let (pem, (store, mut stored)) = (new_pem(), tokio::sync::mpsc::unbounded_channel());
    let (backend, client) = ends(&pem);
    let (backend, client) = (backend.listen(ANY_PORT).unwrap(), Arc::new(client));
    let backend_address = backend.local_addr();
    let start = |at: SocketAddr| {
        let mut command = Process::command(TEST, backend_address, &pem);
        tokio::task::block_in_place(|| Process::start(command.env(ADDRESS, at.to_string())))
    };
    tokio::spawn(async move {
        while let Ok(connection) = backend.accept().await {
            let store = store.clone();
            tokio::spawn(async move {
                while let Ok(mut recv) = connection.accept_uni().await {
                    _ = store.send(number(&recv.recv_to_end(4).await.unwrap()));
                }
            });
        }
    });
    let mut processes = vec![start(ANY_PORT)];
    let (address, is_over) = (processes[0].address, Arc::new(AtomicBool::new(false)));
    let watcher = client.connect(address, "localhost").await.unwrap();
    let (mut join, mut room) = watcher.open_bi().await.unwrap();
    join.send_all(&[0]).await.unwrap();
    patiently(room.read_u8()).await.unwrap();

    let phones = tokio::spawn(send_records(client.clone(), address, is_over.clone()));
    for _ in 0..DEPLOYS {
        sleep(SLOW).await;
        processes.push(start(address));
    }
    is_over.store(true, SeqCst);
    let (confirmed, _last) = (patiently(phones).await.unwrap(), processes.pop());
    let mut printed = String::new();
    for old in processes {
        printed += &old.exit().await;
    }
    assert_eq!(printed.matches("complete: true").count(), DEPLOYS, "{printed}");

    let (mut in_store, mut heard) = (BTreeSet::new(), BTreeSet::new());
    while !confirmed.is_subset(&in_store) {
        assert!(in_store.insert(patiently(stored.recv()).await.unwrap()), "it was stored twice");
    }
    let (mut ask, mut answer) = watcher.open_bi().await.unwrap();
    ask.send_all(&[0]).await.unwrap();
    let counted = patiently(answer.read_u32()).await.unwrap() as usize;
    // A record whose phone got an error may be stored too.
    while in_store.len() < counted || !stored.is_empty() {
        assert!(in_store.insert(patiently(stored.recv()).await.unwrap()), "it was stored twice");
    }
    assert_eq!(counted, in_store.len());
    while heard != in_store {
        assert!(heard.insert(patiently(room.read_u32()).await.unwrap()), "it was published twice");
    }
    println!("{} were confirmed and {} stored", confirmed.len(), in_store.len());
}

/// Returns those that were confirmed.
async fn send_records(client: Arc<Client>, address: SocketAddr, is_over: Arc<AtomicBool>) -> BTreeSet<u32> {
    let mut phones = JoinSet::new();
    for record in (0u32..).take_while(|_| !is_over.load(SeqCst)) {
        let client = client.clone();
        phones.spawn(async move {
            let phone = client.connect(address, "localhost").await.ok()?;
            phone.open_uni().await.ok()?.send_last(&record.to_be_bytes()[..]).await.ok()?;
            phone.close(0, "").await.ok().map(|()| record)
        });
        sleep(Duration::from_millis(20)).await;
    }
    phones.join_all().await.into_iter().flatten().collect()
}
