//! Rule 1: a connection's queue, its owner's sleep, and the hand-over to another owner.

use crate::scene::{Scene, Shared, check, spawn};
use moorline_core::ConnectionError;
use std::sync::Arc;

const WINDOW: u32 = 32 << 10;

#[test]
fn operations_from_two_threads_wake_an_owner_that_is_falling_asleep() {
    check(3, || {
        let Scene { mut owner, connection, .. } = Scene::new(WINDOW);
        let ran = Shared::<u8>::default();
        let callers = [(); 2].map(|()| {
            let (connection, ran) = (connection.clone(), ran.clone());
            spawn(move || connection.run(move |_| *ran.lock().unwrap() += 1).unwrap())
        });
        while *ran.lock().unwrap() < 2 {
            owner.sleep();
            owner.run();
        }
        callers.into_iter().for_each(|caller| caller.join().unwrap());
        owner.audit();
    });
}

#[test]
fn operations_keep_their_order_and_reach_a_sleeping_new_owner_across_a_move() {
    check(2, || {
        let Scene { mut owner, other, connection, .. } = Scene::new(WINDOW);
        let (endpoint, ran) = (owner.partition.endpoint().clone(), Shared::<Vec<u8>>::default());
        connection.move_to(1).unwrap();
        let new_owner = spawn(|| other.serve());
        let (first, second) = (ran.clone(), ran.clone());
        let caller = spawn(move || {
            connection.run(move |_| first.lock().unwrap().push(1)).unwrap();
            let last = move |_: &mut moorline_core::Turn<'_>| {
                second.lock().unwrap().push(2);
                endpoint.shut_down();
            };
            connection.run(last).unwrap();
        });
        owner.run();
        caller.join().unwrap();
        new_owner.join().unwrap();
        assert_eq!(*ran.lock().unwrap(), [1, 2]);
    });
}

#[test]
fn the_auditor_finds_nothing_while_an_operation_arrives() {
    check(4, || {
        let Scene { mut owner, connection, .. } = Scene::new(WINDOW);
        let caller = spawn(move || connection.run(|turn| turn.ping()).unwrap());
        owner.audit();
        caller.join().unwrap();
        owner.audit();
    });
}

#[test]
fn an_operation_that_races_the_end_is_run_or_dropped_and_never_kept() {
    check(4, || {
        let Scene { mut owner, connection, at_server, .. } = Scene::new(WINDOW);
        let job = Arc::new(());
        let captured = job.clone();
        connection.abort(0, "").unwrap();
        let caller = spawn(move || _ = connection.run(move |_| drop(captured)));
        owner.run();
        caller.join().unwrap();
        assert!(at_server.lock().unwrap().end.is_some());
        assert_eq!(Arc::strong_count(&job), 1);
    });
}

#[test]
fn a_connection_that_moves_to_a_partition_being_dropped_stays_or_hears_of_its_end() {
    check(4, || {
        let Scene { mut owner, other, connection, at_server, .. } = Scene::new(WINDOW);
        connection.move_to(1).unwrap();
        let dropper = spawn(|| drop(other));
        owner.run();
        dropper.join().unwrap();
        let fate = (connection.partition(), at_server.lock().unwrap().end.clone());
        assert!(matches!(fate, (Some(0), None) | (None, Some(ConnectionError::EndpointStopped))), "{fate:?}");
    });
}
