//! A server that awaits a store for each record is replaced again and again, while phones send records and leave.

use crate::{PATIENCE, Site, await_exit};
use anyhow::{Context, Result};
use moorline::{Connection, Listener, Park, RecvStream};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::sync::oneshot;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout};

const RECORD: usize = 8;
const RECORDS_PER_PHONE: u64 = 2;

/// A file that all the processes append to.
struct Store {
    file: File,
    delay: Duration,
}

impl Store {
    /// The caller cannot know on which side of the wait the write comes.
    async fn put(&self, record: u64) -> Result<()> {
        let before = if record.is_multiple_of(3) { Duration::ZERO } else { self.delay };
        sleep(before).await;
        (&self.file).write_all(&record.to_be_bytes())?;
        sleep(self.delay - before).await;
        Ok(())
    }
}

/// `store` has its delay in milliseconds and its path. The process exits as soon as this returns, with whatever tasks are left.
pub async fn serve(listener: Listener, store: &str) -> Result<()> {
    let (delay_ms, path) = store.split_once(' ').context("no path")?;
    let store = Arc::new(Store {
        file: File::options().append(true).open(path)?,
        delay: Duration::from_millis(delay_ms.parse()?),
    });
    while let Ok(connection) = listener.accept().await {
        let store = store.clone();
        tokio::spawn(async move {
            while let Ok(recv) = connection.accept_uni().await {
                _ = store_all(recv, &store).await;
            }
        });
    }
    Ok(())
}

async fn store_all(mut recv: RecvStream, store: &Store) -> Result<()> {
    loop {
        recv = recv.park([]).when_readable(RECORD).await?;
        store.put(recv.read_u64().await?).await?;
    }
}

/// `Ok` confirms all of its records.
async fn send_records(connection: Connection, phone: u64) -> Result<()> {
    let mut send = connection.open_uni().await?;
    for record in (0..RECORDS_PER_PHONE).map(|index| phone * RECORDS_PER_PHONE + index) {
        for piece in record.to_be_bytes().chunks(if phone.is_multiple_of(2) { RECORD } else { RECORD / 2 }) {
            send.send_all(piece).await?;
            sleep(Duration::from_millis(phone % 7 * 25)).await;
        }
    }
    // Some outlast a take-over's wait for the store.
    sleep(Duration::from_millis(if phone.is_multiple_of(5) { 2000 } else { 0 })).await;
    send.finish()?;
    Ok(connection.close(0, "").await?)
}

#[derive(Debug, Default)]
struct Tally {
    confirmed: usize,
    confirmed_and_lost: usize,
    stored_twice: usize,
    /// One for each phone that was given one.
    errors: Vec<String>,
}

async fn deploy_under_phones(deploys: usize, store_ms: u64) -> Result<Tally> {
    let store = tempfile::NamedTempFile::new()?;
    let quirk = format!("stores {store_ms} {}", store.path().display());
    let mut site = Site::new(2, &quirk)?;
    let (client, address, (stop, mut stopped)) = (site.client.clone(), site.address, oneshot::channel());
    let crowd = tokio::spawn(async move {
        let mut phones = JoinSet::new();
        for phone in (0..).take_while(|_| stopped.try_recv().is_err()) {
            let connecting = client.try_connect(address, "localhost");
            phones.spawn(async move { (phone, async { send_records(connecting?.await?, phone).await }.await) });
            sleep(Duration::from_millis(8)).await;
        }
        phones.join_all().await
    });
    let mut predecessors = Vec::new();
    for round in 0..deploys {
        sleep(Duration::from_millis(300)).await;
        predecessors.extend(block_in_place(|| site.start(1 + round % 2, &quirk))?);
    }
    _ = stop.send(());
    let outcomes = timeout(PATIENCE, crowd).await??;
    // One more deploy, so that every process that has met a phone exits.
    timeout(PATIENCE, site.client.wait_idle()).await?;
    predecessors.extend(block_in_place(|| site.start(1, &quirk))?);
    block_in_place(|| predecessors.into_iter().try_for_each(|process| await_exit(process).map(drop)))?;

    let mut times_stored = BTreeMap::<u64, usize>::new();
    for record in std::fs::read(store.path())?.as_chunks().0 {
        *times_stored.entry(u64::from_be_bytes(*record)).or_default() += 1;
    }
    let mut tally =
        Tally { stored_twice: times_stored.values().filter(|&&times| times > 1).count(), ..Tally::default() };
    for (phone, outcome) in outcomes {
        let records = phone * RECORDS_PER_PHONE..(phone + 1) * RECORDS_PER_PHONE;
        match outcome {
            Ok(()) => {
                tally.confirmed += records.clone().count();
                tally.confirmed_and_lost += records.filter(|record| !times_stored.contains_key(record)).count();
            }
            Err(error) => tally.errors.push(error.to_string()),
        }
    }
    let Tally { confirmed, confirmed_and_lost, stored_twice, ref errors } = tally;
    println!(
        "{deploys} deploys, {store_ms} ms: {confirmed} confirmed, {confirmed_and_lost} of them lost, {stored_twice} stored twice, {} errors",
        errors.len()
    );
    assert!(confirmed > 0);
    Ok(tally)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_a_quick_store_each_record_is_stored_once_and_no_phone_notices_a_deploy() -> Result<()> {
    let Tally { confirmed_and_lost, stored_twice, errors, .. } = deploy_under_phones(20, 100).await?;
    assert_eq!((confirmed_and_lost, stored_twice, errors), (0, 0, vec![]));
    Ok(())
}

/// It outlasts the time for which tasks are held back, so some connections end with the old process.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_a_slow_store_each_confirmed_record_is_stored_once_and_other_phones_are_told() -> Result<()> {
    let Tally { confirmed_and_lost, stored_twice, errors, .. } = deploy_under_phones(8, 1500).await?;
    assert_eq!((confirmed_and_lost, stored_twice), (0, 0));
    assert!(!errors.is_empty(), "no connection was left behind, so that was not tested");
    assert!(errors.iter().all(|error| error.contains("the server was replaced")), "{errors:?}");
    Ok(())
}
