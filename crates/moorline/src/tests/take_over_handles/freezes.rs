//! Tasks that run into a freeze or its commit.

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_save_that_waits_for_a_task_at_a_gate_does_not_keep_the_gates_shut() {
    let (mut scene, connection) = Scene::new().await;
    let mut first = Some(connection.clone());
    scene.in_freeze(move || drop(first.take().map(|connection| pollster::block_on(connection.stay()))));
    scene.deploy().await;
}

/// Only the queues learn of it.
fn commit(endpoint: &Endpoint) {
    let (terms, log) = (moorline_core::take_over::Terms::new(endpoint.steering()), moorline_io::LateFile::create());
    endpoint
        .begin_late_log(&terms, std::task::Waker::noop().clone(), Arc::new(log.unwrap().0), &mut Vec::new())
        .unwrap();
    endpoint.keep_late();
}

#[tokio::test]
async fn a_close_or_abort_after_the_commit_does_not_claim_to_have_closed() {
    let (scene, connection) = Scene::new().await;
    commit(scene.listeners[0].endpoint());
    drop(connection.close(1, "kicked"));
    connection.abort(1, "kicked");
    assert_eq!(connection.close_reason(), None);
}

#[tokio::test]
async fn a_send_between_the_commit_and_its_connections_end_says_that_the_server_was_replaced() {
    let (scene, connection) = Scene::new().await;
    let mut send = connection.open_uni().await.unwrap();
    flush(&connection).await;
    commit(scene.listeners[0].endpoint());
    assert_eq!(send.try_send(b"tick"), Err(SendError::Connection(replaced())));
}

#[tokio::test]
async fn a_wish_to_move_after_the_last_records_does_not_end_its_connection() {
    let (scene, connection) = Scene::new().await;
    let (address, wishing) = (scene.address(), connection.clone());
    let heir = crate::tests::take_over::Heir(move || wishing.move_to_gateway(1));
    let _successor = spawn_blocking(move || server().take_over(true).serve(address, heir)).await.unwrap().unwrap();
    let (mut send, mut recv) = scene.phone.open_bi().await.unwrap();
    send.send_last(&b"echo"[..]).await.unwrap();
    assert_eq!(patiently(recv.recv_to_end(4)).await.unwrap(), b"echo");
}
