//! What a gateway does for an operator.

use crate::message::{Answer, Ballot, Order, Outcome, Question};
use crate::node::Node;
use crate::operator::{Gateway, Refusal, Status};
use crate::peers::Turn;
use crate::sightings::TICK;
use crate::state::{ClusterId, Holder, Process, State, are_copies};
use crate::{leader, recovery};
use futures_util::future::join_all;
use moorline_log::State::{Silent, Up};
use moorline_log::{Id, Member, NODES, SHARDS_MAX};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ROLL_CALL_LIMIT: Duration = Duration::from_millis(500);
/// Gateways that are told to found at once all give way, and try again after a random pause.
const INIT_ATTEMPTS: usize = 4;
const INIT_PAUSE_MAX: Duration = Duration::from_millis(300);
const REMOVE_LIMIT: Duration = Duration::from_secs(3);

pub async fn obey(node: &Node, order: Order) -> Outcome {
    let outcome = match order {
        Order::Status => Ok(Outcome::Status(status(node).await)),
        Order::Init { id, first_number, shards } => {
            init(node, ClusterId { id, recoveries: 0, draw: 0 }, first_number, shards).await
        }
        Order::Remove { cluster, number } => remove(node, cluster, number).await.map(|()| Outcome::Done),
        Order::Recover { cluster, lost } => {
            async { recovery::recover(node, own_cluster(node, cluster)?, lost.into_iter().collect()).await }.await
        }
    };
    outcome.unwrap_or_else(Outcome::Refused)
}

fn own_cluster(node: &Node, named: u64) -> Result<ClusterId, Refusal> {
    let ours = node.peers.cluster.ok_or(Refusal::NoCluster)?;
    if ours.id == named { Ok(ours) } else { Err(Refusal::OtherCluster(node.peers.me.address)) }
}

fn leader(node: &Node) -> Option<u16> {
    let leader = node.watcher.last_leader()?;
    node.known.borrow().roster.number_of(leader)
}

/// Who answers, by number. Without a leader no plan follows the faults, so it asks each gateway, until there is one.
async fn roll_call(node: &Node) -> BTreeMap<u16, (Process, Ballot)> {
    let call = async |(&number, Holder { process, .. }): (&u16, &Holder)| {
        let address = node.peers.find(process.disk).unwrap_or(*process).address;
        let answer = match address == node.peers.me.address {
            true => (node.peers.me, node.ballot()),
            false => node.ask_ballot(address, ROLL_CALL_LIMIT).await?,
        };
        are_copies(answer.0.disk, process.disk).then_some((number, answer))
    };
    let led = async {
        while leader(node).is_none() {
            tokio::time::sleep(TICK / 4).await;
        }
    };
    let roster = node.latest().roster;
    tokio::select! {
        biased;
        () = led => BTreeMap::new(),
        answers = join_all(roster.holders.iter().map(call)) => answers.into_iter().flatten().collect(),
    }
}

async fn status(node: &Node) -> Option<Status> {
    let (cluster, answers) = (node.peers.cluster?, roll_call(node).await);
    let (State { plan, roster }, leader) = (node.latest(), leader(node));
    let is_current = node.known.borrow().version() > 0;
    let gateway = |(&number, member): (&u16, &Member)| Gateway {
        number,
        address: member.address,
        zone: roster.holders[&number].zone.clone(),
        state: match member.state {
            _ if answers.contains_key(&number) => Up,
            Up if leader.is_none() => Silent,
            state => state,
        },
        is_voter: roster.voters.contains(&roster.holders[&number].process.disk)
            && answers.get(&number).is_none_or(|it| it.1.can_vote && roster.voters.contains(&it.0.disk)),
        copies: plan.rows.iter().filter(|row| row.copies.contains(&member.id)).count(),
        leads: plan.rows.iter().filter(|row| row.leader() == Some(member.id)).count(),
    };
    let is_up = |id: &&Id| match leader {
        Some(_) => plan.member(**id).is_some_and(|it| it.state == Up),
        None => answers.get(&id.number).is_some_and(|it| it.0.run == id.process),
    };
    let mut shards_by_copies = [0; 4];
    plan.rows.iter().for_each(|row| shards_by_copies[row.copies.iter().filter(is_up).count().min(3)] += 1);
    Some(Status {
        cluster: cluster.id,
        recoveries: cluster.recoveries,
        version: plan.version,
        leader,
        voters: roster.voters.len(),
        gateways: plan.members.iter().map(gateway).collect(),
        shards_by_copies: is_current.then_some(shards_by_copies),
    })
}

async fn init(node: &Node, cluster: ClusterId, first_number: u16, shards: u16) -> Result<Outcome, Refusal> {
    for _ in 1..INIT_ATTEMPTS {
        match try_init(node, cluster, first_number, shards).await {
            Err(Refusal::BeingFounded(_)) => tokio::time::sleep(INIT_PAUSE_MAX.mul_f32(rand::random())).await,
            outcome => return outcome,
        }
    }
    try_init(node, cluster, first_number, shards).await
}

async fn try_init(node: &Node, cluster: ClusterId, first_number: u16, shards: u16) -> Result<Outcome, Refusal> {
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
