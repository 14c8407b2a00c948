//! What a gateway does for an operator.

use crate::leader;
use crate::message::{Answer, Order, Outcome, Question};
use crate::node::Node;
use crate::operator::{Gateway, Refusal, Status};
use crate::peers::Turn;
use crate::state::{ClusterId, DiskId, State};
use futures_util::future::join_all;
use moorline_log::{NODES, SHARDS_MAX};
use std::collections::BTreeSet;
use std::time::Duration;

const ASK_LIMIT: Duration = Duration::from_secs(1);
const REMOVE_LIMIT: Duration = Duration::from_secs(3);

pub async fn obey(node: &Node, order: Order) -> Outcome {
    let outcome = match order {
        Order::Status => Ok(Outcome::Status(status(node))),
        Order::Init { id, first_number, shards } => {
            init(node, ClusterId { id, recoveries: 0, draw: 0 }, first_number, shards).await
        }
        Order::Remove { cluster, number } => remove(node, cluster, number).await.map(|()| Outcome::Done),
        Order::Recover { cluster, lost } => recover(node, cluster, lost).await,
    };
    outcome.unwrap_or_else(Outcome::Refused)
}

fn own_cluster(node: &Node, named: u64) -> Result<ClusterId, Refusal> {
    let ours = node.peers.cluster.ok_or(Refusal::NoCluster)?;
    if ours.id == named { Ok(ours) } else { Err(Refusal::OtherCluster(node.peers.me.address)) }
}

fn status(node: &Node) -> Option<Status> {
    let (cluster, State { plan, roster }) = (node.peers.cluster?, node.latest());
    let gateway = |(&number, member): (&u16, &moorline_log::Member)| Gateway {
        number,
        address: member.address,
        zone: roster.holders[&number].zone.clone(),
        state: member.state,
        is_voter: roster.voters.contains(&roster.holders[&number].process.disk),
        copies: plan.rows.iter().filter(|row| row.copies.contains(&member.id)).count(),
        leads: plan.rows.iter().filter(|row| row.leader() == Some(member.id)).count(),
    };
    let is_up = |id: &&moorline_log::Id| plan.member(**id).is_some_and(|it| it.state == moorline_log::State::Up);
    let mut shards_by_copies = [0; 4];
    plan.rows.iter().for_each(|row| shards_by_copies[row.copies.iter().filter(is_up).count().min(3)] += 1);
    let is_current = node.known.borrow().version() > 0;
    Some(Status {
        cluster: cluster.id,
        recoveries: cluster.recoveries,
        version: plan.version,
        leader: node.watcher.last_leader().filter(|_| is_current).and_then(|it| roster.number_of(it)),
        voters: roster.voters.len(),
        gateways: plan.members.iter().map(gateway).collect(),
        shards_by_copies: is_current.then_some(shards_by_copies),
    })
}

async fn init(node: &Node, cluster: ClusterId, first_number: u16, shards: u16) -> Result<Outcome, Refusal> {
    if !(NODES..=SHARDS_MAX).contains(&shards) || !shards.is_multiple_of(NODES) {
        return Err(Refusal::Shards(shards));
    }
    let address = node.peers.me.address;
    match node.peers.cluster {
        Some(ours) if ours == cluster => return Ok(Outcome::Begun { cluster, address, silent_seeds: Vec::new() }),
        Some(_) => return Err(Refusal::AlreadyFounded(address)),
        None => {}
    }
    // Of two gateways that are told at once and have each other as seeds, at least one sees this.
    let _founding = node.search.begin_founding();
    let names = node.host.mailbox.open().seeds.clone();
    node.host.seeds.await_look_up(&names).await;
    let (seeds, mut silent_seeds) = (node.host.seeds.by_name(), Vec::new());
    silent_seeds.extend(names.into_iter().filter(|name| seeds.get(name).is_none_or(Vec::is_empty)));
    let addresses = BTreeSet::from_iter(seeds.into_values().flatten().chain(node.search.inviter()));
    let greetings = join_all(addresses.iter().map(|&address| node.search.greet(node, address, false))).await;
    for (address, greeting) in addresses.into_iter().zip(greetings) {
        match greeting {
            Some((stamp, _)) if stamp.cluster.is_some() => return Err(Refusal::AlreadyFounded(address)),
            Some((stamp, hello)) if hello.is_founding && stamp.process != node.peers.me => {
                return Err(Refusal::BeingFounded(address));
            }
            Some(_) => {}
            None => silent_seeds.push(address.to_string()),
        }
    }
    if !node.peers.turn(Turn::Found(cluster, State::new(shards, first_number))) {
        return Err(Refusal::AlreadyFounded(address));
    }
    tracing::info!("an operator has founded a cluster here");
    Ok(Outcome::Begun { cluster, address, silent_seeds })
}

async fn remove(node: &Node, cluster: u64, number: u16) -> Result<(), Refusal> {
    own_cluster(node, cluster)?;
    if node.leads() {
        return leader::remove(node, number).await;
    }
    match node.peers.ask(node.watcher.leader().ok_or(Refusal::NoLeader)?, Question::Remove(number), REMOVE_LIMIT).await
    {
        Some(Answer::Removed(outcome)) => outcome,
        _ => Err(Refusal::Unconfirmed),
    }
}

/// Survivors that hear of a recovery drop their logs, even if they are a sound majority. So all that can be reached are
/// asked first, and the operator must name each voter that cannot.
async fn recover(node: &Node, cluster: u64, lost: Vec<u16>) -> Result<Outcome, Refusal> {
    let (old, me) = (own_cluster(node, cluster)?, node.peers.me);
    let number = node.host.claim().number().ok_or(Refusal::NothingKnown)?;
    let (mut state, mut answered, mut asked) = (node.latest(), BTreeSet::from([me.disk]), BTreeSet::from([me.address]));
    loop {
        if node.watcher.had_leader_lately() {
            return Err(Refusal::HasLeader(me.address));
        }
        let disks = node.search.contacts(node).into_iter().chain(state.roster.voters.iter().copied());
        let known =
            disks.filter_map(|it| node.peers.find(it)).chain(state.roster.holders.values().map(|it| it.process));
        let known = known.map(|it| node.peers.find(it.disk).unwrap_or(it).address);
        let seeds = node.host.seeds.by_name().into_values().flatten();
        let new = Vec::from_iter(known.chain(seeds).filter(|&address| asked.insert(address)));
        if new.is_empty() {
            break;
        }
        for answer in join_all(new.into_iter().map(|it| node.peers.ask_address(it, Question::Memory, ASK_LIMIT))).await
        {
            let Some((stamp, Answer::Memory { state: theirs, has_leader })) = answer else { continue };
            if has_leader {
                return Err(Refusal::HasLeader(stamp.process.address));
            }
            answered.insert(stamp.process.disk);
            if theirs.roster.version > state.roster.version {
                state = theirs;
            }
        }
    }
    let roster = &state.roster;
    if roster.voters.is_empty() {
        return Err(Refusal::NothingKnown);
    }
    let silent = Vec::<DiskId>::from_iter(roster.voters.iter().copied().filter(|it| !answered.contains(it)));
    if 2 * silent.len() < roster.voters.len() {
        return Err(Refusal::MostVotersAnswer);
    }
    let silent = BTreeSet::from_iter(silent.into_iter().filter_map(|it| roster.number_of(it)));
    if silent != BTreeSet::from_iter(lost) {
        return Err(Refusal::NameTheLost(silent.into_iter().collect()));
    }
    let cluster = old.recovered_at(number).ok_or(Refusal::TooManyRecoveries)?;
    if !node.peers.turn(Turn::Found(cluster, state.recovered())) {
        return Err(Refusal::Unconfirmed);
    }
    tracing::warn!("an operator has recovered the cluster here, so every room begins again");
    Ok(Outcome::Begun { cluster, address: me.address, silent_seeds: Vec::new() })
}
