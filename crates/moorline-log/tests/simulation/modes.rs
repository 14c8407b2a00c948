//! The faults that each mode plays, and what it demands beyond the checker's rules.

use crate::checker::{Failure, demand};
use crate::world::World;
use crate::{MS, Random};
use moorline_log::{Id, Micros};

/// The longest wait for an answer on a gateway that had no fault of its own, with a name for the faults.
pub type Wait = (&'static str, Micros);

pub type Mode = fn(u64) -> Result<Wait, Failure>;

pub const MODES: [(&str, Mode); 14] = [
    ("one", one),
    ("two", two),
    ("hiccup", hiccup),
    ("late", late),
    ("zone", zone),
    ("split", split),
    ("rolling", rolling),
    ("overload", overload),
    ("stalls", stalls),
    ("pair", pair),
    ("power", power),
    ("abandoned", abandoned),
    ("chaos", chaos),
    ("large", large),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    Restart,
    Pause,
    Cut,
    Slow,
    Lossy,
    Deaf,
    Leave,
    Add,
    /// From one other gateway.
    CutPair,
    BreakLinks,
}
use Fault::*;

fn settled(seed: u64, least: u64, most: u64, zones: u16) -> Result<World, Failure> {
    let mut random = Random(!seed);
    let mut world = World::new(seed, random.between(4, 20) as u16, zones);
    (0..random.between(least, most + 1) as u16).for_each(|number| world.start(number));
    world.run(900 * MS)?;
    world.settle(500 * MS)?;
    let offset = world.random.below(200 * MS);
    world.run(offset)?;
    world.checker.forget_waits();
    Ok(world)
}

fn inflict(world: &mut World, fault: Fault, number: u16, lasts: Micros) {
    let (now, living) = (world.now, world.living());
    let Some(gateway) = world.gateways.get_mut(&number) else { return };
    match fault {
        Kill => world.kill(number),
        Restart => {
            world.kill(number);
            world.start(number);
        }
        Pause => gateway.paused_until = now + lasts,
        Cut => _ = world.network.sides.insert(number, number + 1),
        Slow => gateway.round = world.random.between(300 * MS, 700 * MS),
        Lossy => _ = world.network.lags.insert(number, world.random.between(200 * MS, 500 * MS)),
        Deaf => _ = world.network.deaf.insert(number),
        Leave => gateway.is_leaving = true,
        Add => {
            let last = world.control.plan.members.keys().chain(world.gateways.keys()).max();
            world.start(last.map_or(0, |last| last + 1));
        }
        CutPair => {
            let other = world.random.pick(&living).number;
            world.network.cut_pairs.extend((other != number).then_some((number.min(other), number.max(other))));
        }
        BreakLinks => {
            let id = gateway.id;
            living.into_iter().filter(|&other| other != id).for_each(|other| world.break_link(id, other));
        }
    }
}

/// Ends a run in which nothing may be lost, and no gateway may miss anything or lose its members' places.
fn unharmed(mut world: World, name: &'static str, victims: &[u16], limit: Micros) -> Result<Wait, Failure> {
    let others: Vec<Id> = world.living().into_iter().filter(|id| !victims.contains(&id.number)).collect();
    world.finish()?;
    let (checker, wait) = (&world.checker, others.iter().map(|&id| world.checker.longest_wait(id)).max().unwrap_or(0));
    let harm = (checker.losses, checker.gaps, checker.drops);
    demand!(harm == (0, 0, 0), "no harm", "{name} caused (losses, gaps, drops) of {harm:?}");
    demand!(checker.answers > 500, "no harm", "only {} commands were answered", checker.answers);
    demand!(wait <= limit, "wait", "{name} made others wait {} ms", wait / MS);
    Ok((name, wait))
}

fn one(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 5, 9, 1 + 2 * (seed % 2) as u16)?;
    let victim = world.random.pick(&world.living());
    let silence = if world.control.leader() == Some(victim) { 1000 * MS } else { 600 * MS };
    let (fault, name, limit) = world.random.pick(&[
        (Kill, "kill", silence),
        (Restart, "restart", silence),
        (Pause, "pause", silence),
        (Cut, "cut", silence),
        (Slow, "slow", 2500 * MS),
        (Lossy, "lossy", 2500 * MS),
        (Leave, "leave", 50 * MS),
        (Add, "add", 50 * MS),
        (BreakLinks, "broken links", 100 * MS),
    ]);
    let lasts = world.random.between(100 * MS, 5000 * MS);
    inflict(&mut world, fault, victim.number, lasts);
    world.run(lasts)?;
    unharmed(world, name, &[victim.number], limit)
}

/// Two of one shard's copies, together or one during the other's repair.
fn two(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 5, 9, 1 + 2 * (seed % 2) as u16)?;
    let mut victims = Vec::new();
    for pause in [world.random.pick(&[0, 0, 100 * MS, 420 * MS, 480 * MS]), 3000 * MS] {
        let copies = world.control.plan.rows[0].copies.iter().map(|id| id.number);
        let copies: Vec<u16> = copies.filter(|number| !victims.contains(number)).collect();
        let (victim, fault) = (world.random.pick(&copies), world.random.pick(&[Kill, Kill, Restart, Pause, Cut]));
        inflict(&mut world, fault, victim, 3000 * MS);
        victims.push(victim);
        world.run(pause)?;
    }
    unharmed(world, "two", &victims, 1500 * MS)
}

/// A copy is suspected and recovers, and just then as many others die as the cluster outlasts. Of three, one is leaving.
fn hiccup(seed: u64) -> Result<Wait, Failure> {
    let is_small = seed % 4 == 3;
    let mut world = if is_small { settled(seed, 3, 3, 1)? } else { settled(seed, 5, 9, 1 + 2 * (seed % 2) as u16)? };
    let mut victims = Vec::from_iter(world.control.plan.rows[0].copies.iter().map(|id| id.number));
    victims.rotate_left(world.random.below(3) as usize);
    let (fault, epoch) = (world.random.pick(&[Pause, Cut, Slow, Lossy]), world.control.plan.rows[0].epoch);
    inflict(&mut world, fault, victims[0], 5000 * MS);
    for _ in 0..5000 {
        world.run(MS * u64::from(world.control.plan.rows[0].epoch == epoch))?;
    }
    if is_small {
        inflict(&mut world, Leave, victims[1], 0);
    }
    let lag = world.random.pick(&[0, 10 * MS, 300 * MS]);
    world.run(lag)?;
    world.heal();
    victims[1 + usize::from(is_small)..].iter().for_each(|&number| inflict(&mut world, Restart, number, 0));
    world.run(3000 * MS)?;
    world.finish()?;
    demand!(world.checker.losses == 0, "no harm", "{victims:?} lost a log after {fault:?} of the first");
    Ok(("hiccup", 0))
}

/// Two gateways whose beats are heard, and whose links are slow or dead.
fn late(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 5, 7, 1 + 2 * (seed % 2) as u16)?;
    let victims: Vec<u16> = world.control.plan.rows[0].copies[..2].iter().map(|id| id.number).collect();
    for &victim in &victims {
        let fault = world.random.pick(&[Deaf, Deaf, Lossy, Slow]);
        inflict(&mut world, fault, victim, 0);
    }
    world.run(7000 * MS)?;
    unharmed(world, "two late", &victims, 2500 * MS)
}

fn zone(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 5, 12, 3)?;
    let (zone, is_cut) = (world.random.below(3) as u16, world.random.below(2) == 0);
    let victims: Vec<u16> = world.gateways.keys().copied().filter(|number| number % 3 == zone).collect();
    for &number in &victims {
        if is_cut { _ = world.network.sides.insert(number, 1) } else { world.kill(number) }
    }
    world.run(4000 * MS)?;
    unharmed(world, "zone", &victims, 1000 * MS)
}

/// All copies of one shard are on the side with no majority, for longer than any timeout.
fn split(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 9, 11, 1)?;
    let rows = &world.control.plan.rows;
    let Some(row) = rows.iter().find(|row| row.copies.iter().filter(|id| id.number < 5).count() < 3) else {
        return Err(("placement", "every shard is on the first five gateways".into()));
    };
    world.network.sides = row.copies.iter().map(|id| (id.number, 1)).collect();
    let lasts = world.random.between(12_000 * MS, 25_000 * MS);
    world.run(lasts)?;
    demand!(world.checker.strandings > 0, "stranded", "nobody was told that the shard waits");
    world.finish()?;
    demand!(world.checker.losses == 0, "no harm", "a split lost a log");
    Ok(("split", 0))
}

fn rolling(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 3, 6, 1 + 2 * (seed % 2) as u16)?;
    for id in world.living() {
        inflict(&mut world, Leave, id.number, 0);
        world.settle(600 * MS)?;
        demand!(!world.gateways.contains_key(&id.number), "recovery", "{id:?} has not left");
        world.start(id.number);
        world.settle(600 * MS)?;
        // A process that has just started waits to be admitted.
        let wait =
            world.living().into_iter().filter(|it| it.number != id.number).map(|it| world.checker.longest_wait(it));
        let wait = wait.max().unwrap_or(0);
        demand!(wait <= 50 * MS, "wait", "a restart made others wait {} ms", wait / MS);
        world.checker.forget_waits();
    }
    unharmed(world, "rolling", &[], 50 * MS)
}

/// All are slow, and one is killed.
fn overload(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 5, 9, 3)?;
    for gateway in world.gateways.values_mut() {
        gateway.round = world.random.between(100 * MS, 400 * MS);
    }
    world.run(2000 * MS)?;
    let (victim, before) = (world.random.pick(&world.living()).number, world.control.rows_changed);
    world.kill(victim);
    world.run(12_000 * MS)?;
    let (changed, shards) = (world.control.rows_changed - before, world.control.plan.rows.len());
    demand!(changed <= 2 * shards, "storm", "{changed} changes of {shards} rows");
    unharmed(world, "overload", &[victim], 6000 * MS)
}

/// An uneven overload: now one gateway's workers stall and now another's, and seldom many at once.
fn stalls(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 9, 14, 3)?;
    let (before, gap) = (world.control.rows_changed, world.random.between(300 * MS, 1500 * MS));
    for _ in 0..40 {
        let (victim, until) =
            (world.random.pick(&world.living()), world.now + world.random.between(200 * MS, 900 * MS));
        world.gateways.get_mut(&victim.number).unwrap().stall(until);
        world.run(gap)?;
    }
    let (changed, shards) = (world.control.rows_changed - before, world.control.plan.rows.len());
    demand!(changed <= 4 * shards, "storm", "{changed} changes of {shards} rows");
    unharmed(world, "stalls", &[], 3000 * MS)
}

/// Two gateways, of which one is the only voter.
fn pair(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 2, 2, 1)?;
    for _ in 0..3 {
        let (victim, fault) =
            (world.random.below(2) as u16, world.random.pick(&[Restart, Pause, Cut, Slow, BreakLinks]));
        let lasts = world.random.between(100 * MS, 3000 * MS);
        inflict(&mut world, fault, victim, lasts);
        world.run(lasts)?;
        world.heal();
        world.run(1000 * MS)?;
        world.settle(1500 * MS)?;
    }
    unharmed(world, "pair", &[0, 1], 0)
}

/// All die, and most come back. The logs of the rest wait until an operator removes them.
fn power(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 5, 9, 3)?;
    let all = world.living();
    all.iter().for_each(|id| world.kill(id.number));
    let dead = [world.random.pick(&all), world.random.pick(&all)];
    for id in all.into_iter().filter(|id| !dead.contains(id)) {
        let delay = world.random.below(700 * MS);
        world.run(delay)?;
        world.start(id.number);
    }
    world.run(3000 * MS)?;
    for row in &world.control.plan.rows {
        let waits = row.copies.iter().any(|id| dead.contains(id));
        demand!(row.is_stranded == waits, "stranded", "{row:?} with {dead:?} not known to have ended");
    }
    world.finish()?;
    Ok(("power", 0))
}

/// Two copies restart while the third is cut off for long. The shard begins again with no operator, and keeps one order.
fn abandoned(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 5, 7, 1)?;
    let old = world.control.plan.rows[0].clone();
    let away = world.random.pick(&old.copies);
    old.copies.iter().for_each(|&id| inflict(&mut world, if id == away { Cut } else { Restart }, id.number, 0));
    world.run(35_000 * MS)?;
    demand!(world.control.plan.rows[0].log == old.log, "no harm", "{away:?} was not waited for");
    world.run(10_000 * MS)?;
    demand!(world.control.plan.rows.iter().all(|row| !row.is_stranded), "recovery", "shards still wait for {away:?}");
    world.finish()?;
    Ok(("abandoned", 0))
}

/// Many faults that overlap, with long messages, late plans and little memory. Logs may be lost, but never in silence.
fn chaos(seed: u64) -> Result<Wait, Failure> {
    let mut world = settled(seed, 3, 8, 1 + (seed % 4) as u16)?;
    world.long_one_in = world.random.pick(&[30, 300, u64::MAX]);
    world.control.spread = world.random.pick(&[5 * MS, 100 * MS, 1500 * MS]);
    let faults = [
        Kill, Restart, Restart, Pause, Pause, Cut, Cut, Slow, Lossy, Deaf, Leave, Add, CutPair, BreakLinks, BreakLinks,
    ];
    let mut numbers: Vec<u16> = world.gateways.keys().copied().collect();
    for _ in 0..40 {
        numbers.extend(world.gateways.keys().filter(|it| !numbers.contains(it)).collect::<Vec<_>>());
        // Half of the faults go where they hurt most: to a shard that is being repaired.
        let rows = world.control.plan.rows.iter().filter(|row| row.recruit.is_some());
        let tender: Vec<u16> = rows.flat_map(|row| row.copies.iter().chain(&row.recruit)).map(|id| id.number).collect();
        let among = if tender.is_empty() || world.random.below(2) == 0 { &numbers } else { &tender };
        let (number, fault) = (world.random.pick(among), world.random.pick(&faults));
        let lasts = world.random.pick(&[200 * MS, 700 * MS, 3000 * MS, 14_000 * MS]);
        if fault != Add || numbers.len() < 10 {
            inflict(&mut world, fault, number, lasts);
        }
        for &number in &numbers {
            match (world.random.below(12), world.gateways.get_mut(&number)) {
                (0..4, None) => world.start(number),
                (0..3, Some(gateway)) => {
                    gateway.round = 0;
                    world.network.sides.remove(&number);
                    world.network.lags.remove(&number);
                    world.network.deaf.remove(&number);
                    world.network.cut_pairs.retain(|pair| pair.0 != number);
                }
                (3, Some(gateway)) => {
                    let budget = world.random.pick(&[0, 200_000, usize::MAX, usize::MAX]);
                    gateway.nodes.iter_mut().for_each(|node| node.set_budget(moorline_log::Budget::of(budget)));
                }
                _ => {}
            }
        }
        let gap = world.random.pick(&[10 * MS, 50 * MS, 430 * MS, 470 * MS, 1500 * MS]) + world.random.below(40 * MS);
        world.run(gap)?;
    }
    for number in numbers {
        if !world.gateways.contains_key(&number) {
            world.start(number);
        }
    }
    // The last one could not pass its copies on.
    inflict(&mut world, Add, 0, 0);
    world.long_one_in = u64::MAX;
    world.finish()?;
    Ok(("chaos", 0))
}

/// Growth from 3 gateways to 100, with all shards, and then a kill.
fn large(seed: u64) -> Result<Wait, Failure> {
    let mut world = World::new(seed, moorline_log::SHARDS_MAX, 3);
    world.rate = 5000;
    for count in [3, 10, 30, 100] {
        (world.gateways.len() as u16..count).for_each(|number| world.start(number));
        world.settle(1000 * MS)?;
    }
    let plan = &world.control.plan;
    let leads = |id: Id| plan.rows.iter().filter(|row| row.leader() == Some(id)).count();
    let leads: Vec<_> = world.living().into_iter().map(leads).collect();
    demand!(leads.iter().all(|leads| (18..=23).contains(leads)), "placement", "gateways lead {leads:?}");
    world.checker.forget_waits();
    let victim = world.random.between(5, 100) as u16;
    world.kill(victim);
    world.run(2000 * MS)?;
    unharmed(world, "kill among 100", &[victim], 600 * MS)
}
