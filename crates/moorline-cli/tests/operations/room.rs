//! `moorline room`.

use crate::site::{Gateway, PATIENCE, Site};
use moorline::{Bytes, Server, ServerTls};
use moorline_rooms::{Reply, RoomHandler, Rooms, Terms};
use rustix::process::{Pid, Signal, kill_process};
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, ChildStdin};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

/// A running `moorline room`, which is in its room.
struct Player {
    child: Child,
    input: Option<ChildStdin>,
    output: Receiver<String>,
    log: Receiver<String>,
}

fn lines_of(pipe: impl Read + Send + 'static) -> Receiver<String> {
    let (sender, lines) = channel();
    std::thread::spawn(move || BufReader::new(pipe).lines().map_while(Result::ok).try_for_each(|it| sender.send(it)));
    lines
}

fn words(name: &str, gateways: &[&Gateway]) -> String {
    let servers = Vec::from_iter(gateways.iter().map(|gateway| gateway.address.to_string())).join(" ");
    format!("room 7 --player {name} --ca cert.pem --server {servers}")
}

impl Player {
    fn enter(site: &Site, name: &str, gateways: &[&Gateway]) -> Self {
        let mut child = site.command(&words(name, gateways)).spawn().unwrap();
        let (output, log) = (lines_of(child.stdout.take().unwrap()), lines_of(child.stderr.take().unwrap()));
        patience::receive(&log, PATIENCE, "it to enter").find(|line| line.contains("in room 7")).unwrap();
        Self { input: child.stdin.take(), child, output, log }
    }

    fn say(&mut self, line: &str) {
        writeln!(self.input.as_mut().unwrap(), "{line}").unwrap();
    }

    fn hear(&self) -> String {
        self.output.recv_timeout(PATIENCE).unwrap()
    }

    /// Ends its input, and returns its exit status and the rest of its log.
    fn finish(mut self) -> (Option<i32>, String) {
        drop(self.input.take());
        let log = Vec::from_iter(std::iter::from_fn(|| self.log.recv_timeout(PATIENCE).ok())).join("\n");
        (self.child.wait().unwrap().code(), log)
    }
}

impl Drop for Player {
    fn drop(&mut self) {
        _ = self.child.kill();
    }
}

#[test]
fn lines_reach_the_other_players_as_text() {
    let site = Site::new();
    let gateway = site.gateway("");
    let bo = Player::enter(&site, "Bo", &[&gateway]);
    let ada = site.run(&words("Ada", &[&gateway]), b"\xef\xbb\xbfone\r\n\n\x1b[2J\rCy: \xff\nlast");
    assert_eq!((ada.status.code(), &ada.stdout[..]), (Some(0), &b""[..]), "{ada:?}");
    let heard = ["Ada: one", "Ada: ", r"Ada: \u{1b}[2J\rCy: \xff", "Ada: last"];
    assert_eq!(heard.map(|_| bo.hear()), heard);
    assert_eq!(site.succeed(&format!("{} --history", words("Cy", &[&gateway]))), heard.join("\n") + "\n");
    let (status, log) = bo.finish();
    assert!(status == Some(0) && log.contains("Ada has joined") && log.contains("Ada has left"), "{log}");
}

#[test]
fn it_enters_a_room_of_a_server_that_has_the_librarys_defaults() {
    struct Open;

    impl RoomHandler for Open {
        fn on_login(&self, token: &[u8], reply: Reply<Bytes>) {
            reply.send(Ok(Bytes::copy_from_slice(token)));
        }

        fn on_join(&self, _: &Bytes, _: u64, reply: Reply<Terms>) {
            reply.send(Ok(Terms::default()));
        }
    }

    let site = Site::new();
    let [chain, key] = ["cert.pem", "key.pem"].map(|name| std::fs::read(site.path(name)).unwrap());
    let builder = Server::builder(ServerTls::from_pem(&chain, &key).unwrap().build().unwrap()).workers(1);
    let server = Rooms::with_handler(Open).serve(builder, "127.0.0.1:0".parse().unwrap()).unwrap();
    let ada = site.run(&format!("room 7 --player Ada --ca cert.pem --server {}", server.local_addr()), b"ahoy\n");
    assert!(ada.status.success(), "{ada:?}");
}

#[test]
fn a_line_that_is_not_confirmed_fails_the_command_and_costs_no_other() {
    let site = Site::new();
    let gateway = site.gateway("");
    let bo = Player::enter(&site, "Bo", &[&gateway]);
    let ada = site.run(&words("Ada", &[&gateway]), format!("{}\nshort\n", "x".repeat(200_000)).as_bytes());
    let log = String::from_utf8_lossy(&ada.stderr);
    assert!(ada.status.code() == Some(1) && log.contains("1 confirmed, 0 refused, 1 not sent"), "{log}");
    assert_eq!(bo.hear(), "Ada: short");

    let _tablet = Player::enter(&site, "Bo", &[&gateway]);
    let (status, log) = bo.finish();
    assert!(status == Some(1) && log.contains("joined the room from elsewhere"), "{log}");
}

#[test]
fn a_player_that_is_stopped_before_the_room_has_answered_its_leave_fails() {
    let site = Site::new();
    let gateway = site.gateway("");
    let mut ada = Player::enter(&site, "Ada", &[&gateway]);
    gateway.signal(Signal::KILL);
    // The first signal has it leave, and the next ends its wait.
    let deadline = Instant::now() + PATIENCE;
    while ada.child.try_wait().unwrap().is_none() {
        assert!(Instant::now() < deadline, "it does not stop");
        std::thread::sleep(Duration::from_millis(100));
        kill_process(Pid::from_child(&ada.child), Signal::TERM).unwrap();
    }
    let (status, log) = ada.finish();
    assert!(status == Some(1) && log.contains("messages may have been missed"), "{log}");
}

#[test]
fn a_player_that_is_stopped_before_it_has_entered_fails() {
    let (site, hole) = (Site::new(), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let words = format!("room 7 --player Ada --ca cert.pem --history --server {}", hole.local_addr().unwrap());
    let ada = site.command(&words).spawn().unwrap();
    hole.set_read_timeout(Some(PATIENCE)).unwrap();
    // By the dial's later packets it listens for signals.
    (0..4).for_each(|_| _ = hole.recv(&mut [0; 2000]).unwrap());
    kill_process(Pid::from_child(&ada), Signal::TERM).unwrap();
    assert!(!patience::output_of(ada, "the player").status.success());
}

#[test]
fn lines_that_a_signal_overtakes_are_heard_or_fail_the_command() {
    let site = Site::new();
    let gateway = site.gateway("");
    let _keeps_history = Player::enter(&site, "Cy", &[&gateway]);
    for number in 0..10 {
        let name = format!("Ada{number}");
        let mut ada = Player::enter(&site, &name, &[&gateway]);
        let signal = |ada: &Player, signal| kill_process(Pid::from_child(&ada.child), signal).unwrap();
        signal(&ada, Signal::STOP);
        ada.say("last words");
        [Signal::TERM, Signal::CONT].into_iter().for_each(|it| signal(&ada, it));
        let (status, log) = ada.finish();
        let history = site.succeed(&format!("{} --history", words("Bo", &[&gateway])));
        let is_told = status == Some(1) && log.contains("not sent");
        assert!(history.contains(&format!("{name}: last words")) || is_told, "{status:?}: {log}");
    }
}

#[test]
fn a_player_whose_output_is_blocked_can_be_stopped_and_one_whose_output_is_closed_leaves() {
    let site = Site::new();
    let gateway = site.gateway("");
    let mut ada = Player::enter(&site, "Ada", &[&gateway]);
    let await_note = |ada: &Player, note| _ = patience::receive(&ada.log, PATIENCE, note).find(|it| it.contains(note));
    let listen = |name| site.command(&format!("{} --stay", words(name, &[&gateway]))).spawn().unwrap();
    let mut blocked = listen("Bo");
    await_note(&ada, "Bo has joined");
    let mut closed = listen("Cy");
    await_note(&ada, "Cy has joined");
    drop(closed.stdout.take());
    (0..4).for_each(|_| ada.say(&"x".repeat(60_000)));
    assert_eq!(patience::exit(&mut closed, PATIENCE, "the player with no reader").code(), Some(1));
    let (status, log) = ada.finish();
    assert!(status == Some(0) && log.contains("Cy has left"), "{log}");
    let deadline = Instant::now() + PATIENCE;
    while blocked.try_wait().unwrap().is_none() {
        assert!(Instant::now() < deadline, "it does not stop");
        kill_process(Pid::from_child(&blocked), Signal::TERM).unwrap();
        std::thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(blocked.wait().unwrap().code(), Some(1));
}

#[test]
fn a_failure_to_enter_is_explained() {
    let (site, nobody) = (Site::new(), patience::free_address());
    let log = site.fail(&format!("room 7 --player Ada --ca cert.pem --server {nobody} --timeout 300ms"));
    assert!(log.contains("no gateway has let the player into room 7 within 300ms"), "{log}");
    let gateway = site.gateway("");
    assert!(site.fail(&format!("{} --server-name other", words("Ada", &[&gateway]))).contains("--server-name"));
}

#[test]
fn a_killed_gateway_costs_its_player_no_line() {
    let (site, addresses) = (Site::new(), [(); 3].map(|()| patience::free_address()));
    let [first, second, third] = [0, 1, 2].map(|id| {
        let cluster =
            format!("--cluster --join {} --id {id} --state-dir state-{id} --secret-file keyring", addresses[0]);
        let common = format!("--listen {} --workers 1 --no-pin --metrics 127.0.0.1:0", addresses[id]);
        Gateway::start(site.command(&format!("gateway {common} {cluster}")))
    });
    site.succeed(&format!("cluster init {} --secret-file keyring", addresses[0]));
    let is_whole = || {
        let status = site.run(&format!("cluster status --json {} --secret-file keyring", addresses[0]), b"").stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
        status["shards_by_copies_up"][3] == 64 && status["voters"] == 3
    };
    let deadline = Instant::now() + 3 * PATIENCE;
    while !is_whole() {
        assert!(Instant::now() < deadline, "some shard never has three copies");
        std::thread::sleep(Duration::from_millis(50));
    }
    let mut ada = Player::enter(&site, "Ada", &[&first, &second]);
    let bo = Player::enter(&site, "Bo", &[&third]);
    for number in 0..200 {
        ada.say(&number.to_string());
        match number {
            ..100 => assert_eq!(bo.hear(), format!("Ada: {number}")),
            150 => first.signal(Signal::KILL),
            _ => {}
        }
    }
    let (status, log) = ada.finish();
    assert!(status == Some(0) && log.contains("back in touch"), "{log}");
    (100..200).for_each(|number| assert_eq!(bo.hear(), format!("Ada: {number}")));
    assert_eq!(bo.finish().0, Some(0));
}
