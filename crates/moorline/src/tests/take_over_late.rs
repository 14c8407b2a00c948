//! What an old server publishes or changes after its hand-over reaches whichever server has the address by then.

use super::loopback::{patiently, poll_once};
use super::support::*;
use crate::*;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

pub(super) const ROOM: u64 = 7;
/// A phone's first byte, if its handler is not to pass. It is then a relay that keeps its bytes until its last call.
const STAYS: u8 = 0;
const PASSES: u8 = 1;

/// Each phone's first stream is a member of one room, whose place any thread can reach.
#[derive(Clone, Default)]
pub(super) struct Chat {
    members: Arc<Mutex<Vec<Member>>>,
    /// The bytes of last calls, here and in predecessors.
    relayed: Arc<AtomicUsize>,
    /// Last calls wait while a test holds it.
    gate: Arc<Mutex<()>>,
}

struct Talker {
    chat: Chat,
    passes: bool,
}

impl Handler for Talker {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if data == [PASSES] {
            self.passes = true;
            connection.post(stream, b"!").unwrap();
            self.chat.members.lock().unwrap().push(connection.join(stream, &connection.group(ROOM)).unwrap());
        }
        self.passes.into()
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        self.passes
    }

    fn on_closed(&mut self, connection: &mut Turn<'_>, _: &ConnectionError) {
        if let [STAYS, words @ ..] = &connection.unread(StreamId(0)).0.to_vec()[..] {
            drop(self.chat.gate.lock());
            _ = connection.group(ROOM).publish(words);
            self.chat.relayed.fetch_add(words.len(), SeqCst);
        }
    }
}

impl Service for Chat {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Talker { chat: self.clone(), passes: false })
    }

    fn restore(&self, connection: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Restored(connection.rejoin(StreamId(0), ROOM))))
    }

    fn amendment(&self) -> Vec<u8> {
        vec![0; self.relayed.load(SeqCst)]
    }

    fn amend(&self, amendment: &[u8]) {
        self.relayed.fetch_add(amendment.len(), SeqCst);
    }
}

struct Restored(#[expect(dead_code, reason = "it is kept for its place")] Member);

impl Handler for Restored {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        true
    }
}

pub(super) struct Process {
    chat: Chat,
    pub(super) server: Server,
    handed_over: mpsc::Receiver<HandedOver>,
}

impl Process {
    pub(super) fn start(address: SocketAddr) -> Self {
        let (chat, (report, handed_over)) = (Chat::default(), mpsc::channel());
        let builder = server().take_over(true).hand_over(move |outcome| _ = report.send(outcome));
        Self { server: builder.serve(address, chat.clone()).unwrap(), chat, handed_over }
    }

    pub(super) fn replace(&self) -> Self {
        Self::start(self.server.local_addr())
    }

    pub(super) fn await_hand_over(&self) -> HandedOver {
        self.handed_over.recv_timeout(Duration::from_secs(60)).unwrap()
    }

    pub(super) async fn join(&self, client: &Client) -> (Connection, SendStream, RecvStream) {
        join_at(self.server.local_addr(), client).await
    }

    /// A phone whose words are confirmed, and wait for its handler's last call.
    pub(super) async fn say_last(&self, client: &Client, words: &[u8]) -> (Connection, RecvStream) {
        let phone = client.connect(self.server.local_addr(), "localhost").await.unwrap();
        let (mut send, recv) = phone.open_bi().await.unwrap();
        send.send_last(&[&[STAYS], words].concat()[..]).await.unwrap();
        patiently(send.delivered()).await.unwrap();
        (phone, recv)
    }
}

async fn join_at(address: SocketAddr, client: &Client) -> (Connection, SendStream, RecvStream) {
    let phone = client.connect(address, "localhost").await.unwrap();
    let (mut send, mut recv) = phone.open_bi().await.unwrap();
    send.send_all(&[PASSES]).await.unwrap();
    patiently(recv.read_u8()).await.unwrap();
    (phone, send, recv)
}

pub(super) async fn hear(recv: &mut RecvStream, len: usize) -> Vec<u8> {
    let mut heard = Vec::new();
    while heard.len() < len {
        heard.extend(patiently(recv.recv()).await.unwrap().unwrap());
    }
    heard
}

#[tokio::test]
async fn a_member_that_has_passed_does_not_hear_what_it_publishes_late() {
    let (old, client) = (Process::start(ANY_PORT), client().bind(ANY_PORT).unwrap());
    let (mut speaker, mut other) = (old.join(&client).await, old.join(&client).await);
    let new = old.replace();
    old.await_hand_over();
    old.chat.members.lock().unwrap()[0].publish(b"mine").unwrap();
    assert_eq!(hear(&mut other.2, 4).await, b"mine");
    new.server.endpoint().group(ROOM).publish(b"next").unwrap();
    assert_eq!(hear(&mut speaker.2, 4).await, b"next");
}

#[tokio::test]
async fn a_last_call_reaches_a_later_successor_and_holds_up_none_between() {
    let (first, client) = (Process::start(ANY_PORT), client().bind(ANY_PORT).unwrap());
    let (mut member, _relay) = (first.join(&client).await, first.say_last(&client, b"last").await);
    let gate = first.chat.gate.lock().unwrap();
    let second = first.replace();
    let third = second.replace();
    second.await_hand_over();
    drop(second);
    assert!(first.handed_over.try_recv().is_err());
    drop(gate);
    first.await_hand_over();
    assert_eq!(third.chat.relayed.load(SeqCst), 4, "the amendment had not arrived");
    drop(first.server);
    assert_eq!(hear(&mut member.2, 4).await, b"last");
}

#[tokio::test]
async fn a_hand_over_says_so_if_the_successor_has_ended_before_it_had_everything() {
    let (old, client) = (Process::start(ANY_PORT), client().bind(ANY_PORT).unwrap());
    let _phones = (old.join(&client).await, old.say_last(&client, b"last").await);
    let gate = old.chat.gate.lock().unwrap();
    drop(old.replace());
    drop(gate);
    assert!(!old.await_hand_over().is_complete);
    let group = old.server.endpoint().group(ROOM);
    assert_eq!(group.publish(b"more"), Err(Full));
    assert_eq!(patiently(group.publish_or_wait(b"more")).await, Err(SendError::GroupLost));
}

#[tokio::test]
async fn a_hand_over_says_so_if_the_successor_has_no_amend() {
    let (old, client) = (Process::start(ANY_PORT), client().bind(ANY_PORT).unwrap());
    let _phones = (old.join(&client).await, old.say_last(&client, b"last").await);
    let _new = server().take_over(true).serve(old.server.local_addr(), echo).unwrap();
    assert!(!old.await_hand_over().is_complete);
}

/// Passes a count that last calls go on to change, and has no `amendment`.
struct Unamended(Chat);

impl Service for Unamended {
    fn accept(&self, connection: &mut Turn<'_>) -> Box<dyn Handler> {
        self.0.accept(connection)
    }

    fn restore(&self, connection: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        self.0.restore(connection, saved)
    }

    fn pause(&self) -> Vec<u8> {
        self.0.relayed.load(SeqCst).to_be_bytes().into()
    }
}

#[tokio::test]
async fn a_hand_over_says_so_if_last_calls_followed_a_pause_that_nothing_amends() {
    // Another test's failed dial would make a hand-over incomplete too.
    const IS_ALONE: &str = "MOORLINE_TEST_IS_ALONE";
    if std::env::var_os(IS_ALONE).is_none() {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        let outcome =
            command.args([std::thread::current().name().unwrap(), "--exact"]).env(IS_ALONE, "").output().unwrap();
        let said = String::from_utf8_lossy(&outcome.stdout);
        return assert!(said.contains("1 passed"), "{said}");
    }
    for has_last_calls in [true, false] {
        let (chat, (report, handed_over)) = (Chat::default(), mpsc::channel());
        let builder = server().hand_over(move |outcome| _ = report.send(outcome));
        let old = Process { server: builder.serve(ANY_PORT, Unamended(chat.clone())).unwrap(), chat, handed_over };
        let client = client().bind(ANY_PORT).unwrap();
        let _member = old.join(&client).await;
        let _speaker = if has_last_calls { Some(old.say_last(&client, b"last").await) } else { None };
        let _new = old.replace();
        assert_eq!(old.await_hand_over().is_complete, !has_last_calls);
    }
}

#[tokio::test]
async fn late_publishers_wait_for_room_in_the_successors_group_and_lose_nothing() {
    // So the member is not reset for being behind, and the log is full at twice as much.
    const BOUND: usize = 12 << 20;
    let start = |address| {
        let config = configured(|config| config.transport.backlog_max = BOUND as u32);
        server().config(config).take_over(true).hand_over(|_| {}).serve(address, Chat::default()).unwrap()
    };
    let (old, client) = (start(ANY_PORT), client().bind(ANY_PORT).unwrap());
    let old = Process { chat: Chat::default(), server: old, handed_over: mpsc::channel().1 };
    let mut member = old.join(&client).await;
    // Its worker sends nothing, so no reader is blamed.
    let (new, (release, released)) = (start(old.server.local_addr()), mpsc::channel::<()>());
    new.pool.signals()[0].give(Box::new(move |_, _| _ = released.recv()));

    let (group, message) = (old.server.endpoint().group(ROOM), |number: usize| vec![number as u8; 1 << 16]);
    let mut published = 0;
    while tokio::time::timeout(Duration::from_secs(1), group.publish_or_wait(&message(published))).await.is_ok() {
        published += 1;
        assert!(published << 16 < 3 * BOUND, "nothing slowed the publisher");
    }
    let last = message(published);
    let mut waiting = std::pin::pin!(group.publish_or_wait(&last));
    assert!(poll_once(&mut waiting).is_pending() && group.publish(b"more") == Err(Full));
    drop(release);
    let (waited, heard) = tokio::join!(patiently(waiting), hear(&mut member.2, (published + 1) << 16));
    assert!(waited.is_ok() && heard == Vec::from_iter((0..=published).flat_map(message)));
}

#[derive(Default)]
struct Total(AtomicUsize);

impl SharedState for Total {
    fn save(&self) -> Vec<u8> {
        vec![self.0.load(SeqCst) as u8]
    }

    fn amend(&self, before: &[u8], after: &[u8]) {
        self.0.fetch_add((after[0] - before[0]).into(), SeqCst);
    }
}

#[tokio::test]
async fn what_a_task_that_stayed_adds_to_the_shared_state_is_added_to_the_successors() {
    let listen = |address, total: &Arc<Total>| {
        let options = ListenerOptions::default().carry_over(total.clone());
        server().take_over(true).hand_over(|_| {}).listen_with(address, options).unwrap()
    };
    let (before, after) = (Arc::new(Total(1.into())), Arc::<Total>::default());
    let (old, client) = (listen(ANY_PORT, &before), client().bind(ANY_PORT).unwrap());
    let phone = client.connect(old.local_addr(), "localhost").await.unwrap();
    let connection = old.accept().await.unwrap();
    phone.open_uni().await.unwrap().send_last(&[10][..]).await.unwrap();
    patiently(phone.close(0, "")).await.unwrap();

    let new = listen(old.local_addr(), &after);
    let mut report = connection.accept_uni().await.unwrap();
    before.0.fetch_add(report.read_u8().await.unwrap().into(), SeqCst);
    drop(report);
    // An amendment that did not wait for this would be overwritten.
    tokio::time::sleep(Duration::from_millis(200)).await;
    after.0.store(usize::from(new.saved().unwrap()[0]) + 100, SeqCst);
    assert!(new.try_accept().unwrap().is_none());
    patiently(old.accept()).await.unwrap_err();
    assert_eq!(after.0.load(SeqCst), 111);
}

/// known-4. The old server is this test again, in a process of its own.
#[test]
fn a_successor_hears_if_a_replaced_process_is_killed_before_its_hand_over_is_complete() {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};
    const IS_BUSY: &str = "MOORLINE_TEST_OLD_SERVER_IS_BUSY";
    if let Ok(is_busy) = std::env::var(IS_BUSY) {
        let await_parent = || _ = std::io::stdin().read_line(&mut String::new());
        let builder = server().hand_over(|_| eprintln!("says done")).on_replaced(move |_| {
            if is_busy == "true" {
                eprintln!("says busy");
                await_parent();
            }
        });
        let server = builder.serve(ANY_PORT, echo).unwrap();
        eprintln!("says {}", server.local_addr());
        return await_parent();
    }
    for (is_busy, deploys) in [(true, 1), (true, 2), (false, 1)] {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([std::thread::current().name().unwrap(), "--exact", "--nocapture"]);
        command.env(IS_BUSY, is_busy.to_string()).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut old = command.spawn().unwrap();
        let lines = BufReader::new(old.stderr.take().unwrap()).lines();
        let mut said = lines.filter_map(|line| Some(line.unwrap().strip_prefix("says ")?.to_owned()));
        let (address, (tell, told)) = (said.next().unwrap().parse().unwrap(), mpsc::channel());
        let start = |number| {
            let (tell, builder) = (tell.clone(), server().take_over(true).hand_over(|_| {}));
            builder.on_predecessor_lost(move || _ = tell.send(number)).serve(address, Chat::default()).unwrap()
        };
        let servers = Vec::from_iter((1..=deploys).map(start));
        let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), client().bind(ANY_PORT).unwrap());
        let (_phone, _send, mut member) = runtime.block_on(join_at(address, &client));
        assert_eq!(said.next().unwrap(), if is_busy { "busy" } else { "done" });
        old.kill().and_then(|()| old.wait()).unwrap();
        let patience = Duration::from_millis(if is_busy { 60_000 } else { 500 });
        assert_eq!(told.recv_timeout(patience).ok(), is_busy.then_some(deploys));
        // A member may have missed what that process had yet to publish.
        servers[deploys - 1].endpoint().group(ROOM).publish(b"+").unwrap();
        let heard = runtime.block_on(patiently(member.recv()));
        assert_eq!(heard, if is_busy { Err(ReadError::Reset(3)) } else { Ok(Some("+".into())) });
    }
}
