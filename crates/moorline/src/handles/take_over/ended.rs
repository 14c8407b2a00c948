//! Connections that have ended while the application still holds them.
//!
//! Their peers were told that their bytes had arrived, so somebody must be able to read those (P1). No worker has such
//! a connection any more, so it passes with the listener's bytes.

use super::gate::push_pruning;
use super::{Carried, Gate, record};
use crate::handles::Connection;
use crate::handles::shared::{Established, Shared};
use crate::succession::{Annex, UnsavedReader};
use crate::sync::lock;
use crate::{Endpoint, TransportConfig};
use bytes::Bytes;
use moorline_core::take_over::Ended;
use std::io;
use std::sync::{Arc, Mutex, Weak};

#[derive(Default)]
pub(in crate::handles) struct EndedConnections(Mutex<Vec<Entry>>);

struct Entry {
    shared: Weak<Shared>,
    /// Its number, if the take-over under way has copied it ahead.
    attachment: Option<u32>,
}

impl EndedConnections {
    pub fn add(&self, shared: &Arc<Shared>) {
        let entry = Entry { shared: Arc::downgrade(shared), attachment: None };
        push_pruning(&mut lock(&self.0), entry, |it| it.shared.strong_count() > 0);
    }
}

impl Annex for Gate {
    fn unsaved_readers(&self) -> Vec<UnsavedReader> {
        self.doubtful().iter().filter_map(|hold| Some(hold.carried()?.unsaved_readers(hold))).flatten().collect()
    }

    fn hold_readers_back(&self, is_holding: bool) {
        self.readers.set_holding(is_holding);
    }

    fn fail_cut_halves(&self) {
        self.doubtful().iter().for_each(|hold| hold.carried().into_iter().for_each(|it| it.fail_cut_halves(hold)));
    }

    fn copy_ahead(&self, send: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        // An ended connection's record may refer to these.
        let first = self.gatherings.copy_ahead(send)?;
        let number = |(entry, number): (&mut Entry, u32)| {
            entry.attachment = Some(number);
            entry.shared.clone()
        };
        let numbered = Vec::from_iter(lock(&self.ended.0).iter_mut().zip(first..).map(number));
        numbered.iter().try_for_each(|shared| {
            let mut out = Vec::new();
            if let Some((ended, handles)) = shared.upgrade().and_then(|shared| save_one(&shared)) {
                record::put_ended(&mut out, &ended, &handles);
            }
            send(&out)
        })
    }

    fn wrap(&self, application: &[u8]) -> Vec<u8> {
        let held =
            Vec::from_iter(lock(&self.ended.0).iter().filter_map(|it| Some((it.shared.upgrade()?, it.attachment))));
        let mut out = Vec::new();
        record::put_listener(&mut out, application);
        for (shared, attachment) in held {
            let is_current = self.succession.version() > 1 && shared.carried.as_ref().is_some_and(|it| it.is_copied());
            if let Some(number) = attachment.filter(|_| is_current) {
                record::put_attached(&mut out, number);
            } else if let Some((ended, handles)) = save_one(&shared) {
                record::put_ended(&mut out, &ended, &handles);
            }
        }
        out
    }
}

fn save_one(shared: &Shared) -> Option<(Ended, Vec<u8>)> {
    let mut handles = Vec::new();
    shared.carried.as_ref()?.save(shared, &Default::default(), &mut handles);
    let (peer, state) = (shared.established.get()?.peer.clone(), shared.state.lock());
    (!handles.is_empty()).then_some((Ended { peer, route: state.route?, error: state.error()? }, handles))
}

/// The application's own bytes in a listener's record, and the ended connections.
pub(in crate::handles) fn restore(
    endpoint: &Endpoint,
    gate: Option<&Arc<Gate>>,
    saved: Bytes,
    attachments: &[Bytes],
) -> (Bytes, Vec<Connection>) {
    // A predecessor on handlers writes only its own bytes.
    let Some((application, all)) = record::read_listener(&saved, attachments) else { return (saved, Vec::new()) };
    let restore_one = |(Ended { peer, route, error }, handles): (Ended, &[u8])| {
        let shared = Arc::new(Shared { carried: Some(Box::new(Carried::new(gate?.clone()))), ..Shared::default() });
        let TransportConfig { dropped_code, stream_window, .. } = TransportConfig::default();
        shared.established.get_or_init(|| Established { peer, dropped_code, stream_window });
        shared.state.lock().route = Some(route);
        shared.end(&error);
        shared.carried.as_ref()?.restore_ended(&shared, endpoint, &error, handles)?;
        Some(Connection::new(Ended::handle(endpoint), shared))
    };
    (application, all.into_iter().filter_map(restore_one).collect())
}
