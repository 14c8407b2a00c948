use super::*;
use crate::tests::net::{Datagram, Net};
use moorline_core::keys::{Identity, Keyring};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::time::sleep;

const ASKER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1)), 1);
const SERVER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 2)), 1);
const LIMIT: Duration = Duration::from_secs(2);

struct Pair {
    net: Net,
    asker: Arc<Rpc>,
    served: Arc<AtomicUsize>,
}

/// The server echoes.
fn pair() -> Pair {
    let (net, served) = (Net::new(0), Arc::new(AtomicUsize::new(0)));
    let keys = Arc::new(FleetKeys::new(&Keyring::random(), &Identity::Numbered(0)));
    let [asker, server] = [ASKER, SERVER].map(|it| Arc::new(Rpc::new(net.bind(it), keys.clone())));
    for (rpc, served) in [asker.clone(), server].map(|it| (it, served.clone())) {
        tokio::spawn(async move {
            loop {
                let (asker, question) = rpc.receive().await;
                served.fetch_add(1, Relaxed);
                rpc.answer(asker, question);
            }
        });
    }
    let wires = net.clone();
    tokio::spawn(async move {
        loop {
            sleep(Duration::from_millis(1)).await;
            wires.advance(1);
        }
    });
    Pair { net, asker, served }
}

async fn record_one(Pair { net, asker, .. }: &Pair) -> Vec<Datagram> {
    net.wires().recording = Some(Vec::new());
    asker.ask(SERVER, b"once", LIMIT).await.unwrap();
    net.wires().recording.take().unwrap()
}

#[tokio::test(start_paused = true)]
async fn messages_of_any_length_pass_a_lossy_path_and_are_served_once() {
    let Pair { net, asker, served } = pair();
    net.set_conditions(0.2, 3);
    let lengths = [0, 1, 1144, 1145, 1146, 2290, 100_000];
    for len in lengths {
        let question = Vec::from_iter((0..len).map(|it| (it % 251) as u8));
        assert_eq!(asker.ask(SERVER, &question, 2 * LIMIT).await.unwrap(), question);
    }
    assert_eq!(served.load(Relaxed), lengths.len());
}

#[tokio::test(start_paused = true)]
async fn a_recorded_question_is_never_served_again() {
    let pair = pair();
    let recorded = record_one(&pair).await;
    for _ in 0..100 {
        recorded.iter().for_each(|it| pair.net.send(it.clone()));
        // Nor by its own sender, which has the same keys.
        recorded.iter().for_each(|it| pair.net.send(Datagram { from: it.to, to: it.from, ..it.clone() }));
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(pair.served.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn a_recorded_answer_does_not_answer_a_new_question() {
    let pair = pair();
    let recorded = record_one(&pair).await;
    pair.net.wires().cuts.insert((ASKER, SERVER));
    let replay = async {
        sleep(Duration::from_millis(10)).await;
        recorded.iter().for_each(|it| pair.net.send(it.clone()));
    };
    assert_eq!(tokio::join!(pair.asker.ask(SERVER, b"once", LIMIT), replay).0, Err(Failure::Silence));
}

#[tokio::test(start_paused = true)]
async fn a_datagram_with_any_damage_gets_no_reply() {
    let pair = pair();
    let question = record_one(&pair).await.into_iter().rfind(|it| it.to == SERVER).unwrap();
    pair.net.wires().recording = Some(Vec::new());
    for index in 0..question.bytes.len() {
        let (mut flipped, mut cut) = (question.clone(), question.clone());
        flipped.bytes[index] ^= 1;
        cut.bytes.truncate(index);
        [flipped, cut].into_iter().for_each(|it| pair.net.send(it));
    }
    sleep(Duration::from_millis(10)).await;
    assert!(pair.net.wires().recording.iter().flatten().all(|it| it.to == SERVER));
}

#[tokio::test(start_paused = true)]
async fn another_version_is_told_so_and_is_not_served() {
    let pair = pair();
    let question = record_one(&pair).await.into_iter().rfind(|it| it.to == SERVER).unwrap();
    let (header, body) = lock(&pair.asker.keys).open(&question.bytes).unwrap();
    let (outcome, ended) = oneshot::channel();
    lock(&pair.asker.exchanges).asked.insert(7, Asked { to: SERVER, answer: Pieces::default(), outcome });
    pair.asker.send(SERVER, Header { version: VERSION + 1, id: 7, ..header }, body);
    assert!(matches!(ended.await, Ok(Outcome::OtherVersion(VERSION))));
    assert_eq!(pair.served.load(Relaxed), 1);
}
