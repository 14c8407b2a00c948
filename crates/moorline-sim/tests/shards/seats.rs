//! The calls that a layer of rooms makes, on a gateway with no cluster.

use moorline_core::driver::EndpointSetup;
use moorline_core::rooms::ledger::{Command, End, Entry, Join, Position, Start, Welcome};
use moorline_core::rooms::{Format, Listener, Loss, Room, Seat};
use moorline_core::{Dial, Direction, Handler, ReadError, Service, StreamId, Turn};
use moorline_sim::cluster::Site;
use moorline_sim::world::{Credentials, HostId, MS, SECOND, World};
use std::sync::{Arc, Mutex};

/// Others' messages as they are, and a dot for one's own.
pub struct Text;

impl Format for Text {
    fn write(&self, entry: &Entry<'_>, out: &mut Vec<u8>) {
        if let Entry::Message(message) = entry {
            out.extend_from_slice(message);
        }
    }

    fn write_own(&self, _: &Entry<'_>, out: &mut Vec<u8>) -> bool {
        out.push(b'.');
        true
    }
}

/// What a phone's stream or a listener has had.
#[derive(Clone, Default)]
struct Heard(Arc<Mutex<String>>);

impl Heard {
    fn add(&self, text: &str) {
        self.0.lock().unwrap().push_str(text);
    }

    fn get(&self) -> String {
        self.0.lock().unwrap().clone()
    }
}

impl Handler for Heard {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        self.add(&(String::from_utf8_lossy(data) + if fin { "$" } else { "" }));
        data.len()
    }

    fn on_read_failed(&mut self, _: &mut Turn<'_>, _: StreamId, error: ReadError) {
        self.add(&format!("{error:?}"));
    }
}

impl Listener for Heard {
    fn on_welcome(&mut self, welcome: &Welcome<'_>, out: &mut Vec<u8>) {
        out.push(b'>');
        welcome.replay.for_each(|replayed| Text.write(&replayed.entry, out));
    }

    fn on_entry(&mut self, position: Position, _: &Entry<'_>, is_own: bool) {
        self.add(&format!("{}{}", position.index, if is_own { "." } else { " " }));
    }

    fn on_ended(&mut self, end: End, out: &mut Vec<u8>) {
        out.extend_from_slice(format!("<{end:?}").as_bytes());
    }

    fn on_lost(&mut self, cause: Loss) {
        self.add(&format!("{cause:?}"));
    }
}

fn join(member: &[u8], attempt: u64) -> Join<'_> {
    let (is_first, start) = (attempt == 0, Start::Seat);
    Join {
        turn: 0,
        member,
        instance: 1,
        attempt,
        is_first,
        replaces: 0,
        start,
        sees_past: false,
        is_announced: false,
        grace_ms: 0,
    }
}

/// Seats each connection as the next that the test has named.
#[derive(Default)]
struct Usher {
    next: Mutex<(&'static str, u64)>,
    seat: Mutex<Option<Seat>>,
}

impl Service for Usher {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        let (stream, room) = (turn.open_stream(Direction::Bidirectional).unwrap(), turn.room(7, &Text));
        let (member, attempt) = *self.next.lock().unwrap();
        let seat = turn.take_seat(stream, &room, join(member.as_bytes(), attempt), Box::new(Heard::default()));
        *self.seat.lock().unwrap() = Some(seat.unwrap());
        Box::new(Heard::default())
    }
}

struct Lone {
    world: World,
    gateway: HostId,
    usher: Arc<Usher>,
}

impl Lone {
    fn new() -> Self {
        let (mut world, usher, mut setup) = (World::new(1), Arc::new(Usher::default()), EndpointSetup::new(3));
        setup.server = Some((Site::credentials().server().build().unwrap(), usher.clone()));
        Self { gateway: world.add_host(setup), world, usher }
    }

    fn room(&self) -> Room {
        self.world[self.gateway].endpoint.room(7, &Text)
    }

    fn player(&mut self, member: &'static str, attempt: u64) -> (Seat, Heard) {
        *self.usher.next.lock().unwrap() = (member, attempt);
        let (host, heard) = (self.world.add_host(EndpointSetup::new(1)), Heard::default());
        let dial = Dial::new(Site::credentials().client().build().unwrap(), self.gateway.address(), Credentials::NAME);
        self.world[host].endpoint.dial(dial, Box::new(heard.clone())).unwrap();
        self.run();
        (self.usher.seat.lock().unwrap().take().unwrap(), heard)
    }

    fn run(&mut self) {
        self.world.run_for(300 * MS);
    }
}

#[test]
fn an_authors_own_frame_takes_its_messages_place_and_waits_for_the_next_frame_or_an_ask() {
    let mut lone = Lone::new();
    let ((ann, anns), (bob, bobs)) = (lone.player("ann", 0), lone.player("bob", 0));
    [b"a", b"b"].into_iter().for_each(|message| ann.say(message, 0, None).unwrap());
    lone.run();
    assert_eq!((&*anns.get(), &*bobs.get()), (">", ">ab"));
    bob.say(b"c", 0, None).unwrap();
    ann.say(b"d", 0, None).unwrap();
    bob.say(b"e", 0, None).unwrap();
    lone.run();
    assert_eq!(anns.get(), ">..c.e");
    bob.say(b"f", 0, None).unwrap();
    bob.ask();
    ann.leave();
    lone.run();
    assert_eq!((&*anns.get(), &*bobs.get()), (">..c.ef<Left$", ">ab.d.."));
}

#[test]
fn that_holds_in_a_room_that_is_swept() {
    let mut lone = Lone::new();
    let players = Vec::from_iter((0..70).map(|number: u32| lone.player(number.to_string().leak(), 0)));
    players.iter().for_each(|(seat, _)| seat.say(b"x", 0, None).unwrap());
    lone.room().submit(Command::Close, None, drop).unwrap();
    lone.run();
    for (place, (_, heard)) in players.iter().enumerate() {
        assert_eq!(heard.get(), format!(">{}.{}<Closed$", "x".repeat(place), "x".repeat(69 - place)));
    }
}

#[test]
fn a_later_join_fences_the_stream_before_it_and_hears_what_it_missed() {
    let mut lone = Lone::new();
    let (_first, firsts) = lone.player("ann", 0);
    lone.room().submit(Command::Post(b"news"), None, drop).unwrap();
    let (_second, seconds) = lone.player("ann", 1);
    assert_eq!((&*firsts.get(), &*seconds.get()), (">newsReset(3)", ">news"));
}

#[test]
fn a_game_server_hears_by_its_listener_and_is_slowed_and_told_of_the_end() {
    let (mut lone, heard, outcomes) = (Lone::new(), Heard::default(), Heard::default());
    let referee = lone.room().take_seat(join(b"referee", 0), Box::new(heard.clone()));
    let post = |room: Room, outcomes: Heard| {
        room.submit(Command::Post(b"x"), None, move |is_logged| outcomes.add(&format!("{is_logged} "))).unwrap()
    };
    referee.say(&[0; 64 << 10], 0, None).unwrap();
    assert!(referee.say(b"more", 0, None).is_err());
    post(lone.room(), outcomes.clone());
    lone.run();
    referee.say(b"more", 0, None).unwrap();
    lone.world.run_for(20 * SECOND);
    post(lone.room(), outcomes.clone());
    lone.world.kill(lone.gateway);
    assert_eq!((&*heard.get(), &*outcomes.get()), ("1.2 3.Stopped", "true false "));
}

#[test]
fn a_join_that_a_gateway_refuses_while_it_is_cut_off_never_reaches_the_log() {
    let (mut scene, _, gateways) = crate::room::room_of(3);
    let [away, other] = [0, 1].map(|at| scene.site.world[gateways[at]].endpoint.room(7, &Text));
    let [refused, witness] = [(); 2].map(|()| Heard::default());
    let _seat = other.take_seat(join(b"witness", 0), Box::new(witness.clone()));
    scene.run_for(SECOND).unwrap();
    scene.site.wires.borrow_mut().cut(&gateways[..1], &gateways[1..]);
    scene.run_for(3 * SECOND).unwrap();
    drop(away.take_seat(Join { is_announced: true, ..join(b"referee", 0) }, Box::new(refused.clone())));
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(10 * SECOND).unwrap();
    assert_eq!((&*refused.get(), &*witness.get()), ("CutOff", ""));
}
