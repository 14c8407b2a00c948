//! `recover`. Survivors that hear of a recovery drop their logs, even if they are a sound majority. So all that can be
//! reached are asked first, and the operator must name each voter that cannot.

use crate::message::{Answer, Ballot, Outcome, Question};
use crate::node::Node;
use crate::operator::Refusal;
use crate::peers::Turn;
use crate::state::{ClusterId, DiskId, Roster, State};
use futures_util::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ASK_LIMIT: Duration = Duration::from_secs(1);

pub async fn recover(node: &Node, old: ClusterId, lost: BTreeSet<u16>) -> Result<Outcome, Refusal> {
    let me = node.peers.me;
    let number = node.host.claim().number().or_else(|| node.latest().roster.number_of_lineage(me.disk));
    let number = number.ok_or(Refusal::NothingKnown)?;
    let (state, ballots) = survey(node).await?;
    let roster = &state.roster;
    if roster.voters.is_empty() {
        return Err(Refusal::NothingKnown);
    }
    let (sets, can_vote) = (voter_sets(roster, &ballots), |disk| ballots.get(disk).is_some_and(|it| it.can_vote));
    if sets.iter().all(|set| 2 * set.iter().filter(|it| can_vote(it)).count() > set.len()) {
        return Err(Refusal::MostVotersAnswer);
    }
    if !node.host.disk.is_working() {
        return Err(Refusal::DiskFailed(me.address));
    }
    // Only a founder votes before it has a number.
    let name = |&disk: &DiskId| roster.number_of(disk).or(roster.number_of_lineage(disk)).unwrap_or(roster.next_number);
    let voters = || sets.iter().flatten();
    let silent = BTreeSet::from_iter(voters().filter(|it| !ballots.contains_key(it)).map(name));
    let unable = BTreeSet::from_iter(voters().filter(|it| !can_vote(it)).map(name));
    // One that answers will hear of the recovery, so it need not be named.
    if lost.is_empty() || !lost.is_superset(&silent) || !lost.is_subset(&unable) {
        return Err(Refusal::NameTheLost(unable.into_iter().collect()));
    }
    let cluster = old.recovered_at(number).ok_or(Refusal::TooManyRecoveries)?;
    if !node.peers.turn(Turn::Found(cluster, state.recovered())) {
        return Err(Refusal::Unconfirmed);
    }
    tracing::warn!("an operator has recovered the cluster here, so every room begins again");
    Ok(Outcome::Begun { cluster, address: me.address, silent_seeds: Vec::new() })
}

/// The newest state that any gateway remembers, and the ballot of each that answers.
async fn survey(node: &Node) -> Result<(State, BTreeMap<DiskId, Ballot>), Refusal> {
    let (me, mut state) = (node.peers.me, node.latest());
    let (mut ballots, mut asked) = (BTreeMap::from([(me.disk, node.ballot())]), BTreeSet::from([me.address]));
    loop {
        if node.watcher.had_leader_lately() {
            return Err(Refusal::HasLeader(me.address));
        }
        let disks = node.search.contacts(node).into_iter().chain(voter_sets(&state.roster, &ballots).concat());
        let known =
            disks.filter_map(|it| node.peers.find(it)).chain(state.roster.holders.values().map(|it| it.process));
        let known = known.map(|it| node.peers.find(it.disk).unwrap_or(it).address);
        let new = Vec::from_iter(known.chain(node.host.seeds.addresses()).filter(|&address| asked.insert(address)));
        if new.is_empty() {
            return Ok((state, ballots));
        }
        let ask = async |address| {
            tokio::join!(
                node.peers.ask_address(address, Question::Memory, ASK_LIMIT),
                node.ask_ballot(address, ASK_LIMIT)
            )
        };
        for answers in join_all(new.into_iter().map(ask)).await {
            let (Some((stamp, Answer::Memory { state: theirs, has_leader })), ballot) = answers else { continue };
            if has_leader {
                return Err(Refusal::HasLeader(stamp.process.address));
            }
            ballots.insert(stamp.process.disk, ballot.map_or(Ballot::UNKNOWN, |it| it.1));
            if theirs.roster.version > state.roster.version {
                state = theirs;
            }
        }
    }
}

/// An election needs most of each. Raft goes by the last configuration that is logged, which may be joint.
fn voter_sets(roster: &Roster, ballots: &BTreeMap<DiskId, Ballot>) -> Vec<Vec<DiskId>> {
    let logged = ballots.values().filter_map(|it| it.logged.as_ref()).max_by_key(|it| it.index);
    let applied = logged.is_none_or(|it| it.index <= roster.version).then(|| roster.voters.clone());
    logged.into_iter().flat_map(|it| it.sets.clone()).chain(applied).collect()
}
