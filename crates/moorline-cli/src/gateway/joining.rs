//! The flags of a cluster, and what the gateway does for one.

use super::{Arguments, metrics};
use anyhow::{Context, Result, anyhow, ensure};
use axum::http::header::CONNECTION;
use axum::routing::get;
use moorline::Endpoint;
use moorline::cluster::{Join, Monitor, State};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use std::collections::HashMap;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;
use tokio::task::JoinSet;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Under the 90 s for which systemd waits for a start.
const LISTED_JOIN_TIMEOUT: Duration = Duration::from_secs(30);

const UPGRADE: &str = "Gateways of 0.2.1 or earlier form a cluster of another kind. To upgrade one, start a second cluster \
    with its own address and numbers, found it with `moorline cluster init`, and drain the first, as CHANGELOG.md says";

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// Find the cluster through this gateway. Repeat it, or give a DNS name that stands for many
    #[arg(long, value_name = "HOST:PORT", requires = "cluster", help_heading = "Fleet")]
    join: Vec<String>,
    /// Gateways that may fail together have the same zone. Rooms' copies and the votes are spread over the zones
    #[arg(long, value_name = "NAME", requires = "cluster", help_heading = "Fleet")]
    zone: Option<String>,
    /// Where the other gateways reach this one [default: its line of --gateways, or --listen, with a wildcard replaced by the IP that reaches a seed]
    #[arg(long, value_name = "ADDRESS", requires = "cluster", help_heading = "Fleet")]
    advertise: Option<SocketAddr>,
    /// Fail if a first start has found no cluster by then [default: 30s with --gateways and --id but none of the three flags above, and otherwise no limit]
    #[arg(long, value_name = "TIME", requires = "cluster", value_parser = humantime::parse_duration, help_heading = "Fleet")]
    join_timeout: Option<Duration>,
}

impl Arguments {
    /// A list and a number were once all that a cluster needed. Whoever still gives only those may never found one, and
    /// must be told so by a start that fails.
    pub fn join_timeout(&self) -> Option<Duration> {
        let Flags { join, zone, advertise, join_timeout } = &self.joining;
        let is_listed = self.cluster && self.gateways.is_some() && self.id.is_some();
        let has_only_list = is_listed && join.is_empty() && zone.is_none() && advertise.is_none();
        join_timeout.or(has_only_list.then_some(LISTED_JOIN_TIMEOUT))
    }

    pub fn advertised(&self, list: Option<&HashMap<u16, SocketAddr>>) -> Option<SocketAddr> {
        self.joining.advertise.or_else(|| list?.get(&self.id?).copied())
    }

    /// With `--take-over` the server binds that port, since its refusal says more than a port that is in use.
    pub fn binds_metrics_early(&self) -> bool {
        self.cluster && !self.take_over
    }

    pub fn seeds(&self, list: Option<&HashMap<u16, SocketAddr>>) -> Vec<String> {
        let listed = list.into_iter().flat_map(HashMap::values).map(SocketAddr::to_string);
        self.joining.join.iter().cloned().chain(listed).collect()
    }

    pub fn join(&self, list: Option<&HashMap<u16, SocketAddr>>) -> Result<Join> {
        ensure!(
            self.secret_file.is_some(),
            "--cluster needs --secret-file, with the keyring that all its gateways have"
        );
        ensure!(
            self.state_dir.is_some(),
            "--cluster needs --state-dir, with a directory of this gateway's own that outlives a reboot. Its number and \
             its votes are kept there. {UPGRADE}"
        );
        let join = Join::seeds(self.seeds(list)).zone(self.joining.zone.clone().unwrap_or_default());
        let join = self.join_timeout().into_iter().fold(join, Join::number_timeout);
        Ok(self.advertised(list).into_iter().fold(join, Join::advertise))
    }
}

/// At once if the state directory knows a cluster, or if there is no `limit`.
pub async fn found_cluster(monitor: Option<Monitor>, limit: Option<Duration>) -> Result<()> {
    let Some((monitor, limit)) = monitor.zip(limit) else { return Ok(()) };
    let found = async {
        while !monitor.standing().has_cluster {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    tokio::time::timeout(limit, found).await.map_err(|_| {
        anyhow!(
            "no cluster was found in {limit:?}, and gateways never form one by themselves. For a new cluster, run \
             `moorline cluster init` once while they wait (--join-timeout). {UPGRADE}"
        )
    })
}

/// Answers a supervisor's probes while a first start waits for its number. Dropping the tasks ends that.
pub fn answer_probes(address: SocketAddr) -> Result<(TcpListener, JoinSet<()>)> {
    let listener =
        moorline::bind_tcp_listener(address).with_context(|| format!("cannot serve metrics on {address}"))?;
    let scrapes = metrics::Scrapes::new(listener.try_clone()?, Default::default())?;
    // A connection that was kept would get these answers for good.
    let last = |verdict| ([(CONNECTION, "close")], verdict);
    let waiting = get(async move || last(metrics::verdict(false, "joining the cluster\n")));
    let live = get(async move || last(metrics::verdict(true, "")));
    let routes = axum::Router::new().route("/healthz", live).fallback(waiting);
    Ok((listener, JoinSet::from_iter([metrics::serve_routes(scrapes, routes)])))
}

pub async fn expelled(endpoint: &Endpoint) -> anyhow::Error {
    let Some(cluster) = endpoint.cluster() else { return std::future::pending().await };
    loop {
        if let Some(reason) = cluster.expulsion() {
            return reason.into();
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

pub fn metrics(monitor: &Monitor, endpoint: &Endpoint) -> Registry {
    let (standing, plan) = (monitor.standing(), endpoint.cluster().and_then(|it| it.plan()));
    let silent = plan.iter().flat_map(|it| it.members.values()).filter(|it| it.state != State::Up).count();
    let is_up = |id: &&_| plan.as_ref().and_then(|it| it.member(**id)).is_some_and(|it| it.state == State::Up);
    let copies_up = || plan.iter().flat_map(|it| &it.rows).map(|row| row.copies.iter().filter(is_up).count());
    let mut registry = Registry::with_prefix("moorline_cluster");
    for (name, help, value) in [
        ("has_leader", "1 while a leader with most of the voters answers it", standing.has_leader.into()),
        ("is_leader", "1 while it leads the Raft group", standing.is_leader.into()),
        ("is_voter", "1 while it is one of the voters", standing.is_voter.into()),
        ("can_vote", "1 while its state directory takes writes", standing.can_vote.into()),
        ("voters", "Voters in the Raft group", standing.voters),
        ("voters_heard", "Voters that have answered it in the last second", standing.voters_heard),
        ("silent_members", "Gateways that are not heard, and have neither left nor been removed", silent),
        ("shards_short", "Shards with fewer than three copies up", copies_up().filter(|&it| it < 3).count()),
        ("shards_stranded", "Shards with no copy up, whose rooms wait", copies_up().filter(|&it| it == 0).count()),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    registry
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::{Args, Command, FromArgMatches};

    #[test]
    fn only_a_command_line_that_once_formed_a_cluster_by_itself_gives_up_by_default() {
        let timeout = |flags: &str| {
            let words = ["gateway", "--secret-file", "keyring"].into_iter().chain(flags.split(' '));
            let matches = Arguments::augment_args(Command::new("gateway")).get_matches_from(words);
            Arguments::from_arg_matches(&matches).unwrap().join_timeout()
        };
        assert_eq!(timeout("--cluster --gateways list --id 1"), Some(LISTED_JOIN_TIMEOUT));
        for flags in
            ["--gateways list --id 1", "--cluster --gateways list", "--cluster --gateways list --id 1 --zone a"]
        {
            assert_eq!(timeout(flags), None, "{flags}");
        }
    }
}
