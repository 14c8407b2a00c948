//! The places of a cluster's gateways, which are numbered from 0.

use super::support::*;
use crate::cluster::{self, Join};
use crate::*;
use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use tempfile::TempDir;

pub(super) struct Site {
    pub list: HashMap<u16, SocketAddr>,
    directory: TempDir,
}

pub(super) fn keyring() -> Keyring {
    Keyring::single([1; 32])
}

impl Site {
    pub fn new(gateways: u16) -> Self {
        let list = (0..gateways).map(|id| (id, patience::free_address())).collect();
        Self { list, directory: tempfile::tempdir().unwrap() }
    }

    pub fn state_dir(&self, id: u16) -> PathBuf {
        self.directory.path().join(id.to_string())
    }

    /// In no cluster.
    pub fn lone(&self, id: u16) -> ServerBuilder {
        server().keyring(keyring()).gateway_id(id).state_dir(self.state_dir(id))
    }

    /// It is to listen at its address on the list.
    pub fn gateway(&self, id: u16) -> ServerBuilder {
        self.lone(id).join_cluster(Join::seeds(self.list.values()))
    }

    /// It is to listen at [`Self::wildcard`]. The list's IP is the shared one.
    pub fn sharing(&self, id: u16) -> ServerBuilder {
        let own = |id| SocketAddr::from(([127, 0, 0, 2], self.list[&id].port()));
        let join = Join::seeds(self.list.keys().copied().map(own)).advertise(own(id));
        self.lone(id).join_cluster(join).shared_addresses([Ipv4Addr::LOCALHOST.into()]).shared_port(443)
    }

    pub fn wildcard(&self, id: u16) -> SocketAddr {
        (Ipv4Addr::UNSPECIFIED, self.list[&id].port()).into()
    }

    /// Returns once all are ready, each has every other in its view, and every shard has all its copies.
    pub fn found(&self, gateways: &[Health]) {
        cluster::init(self.list[&0], &keyring(), cluster::FIRST_NUMBER, cluster::SHARDS).unwrap();
        let copies = self.list.len().min(3);
        let has_all_copies = |it: &Endpoint| {
            it.cluster().unwrap().plan().is_some_and(|plan| plan.rows.iter().all(|row| row.copies.len() == copies))
        };
        let has_all = |it: &Endpoint| it.total(Metric::ClusterMembers) == self.list.len() as u64;
        let is_founded = |it: &Health| it.is_ready() && has_all(&it.endpoint) && has_all_copies(&it.endpoint);
        // It takes dozens of synced writes, and no connection can time out yet.
        within(patience::LIMIT, || gateways.iter().all(is_founded));
    }
}
