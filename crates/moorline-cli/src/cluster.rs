//! `moorline cluster`: founds, shows and mends a cluster, through any of its gateways.

use crate::output::print;
use anyhow::{Context, Result};
use moorline::cluster::{self, Error, Refusal, State, Status};
use moorline::{Keyring, files};
use serde_json::json;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Found a cluster at one gateway, once. It is refused if that one or any of its seeds knows a cluster
    Init {
        #[command(flatten)]
        target: Target,
        /// The first number to give to gateways that have no --id. Keep it clear of another cluster's with this keyring
        #[arg(long, value_name = "NUMBER", default_value_t = cluster::FIRST_NUMBER)]
        first_number: u16,
        /// How many logs order the rooms, for good: a multiple of 16. Give four for each gateway that the cluster may grow to
        #[arg(long, value_name = "N", default_value_t = cluster::SHARDS)]
        shards: u16,
    },
    /// List the gateways, and count the shards' copies. It fails if the cluster has no leader
    Status {
        #[command(flatten)]
        target: Target,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Say that a silent gateway has ended for good. Rooms that had no other copy begin again
    Remove {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        named: Named,
        /// The number of the gateway that has ended
        number: u16,
    },
    /// Make one gateway the only voter of a cluster that has lost most of its voters' disks. Every room begins again
    Recover {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        named: Named,
        /// The numbers of the voters that will never run on their disks again. Without it, they are only listed
        #[arg(long, value_name = "NUMBERS", value_delimiter = ',')]
        lost: Vec<u16>,
    },
}

#[derive(clap::Args)]
pub struct Target {
    /// A gateway's own address, where it listens for phones
    #[arg(value_name = "HOST:PORT")]
    gateway: String,
    /// The gateways' keyring
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
}

#[derive(clap::Args)]
pub struct Named {
    /// The cluster's ID, which `init` and `status` print. No other cluster obeys, even with the same keyring
    #[arg(long, value_name = "ID", value_parser = |text: &str| u64::from_str_radix(text, 16))]
    cluster: u64,
}

impl Target {
    /// A name may stand for several gateways, or for one in two families. The first that answers is asked.
    fn open(&self) -> Result<(SocketAddr, Keyring)> {
        let keyring = files::read_keyring(&self.secret_file)?;
        let found = self.gateway.to_socket_addrs().with_context(|| format!("cannot look up {}", self.gateway))?;
        let mut addresses = Vec::from_iter(found);
        addresses.sort();
        let last = addresses.pop().with_context(|| format!("{} has no address", self.gateway))?;
        let answers = |&it: &SocketAddr| matches!(cluster::status(it, &keyring), Ok(_) | Err(Error::Refused(_)));
        Ok((addresses.into_iter().find(answers).unwrap_or(last), keyring))
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments {
        Arguments::Init { target, first_number, shards } => {
            let (gateway, keyring) = target.open()?;
            let founded = cluster::init(gateway, &keyring, first_number, shards)?;
            for seed in &founded.silent_seeds {
                tracing::warn!("the seed {seed} has not answered: make sure that it has no cluster already");
            }
            print(&format!("founded cluster {:016x} at {}\n", founded.status.cluster, founded.address))?;
        }
        Arguments::Status { target, json } => {
            let (gateway, keyring) = target.open()?;
            let status = cluster::status(gateway, &keyring)?;
            print(&if json { as_json(&status) } else { as_text(&status) })?;
            status.leader.ok_or(Refusal::NoLeader)?;
        }
        Arguments::Remove { target, named, number } => {
            let (gateway, keyring) = target.open()?;
            cluster::remove(gateway, &keyring, named.cluster, number)?;
            print(&format!("removed gateway {number}\n"))?;
        }
        Arguments::Recover { target, named, lost } => {
            let (gateway, keyring) = target.open()?;
            let status = cluster::recover(gateway, &keyring, named.cluster, &lost).map_err(|error| match &error {
                Error::Refused(Refusal::NameTheLost(silent)) => {
                    let numbers = Vec::from_iter(silent.iter().map(u16::to_string)).join(",");
                    anyhow::anyhow!("{error}. To go on, add --lost {numbers}")
                }
                _ => error.into(),
            })?;
            print(&format!("recovered cluster {:016x} at {gateway}\n", status.cluster))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn name_of(state: State) -> &'static str {
    match state {
        State::Up => "up",
        State::Silent => "silent",
        State::Lapsed => "lapsed",
    }
}

/// Among three zones or more, where an operator expects to bear the loss of any.
fn zone_with_most_voters(status: &Status) -> Option<&str> {
    let zones = BTreeSet::from_iter(status.gateways.iter().map(|it| it.zone.as_str()));
    let voters_in = |zone: &str| status.gateways.iter().filter(|it| it.is_voter && it.zone == zone).count();
    zones.iter().copied().find(|zone| zones.len() >= 3 && status.voters >= 3 && 2 * voters_in(zone) > status.voters)
}

fn as_text(status: &Status) -> String {
    let leader = status.leader.map_or("none, so this may be out of date".into(), |it| format!("gateway {it}"));
    let mut text = format!("cluster  {:016x}\nleader   {leader}\nvoters   {}\n", status.cluster, status.voters);
    if let Some([none, one, two, three]) = status.shards_by_copies {
        _ = writeln!(text, "shards   {three} with three copies up, {two} with two, {one} with one, {none} with none");
    }
    let awaited = status.gateways.iter().filter(|it| it.state != State::Up && it.copies > 0);
    let awaited = Vec::from_iter(awaited.map(|it| it.number.to_string())).join(", ");
    if !awaited.is_empty() {
        _ = writeln!(text, "waiting  for gateways {awaited}: start them, or remove those that have ended for good");
    }
    if let Some(zone) = zone_with_most_voters(status) {
        _ = writeln!(text, "zones    the loss of {zone:?} would stop every room, since it has most of the voters");
    }
    let header = ["NUMBER", "ADDRESS", "ZONE", "STATE", "VOTES", "COPIES", "LEADS"].map(String::from);
    let rows = status.gateways.iter().map(|it| {
        let zone = if it.zone.is_empty() { "-".into() } else { it.zone.escape_debug().to_string() };
        let (state, votes) = (name_of(it.state).into(), if it.is_voter { "yes" } else { "no" }.into());
        [it.number.to_string(), it.address.to_string(), zone, state, votes, it.copies.to_string(), it.leads.to_string()]
    });
    let rows = Vec::from_iter([header].into_iter().chain(rows));
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    for row in &rows {
        let cells = row.iter().enumerate().map(|(column, cell)| format!("{cell:0$}  ", width(column)));
        _ = write!(text, "\n{}", String::from_iter(cells).trim_end());
    }
    text + "\n"
}

fn as_json(status: &Status) -> String {
    let gateways = status.gateways.iter().map(|it| {
        json!({
            "number": it.number, "address": it.address, "zone": it.zone, "state": name_of(it.state),
            "is_voter": it.is_voter, "copies": it.copies, "leads": it.leads,
        })
    });
    let status = json!({
        "cluster": format!("{:016x}", status.cluster), "recoveries": status.recoveries, "version": status.version,
        "leader": status.leader, "voters": status.voters, "shards_by_copies_up": status.shards_by_copies,
        "gateways": Vec::from_iter(gateways),
    });
    format!("{status}\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_names_a_zone_whose_loss_the_cluster_cannot_bear() {
        let text = |zones: &str| {
            let gateways = zones.chars().enumerate().map(|(number, zone)| {
                json!({
                    "number": number, "address": "10.0.0.1:4433", "zone": zone, "state": State::Up,
                    "is_voter": true, "copies": 0, "leads": 0,
                })
            });
            let gateways = Vec::from_iter(gateways);
            let status = json!({ "cluster": 1, "recoveries": 0, "version": 1, "voters": 5, "gateways": gateways });
            as_text(&serde_json::from_value(status).unwrap())
        };
        assert!(text("aaabc").contains("the loss of \"a\" would stop every room"));
        assert!(!text("aabbc").contains("the loss of") && !text("aaaaa").contains("the loss of"));
    }
}
