//! Three gateways behind one address, whose handlers and phones do only what a test tells them.

use moorline_core::driver::EndpointSetup;
use moorline_core::{
    Charge, ConnectionError, ConnectionRef, Dial, Direction, Endpoint, Group, Handler, Instant, Member, Metric, Micros,
    ReadError, Service, StreamId, Turn,
};
use moorline_sim::cluster::moves::FLEET;
use moorline_sim::cluster::{Site, Wires};
use moorline_sim::world::{Credentials, Datagram, HostId, MS, Network, SECOND};
use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// The first that a server opens.
pub const STREAM: StreamId = StreamId(1);
const READ_EVERY: Micros = 10 * MS;

/// Both ends of a connection.
#[derive(Default)]
pub struct Ends {
    pub heard: Vec<u8>,
    pub ending: Option<Result<(), ReadError>>,
    /// The bytes that the phone reads in a second, unless it reads all at once.
    pub pace: Option<usize>,
    pub member: Option<Member>,
    /// How the connection ended at its gateway.
    pub closed: Option<ConnectionError>,
    server: Option<ConnectionRef>,
    phone: Option<ConnectionRef>,
    charge: Option<Charge>,
}

#[derive(Clone, Default)]
pub struct Player(Arc<Mutex<Ends>>);

type Cue = Box<dyn FnOnce(&mut Turn<'_>, &mut Ends) + Send>;

impl Player {
    pub fn ends(&self) -> MutexGuard<'_, Ends> {
        self.0.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    /// Its gateway's handler does that in its next turn.
    pub fn cue(&self, cue: impl FnOnce(&mut Turn<'_>, &mut Ends) + Send + 'static) {
        self.ends().server.as_ref().unwrap().message(Box::new(Box::new(cue) as Cue)).unwrap();
    }

    pub fn join(&self, group: Group) {
        self.cue(move |turn, ends| ends.member = Some(turn.join_with(STREAM, &group, &[]).unwrap()));
    }

    pub fn say(&self, message: &[u8]) -> bool {
        self.ends().member.as_ref().unwrap().publish(message).is_ok()
    }

    pub fn finish(&self) {
        self.ends().member.take().unwrap().finish();
    }

    pub fn server(&self) -> ConnectionRef {
        self.ends().server.clone().unwrap()
    }

    pub fn phone(&self) -> ConnectionRef {
        self.ends().phone.clone().unwrap()
    }

    /// As a task would.
    pub fn close(&self) {
        self.server().close_with_members(0, "").unwrap();
    }

    pub fn heard(&self) -> String {
        String::from_utf8(self.ends().heard.clone()).unwrap()
    }

    pub fn ending(&self) -> Option<Result<(), ReadError>> {
        self.ends().ending.clone()
    }
}

struct Phone {
    player: Player,
    may_read: usize,
}

impl Handler for Phone {
    fn is_paused(&self, _: StreamId) -> bool {
        true
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        let mut ends = self.player.ends();
        ends.phone.get_or_insert_with(|| turn.handle());
        let len = if ends.pace.is_some() { data.len().min(self.may_read) } else { data.len() };
        self.may_read = self.may_read.saturating_sub(len);
        ends.heard.extend_from_slice(&data[..len]);
        if len < data.len() {
            turn.set_timer(Some(Instant((turn.now().0 / READ_EVERY + 1) * READ_EVERY)));
        } else if fin {
            ends.ending = Some(Ok(()));
        }
        len
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        self.may_read = self.player.ends().pace.unwrap_or(0) / (SECOND / READ_EVERY) as usize;
        turn.offer_again(STREAM);
    }

    fn on_read_failed(&mut self, _: &mut Turn<'_>, _: StreamId, error: ReadError) {
        self.player.ends().ending = Some(Err(error));
    }
}

/// Like the handles, it saves the room that its stream has been in even after its member has finished.
struct Host {
    player: Player,
    room: Option<u64>,
}

impl Handler for Host {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, cue: Box<dyn Any + Send>) {
        let mut ends = self.player.ends();
        cue.downcast::<Cue>().unwrap()(turn, &mut ends);
        self.room = self.room.or(ends.member.as_ref().map(|member| member.group().name()));
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.extend(self.room.into_iter().flat_map(u64::to_be_bytes));
        true
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.player.ends().closed = Some(error.clone());
    }
}

/// By the phone's host: the gateway that the balancer gives it, and its player.
#[derive(Default)]
struct Cast(Mutex<BTreeMap<HostId, (HostId, Player)>>);

impl Cast {
    fn host(&self, turn: &mut Turn<'_>, room: Option<u64>) -> Box<Host> {
        let player = self.0.lock().unwrap()[&HostId::owning(turn.route().remote.ip()).unwrap()].1.clone();
        player.ends().server = Some(turn.handle());
        player.ends().member = room.map(|room| turn.rejoin(STREAM, room));
        Box::new(Host { player, room })
    }
}

impl Service for Cast {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        assert_eq!(turn.open_stream(Direction::Bidirectional), Some(STREAM));
        self.host(turn, None)
    }

    fn restore_unanswered(&self) -> Option<moorline_core::Restore<'_>> {
        Some(Box::new(|turn, saved| self.restore(turn, saved)))
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        Some(self.host(turn, saved.try_into().ok().map(u64::from_be_bytes)))
    }
}

struct Balancer(Arc<Cast>, Rc<RefCell<Wires>>);

impl Network for Balancer {
    fn carry(&mut self, now: Instant, mut datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        if let Some(phone) = HostId::owning(datagram.from.ip()).filter(|_| datagram.to == FLEET) {
            datagram.via = Some(self.0.0.lock().unwrap()[&phone].0);
        }
        self.1.carry(now, datagram, deliver);
    }
}

pub struct Stage {
    pub site: Site,
    pub gateways: [HostId; 3],
    /// Its leader is gateway 0.
    pub room: u64,
    cast: Arc<Cast>,
    budget: usize,
}

impl Stage {
    pub const BUDGET: usize = 64 << 20;

    pub fn new() -> Self {
        Self::with_budget(Self::BUDGET)
    }

    pub fn with_budget(budget: usize) -> Self {
        let (mut site, cast) = (Site::new(1), Arc::new(Cast::default()));
        site.workers = 2;
        // The room's leader leads Raft too, and its faults must not hide a move that fails to wait for the room.
        site.raft_mut().renews_at_once = true;
        site.world.set_network(Balancer(cast.clone(), site.wires.clone()));
        let gateways = [0, 1, 2].map(|number| site.add(number));
        for host in gateways {
            Self::start(&mut site, host, &cast, budget);
        }
        assert!(site.run_until(20 * SECOND, |site| site.are_the_cluster(&gateways)).unwrap());
        site.run_for(SECOND).unwrap();
        let room = (0..).find(|&room| Self::leader(&site, room) == 0).unwrap();
        Self { site, gateways, room, cast, budget }
    }

    fn start(site: &mut Site, host: HostId, cast: &Arc<Cast>, budget: usize) {
        site.restart(host, |setup| {
            setup.server.as_mut().unwrap().1 = cast.clone();
            setup.cluster.as_mut().unwrap().shared_addresses = vec![FLEET.ip()];
            setup.config.memory_budget = budget as u64;
        });
    }

    pub fn restart(&mut self, gateway: usize) {
        Self::start(&mut self.site, self.gateways[gateway], &self.cast, self.budget);
    }

    #[track_caller]
    pub fn run(&mut self, span: Micros) {
        self.site.run_for(span).unwrap();
    }

    pub fn endpoint(&self, gateway: usize) -> &Endpoint {
        &self.site.world[self.gateways[gateway]].endpoint
    }

    pub fn group(&self, gateway: usize) -> Group {
        self.endpoint(gateway).cluster_group(self.room)
    }

    pub fn count(&self, metric: Metric) -> u64 {
        self.gateways.iter().map(|&host| self.site.world[host].count(metric)).sum()
    }

    /// A connection has been told to move while its gateway has unconfirmed entries. It waits for them.
    #[track_caller]
    pub fn check_move_behind_unconfirmed(&self) {
        assert_eq!(self.count(Metric::ClusterMovesAdopted), 0);
    }

    /// The gateway that orders that room.
    pub fn leader(site: &Site, room: u64) -> u16 {
        site.row(room).leader().unwrap().number
    }

    pub fn connect(&mut self, gateway: usize) -> Player {
        let (mut setup, player) = (EndpointSetup::new(1), Player::default());
        setup.config.transport.keep_alive = Some(Duration::from_secs(2));
        setup.config.transport.stream_window_max = 64 << 10;
        let host = self.site.world.add_host(setup);
        self.cast.0.lock().unwrap().insert(host, (self.gateways[gateway], player.clone()));
        let dial = Dial::new(Site::credentials().client().build().unwrap(), FLEET, Credentials::NAME);
        self.site.world[host].endpoint.dial(dial, Box::new(Phone { player: player.clone(), may_read: 0 })).unwrap();
        self.run(20 * MS);
        player
    }

    /// A new player that is in the room.
    pub fn member(&mut self, gateway: usize) -> Player {
        let player = self.connect(gateway);
        player.join(self.group(gateway));
        self.run(300 * MS);
        player
    }

    /// Holds that share of a gateway's memory budget.
    pub fn occupy(&mut self, gateway: usize, percent: usize) {
        let len = self.budget * percent / 100;
        self.connect(gateway).cue(move |turn, ends| ends.charge = Some(turn.charge(len)));
        self.run(10 * MS);
    }

    /// Drops all that the player's phone sends to its first gateway, until the next `heal`.
    pub fn mute(&self, player: &Player) {
        let cast = self.cast.0.lock().unwrap();
        let (&phone, &(gateway, _)) = cast.iter().find(|(_, it)| Arc::ptr_eq(&it.1.0, &player.0)).unwrap();
        self.site.wires.borrow_mut().cut_one_way(&[phone], &[gateway]);
    }

    /// Cuts that gateway's link to the leader.
    pub fn cut(&self, gateway: usize) {
        self.site.wires.borrow_mut().cut(&self.gateways[..1], &[self.gateways[gateway]]);
    }

    /// Cuts that gateway off from both others.
    pub fn isolate(&self, gateway: usize) {
        let others = [1, 2].map(|step| self.gateways[(gateway + step) % 3]);
        self.site.wires.borrow_mut().cut(&others, &[self.gateways[gateway]]);
    }

    pub fn heal(&self) {
        self.site.wires.borrow_mut().faults.clear();
    }

    pub fn pause_leader(&mut self, is_paused: bool) {
        self.site.world[self.gateways[0]].paused = is_paused;
    }
}
