//! The store that gateways on the handles await. It is one file that all append to, and that no fault harms.

use crate::record::{Message, Time};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::Duration;
use tokio::time::sleep;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fact {
    Message {
        message: Message,
        /// How many came before it, by the state that was saved with its stream, or with a request's connection.
        count: u32,
        /// Its move went unanswered under `moves_unread`, so the target may have read it too.
        may_repeat: bool,
    },
    /// The gateway had this connection until its idle timeout. It is named by the stream of its first request.
    TimedOut { login: u32 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    pub fact: Fact,
    pub process: u32,
    pub at: Time,
}

pub struct Store {
    file: File,
    usual_ms_max: u64,
}

impl Store {
    pub fn open(path: &Path, usual_ms_max: u64) -> std::io::Result<Self> {
        File::options().create(true).append(true).open(path).map(|file| Self { file, usual_ms_max })
    }

    /// Takes some milliseconds each way, and now and then longer than a phone takes to send the next message.
    pub async fn put(&self, facts: impl IntoIterator<Item = Fact>) {
        let ms_max = || if fastrand::u8(..50) == 0 { 200 } else { self.usual_ms_max.max(1) };
        let way = || sleep(Duration::from_millis(fastrand::u64(..ms_max())));
        way().await;
        let rows = facts.into_iter().map(|fact| Row { fact, process: std::process::id(), at: crate::record::now() });
        let lines = String::from_iter(rows.map(|row| serde_json::to_string(&row).expect("a row is plain data") + "\n"));
        (&self.file).write_all(lines.as_bytes()).expect("the store's disk works");
        way().await;
    }
}

pub fn read(path: &Path) -> anyhow::Result<Vec<Row>> {
    Ok(serde_json::Deserializer::from_slice(&std::fs::read(path)?).into_iter().collect::<Result<_, _>>()?)
}
