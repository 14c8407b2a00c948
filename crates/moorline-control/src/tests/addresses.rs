//! Gateways that listen on every address, and so must find out which one to advertise.

use super::world::World;
use moorline_core::cluster::Expulsion;

fn on_wildcard(world: &mut World, machine: usize) {
    world.machines[machine].advertised = Some(([0, 0, 0, 0], 4433).into());
    world.start(machine);
}

#[test]
fn a_gateway_whose_address_changes_exits_and_rejoins_at_the_new_one() {
    let mut world = World::cluster(3);
    on_wildcard(&mut world, 1);
    world.settle(5000);
    let number = world.id(1).number;
    world.renumber(1);
    world.until(3000, "it exits", |world| world.process(1).has_ended());
    assert_eq!(world.process(1).expulsion, Some(Expulsion::AddressChanged));
    world.start(1);
    world.settle(10_000);
    assert_eq!(world.plan().members[&number].address, world.address(1));
}

#[test]
fn a_member_rejoins_although_no_seeds_name_resolves() {
    let mut world = World::cluster(3);
    world.net.wires().names.clear();
    on_wildcard(&mut world, 1);
    world.settle(5000);
}

#[test]
fn a_seed_on_the_loopback_that_resolves_first_is_not_advertised() {
    let mut world = World::cluster(2);
    let machine = world.add();
    world.machines[machine].settings.seeds.push("127.0.1.1:4433".into());
    world.net.wires().look_up_ms = 10;
    on_wildcard(&mut world, machine);
    world.settle(1500);
}

/// Every gateway has it, so it would greet only itself, and an `init` there would found a second cluster.
#[test]
fn a_gateway_that_reaches_its_seeds_only_from_a_shared_address_exits() {
    let mut world = World::new(0);
    let machine = world.add();
    world.machines[machine].settings.shared_addresses = vec![world.address(machine).ip()];
    on_wildcard(&mut world, machine);
    world.until(100, "it exits", |world| world.process(machine).has_ended());
}
