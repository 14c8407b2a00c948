use super::world::World;
use crate::state::{Command, Ending, Roster, Step};
use moorline_core::cluster::Expulsion;
use moorline_log::{Change, Row, State};

#[test]
fn a_number_stays_with_its_disk_and_is_known_before_the_cluster_is_reached() {
    let mut world = World::cluster(3);
    let machine = world.voters()[1];
    let old = world.id(machine);
    world.start(machine);
    let new = world.id(machine);
    assert!(new.number == old.number && new != old);
    world
        .until(300, "the new process replaces the old, which is not yet silent", |world| world.state_of(new).is_some());
    assert_eq!(world.state_of(old), None);
}

#[test]
fn a_wiped_disk_gets_a_new_number_and_the_old_one_stays_taken() {
    let mut world = World::cluster(3);
    let old = world.id(2);
    world.wipe(2);
    world.start(2);
    world.run(30_000);
    assert_ne!(world.id(2).number, old.number);
    assert_eq!(world.state_of(old), Some(State::Lapsed));
}

#[test]
fn a_chosen_number_passes_to_a_wiped_disk() {
    let mut world = World::cluster(3);
    let machine = world.add();
    world.machines[machine].settings.number = Some(7);
    for _ in 0..2 {
        world.wipe(machine);
        world.start(machine);
        world.settle(3000);
        assert_eq!((world.id(machine).number, world.plan().members.len()), (7, 4));
    }
}

#[test]
fn a_chosen_number_that_a_running_gateway_has_is_refused() {
    let mut world = World::cluster(3);
    let (holder, twin) = (world.id(1), world.add());
    world.machines[twin].settings.number = Some(holder.number);
    world.start(twin);
    world.until(5000, "it is refused", |world| world.process(twin).has_ended());
    assert_eq!(world.process(twin).expulsion, Some(Expulsion::NumberInUse));
    assert!(world.plans.values().all(|plan| plan.member(world.id(twin)).is_none()));
    assert_eq!(world.state_of(holder), Some(State::Up));
}

#[test]
fn a_gateway_whose_number_was_taken_while_it_was_cut_off_is_expelled() {
    let mut world = World::cluster(3);
    let (old, successor) = (world.voters()[2], world.add());
    world.machines[successor].settings.number = Some(world.id(old).number);
    world.cut(&[old], &world.all());
    world.start(successor);
    world.until(3000, "the successor is in", |world| world.state_of(world.id(successor)).is_some());
    world.heal();
    world.until(3000, "the old one ends", |world| world.process(old).has_ended());
    assert_eq!(world.process(old).expulsion, Some(Expulsion::Replaced));
}

#[test]
fn a_leavers_number_is_kept_for_its_disk() {
    let mut world = World::cluster(4);
    let number = world.id(3).number;
    world.leave(3);
    world.until(2000, "it has left", |world| world.process(3).has_ended());
    world.grow(1);
    assert_ne!(world.id(4).number, number);
    world.start(3);
    world.settle(5000);
    assert_eq!(world.id(3).number, number);
}

#[test]
fn numbers_come_round_past_those_that_rest() {
    let mut roster = Roster { first_number: u16::MAX - 2, next_number: u16::MAX, ..Roster::default() };
    for (resting, next) in [(u16::MAX, Some(u16::MAX - 2)), (u16::MAX - 2, Some(u16::MAX - 1)), (u16::MAX - 1, None)] {
        let id = moorline_log::Id { number: resting, process: 1 };
        roster.ended.push_back(crate::state::Ended { id, disk: 1, how: Ending::Left });
        assert_eq!(roster.unused_number(), next);
    }
}

#[test]
fn a_step_that_was_made_for_an_earlier_state_does_nothing() {
    let mut state = crate::state::State::new(1, 1);
    let step = |log| Step::Plan(Change { rows: vec![(0, Row { log, ..Row::default() })], ..Change::default() });
    assert!(state.apply(5, Command { based_on: 0, step: step(1) }));
    assert!(!state.apply(6, Command { based_on: 0, step: step(2) }));
    assert_eq!((state.version(), state.plan.rows[0].log), (5, 1));
}
