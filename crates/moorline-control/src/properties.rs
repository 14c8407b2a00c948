//! What must hold for any bytes. `fuzz/` runs this, and so does a test on a real cluster's damaged traffic.

use crate::book::Book;
use crate::encode;
use crate::message::{Answer, Outcome, Question, Request, Stamp};
use crate::node::Identity;
use crate::raft::Types;
use crate::state::{Command, State};
use crate::transport::Keys;
use moorline_core::keys::{self, FleetKeys, Keyring};
use openraft::type_config::alias::{EntryOf, SnapshotMetaOf};
use serde::{Serialize, de::DeserializeOwned};
use std::sync::{Arc, LazyLock};

static STRANGER: LazyLock<Keys> =
    LazyLock::new(|| Keys::new(Arc::new(FleetKeys::new(&Keyring::random(), &keys::Identity::Numbered(0)))));

/// What is read is written as bytes that read the same.
fn read<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value = postcard::from_bytes(bytes).ok()?;
    let written = encode(&value);
    assert_eq!(encode(&postcard::from_bytes::<T>(&written).expect("it was written")), written);
    Some(value)
}

/// Reads the bytes as a datagram, as each message, and as each value of the file.
pub fn check(bytes: &[u8]) {
    assert!(STRANGER.open(bytes).is_none());
    read::<(Stamp, Answer)>(bytes);
    read::<Outcome>(bytes);
    read::<Book>(bytes);
    read::<Identity>(bytes);
    read::<EntryOf<Types>>(bytes);
    read::<(SnapshotMetaOf<Types>, State)>(bytes);
    let mut state = State::new(8, 1);
    if let Some(Request::Gateway { question: Question::News(news), .. }) = read(bytes) {
        state.merge(news);
    }
    if let Some(command) = read::<Command>(bytes) {
        state.apply(1, command);
    }
    read::<State>(&encode(&state)).expect("any state can be stored");
}
