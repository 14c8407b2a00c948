//! A connection whose handler does not pass has its last offer in the old process.

use super::steps::{Fault, Process, TakeOver};
use super::{RTT, Scene};
use crate::harness::*;
use moorline_core::{Code, Handler, Service, Turn};
use std::sync::{Arc, Mutex};

const LEN: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Passing {
    Unsaved,
    Declined,
    RestorePanics,
    Restored,
}

/// It reads nothing until its connection ends.
#[derive(Clone)]
struct Store {
    passing: Passing,
    /// The bytes that its handlers have taken, and the ends that they were told, in whichever process.
    seen: Arc<Mutex<(Vec<u8>, Vec<ConnectionError>)>>,
}

impl Service for Store {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(self.clone())
    }

    fn on_handshake_failed(&self, _: std::net::SocketAddr, error: &ConnectionError) {
        self.seen.lock().unwrap().1.push(error.clone());
    }

    fn restore(&self, turn: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        if self.passing == Passing::RestorePanics {
            std::panic::resume_unwind(Box::new(()));
        }
        (self.passing == Passing::Restored).then(|| self.accept(turn))
    }
}

impl Handler for Store {
    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        let taken = if turn.is_closing() { data } else { &[] };
        self.seen.lock().unwrap().0.extend(taken);
        taken.len()
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        self.passing != Passing::Unsaved
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.seen.lock().unwrap().1.push(error.clone());
    }
}

/// A phone's upload has been confirmed, and is unread.
fn uploaded(seed: u64, passing: Passing) -> (Scene, Store, App) {
    let store = Store { passing, seen: Arc::default() };
    let mut scene = Scene::bare(seed, Arc::new(store.clone()), |_| {});
    let app = scene.guest_for(b"", |_| {});
    scene.world.write(&app, StreamId(0), pattern(LEN), true);
    scene.world.expect(SECOND, |_| app.send_end(StreamId(0)) == Some(Ok(())));
    (scene, store, app)
}

fn expect_last_offer(passing: Passing, version: u32) {
    for seed in 0..6 {
        let (mut scene, store, app) = uploaded(seed, passing);
        scene.version = version;
        assert_eq!(TakeOver::new(&mut scene, None).run().0, Ok(()));
        scene.world.expect(SECOND, |_| matches!(app.error(), Some(ConnectionError::PeerFailed(_))));
        scene.check_packet_numbers();
        let successor = &mut scene.world[scene.gateway];
        successor.expected_panics = if passing == Passing::RestorePanics { successor.count(Metric::Panics) } else { 0 };
        let (read, ends) = &*store.seen.lock().unwrap();
        assert!(*read == pattern(LEN), "{} bytes were offered", read.len());
        assert_eq!(*ends, [ConnectionError::Failed(Code::NO_ERROR.because("the server was replaced"))]);
    }
}

#[test]
fn a_handler_that_saves_nothing_is_offered_its_unread_bytes() {
    [1, 2].into_iter().for_each(|version| expect_last_offer(Passing::Unsaved, version));
}

#[test]
fn a_handler_that_the_successor_does_not_restore_is_offered_its_unread_bytes() {
    [Passing::Declined, Passing::RestorePanics].into_iter().for_each(|passing| expect_last_offer(passing, 2));
}

#[test]
#[should_panic(expected = "0 bytes were offered")]
fn a_successor_of_version_1_that_declines_a_handler_loses_nothing() {
    expect_last_offer(Passing::Declined, 1);
}

#[test]
fn a_handler_that_passes_has_its_last_offer_only_in_the_successor() {
    let (mut scene, store, app) = uploaded(0, Passing::Restored);
    assert_eq!(TakeOver::new(&mut scene, None).run().0, Ok(()));
    assert_eq!(*store.seen.lock().unwrap(), (Vec::new(), Vec::new()));
    app.connection.close(0, "").unwrap();
    scene.world.run_for(SECOND);
    assert!(store.seen.lock().unwrap().0 == pattern(LEN));
}

#[test]
fn a_take_over_that_is_abandoned_ends_no_handler_that_saves_nothing() {
    for step in 0.. {
        let (mut scene, store, app) = uploaded(0, Passing::Unsaved);
        if TakeOver::new(&mut scene, Some((step, Fault::Kill(Process::New)))).run().0 != Err(super::Failure::Abandoned)
        {
            return assert!(step > 5);
        }
        scene.world.run_for(SECOND);
        assert_eq!((app.error(), store.seen.lock().unwrap().1.len()), (None, 0));
    }
}

#[test]
fn a_handshake_that_passes_is_no_failure_in_the_old_process() {
    for version in [1, 2] {
        let store = Store { passing: Passing::Restored, seen: Arc::default() };
        let mut scene = Scene::bare(0, Arc::new(store.clone()), |_| {});
        scene.version = version;
        let (host, gateway) = (scene.world.add_client(|_| {}), scene.world[scene.gateway].address);
        let tls = scene.world.credentials.client().build().unwrap();
        let app = scene.world.dial_with(host, gateway, tls);
        scene.world.run_for(3 * RTT / 4);
        // The client's Finished is lost, so the server's handshake lasts.
        scene.world.treat(4, Fate::Lose, move |it| it.to == gateway);
        assert_eq!(TakeOver::new(&mut scene, None).run().0, Ok(()));
        scene.world.expect(5 * SECOND, |_| app.log().confirmed);
        assert_eq!(store.seen.lock().unwrap().1, []);
    }
}
