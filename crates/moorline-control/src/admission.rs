//! Whether a process is admitted, and with which number.

use crate::message::Claim;
use crate::sightings::{Sighting, Sightings};
use crate::state::{Admission, Holder, State, are_copies};
use moorline_log::{Id, Member, Micros, State::Up};

/// A holder that is still heard after this long has not merely been restarted, and one that is silent for as long is not
/// merely busy.
const IN_USE_AFTER: Micros = 2_000_000;

pub enum Verdict {
    Admit(Admission),
    /// It is in already, is out for good, or must wait.
    Nothing,
    NumberInUse,
}

pub fn judge(state: &State, sightings: &Sightings, Sighting { process, beat, waited, .. }: &Sighting) -> Verdict {
    let (roster, plan) = (&state.roster, &state.plan);
    let listed = roster.holders.iter().find(|(_, it)| it.process.run == process.run);
    let is_out = || beat.was_admitted || beat.has_ended || roster.ending_of(process.run).is_some();
    // A listed process is admitted again only when its disk has taken a new ID.
    if listed.map_or_else(is_out, |(_, it)| it.process == *process) {
        return Verdict::Nothing;
    }
    // Only a plan that has come shows that it can be reached at its address.
    if beat.version == 0 {
        return Verdict::Nothing;
    }
    let own = listed.map(|it| *it.0).or(beat.claim.number()).or_else(|| {
        let is_free = |number: &u16| roster.holders.get(number).is_none_or(|it| it.process.disk == process.disk);
        roster.number_of(process.disk).filter(is_free)
    });
    let Some(number) = own.or_else(|| roster.unused_number()) else { return Verdict::NumberInUse };

    for (held, Holder { process: old, .. }) in roster.holders.iter().filter(|(_, it)| it.process.run != process.run) {
        let is_same_disk = old.disk == process.disk;
        if *held != number && !is_same_disk {
            continue;
        }
        if is_same_disk && old.start >= process.start {
            return Verdict::Nothing;
        }
        let may_replace = match beat.claim {
            Claim::Any => false,
            Claim::Chosen(_) => true,
            Claim::Given(_, disk) => are_copies(disk, old.disk),
        };
        if !is_same_disk && !may_replace {
            return Verdict::NumberInUse;
        }
        let (is_up, is_same_address) = (plan.members[held].state == Up, old.address == process.address);
        let has_ended = match is_same_address {
            // The file's lock proves it.
            true => is_same_disk || !is_up,
            false => !is_up && sightings.silence(old.run) >= IN_USE_AFTER,
        };
        if !has_ended {
            let is_in_use = *waited > IN_USE_AFTER && sightings.get(old.run).is_some_and(|it| it.waited > IN_USE_AFTER);
            return if is_in_use { Verdict::NumberInUse } else { Verdict::Nothing };
        }
    }

    let id = Id { number, process: process.run };
    let zone = zone_of(state, &beat.zone);
    Verdict::Admit(Admission {
        holder: Holder { process: *process, zone: beat.zone.clone() },
        member: Member { id, since: 0, zone, address: process.address, lease_s: beat.lease_s, state: Up },
        next_number: if own.is_some() {
            roster.next_number
        } else {
            number.checked_add(1).unwrap_or(roster.first_number)
        },
    })
}

/// The plan numbers its zones. Past 256 of them, the rest count as one.
fn zone_of(State { plan, roster }: &State, name: &str) -> u8 {
    let known = roster.holders.iter().find(|(_, it)| it.zone == name).map(|(number, _)| plan.members[number].zone);
    let unused = || (0..u8::MAX).find(|&zone| plan.members.values().all(|it| it.zone != zone));
    known.or_else(unused).unwrap_or(u8::MAX)
}
