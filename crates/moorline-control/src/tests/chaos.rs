//! Overlapping faults. The seed fixes them, but not openraft's timeouts, so a failure prints what was done.

use super::world::{World, copy_disk, empty_disk};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::sync::atomic::Ordering::Relaxed;

const GATEWAYS: usize = 6;
const FAULTS: usize = 30;

fn play(seed: u64) {
    let (mut random, mut world) = (StdRng::seed_from_u64(seed), World::new(seed));
    world.grow(GATEWAYS / 2);
    for number in 0..GATEWAYS / 2 {
        let machine = world.add();
        world.machines[machine].settings.number = Some(number as u16 + 1);
        world.start(machine);
    }
    world.settle(20_000);
    let mut backup = None;
    for _ in 0..FAULTS {
        let (mut machines, fault) = (world.all(), random.random_range(0..18));
        machines.shuffle(&mut random);
        let (victim, (few, rest)) = (machines[0], machines.split_at(random.random_range(1..4)));
        println!("seed {seed}, {} ms: fault {fault} for {few:?}", world.now_ms);
        let is_running = world.running().contains(&victim);
        match fault {
            0 => world.kill(victim),
            1 => world.start(victim),
            2 if is_running => world.pause(victim),
            3 => world.cut(few, rest),
            4 => world.cut_one_way(few, &rest[..2]),
            5 => world.net.set_conditions(random.random_range(0.0..0.3), random.random_range(0..30)),
            6 => world.machines[victim].sync_ms.store(random.random_range(0..150), Relaxed),
            7 if is_running => world.leave(victim),
            8 => {
                world.kill(victim);
                world.move_to_new_address(victim);
                world.start(victim);
            }
            9 => world.all().into_iter().for_each(|it| world.start(it)),
            10 if backup.is_none() => backup = Some((victim, copy_disk(&world.machines[victim].disk, empty_disk()))),
            // A disk is lost only from a whole cluster, since the loss of most voters' disks needs an operator.
            10 | 11 => {
                mend(&mut world);
                let (machine, disk) = backup.take().unwrap_or((victim, empty_disk()));
                world.kill(machine);
                world.machines[machine].disk = disk;
                world.start(machine);
                world.until(20_000, "it is in", |world| {
                    world.process(machine).id().is_some_and(|id| world.state_of(id).is_some())
                });
                mend(&mut world);
            }
            // An operator who waits only for each one's readiness.
            16 => {
                mend(&mut world);
                backup = None;
                for &machine in few {
                    world.wipe(machine);
                    world.start(machine);
                    world.until(20_000, "it is ready", |world| world.standing(machine).is_settled);
                }
            }
            17 => {
                mend(&mut world);
                let twin = world.add();
                world.machines[twin].disk = copy_disk(&world.machines[victim].disk, empty_disk());
                world.cut(&[twin], &few[..few.len() - 1]);
                world.start(twin);
                world.until(20_000, "the copy is refused", |world| world.process(twin).expulsion.is_some());
                world.machines.pop();
            }
            12 if is_running => world.begin_leaving(victim),
            13 if !is_running && world.running().contains(&rest[0]) => {
                let number = world.machines[victim].process.as_ref().and_then(|it| it.id()).map_or(0, |it| it.number);
                world.kill(victim);
                world.remove(rest[0], number).ok();
            }
            _ => revive(&mut world),
        }
        world.run(random.random_range(0..1500));
    }
    mend(&mut world);
    world.until(10_000, "all are ready", |world| world.all().into_iter().all(|it| world.standing(it).is_settled));
    assert!(world.plan().rows.iter().all(|row| !row.is_stranded));
}

fn revive(world: &mut World) {
    world.heal();
    world.all().into_iter().for_each(|it| world.resume(it));
    for machine in world.others(&world.running()) {
        assert_eq!(world.machines[machine].process.as_ref().and_then(|it| it.expulsion), None);
        world.start(machine);
    }
}

fn mend(world: &mut World) {
    world.net.set_conditions(0.0, 0);
    world.machines.iter().for_each(|it| it.sync_ms.store(0, Relaxed));
    revive(world);
    world.run(2500);
    for machine in world.running() {
        if world.process(machine).is_leaving {
            world.start(machine);
        }
    }
    revive(world);
    world.settle(20_000);
    world.until(10_000, "all five voters run", |world| world.voters().len() == 5);
}

/// `CONTROL_SEEDS=100..200` plays others.
#[test]
fn plans_agree_through_any_faults_and_the_cluster_mends_itself() {
    super::seeds(0..2).for_each(play);
}
