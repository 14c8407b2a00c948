//! What openraft asks of its users, and what it leaves to them.

use super::{Group, Machine, Store, Types, founding};
use crate::disk::{Contents, Disk};
use crate::peers::Peers;
use crate::state::{Process, State};
use crate::tests::net::Net;
use crate::tests::world::{empty_disk, keys, open};
use crate::transport::Rpc;
use moorline_core::keys::Keyring;
use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

fn new_disk() -> Disk {
    open(&empty_disk(), || Duration::ZERO).unwrap().0
}

struct Builder;

impl StoreBuilder<Types, Store, Machine> for Builder {
    async fn build(&self) -> Result<((), Store, Machine), StorageError<Types>> {
        let store = Store::new(&new_disk(), &Contents::default()).unwrap();
        Ok(((), store.clone(), Machine::new(store)))
    }
}

#[tokio::test(start_paused = true)]
async fn the_store_and_the_machine_pass_openrafts_own_suite() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_openraft_is_a_failure_and_ends_the_lead() {
    let me = Process { disk: 1, start: 0, run: 0, address: ([10, 0, 0, 1], 4433).into() };
    let (disk, rpc) = (new_disk(), Rpc::new(Net::new(0).bind(me.address), keys(&Keyring::random())));
    let store = Store::new(&disk, &Contents::from(&founding(me.disk, 1, State::default())[..])).unwrap();
    let group = Group::start(Arc::new(Peers::new(me, None, Arc::new(rpc), disk, Arc::default())), store).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!((group.leads(), group.failure()), (true, None));

    group.raft.external_request(|_| std::panic::resume_unwind(Box::new("an assertion fails"))).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!((group.leads(), group.failure().is_some()), (false, true));
}

#[tokio::test(start_paused = true)]
async fn each_election_that_commits_nothing_doubles_the_quiet_before_the_next() {
    let mut pace = super::pace::Pace::default();
    let quiet_after = async |pace: &mut super::pace::Pace, term| {
        let began = tokio::time::Instant::now();
        pace.on_vote_saved(term, began);
        while !pace.may_campaign() {
            sleep(Duration::from_millis(1)).await;
        }
        began.elapsed().as_millis()
    };
    for (term, most_ms) in (1..).zip([0, 300, 600, 1200, 2400, 4800, 6000, 6000]) {
        let quiet_ms = quiet_after(&mut pace, term).await;
        assert!((most_ms / 2..=most_ms + 2).contains(&quiet_ms), "{quiet_ms} ms after term {term}");
    }
    pace.on_committed(8);
    assert_eq!(quiet_after(&mut pace, 9).await, 0);
}
