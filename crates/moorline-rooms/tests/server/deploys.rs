//! Drains, take-overs and a lone gateway's death.

use crate::scene::*;
use moorline_rooms::Session;
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_waits_for_a_request_and_not_for_a_room_and_the_phone_goes_on_elsewhere() {
    let (scene, first) = Scene::started();
    let second = scene.rooms().serve(scene.builder(), ANY_PORT).unwrap();
    let session = Session::new(&scene.client, &[first.local_addr(), second.local_addr()], "localhost", "ada").unwrap();
    let (room, request) = (entered(session.join(1)).await, session.request("hold"));
    room.publish("before").unwrap();
    room.hurry();
    expect(&room, &["Confirmed before"]).await;
    until(|| scene.rules.count("request") == 1).await;
    let drained = tokio::task::spawn_blocking(move || first.drain(1000, Duration::from_secs(1000)));
    tokio::time::sleep(Duration::from_millis(1500)).await;
    scene.rules.held.lock().unwrap().remove(0).send(Ok("done".into()));
    assert_eq!(soon(request).await.unwrap(), "done");
    soon(drained).await.unwrap();
    // Two lone gateways share no log.
    expect(&room, &["LogLost"]).await;
    assert_eq!((scene.rules.count("request"), soon(session.close()).await), (1, Ok(())));
}

/// The request "hold" has begun, and its phone has gone.
async fn abandon_a_request(scene: &Scene, at: std::net::SocketAddr) {
    let session = scene.session(at, "ada");
    let request = session.request("hold");
    until(|| scene.rules.held.lock().unwrap().len() == 1).await;
    drop(request);
    soon(session.close()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exit_waits_until_the_deadline_for_a_request_whose_phone_has_gone() {
    for is_answered in [true, false] {
        let (scene, server) = Scene::started();
        abandon_a_request(&scene, server.local_addr()).await;
        server.endpoint().drain(1000, Duration::from_secs(1000), 0);
        until(|| server.endpoint().is_idle()).await;
        assert!(!server.endpoint().may_exit());
        match is_answered {
            true => scene.rules.held.lock().unwrap().clear(),
            false => server.endpoint().drain(1000, Duration::from_millis(10), 0),
        }
        until(|| server.endpoint().may_exit()).await;
    }
}

#[cfg(target_os = "linux")]
mod take_overs {
    use super::*;
    use crate::beside::{Echo, ask};
    use moorline::{Server, ServerBuilder};
    use moorline_rooms::{RoomConfig, RoomControl, Start};
    use std::net::SocketAddr;

    fn replaceable(scene: &Scene) -> ServerBuilder {
        scene.builder().take_over(true).hand_over(|_| {})
    }

    fn start(scene: &Scene, at: SocketAddr) -> Server {
        tokio::task::block_in_place(|| scene.rooms().serve(replaceable(scene), at).unwrap())
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn players_lose_nothing_through_take_overs_and_log_in_once() {
        let scene = Scene::new();
        let mut server = start(&scene, ANY_PORT);
        let mut rooms = Vec::new();
        for player in ["ada", "bo", "cy", "di"] {
            rooms.push(entered(scene.steadfast(server.local_addr(), player).join(1)).await);
        }
        let talk = tokio::spawn(async move { converse(&rooms, 1000, 100, Duration::from_millis(1)).await });
        let mut take_overs = 0;
        while !talk.is_finished() {
            tokio::time::sleep(Duration::from_millis(150)).await;
            let successor = start(&scene, server.local_addr());
            tokio::task::block_in_place(|| server = successor);
            take_overs += 1;
        }
        talk.await.unwrap();
        assert!(take_overs >= 2 && scene.rules.count("join") > 4);
        assert_eq!(scene.rules.count("login"), 4);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn an_unanswered_request_is_put_to_the_successor_and_a_game_server_goes_on_from_its_position() {
        let scene = Scene::new();
        let old = start(&scene, ANY_PORT);
        let referee = entered(RoomControl::new(old.endpoint(), 1).join()).await;
        let session = scene.steadfast(old.local_addr(), "ada");
        let (room, request) = (entered(session.join(1)).await, session.request("hold"));
        until(|| scene.rules.count("request") == 1).await;
        let new = start(&scene, old.local_addr());
        expect(&referee, &["+ada", "Closed"]).await;
        room.publish("meanwhile").unwrap();
        soon(room.decided()).await;
        let from = Start::At(referee.position().unwrap());
        let referee = RoomControl::new(new.endpoint(), 1).join_from(from, RoomConfig::default());
        expect(&referee, &["in with ada", "ada: meanwhile"]).await;

        until(|| scene.rules.count("request") == 2).await;
        let replies = std::mem::take(&mut *scene.rules.held.lock().unwrap());
        replies.into_iter().zip(["old", "new"]).for_each(|(reply, answer)| reply.send(Ok(answer.into())));
        assert_eq!(soon(request).await.unwrap(), "new");
        assert_eq!(scene.rules.count("login"), 1);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_hand_over_waits_for_a_request_whose_phone_has_gone() {
        let (scene, (tell, mut handed_over)) = (Scene::new(), tokio::sync::oneshot::channel());
        let old = scene.rooms().serve(scene.builder().hand_over(|_| _ = tell.send(())), ANY_PORT).unwrap();
        abandon_a_request(&scene, old.local_addr()).await;
        let _new = start(&scene, old.local_addr());
        assert!(tokio::time::timeout(Duration::from_millis(500), &mut handed_over).await.is_err());
        scene.rules.held.lock().unwrap().clear();
        soon(handed_over).await.unwrap();
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_successors_first_orders_reach_the_rooms_that_it_has_taken_over() {
        let scene = Scene::new();
        let mut servers = vec![start(&scene, ANY_PORT)];
        let session = scene.steadfast(servers[0].local_addr(), "ada");
        for round in 0..10 {
            let mut rooms = Vec::new();
            for number in 20 * round..20 * round + 20 {
                rooms.push(entered(session.join(number)).await);
            }
            let server = start(&scene, servers[0].local_addr());
            let controls = Vec::from_iter(rooms.iter().map(|room| RoomControl::new(server.endpoint(), room.number())));
            let mut kicks = Vec::from_iter(controls.iter().map(|control| Box::pin(control.kick(b"ada"))));
            let context = &mut std::task::Context::from_waker(std::task::Waker::noop());
            let early = Vec::from_iter(kicks.iter_mut().map(|kick| kick.as_mut().poll(context)));
            for ((kick, early), room) in kicks.into_iter().zip(early).zip(&rooms) {
                assert_eq!(if let std::task::Poll::Ready(it) = early { it } else { soon(kick).await }, Ok(()));
                assert!(next(room).await.starts_with("Kicked"));
            }
            servers.push(server);
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_replay_that_is_under_way_passes_a_take_over() {
        let scene = Scene::new();
        let old = start(&scene, ANY_PORT);
        let control = RoomControl::new(old.endpoint(), 1);
        let _keeper = entered(control.join()).await;
        for _ in 0..30 {
            soon(control.publish(&[b'x'; 60_000])).await.unwrap();
        }
        let phone = scene.stock_phone(old.local_addr(), "ada").await;
        let join = moorline_rooms::wire::Join { room: 1, attempt: 1, is_first: true, from: Start::Oldest };
        let mut stream = Frames::open(&phone, &[moorline_rooms::wire::Up::Join(join)]).await;
        assert_eq!(stream.next().await.unwrap(), "Welcome");
        let _new = start(&scene, old.local_addr());
        for _ in 0..30 {
            assert_eq!(stream.next().await.unwrap().len(), 60_002);
        }
        assert_eq!([stream.next().await.unwrap(), stream.next().await.unwrap()], ["+ada", "FIN"]);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn each_rooms_history_passes_whole_through_one_take_over_after_another() {
        let scene = Scene::new();
        let mut servers = vec![start(&scene, ANY_PORT)];
        let (at, message) = (servers[0].local_addr(), |number: usize| format!("{number:300}"));
        let session = scene.session(at, "ada");
        let rooms = Vec::from_iter((1..=20).map(|room| session.join(room)));
        for round in 0..3 {
            for room in &rooms {
                (10 * round..10 * round + 10).for_each(|number| _ = room.publish(message(number)).unwrap());
                soon(room.decided()).await;
            }
            servers.push(start(&scene, at));
        }
        let late = scene.session(at, "bo");
        for room in (1..=20).map(|room| late.join_from(room, Start::Oldest)) {
            expect(&room, &["in with ", "+ada"]).await;
            for number in 0..30 {
                assert_eq!(next(&room).await, format!("ada: {}", message(number)));
            }
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn rooms_can_be_added_and_taken_away_again_with_no_raw_connection_lost() {
        let scene = Scene::new();
        let serve =
            |builder: ServerBuilder, at| tokio::task::block_in_place(|| builder.serve(at, Echo::default()).unwrap());
        let first = serve(replaceable(&scene), ANY_PORT);
        let phone = soon(scene.client.connect(first.local_addr(), "localhost")).await.unwrap();
        assert_eq!(ask(&phone, b"one").await, b"one");
        let _second = serve(scene.rooms().beside(replaceable(&scene)), first.local_addr());
        assert_eq!(ask(&phone, b"two").await, b"two");

        // The application's saved state begins like the layer's.
        let session = Session::new(&scene.client, &[first.local_addr()], "localhost", b"\xf7rom\x01".to_vec()).unwrap();
        let connection = soon(session.connection()).await.unwrap();
        let _third = serve(scene.rooms().beside(replaceable(&scene)), first.local_addr());
        assert_eq!(ask(&connection, b"!").await, b"\xf7rom\x01!");
        soon(session.close()).await.unwrap();
        let _fourth = serve(replaceable(&scene), first.local_addr());
        assert_eq!(ask(&phone, b"three").await, b"three");
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_server_without_rooms_is_not_given_a_sessions_state_as_its_own() {
        let scene = Scene::new();
        let serve =
            |builder: ServerBuilder, at| tokio::task::block_in_place(|| builder.serve(at, Echo::default()).unwrap());
        let first = serve(scene.rooms().beside(replaceable(&scene)), ANY_PORT);
        let session = scene.session(first.local_addr(), "ada");
        let connection = soon(session.connection()).await.unwrap();
        assert_eq!(ask(&connection, b"!").await, b"ada!");
        let _second = serve(replaceable(&scene), first.local_addr());
        assert!(soon(connection.closed()).await.to_string().contains("the server was replaced"));
    }

    /// An application's own service, in front of the rooms'.
    struct Outermost<S>(S);

    impl<S: moorline::Service> moorline::Service for Outermost<S> {
        fn accept(&self, turn: &mut moorline::Turn<'_>) -> Box<dyn moorline::Handler> {
            self.0.accept(turn)
        }

        fn restore(&self, turn: &mut moorline::Turn<'_>, saved: &[u8]) -> Option<Box<dyn moorline::Handler>> {
            self.0.restore(turn, saved)
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn but_one_with_a_service_of_its_own_in_front_of_the_rooms_is() {
        let scene = Scene::new();
        let service = || Outermost(scene.rooms().in_front_of(std::sync::Arc::new(Echo::default())));
        let serve = |at| tokio::task::block_in_place(|| replaceable(&scene).serve(at, service()).unwrap());
        let first = serve(ANY_PORT);
        let session = scene.session(first.local_addr(), "ada");
        let connection = soon(session.connection()).await.unwrap();
        let _second = serve(first.local_addr());
        assert_eq!(ask(&connection, b"!").await, b"ada!");
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn streams_with_no_first_byte_pass_to_a_server_with_rooms_and_to_one_without() {
        let scene = Scene::new();
        let with_rooms = || scene.rooms().ignoring_openings().beside(replaceable(&scene));
        let serve =
            |builder: ServerBuilder, at| tokio::task::block_in_place(|| builder.serve(at, Echo::default()).unwrap());
        for has_rooms in [true, false] {
            let first = serve(with_rooms(), ANY_PORT);
            let phone = soon(scene.client.connect(first.local_addr(), "localhost")).await.unwrap();
            let (mut send, mut recv) = phone.open_bi().await.unwrap();
            assert_eq!(ask(&phone, b"one").await, b"one");
            let _next = serve(if has_rooms { with_rooms() } else { replaceable(&scene) }, first.local_addr());
            let marked = [&moorline_rooms::wire::MARK[..], b"\xff"].concat();
            send.send_last(&marked[..]).await.unwrap();
            let is_echoed = soon(recv.recv_to_end(100)).await.is_ok_and(|answer| answer == marked);
            assert_eq!(is_echoed, !has_rooms);
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_game_server_that_first_uses_a_room_after_the_hand_over_is_told_so() {
        let (scene, (tell, handed_over)) = (Scene::new(), tokio::sync::oneshot::channel());
        let old = scene.rooms().serve(scene.builder().hand_over(|_| _ = tell.send(())), ANY_PORT).unwrap();
        let _new = start(&scene, old.local_addr());
        soon(handed_over).await.unwrap();
        let room = RoomControl::new(old.endpoint(), 1);
        assert_eq!(soon(room.kick(b"ada")).await, Err(moorline_rooms::ServerError::Unconfirmed));
        expect(&room.join(), &["Closed"]).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_player_that_sleeps_through_take_overs_leaves_only_when_its_connection_ends() {
        let scene = Scene::new();
        let old = start(&scene, ANY_PORT);
        let phone = scene.stock_phone(old.local_addr(), "bo").await;
        let never_joined_again = Frames::joined(&phone, STRICT, 1).await;
        let _next = [(); 2].map(|()| start(&scene, old.local_addr()));
        // A grace ends within a second.
        tokio::time::sleep(Duration::from_millis(2500)).await;
        let ada = scene.session(old.local_addr(), "ada").join_from(STRICT, Start::Oldest);
        expect(&ada, &["in with ", "+bo", "+ada"]).await;
        drop((phone, never_joined_again));
        expect(&ada, &["-bo"]).await;
    }
}
