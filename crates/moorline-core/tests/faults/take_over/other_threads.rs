//! What another thread changes in a handler passes, if it came before the service's pause.

use super::Scene;
use crate::harness::*;
use moorline_core::{Handler, Service, Turn};
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

/// Each connection's coins, which any thread can credit.
#[derive(Clone, Default)]
struct Bank(Arc<Mutex<Vec<std::sync::Weak<AtomicU8>>>>);

struct Purse(Arc<AtomicU8>);

impl Bank {
    fn open(&self, coins: u8) -> Box<dyn Handler> {
        let purse = Arc::new(AtomicU8::new(coins));
        self.0.lock().unwrap().push(Arc::downgrade(&purse));
        Box::new(Purse(purse))
    }

    fn purses(&self) -> Vec<Arc<AtomicU8>> {
        self.0.lock().unwrap().iter().filter_map(std::sync::Weak::upgrade).collect()
    }
}

impl Service for Bank {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        self.open(0)
    }

    fn restore(&self, _: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        Some(self.open(saved[0]))
    }
}

impl Handler for Purse {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.push(self.0.load(SeqCst));
        true
    }
}

#[test]
fn a_handler_that_changed_without_a_turn_is_copied_again_in_the_freeze() {
    for (seed, credited) in (0..9).zip([0, 1, 4].into_iter().cycle()) {
        let bank = Bank::default();
        let mut scene = Scene::bare(seed, Arc::new(bank.clone()), |setup| setup.config.shuffle_per_s = 0);
        let _phones = [(); 4].map(|()| scene.guest_for(b"", |_| {}));
        scene.world.quieten();
        let old = bank.purses();
        bank.0.lock().unwrap().clear();
        scene.before_last_round = Box::new(move || old[..credited].iter().for_each(|purse| purse.store(7, SeqCst)));
        let copied = scene.deploy();
        let coins: u8 = bank.purses().iter().map(|purse| purse.load(SeqCst)).sum();
        assert_eq!((usize::from(coins), copied > 0), (7 * credited, credited > 0));
    }
}
