//! Players in one room on a cluster of three, whose first gateway is killed while they talk.

use crate::puppet::{Process, Puppet, RoomEvent, until};
use anyhow::{Context, Result, ensure};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

const GATEWAYS: [&str; 3] = ["127.0.0.1:4501", "127.0.0.1:4502", "127.0.0.1:4503"];
/// Each player's messages before the kill, around it, and after it.
const BATCH: usize = 40;

/// A gateway's metrics have its address in TCP.
fn is_ready(gateway: &str) -> bool {
    let (Ok(mut socket), mut answer) = (TcpStream::connect(gateway), [0; 12]) else { return false };
    let asked = socket.write_all(b"GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n");
    let is_bounded = socket.set_read_timeout(Some(std::time::Duration::from_secs(5)));
    asked.and(is_bounded).and_then(|()| socket.read_exact(&mut answer)).is_ok() && answer.ends_with(b"200")
}

fn start_cluster(moorline: &str) -> Result<Vec<Process>> {
    let command = |words: String| {
        let mut command = Command::new(moorline);
        command.args(words.split(' ')).stdout(Stdio::null());
        command
    };
    ensure!(command("keys create keyring".into()).status()?.success(), "no keyring");
    let flags = format!("--workers 1 --no-pin --secret-file keyring --cluster --join {}", GATEWAYS.join(" --join "));
    let start =
        |at| command(format!("--log error gateway --listen {at} --metrics {at} --state-dir {at} {flags}")).spawn();
    let gateways = GATEWAYS.into_iter().map(|at| Ok(Process(start(at)?))).collect::<Result<_>>()?;
    let mut init = command(format!("cluster init {} --secret-file keyring", GATEWAYS[0]));
    until("the founding", || Ok((is_ready(GATEWAYS[0]) || init.output()?.status.success()).then_some(())))?;
    until("the gateways", || Ok(GATEWAYS.into_iter().all(is_ready).then_some(())))?;
    Ok(gateways)
}

struct Player {
    name: String,
    puppet: Puppet,
    said: Vec<String>,
    asked: Vec<String>,
}

impl Player {
    fn join(command: &str, name: String, gateways: &[&str], from: &str) -> Result<Self> {
        let mut puppet = Puppet::start(command)?;
        puppet.tell(&format!("session {} {name}", gateways.join(",")))?;
        puppet.tell(&format!("join 7 {from}"))?;
        Ok(Self { name, puppet, said: Vec::new(), asked: Vec::new() })
    }

    fn events(&self, kind: &str) -> impl Iterator<Item = &RoomEvent> {
        self.puppet.events.iter().filter(move |event| event.kind == kind)
    }

    fn news(&self, start: &str) -> Vec<&str> {
        self.puppet.news.iter().filter_map(|line| line.strip_prefix(start)).collect()
    }

    /// Most are small, and one in each batch takes many packets.
    fn talk(&mut self) -> Result<()> {
        let number = self.said.len();
        let padding = "x".repeat(if number % BATCH == 7 { 9000 } else { number % 30 });
        let message = format!("{}/{number}/{padding}", self.name);
        ensure!(self.puppet.publish(0, &message)? == Some(number), "{}'s message was not taken", self.name);
        if number.is_multiple_of(10) {
            self.puppet.tell(&format!("request {message}"))?;
            self.asked.push(message.clone());
        }
        self.said.push(message);
        Ok(())
    }

    /// The room's order as this player has it, in which a confirmation stands for its own message.
    fn order(&self) -> Vec<(&str, &str, &str)> {
        let entries = self.puppet.events.iter().filter_map(|event| match (event.kind, event.fate) {
            ("message", _) => Some((&event.position[..], &event.player[..], &event.message[..])),
            (_, "confirmed") => Some((&event.position[..], &self.name[..], &event.message[..])),
            _ => None,
        });
        entries.collect()
    }
}

fn until_each(players: &mut [Player], what: &str, is_so: impl Fn(&Player) -> bool) -> Result<()> {
    until(what, || {
        players.iter_mut().try_for_each(|player| player.puppet.poll())?;
        for player in players.iter() {
            // A close that finds no connection ends its rooms as CLOSED, since a leave alone is not worth a dial.
            let is_bad = |it: &&RoomEvent| it.kind == "gap" || ![0, -10].contains(&it.status) || it.fate == "unknown";
            let bad = player.puppet.events.iter().find(is_bad);
            ensure!(bad.is_none(), "{} was told {bad:?}", player.name);
        }
        Ok(players.iter().all(&is_so).then_some(()))
    })
}

fn tell_each(players: &mut [Player], order: &str) -> Result<()> {
    players.iter_mut().try_for_each(|player| player.puppet.tell(order).map(drop))
}

fn talk(players: &mut [Player]) -> Result<()> {
    (0..BATCH).try_for_each(|_| players.iter_mut().try_for_each(Player::talk))
}

fn judge(players: &[Player]) -> Result<()> {
    let order = players[0].order();
    ensure!(order.len() == players.len() * 3 * BATCH, "{} messages were heard", order.len());
    for player @ Player { name, said, asked, .. } in players {
        ensure!(player.order() == order, "{name} has heard another order");
        let heard = order.iter().filter(|(_, from, _)| from == name).map(|(.., message)| message);
        ensure!(heard.eq(said), "{name}'s messages were not heard once each and in order");
        let confirmed = player.events("fate").filter(|it| it.fate == "confirmed").map(|it| it.ticket);
        ensure!(confirmed.eq(0..said.len()), "{name}'s messages were not confirmed once each");
        let mut answers = player.news("answer ");
        answers.sort_by_key(|answer| asked.iter().position(|request| request == answer));
        ensure!(answers == *asked, "{name}'s requests were not answered once each");
        ensure!(player.puppet.news.last().is_some_and(|last| last == "session_ended 0"), "{name}'s close has failed");
        ensure!(player.events("ended").count() == 1, "{name}'s room has not ended once");
    }
    Ok(())
}

pub fn play(moorline: &str, commands: &[String]) -> Result<()> {
    let mut gateways = start_cluster(moorline)?;
    // Those on the first gateway learn of the others only after its death, so a slow dial cannot spare them that.
    let cut_off =
        commands.iter().enumerate().map(|(at, it)| Player::join(it, format!("cut-{at}"), &GATEWAYS[..1], "now"));
    let spared =
        commands.iter().enumerate().map(|(at, it)| Player::join(it, format!("spared-{at}"), &GATEWAYS[1..], "now"));
    let mut players = cut_off.chain(spared).collect::<Result<Vec<_>>>()?;
    let count = players.len();
    until_each(&mut players, "all to be present", |it| {
        it.events("present").chain(it.events("joined")).count() >= count
    })?;

    talk(&mut players)?;
    tell_each(&mut players, "rebind")?;
    until_each(&mut players, "the first messages", |it| it.events("message").count() >= (count - 1) * BATCH / 2)?;
    for round in 0..BATCH {
        players.iter_mut().try_for_each(Player::talk)?;
        if round == BATCH / 2 {
            drop(gateways.remove(0));
        }
    }
    let cut_off = &mut players[..commands.len()];
    until_each(cut_off, "the loss", |it| it.events("away").count() > it.events("back").count())?;
    talk(&mut players)?;
    for player in &mut players[..commands.len()] {
        // With no gateway to take it, a brief message expires.
        player.puppet.publish(1, "brief")?;
        std::thread::sleep(std::time::Duration::from_millis(2));
        player.puppet.tell(&format!("addresses {}", GATEWAYS.join(",")))?;
    }
    tell_each(&mut players, "suspend")?;
    until_each(&mut players, "every message", |it| it.order().len() >= count * 3 * BATCH)?;
    let has_expired = |it: &Player| it.events("fate").any(|it| it.fate == "expired" && it.message == "brief");
    until_each(&mut players[..commands.len()], "an expiry and a second login", |it| {
        has_expired(it) && it.news("logged_in").len() >= 2
    })?;

    // Raw streams and datagrams do not resume, so they are sent until they are answered.
    until("raw echoes", || {
        let mut waiting = Vec::from_iter(
            players.iter_mut().filter(|it| it.news("stream s").is_empty() || it.news("datagram d").is_empty()),
        );
        waiting.iter_mut().try_for_each(|it| it.puppet.tell("raw").and_then(|_| it.puppet.poll()))?;
        Ok(waiting.is_empty().then_some(()))
    })?;

    let order = players[0].order();
    let (from, wanted) = (order[order.len() - 20].0, format!("{:?}", &order[order.len() - 19..]));
    let late = commands.iter().enumerate().map(|(at, it)| Player::join(it, format!("late-{at}"), &GATEWAYS[1..], from));
    let mut late = late.collect::<Result<Vec<_>>>()?;
    tell_each(&mut players, "close")?;
    until_each(&mut players, "the closes", |it| !it.news("session_ended").is_empty())?;
    until_each(&mut late, "the history and the leaves", |it| it.events("left").count() >= count)?;
    ensure!(late.iter().all(|it| format!("{:?}", it.order()) == wanted), "a late joiner has heard another history");

    judge(&players)?;
    println!("{count} players have heard {} messages in one order, through a gateway's death", count * 3 * BATCH);
    players.into_iter().chain(late).try_for_each(|it| it.puppet.finish().context(it.name))
}
