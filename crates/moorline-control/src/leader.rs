//! What a gateway does while it leads: it admits and ends processes, runs the planner, and chooses the voters.

use crate::admission::{self, Verdict};
use crate::node::Node;
use crate::operator::Refusal;
use crate::raft::{Group, Lead, VoterChange};
use crate::repairs::Repairs;
use crate::sightings::{Sighting, Sightings, TICK};
use crate::state::{Admission, DiskId, Ending, Holder, State, Step};
use crate::{lock, stand_down, voters};
use moorline_log::{Micros, Planner, State::Up};
use std::cell::LazyCell;
use std::collections::BTreeSet;
use tokio::time::sleep;

/// Gateways that are stopped together are heard to leave one by one. The vote must not end up with the last alone.
const SHRINK_AFTER: Micros = 200_000;
const REMOVE_ATTEMPTS: usize = 20;

pub async fn govern(node: &Node, group: &Group) {
    tokio::join!(publish(node, group), plan(node, group), choose_voters(node, group), stand_down::watch(node, group));
}

/// A follower's state may be far behind after a restart, so only the leader's is made known.
async fn publish(node: &Node, group: &Group) {
    let mut applied = group.applied.clone();
    while applied.changed().await.is_ok() {
        if node.has_read_in_term(group) {
            node.on_state(applied.borrow_and_update().clone());
        }
    }
}

/// Waits until this gateway leads, and has applied all that earlier leaders committed. Returns the term.
async fn await_lead(node: &Node, group: &Group) -> u64 {
    loop {
        if let Some(lead) = group.lead()
            && let Some(state) = group.read().await
        {
            *lock(&node.term_read) = Some(lead.term);
            node.on_state(state);
            return lead.term;
        }
        sleep(TICK / 2).await;
    }
}

async fn plan(node: &Node, group: &Group) {
    loop {
        let term = await_lead(node, group).await;
        let (mut planner, mut repairs) = (Planner::new(rand::random()), Repairs::default());
        while let Some(lead) = group.lead().filter(|it| it.term == term) {
            let state = group.applied.borrow().clone();
            node.on_state(state.clone());
            let step = lead.has_applied_all.then(|| {
                let (sightings, me) = (&mut *lock(&node.sightings), node.peers.me);
                let step = admit(&state, sightings, me.run)
                    .or_else(|| end(&state, sightings, &lead, me.disk))
                    .or_else(|| sightings.can_judge().then(|| place(&mut planner, &state, sightings))?);
                let is_awaited = sightings.heard().any(|it| !it.is_settled) && step.is_none() && sightings.can_judge();
                if is_awaited && voters::are_at_rest(&state, sightings, &lead, me.disk) {
                    repairs.review(&state, sightings);
                }
                step
            });
            match step.flatten() {
                Some(step) if group.propose(state.version(), step.clone()).await => log(&state, &step),
                _ => sleep(TICK / 2).await,
            }
        }
    }
}

/// The leader first, so that a founder gets the first number.
fn admit(state: &State, sightings: &Sightings, own_run: u64) -> Option<Step> {
    let (mut next, mut admissions) = (state.clone(), Vec::<Admission>::new());
    for sighting in sightings.get(own_run).into_iter().chain(sightings.heard()) {
        let Verdict::Admit(new) = admission::judge(&next, sightings, sighting) else { continue };
        // A log names a process by its number and the version that admitted it, and every process gets a plan that lists it.
        let is_rival = |it: &Admission| {
            it.member.id.number == new.member.id.number || it.holder.process.disk == new.holder.process.disk
        };
        if !admissions.iter().any(is_rival) {
            next.admit(state.version() + 1, new.clone());
            admissions.push(new);
        }
    }
    (!admissions.is_empty()).then_some(Step::Admit(admissions))
}

/// A voter's process stays until the others can do without it.
fn end(state: &State, sightings: &Sightings, lead: &Lead, me: DiskId) -> Option<Step> {
    let seen = |holder: &Holder| sightings.get(holder.process.run);
    let ended = state
        .roster
        .holders
        .iter()
        .filter_map(|(&number, it)| Some((number, seen(it).filter(|it| it.beat.has_ended)?)));
    let wanted = LazyCell::new(|| voters::wanted(state, sightings, lead, me));
    let is_free = |it: &Sighting| {
        let Some((wanted, heirs)) = &*wanted else {
            let is_voter = lead.voters.iter().any(|voters| voters.contains(&it.process.disk));
            return !is_voter || !voters::may_heir_return(state, sightings);
        };
        // A voter that died just before still looks heard.
        let has_beaten_since =
            |other: &&Sighting| other.direct_silence < it.ended_for && heirs.contains(&other.process.disk);
        let remaining = state.roster.holders.values().filter_map(seen).filter(has_beaten_since).count();
        let is_settled =
            lead.voters == std::slice::from_ref(wanted) && heirs.contains(&me) && remaining > wanted.len() / 2;
        lead.are_voters_committed && (is_settled || lead.voters.iter().all(|voters| !voters.contains(&it.process.disk)))
    };
    let numbers = Vec::from_iter(ended.filter(|(_, it)| is_free(it)).map(|(number, _)| number));
    (!numbers.is_empty()).then_some(Step::End(numbers, Ending::Left))
}

fn place(planner: &mut Planner, state: &State, sightings: &Sightings) -> Option<Step> {
    let sighting = |member: &moorline_log::Member| {
        let seen = sightings.get(member.id.process)?;
        // A process that has ended holds no copy, though it still beats while it passes its vote on.
        let silence_us = if seen.beat.has_ended { Micros::MAX } else { seen.silence };
        Some(moorline_log::Sighting { id: member.id, silence_us, report: &seen.beat.report })
    };
    // Its clock runs a little slow, so that neither a tick's length nor drift can end a lease early.
    let now = sightings.now - sightings.now / 100;
    planner.plan(&state.plan, now, &Vec::from_iter(state.plan.members.values().filter_map(sighting))).map(Step::Plan)
}

fn log(before: &State, step: &Step) {
    match step {
        Step::Admit(admissions) => {
            for Admission { member, .. } in admissions {
                tracing::info!("gateway {} at {} is admitted", member.id.number, member.address);
            }
        }
        Step::End(numbers, _) => numbers.iter().for_each(|number| tracing::info!("gateway {number} has left")),
        Step::Plan(change) => {
            for member in
                change.members.iter().filter(|it| before.plan.member(it.id).is_some_and(|old| old.state != it.state))
            {
                tracing::info!("gateway {} is now {:?}", member.id.number, member.state);
            }
        }
    }
}

async fn choose_voters(node: &Node, group: &Group) {
    let (me, mut aim) = (node.peers.me.disk, (BTreeSet::new(), 0));
    loop {
        sleep(TICK).await;
        let Some(lead) = group.lead().filter(|it| it.are_voters_committed && node.has_read_in_term(group)) else {
            continue;
        };
        let (wanted, now) = {
            let sightings = lock(&node.sightings);
            let wanted = || voters::wanted(&group.applied.borrow(), &sightings, &lead, me);
            let wanted = || wanted().filter(|(_, heirs)| sightings.have_beaten_since_leaves(heirs, &lead.voters));
            (sightings.can_judge().then(wanted).flatten(), sightings.now)
        };
        let Some((wanted, heirs)) = wanted else { continue };
        if let [voters] = &lead.voters[..]
            && voters.len() > 1
        {
            lock(&node.sightings).last_group.clone_from(voters);
        }
        if wanted != aim.0 {
            aim = (wanted, now);
        }
        match voters::next_change(&lead, &aim.0, &heirs, me) {
            Some(VoterChange::SetVoters(new))
                if lead.voters.iter().all(|old| new.len() < old.len()) && now < aim.1 + SHRINK_AFTER => {}
            Some(change) => group.change_voters(change).await,
            None => {}
        }
    }
}

pub async fn remove(node: &Node, number: u16) -> Result<(), Refusal> {
    let group = node.group.get().ok_or(Refusal::NoLeader)?;
    for attempt in 0..REMOVE_ATTEMPTS {
        let unsure = if attempt == 0 { Refusal::NoLeader } else { Refusal::Unconfirmed };
        let state = group.read().await.ok_or(unsure)?;
        let Some(member) = state.plan.members.get(&number) else {
            return if attempt == 0 { Err(Refusal::NoSuchGateway(number)) } else { Ok(()) };
        };
        if member.state == Up {
            return Err(Refusal::IsUp(number));
        }
        if group.propose(state.version(), Step::End(vec![number], Ending::Removed)).await {
            tracing::warn!("an operator has removed gateway {number}");
            return Ok(());
        }
    }
    Err(Refusal::Unconfirmed)
}
