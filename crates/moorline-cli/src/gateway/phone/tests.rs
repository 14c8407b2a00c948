//! What only an overloaded worker does to a phone's handler, played without the overload.

use super::{Phone, Roles, Ticker};
use crate::gateway::ticker::Cadence;
use crate::harbor::CODE_TOO_SLOW;
use moorline::{Client, ClientTls, Handler, SendError, Server, ServerTls, StreamId, Turn};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::AsyncReadExt;
use tokio::sync::mpsc;

const HEADER: &[u8] = b"R\0\0\0\0\0\0\0\x07";
const WORD: &[u8] = b"\0\x02hi";
const WORDS: usize = 50;

/// It offers words only once their stream has overflowed, and then one at a time.
struct Overloaded(Phone);

impl Handler for Overloaded {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        if !data.starts_with(WORD) {
            self.0.on_data(turn, stream, data, fin)
        } else if turn.send(stream, &[]) == Err(SendError::Overflow) {
            turn.offer_again(stream);
            self.0.on_data(turn, stream, WORD, false)
        } else {
            0
        }
    }

    fn on_send_ended(&mut self, turn: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        self.0.on_send_ended(turn, stream, outcome);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        self.0.on_timer(turn);
    }
}

fn pair<H: Handler>(accept: impl Fn(&mut Turn<'_>) -> H + Send + Sync + 'static) -> (Server, Client) {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let (cert, key, any) = (identity.cert.pem(), identity.signing_key.serialize_pem(), "127.0.0.1:0".parse().unwrap());
    let tls = ServerTls::from_pem(cert.as_bytes(), key.as_bytes()).unwrap().alpn(["harbor/1"]).build().unwrap();
    let server = Server::builder(tls).workers(1).serve(any, accept).unwrap();
    let tls = ClientTls::trusting_pem(cert.as_bytes()).unwrap().alpn(["harbor/1"]).build().unwrap();
    (server, Client::builder(tls).bind(any).unwrap())
}

#[tokio::test]
async fn a_slow_members_messages_are_all_relayed_although_they_are_offered_in_pieces() {
    let ticker = Arc::new(Ticker::spawn(false).unwrap());
    let (server, client) = pair(move |turn| Overloaded(Phone::new(turn.handle(), ticker.clone())));
    let join = async || {
        let connection = client.connect(server.local_addr(), "localhost").await.unwrap();
        let (mut send, mut recv) = connection.open_bi().await.unwrap();
        send.send_all(HEADER).await.unwrap();
        assert_eq!(recv.read_u16().await.unwrap(), 0);
        (connection, send, recv)
    };
    let (mut slow, mut witness) = (join().await, join().await);
    slow.1.post(WORD.repeat(WORDS).into()).unwrap();
    let flood = async {
        loop {
            witness.1.send_all(&[&1000u16.to_be_bytes()[..], &[0; 1000]].concat()).await.unwrap();
        }
    };
    // The words are acknowledged by the time that a later stream's bytes have come back.
    let (mut ping, mut pong) = slow.0.open_bi().await.unwrap();
    ping.send_all(b"E!").await.unwrap();
    pong.read_u8().await.unwrap();
    tokio::select! {
        outcome = slow.1.delivered() => assert_eq!(outcome, Err(SendError::Stopped(CODE_TOO_SLOW))),
        () = flood => {}
    }
    witness.1.finish().unwrap();
    let heard = tokio::time::timeout(Duration::from_secs(60), witness.2.recv_to_end(usize::MAX)).await;
    assert_eq!(heard.unwrap().unwrap().len(), WORDS * WORD.len());
}

/// It is saved after each call.
struct Leaving(Phone, mpsc::UnboundedSender<Vec<u8>>);

impl Handler for Leaving {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let (taken, mut saved) = (self.0.on_data(turn, stream, data, fin), Vec::new());
        assert!(self.0.save(&mut saved));
        self.1.send(saved).ok();
        taken
    }
}

#[tokio::test]
async fn a_tick_moves_with_its_age_and_no_reading_of_a_clock() {
    let (ticker, (sender, mut saves)) = (Arc::new(Ticker::spawn(true).unwrap()), mpsc::unbounded_channel());
    let (server, client) = pair(move |turn| Leaving(Phone::new(turn.handle(), ticker.clone()), sender.clone()));
    let began = Instant::now();
    let connection = client.connect(server.local_addr(), "localhost").await.unwrap();
    let (mut send, _records) = connection.open_bi().await.unwrap();
    send.send_all(b"T\0\0\x03\xe8\0\x10").await.unwrap();
    let saved = tokio::time::timeout(Duration::from_secs(60), saves.recv()).await.unwrap().unwrap();
    let age_ms = u64::from_be_bytes(saved[8..16].try_into().unwrap()).wrapping_neg();
    assert!(u128::from(age_ms) <= began.elapsed().as_millis() + 1, "{age_ms}");
}

#[tokio::test]
async fn a_saved_tick_that_no_header_could_ask_for_is_not_restored() {
    let (ticker, (verdicts, mut verdict)) = (Arc::new(Ticker::spawn(false).unwrap()), mpsc::unbounded_channel());
    let (server, client) = pair(move |turn| {
        for (period_ms, size) in [(1000, 16), (0, 16), (1000, 15)] {
            let (mut roles, mut saved) = (Roles::default(), Vec::new());
            roles.add_tick(StreamId(0), Cadence { start_ms: 0, period_ms, size });
            roles.save(&mut saved, 0);
            verdicts.send(Roles::default().restore(turn, &saved, 0).is_ok()).unwrap();
        }
        Phone::new(turn.handle(), ticker.clone())
    });
    let _connection = client.connect(server.local_addr(), "localhost").await.unwrap();
    for is_restored in [true, false, false] {
        assert_eq!(verdict.recv().await, Some(is_restored));
    }
}
