//! What an application did and saw, as lines of JSON. Nothing is judged here.

use serde_json::Value;
pub use serde_json::json;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

/// The time since 1970, which is comparable between processes.
pub fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970")
}

/// A place in the record: a process, one of its connections, or one of their streams.
#[derive(Clone, Copy)]
pub struct Log {
    file: &'static File,
    connection: Option<u32>,
    stream: Option<u64>,
}

impl Log {
    /// Starts a process's record.
    pub fn create(path: &Path) -> io::Result<Self> {
        File::options().append(true).create_new(true).open(path).map(Self::new)
    }

    /// A record that is not kept.
    pub fn discard() -> io::Result<Self> {
        File::options().write(true).open("/dev/null").map(Self::new)
    }

    fn new(file: File) -> Self {
        Self { file: Box::leak(Box::new(file)), connection: None, stream: None }
    }

    /// The place of a connection, by the number that its client gave it.
    pub fn connection(self, number: u32) -> Self {
        Self { connection: Some(number), ..self }
    }

    /// The place of one of this connection's streams.
    pub fn stream(self, id: u64) -> Self {
        Self { stream: Some(id), ..self }
    }

    /// Appends an event with one system call and no buffer, so that SIGKILL loses none that was noted.
    pub fn note(self, event: &str, fields: Value) {
        self.note_at(unix_time(), event, fields);
    }

    /// The same for an event that happened at another time than now.
    pub fn note_at(mut self, time: Duration, event: &str, mut fields: Value) {
        fields["t"] = time.as_secs_f64().into();
        fields["e"] = event.into();
        fields["c"] = self.connection.into();
        fields["s"] = self.stream.into();
        self.file.write_all(format!("{fields}\n").as_bytes()).expect("the record can be written");
    }

    /// Appends an event that has no fields.
    pub fn mark(self, event: &str) {
        self.note(event, json!({}));
    }

    /// Appends an event about these very bytes.
    pub fn bytes(self, event: &str, data: &[u8]) {
        self.note(event, json!({"n": data.len(), "hex": hex::encode(data)}));
    }

    /// Like [`Self::bytes`], with a checksum in place of bytes that the checker can work out.
    pub fn checksum(self, event: &str, data: &[u8]) {
        self.note(event, json!({"n": data.len(), "crc": crc32fast::hash(data)}));
    }

    /// Appends how something ended, with the peer's code if there is one.
    pub fn outcome(self, event: &str, how: &str, code: Option<u64>) {
        self.note(event, json!({"how": how, "code": code}));
    }
}
