//! A raw member's finished stream is delivered only if the log has its messages.

use moorline_core::driver::EndpointSetup;
use moorline_core::{ConnectionError, Dial, Direction, Handler, Member, Metric, SendError, StreamId, Turn};
use moorline_sim::cluster::Site;
use moorline_sim::world::{Credentials, HostId, MS, SECOND};
use std::sync::{Arc, Mutex};

const STREAM: StreamId = StreamId(0);
const CODE_LOST: u64 = 3;
/// The relay leaves this unread.
const UNREAD: &[u8] = b"later";

/// Joins room `.0` at a stream's first byte, publishes the later ones, and leaves at the FIN.
struct Relay(u64, Option<Member>);

impl Handler for Relay {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let Some(member) = &self.1 else {
            self.1 = Some(turn.join_with(stream, &turn.group(self.0), b"hi").unwrap());
            return data.len();
        };
        if data == UNREAD || !data.is_empty() && member.publish(data).is_err() {
            return 0;
        }
        self.1.take_if(|_| fin).into_iter().for_each(|member| turn.leave(member));
        data.len()
    }
}

#[derive(Clone, Default)]
struct Speaker(Arc<Mutex<Option<Result<(), SendError>>>>);

impl Handler for Speaker {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        assert_eq!(turn.open_stream(Direction::Bidirectional), Some(STREAM));
        turn.post(STREAM, b"?").unwrap();
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    /// It keeps its own half, whose outcome is the question.
    fn on_read_failed(&mut self, _: &mut Turn<'_>, _: StreamId, _: moorline_core::ReadError) {}

    fn on_send_ended(&mut self, _: &mut Turn<'_>, _: StreamId, outcome: Result<(), SendError>) {
        *self.0.lock().unwrap() = Some(outcome);
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        if *error == (ConnectionError::Closed { delivered: true }) {
            *self.0.lock().unwrap() = Some(Ok(()));
        }
    }
}

/// Four gateways, and a speaker on the one that has no copy of its room.
struct Scene {
    site: Site,
    copies: Vec<HostId>,
    gateway: HostId,
    phone: moorline_core::ConnectionRef,
    speaker: Speaker,
}

impl Scene {
    fn new() -> Self {
        let mut site = Site::new(1);
        let gateways = [0, 1, 2, 3].map(|number| site.add(number));
        let (gateway, room) = (gateways[3], Arc::new(Mutex::new(0)));
        let chosen = room.clone();
        let service = Arc::new(move |_: &mut Turn<'_>| Relay(*chosen.lock().unwrap(), None));
        site.restart(gateway, |setup| setup.server.as_mut().unwrap().1 = service);
        assert!(site.run_until(20 * SECOND, |site| site.are_the_cluster(&gateways)).unwrap());
        site.run_for(30 * SECOND).unwrap();
        *room.lock().unwrap() = (0..).find(|&it| site.row(it).copies.iter().all(|id| id.number != 3)).unwrap();
        let (host, speaker) = (site.world.add_host(EndpointSetup::new(1)), Speaker::default());
        let dial =
            Dial::new(Site::credentials().client().build().unwrap(), site.world[gateway].address, Credentials::NAME);
        let phone = site.world[host].endpoint.dial(dial, Box::new(speaker.clone())).unwrap();
        site.run_for(SECOND).unwrap();
        Self { site, copies: gateways[..3].to_vec(), gateway, phone, speaker }
    }

    fn cut(&self) {
        self.site.wires.borrow_mut().cut(&self.copies, &[self.gateway]);
    }

    fn say_last_words(&self) {
        self.phone.run(|turn| turn.post(STREAM, b"last words").and_then(|()| turn.finish(STREAM)).unwrap()).unwrap();
    }

    fn outcome_after(&mut self, span: u64) -> Option<Result<(), SendError>> {
        self.site.run_for(span).unwrap();
        self.speaker.0.lock().unwrap().clone()
    }

    fn logged(&self) -> u64 {
        self.site.world[self.gateway].count(Metric::ClusterMessagesOrdered)
    }
}

#[test]
fn a_finished_stream_is_delivered_promptly_while_the_log_works() {
    let mut scene = Scene::new();
    scene.say_last_words();
    assert_eq!(scene.outcome_after(30 * MS), Some(Ok(())));
    scene.site.run_for(SECOND).unwrap();
    assert_eq!(scene.logged(), 1);
}

#[test]
fn a_finished_stream_is_not_delivered_before_the_log_has_its_messages() {
    let mut scene = Scene::new();
    scene.cut();
    scene.say_last_words();
    assert_eq!(scene.outcome_after(2 * SECOND), None);
    scene.site.wires.borrow_mut().faults.clear();
    assert_eq!((scene.outcome_after(3 * SECOND), scene.logged()), (Some(Ok(())), 1));
}

#[test]
fn a_finished_stream_is_stopped_if_the_log_stays_out_of_reach() {
    let mut scene = Scene::new();
    scene.cut();
    scene.say_last_words();
    assert_eq!(scene.outcome_after(5500 * MS), Some(Err(SendError::Stopped(CODE_LOST))));
}

#[test]
fn a_finished_stream_is_stopped_if_its_messages_are_lost_with_their_log() {
    let mut scene = Scene::new();
    scene.copies.clone().into_iter().for_each(|it| scene.site.kill(it));
    scene.say_last_words();
    assert_eq!(scene.outcome_after(50 * MS), None);
    scene.copies.clone().into_iter().for_each(|it| scene.site.restart(it, |_| {}));
    assert_eq!((scene.outcome_after(2 * SECOND), scene.logged()), (Some(Err(SendError::Stopped(CODE_LOST))), 0));
}

/// No FIN is sent, so there is no ACK that could wait.
#[test]
#[should_panic(expected = "the close was Ok")]
fn a_close_is_not_ok_before_the_log_has_an_unfinished_streams_messages() {
    let mut scene = Scene::new();
    scene.cut();
    scene.phone.post(STREAM, "last words".into()).unwrap();
    scene.phone.close(0, "").unwrap();
    assert!(scene.outcome_after(SECOND) != Some(Ok(())) || scene.logged() == 1, "the close was Ok");
}

/// The gateway cannot tell it from a server that only writes to its members, whose phones must get no error.
#[test]
#[should_panic(expected = "it was delivered")]
fn a_finished_stream_is_not_delivered_while_its_relay_reads_nothing() {
    let mut scene = Scene::new();
    scene.phone.run(|turn| turn.post(STREAM, UNREAD).and_then(|()| turn.finish(STREAM)).unwrap()).unwrap();
    assert!(scene.outcome_after(2 * SECOND) != Some(Ok(())), "it was delivered");
}

/// A probe can have the FIN twice.
#[test]
fn a_relay_that_reads_nothing_does_not_leave_the_phone_without_an_outcome() {
    let mut scene = Scene::new();
    scene.phone.run(|turn| turn.post(STREAM, UNREAD).and_then(|()| turn.finish(STREAM)).unwrap()).unwrap();
    assert!(scene.outcome_after(SECOND).is_some());
}
