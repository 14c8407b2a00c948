//! The asker repeats a question until it is answered, and the answerer serves it once.
//!
//! A recorded datagram is no use later. An answer must repeat the random ID of an open question. A question must carry a
//! token that its receiver issued in the last seconds, and the receiver remembers its ID for longer than that. An asker
//! signs a question for one process only, so nobody on the path can have it served by two.

use super::Network;
use super::datagram::{BODY_MAX, DATAGRAM_MAX, Header, Keys, Kind, Token, VERSION};
use super::filter::Filter;
use super::pieces::{self, Pieces};
use crate::lock;
use moorline_core::keys::FleetKeys;
use std::collections::{HashMap, VecDeque, hash_map::Entry};
use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::ReadBuf;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

const TOKEN_LIFE: Duration = Duration::from_secs(3);
/// Longer than a token's life, and than anybody repeats a question.
const REMEMBERED_FOR: Duration = Duration::from_secs(6);
const FIRST_REPEAT: Duration = Duration::from_millis(30);
const REPEAT_MAX: Duration = Duration::from_millis(120);
/// A long question waits so much longer. A plan goes to all gateways at once, and their answers wait until all have had it.
const PER_PIECE: Duration = Duration::from_millis(2);
/// To a peer that has let a question run out of time. It may be short of CPU, and repeats would keep it so.
const SLOW_REPEAT: Duration = Duration::from_millis(450);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    /// The question may have been served.
    Silence,
    OtherVersion(u8),
    /// The question may have been served, and another process answers at the address now.
    OtherProcess,
}

enum Outcome {
    Answer(Vec<u8>),
    Challenge(Token),
    OtherVersion(u8),
}

struct Asked {
    to: SocketAddr,
    answer: Pieces,
    outcome: oneshot::Sender<Outcome>,
}

enum Served {
    Arriving(Pieces),
    Working,
    /// It is repeated only to the first asker, so that a replay cannot aim it at another.
    Answered(SocketAddr, Vec<u8>),
}

/// Where the answer to a question goes.
pub struct Asker {
    address: SocketAddr,
    header: Header,
}

#[derive(Default)]
struct Exchanges {
    asked: HashMap<u64, Asked>,
    /// The last from each peer, and when it came.
    tokens: HashMap<SocketAddr, (Token, Instant)>,
    /// Peers that have let a question run out of time since their last reply, and when they last did.
    slow: HashMap<SocketAddr, Instant>,
    served: HashMap<u64, Served>,
    served_in_order: VecDeque<(Instant, u64)>,
}

pub struct Rpc {
    pub network: Box<dyn Network>,
    keys: Mutex<Keys>,
    filter: Mutex<Filter>,
    process: u64,
    began: Instant,
    exchanges: Mutex<Exchanges>,
}

/// Forgets a question whose asker has given up.
struct Open<'a>(&'a Rpc, u64);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        lock(&self.0.exchanges).asked.remove(&self.1);
    }
}

impl Rpc {
    pub fn new(network: impl Network, keys: Arc<FleetKeys>) -> Self {
        let keys = Keys::new(keys);
        let filter = Filter::new(keys.tags());
        network.admit_only(&filter);
        let (network, keys, filter) = (Box::new(network), Mutex::new(keys), Mutex::new(filter));
        Self { network, keys, filter, process: rand::random(), began: Instant::now(), exchanges: Mutex::default() }
    }

    pub fn set_keys(&self, fleet: Arc<FleetKeys>) {
        let mut keys = lock(&self.keys);
        if !keys.are_of(&fleet) {
            *keys = Keys::new(fleet);
            self.change_filter(|it| std::mem::replace(&mut it.tags, keys.tags()) != it.tags);
        }
    }

    /// Their datagrams are received through any flood from elsewhere.
    pub fn set_members(&self, members: impl Iterator<Item = IpAddr>) {
        self.change_filter(|it| it.set_members(members));
    }

    /// So are this asker's, since it is a gateway.
    pub fn trust_source(&self, asker: &Asker) {
        self.change_filter(|it| it.on_gateways_question(asker.address.ip()));
    }

    /// To be called at each beat, since a flood's end brings no datagram.
    pub fn review_filter(&self) {
        self.change_filter(Filter::review);
    }

    fn change_filter(&self, change: impl FnOnce(&mut Filter) -> bool) {
        let filter = &mut *lock(&self.filter);
        if change(filter) {
            self.network.admit_only(filter);
        }
    }

    /// It needs [`Self::receive`] to be running.
    pub async fn ask(&self, to: SocketAddr, question: &[u8], limit: Duration) -> Result<Vec<u8>, Failure> {
        debug_assert!(limit < REMEMBERED_FOR);
        let attempts = async {
            let known = lock(&self.exchanges).tokens.get(&to).copied();
            let mut token = known.filter(|it| it.1.elapsed() < TOKEN_LIFE).map(|it| it.0);
            loop {
                match self.attempt(to, token.unwrap_or_default(), question).await {
                    Outcome::Answer(answer) => return Ok(answer),
                    Outcome::OtherVersion(version) => return Err(Failure::OtherVersion(version)),
                    Outcome::Challenge(new) if token.is_none_or(|it| it.process == new.process) => token = Some(new),
                    Outcome::Challenge(_) => return Err(Failure::OtherProcess),
                }
            }
        };
        timeout(limit, attempts).await.unwrap_or_else(|_| {
            let slow = &mut lock(&self.exchanges).slow;
            if slow.insert(to, Instant::now()).is_none() {
                slow.retain(|_, at| at.elapsed() < REMEMBERED_FOR);
            }
            Err(Failure::Silence)
        })
    }

    async fn attempt(&self, to: SocketAddr, token: Token, question: &[u8]) -> Outcome {
        let (open, (outcome, mut ended)) = (Open(self, rand::random()), oneshot::channel());
        lock(&self.exchanges).asked.insert(open.1, Asked { to, answer: Pieces::default(), outcome });
        let tag = lock(&self.keys).minting();
        let header = Header { tag, version: VERSION, kind: Kind::Question, id: open.1, token, piece: 0, pieces: 0 };
        let pause_min = PER_PIECE * (question.len() / BODY_MAX) as u32;
        let (mut pause, mut sent) = (FIRST_REPEAT, None::<Instant>);
        loop {
            if sent.is_none_or(|at| at.elapsed() >= SLOW_REPEAT || !lock(&self.exchanges).slow.contains_key(&to)) {
                self.send(to, header, question);
                sent = Some(Instant::now());
            }
            if let Ok(outcome) = timeout(pause + pause_min, &mut ended).await {
                return outcome.expect("only its asker drops a question");
            }
            pause = REPEAT_MAX.min(2 * pause);
        }
    }

    fn send(&self, to: SocketAddr, header: Header, message: &[u8]) {
        let (keys, (each, pieces)) = (lock(&self.keys), pieces::split(message));
        for datagram in each.filter_map(|(piece, body)| keys.seal(&Header { piece, pieces, ..header }, body)) {
            self.network.send(to, &datagram);
        }
    }

    /// Under the question's secret, which the asker surely has.
    fn reply(&self, to: SocketAddr, question: Header, kind: Kind, message: &[u8]) {
        let token = Token { process: self.process, issued_ms: self.began.elapsed().as_millis() as u64 };
        self.send(to, Header { version: VERSION, kind, token, ..question }, message);
    }

    pub fn answer(&self, Asker { address, header }: Asker, answer: Vec<u8>) {
        self.reply(address, header, Kind::Answer, &answer);
        if let Some(served) = lock(&self.exchanges).served.get_mut(&header.id) {
            *served = Served::Answered(address, answer);
        }
    }

    /// Takes in answers, and returns the next question. It may be cancelled.
    pub async fn receive(&self) -> (Asker, Vec<u8>) {
        let mut space = [0; DATAGRAM_MAX];
        loop {
            let mut buffer = ReadBuf::new(&mut space);
            let address = poll_fn(|context| self.network.poll_receive(context, &mut buffer)).await;
            self.change_filter(|it| it.on_datagram(address.ip()));
            let Some((header, body)) = lock(&self.keys).open(buffer.filled()) else { continue };
            if header.kind != Kind::Question {
                self.on_reply(header, body);
            } else if let Some(question) = self.on_question(address, header, body) {
                return (Asker { address, header }, question);
            }
        }
    }

    fn on_reply(&self, header: Header, body: &[u8]) -> Option<()> {
        let exchanges = &mut *lock(&self.exchanges);
        let asked = exchanges.asked.get_mut(&header.id)?;
        let outcome = match header.kind {
            Kind::Answer => Outcome::Answer(asked.answer.add(header.piece, header.pieces, body)?),
            Kind::Challenge => Outcome::Challenge(header.token),
            _ => Outcome::OtherVersion(header.version),
        };
        let now = Instant::now();
        exchanges.slow.remove(&asked.to);
        if exchanges.tokens.insert(asked.to, (header.token, now)).is_none() {
            exchanges.tokens.retain(|_, (_, came)| now - *came < TOKEN_LIFE);
        }
        exchanges.asked.remove(&header.id)?.outcome.send(outcome).ok()
    }

    fn on_question(&self, from: SocketAddr, header: Header, body: &[u8]) -> Option<Vec<u8>> {
        let (now, exchanges) = (Instant::now(), &mut *lock(&self.exchanges));
        while let Some((_, id)) = exchanges.served_in_order.pop_front_if(|(came, _)| now - *came > REMEMBERED_FOR) {
            exchanges.served.remove(&id);
        }
        // One reply for each attempt, however many pieces that has.
        let reply = |to, kind, message: &[u8]| {
            if header.piece == 0 {
                self.reply(to, header, kind, message);
            }
            None
        };
        let age = (now - self.began).saturating_sub(Duration::from_millis(header.token.issued_ms));
        let served = match exchanges.served.entry(header.id) {
            Entry::Occupied(served) => served.into_mut(),
            _ if header.version != VERSION => return reply(from, Kind::OtherVersion, &[]),
            _ if header.token.process != self.process || age > TOKEN_LIFE => return reply(from, Kind::Challenge, &[]),
            Entry::Vacant(place) => {
                exchanges.served_in_order.push_back((now, header.id));
                place.insert(Served::Arriving(Pieces::default()))
            }
        };
        match served {
            Served::Arriving(pieces) => {
                pieces.add(header.piece, header.pieces, body).inspect(|_| *served = Served::Working)
            }
            Served::Working => None,
            Served::Answered(to, answer) => reply(*to, Kind::Answer, answer),
        }
    }
}

#[cfg(test)]
mod tests;
