//! Makes a cluster of a fleet's gateways.

use crate::phones::supervisor::Supervisor;
use crate::top::scrape;
use anyhow::{Result, bail, ensure};
use moorline::{Metric, cluster, files};
use std::thread::sleep;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Returns once a fault would find the cluster whole: every gateway is in, and it has all its voters and copies.
pub fn found(supervisor: &mut Supervisor) -> Result<()> {
    let keyring = files::read_keyring(supervisor.path("secret"))?;
    let addresses = Vec::from_iter(supervisor.gateways.iter().map(|gateway| gateway.address));
    let (count, deadline) = (addresses.len(), Instant::now() + PATIENCE);
    let mut until = |what: &str, holds: &dyn Fn() -> bool| {
        while !holds() {
            if let Some(crash) = supervisor.find_crash() {
                bail!(crash);
            }
            ensure!(Instant::now() < deadline, "the cluster has not formed: {what}");
            sleep(LOOK_EVERY);
        }
        Ok(())
    };
    let members =
        |index: usize| scrape(&addresses[index].to_string()).map(|it| it.value(Metric::ClusterMembers.name()));
    (0..count).try_for_each(|index| until("a gateway does not serve", &|| members(index).is_ok()))?;
    cluster::init(addresses[0], &keyring, cluster::FIRST_NUMBER, cluster::SHARDS)?;
    let has_all = |index| members(index).is_ok_and(|members| members as usize == count);
    (0..count).try_for_each(|index| until("a gateway does not count all the others", &|| has_all(index)))?;
    let voters = [5, 3].into_iter().find(|&voters| voters <= count).unwrap_or(1);
    until("it lacks voters or copies", &|| {
        cluster::status(addresses[0], &keyring).is_ok_and(|status| {
            status.voters == voters
                && status.shards_by_copies.is_some_and(|it| it[..count.min(3)].iter().all(|&it| it == 0))
        })
    })
}
