//! A disk of each version opens in every later release. Never change a sample.
//!
//! A sample has one line for each value of the file, since redb's own pages would make it megabytes.

use super::world::{World, empty_disk, open};
use crate::disk::{FACTS, LOG};
use redb::{Database, ReadableDatabase, ReadableTable};
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

const VERSION_1: &str = include_str!("../../tests/stored/version-1.txt");

fn load(sample: &str) -> Arc<Database> {
    let database = empty_disk();
    let writing = database.begin_write().unwrap();
    for (key, value) in sample.lines().map(|line| line.split_once(' ').unwrap()) {
        let value = hex::decode(value).unwrap();
        match key.parse::<u64>() {
            Ok(index) => writing.open_table(LOG).unwrap().insert(index, &*value).map(drop).unwrap(),
            Err(_) => writing.open_table(FACTS).unwrap().insert(key, &*value).map(drop).unwrap(),
        }
    }
    writing.commit().unwrap();
    database
}

#[test]
fn a_disk_of_version_1_leads_its_cluster_again() {
    let mut world = World::new(0);
    world.add();
    world.machines[0].disk = load(VERSION_1);
    world.start(0);
    assert_eq!(world.id(0).number, 1000);
    world.settle(5000);
    let status = world.status(0);
    let gateways = Vec::from_iter(status.gateways.iter().map(|it| (it.number, &*it.zone, it.address.to_string())));
    assert_eq!(gateways, [(1000, "zone-0", "10.0.0.1:4433".into()), (1004, "zone-1", "10.0.0.6:4433".into())]);
    assert_eq!(world.plan().rows.len(), 8);
    world.grow(1);
    assert_eq!(world.id(1).number, 1005);
}

#[tokio::test]
async fn a_disk_of_a_later_version_is_refused_and_left_as_it_is() {
    let database = load(&VERSION_1.replace("format 01", "format 02"));
    let before = dump(&database);
    let refusal = open(&database, || Duration::ZERO).err().unwrap().to_string();
    assert!(refusal.contains("version 2, from a later release"), "{refusal}");
    assert_eq!(dump(&database), before);
}

fn dump(database: &Database) -> String {
    let (reading, mut text) = (database.begin_read().unwrap(), String::new());
    for (name, value) in reading.open_table(FACTS).unwrap().iter().unwrap().flatten() {
        writeln!(text, "{} {}", name.value(), hex::encode(value.value())).unwrap();
    }
    for (index, value) in reading.open_table(LOG).unwrap().iter().unwrap().flatten() {
        writeln!(text, "{} {}", index.value(), hex::encode(value.value())).unwrap();
    }
    text
}

/// Its log has every kind of entry: admissions, plans, joint and plain voters, a leave and a removal.
#[test]
#[ignore = "prints a sample, for a new version"]
fn print_a_sample() {
    let mut world = World::new(0);
    world.add();
    let founding = async {
        let (disk, _) = open(&world.machines[0].disk, || Duration::ZERO).unwrap();
        let cluster = crate::state::ClusterId { id: 7, recoveries: 0, draw: 0 };
        let mut writes = crate::raft::founding(9, 1, crate::state::State::new(8, 1000));
        writes.push(crate::disk::fact(
            "identity",
            &crate::node::Identity { disk: 9, cluster: Some(cluster), number: None },
        ));
        disk.write(writes).await.unwrap();
    };
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(founding);
    world.start(0);
    world.grow(1);
    world.grow(1);
    world.leave(1);
    world.run(2000);
    world.leave(2);
    world.run(2000);
    for machine in [3, 4] {
        world.grow(1);
        world.kill(machine);
        world.run(1000);
        if machine == 3 {
            world.remove(0, 1003).unwrap();
        }
    }
    println!("{}", dump(&world.machines[0].disk));
}
