//! What an old process posts and publishes late waits for nothing that either application does.

use super::*;

#[tokio::test]
async fn late_posts_reach_a_successor_that_has_yet_to_accept_and_overflow_nothing() {
    let (scene, connection) = Scene::new().await;
    let news = connection.open_uni().await.unwrap();
    let (poster, _parked) = (news.poster(), news.park(""));
    let _starting = scene.start_successor().await.unwrap().unwrap();
    let (began, all) = (std::time::Instant::now(), Bytes::from(pattern(900_000)));
    all.chunks(1000).for_each(|line| poster.post(all.slice_ref(line)).unwrap());
    let (mut heard, mut bytes) = (patiently(scene.phone.accept_uni()).await.unwrap(), vec![0; all.len()]);
    patiently(heard.read_exact(&mut bytes)).await.unwrap();
    assert!(bytes == all && began.elapsed() < Duration::from_secs(9), "they waited out the successor's start");
}

/// Its `save` waits for the lock that a task holds.
#[derive(Default)]
struct World(tokio::sync::Mutex<()>);

impl SharedState for World {
    fn save(&self) -> Vec<u8> {
        drop(self.0.blocking_lock());
        Vec::new()
    }

    fn amend(&self, _: &[u8], _: &[u8]) {}
}

#[tokio::test]
async fn an_amendment_that_waits_for_a_publisher_does_not_keep_it_waiting() {
    let (world, (release, released)) = (Arc::<World>::default(), oneshot::channel());
    let builder = server().hand_over(|_| {}).on_replaced(|_| _ = released.blocking_recv());
    let old = builder.listen_with(ANY_PORT, ListenerOptions::default().carry_over(world.clone())).unwrap();
    assert!(old.try_accept().unwrap().is_none());
    let address = old.local_addr();
    let new = spawn_blocking(move || try_listen(address, ())).await.unwrap().unwrap();
    assert!(new.try_accept().unwrap().is_none());
    until(async || old.endpoint().late().is_some()).await;
    let (tick, room) = (world.0.lock().await, old.endpoint().group(1));
    release.send(()).unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    for _ in 0..3000 {
        patiently(room.publish_or_wait(&[0; 1000])).await.unwrap();
    }
    drop(tick);
    patiently(old.accept()).await.unwrap_err();
}

#[tokio::test]
async fn a_successors_fins_follow_what_an_earlier_process_has_just_posted() {
    let (mut scene, connection) = Scene::new().await;
    let mut sends = Vec::new();
    for _ in 0..32 {
        sends.push(connection.open_uni().await.unwrap());
    }
    let (posters, _parked) = (Vec::from_iter(sends.iter().map(SendStream::poster)), park_all(sends));
    let _parked = park_all(restored_uni::<32>(&scene.deploy().await).await);
    let mut sends = restored_uni::<32>(&scene.deploy().await).await;
    sends.sort_by_key(SendStream::id);
    for (poster, send) in posters.iter().zip(&mut sends) {
        poster.post("last".into()).unwrap();
        send.finish().unwrap();
    }
    for _ in &sends {
        let (mut heard, mut bytes) = (patiently(scene.phone.accept_uni()).await.unwrap(), Vec::new());
        patiently(AsyncReadExt::read_to_end(&mut heard, &mut bytes)).await.unwrap();
        assert_eq!(bytes, b"last");
    }
}
