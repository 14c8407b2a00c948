//! The shared cases' exchanges, with this process as the gateway, over QUIC.
//!
//! A puppet has a real clock, so the exchanges that wait are left out. It also acts at once and not only at its steps, so
//! its bytes are compared in order, and not by their time.

use crate::puppet::{Puppet, RoomEvent, until};
use anyhow::{Context, Result, bail, ensure};
use futures_util::FutureExt;
use moorline::{Connection, Listener, RecvStream, SendStream, Server, ServerTls};
use serde_json::{Value, json};
use std::task::Poll;

fn bytes(hex: &Value) -> Result<Vec<u8>> {
    Ok(hex::decode(hex.as_str().context("not text")?.replace(' ', ""))?)
}

struct Stream {
    send: SendStream,
    recv: RecvStream,
    unread: Vec<u8>,
}

impl Stream {
    fn accept(connection: &Connection) -> Result<Self> {
        let (send, recv) = until("a stream", || Ok(connection.try_accept_bi()?))?;
        Ok(Self { send, recv, unread: Vec::new() })
    }

    /// Whether the phone has ended it.
    fn read(&mut self) -> bool {
        loop {
            match self.recv.try_recv() {
                Poll::Ready(Ok(Some(bytes))) => self.unread.extend(bytes),
                other => return other.is_ready(),
            }
        }
    }

    fn expect(&mut self, wanted: &[u8]) -> Result<()> {
        until("bytes", || Ok((self.read() || self.unread.len() >= wanted.len()).then_some(())))?;
        let sent = std::mem::take(&mut self.unread);
        ensure!(sent == wanted, "it sent {}", hex::encode(sent));
        Ok(())
    }

    /// An early FIN means what a reset does, and cannot overtake the bytes before it.
    fn lose(mut self) -> Result<()> {
        self.send.finish()?;
        until("the stream's end", || Ok(self.read().then_some(())))?;
        self.expect(&[])
    }
}

fn describe(events: &[RoomEvent]) -> Result<Vec<String>> {
    let (mut events, mut described) = (events.iter(), Vec::new());
    while let Some(RoomEvent { kind, status, fate, gap, count, ticket, player, message, .. }) = events.next() {
        let present = events.by_ref().take(*count).filter(|it| it.kind == "present");
        let players = Vec::from_iter(present.map(|it| &it.player[..]));
        ensure!(players.len() == *count, "{kind} lacks some of its players");
        described.push(match *kind {
            "entered" => format!("entered {}", players.join(",")),
            "gap" => format!("gap {gap} {}", players.join(",")),
            "message" => format!("message {player} {message}"),
            "joined" | "left" => format!("{kind} {player}"),
            "fate" => format!("fate {ticket} {fate}"),
            "ended" => format!("ended {}", end(*status)?),
            _ => kind.to_string(),
        });
    }
    Ok(described)
}

fn end(status: i32) -> Result<&'static str> {
    Ok(match status {
        0 => "left",
        -30 => "denied",
        -32 => "replaced",
        -33 => "kicked",
        -34 => "full",
        -36 => "version",
        -37 => "broken",
        _ => bail!("a room has ended with {status}"),
    })
}

/// Whether all have come. A machine that stalls this gateway makes a true `away` and `back`, which no case has.
fn has_all(mut heard: &[String], mut wanted: &[Value]) -> Result<bool> {
    loop {
        (heard, wanted) = match (heard, wanted) {
            ([], _) => return Ok(wanted.is_empty()),
            ([one, heard @ ..], [other, wanted @ ..]) if one == other => (heard, wanted),
            ([away], _) if away == "away" => return Ok(false),
            ([away, back, heard @ ..], _) if away == "away" && back == "back" => (heard, wanted),
            _ => bail!("it heard {heard:?}"),
        }
    }
}

struct Scene<'a> {
    puppet: &'a mut Puppet,
    connection: Connection,
    stream: Option<Stream>,
    published: Vec<String>,
}

impl<'a> Scene<'a> {
    fn log_in(puppet: &'a mut Puppet, listener: &Listener, player: &str) -> Result<Self> {
        puppet.tell(&format!("patient_session {} {player}", listener.local_addr()))?;
        puppet.events.clear();
        // A dial that was given up may have left a connection too.
        let mut connections = Vec::new();
        let (connection, (send, recv)) = until("a login", || {
            connections.extend(listener.accept().now_or_never().transpose()?);
            Ok(connections.iter().find_map(|it: &Connection| Some((it.clone(), it.try_accept_bi().ok()??))))
        })?;
        let mut login = Stream { send, recv, unread: Vec::new() };
        until("the login's end", || Ok(login.read().then_some(())))?;
        ensure!(login.unread.ends_with(player.as_bytes()), "the token is wrong");
        login.send.post(vec![0].into())?;
        login.send.finish()?;
        Ok(Self { puppet, connection, stream: None, published: Vec::new() })
    }

    fn stream(&mut self) -> Result<&mut Stream> {
        self.stream.as_mut().context("no stream is open")
    }

    fn step(&mut self, step: &Value) -> Result<()> {
        if let Some(action) = step["do"].as_str() {
            match action {
                "open" => self.stream = Some(Stream::accept(&self.connection)?),
                "reset" => self.stream.take().context("no stream is open")?.lose()?,
                call => _ = self.puppet.tell(call)?,
            }
        } else if let Some(message) = step["publish"].as_str() {
            ensure!(self.puppet.publish(0, message)? == Some(self.published.len()), "the ticket is wrong");
            self.published.push(message.into());
        } else if let Some(hex) = step.get("gateway_sends") {
            self.stream()?.send.post(bytes(hex)?.into())?;
        } else if let Some(hex) = step.get("phone_sends") {
            self.stream()?.expect(&bytes(hex)?)?;
        } else {
            let wanted = step["events"].as_array().context("an unknown step")?;
            until("events", || {
                self.puppet.poll()?;
                Ok(has_all(&describe(&self.puppet.events)?, wanted)?.then_some(()))
            })?;
            for fate in self.puppet.events.drain(..).filter(|event| event.kind == "fate") {
                ensure!(fate.message == self.published[fate.ticket], "{fate:?} has another's message");
            }
        }
        Ok(())
    }
}

/// An exchange for each of the gateway's END frames.
fn endings(frames: &[Value]) -> impl Iterator<Item = Value> {
    frames.iter().filter_map(|frame| {
        let cause = frame["is"].as_str()?.strip_prefix("end ")?.split(' ').next()?;
        let steps = json!([{"do": "open"}, {"gateway_sends": frame["hex"]}, {"events": [format!("ended {cause}")]}]);
        Some(json!({"name": frame["is"], "from": "now", "steps": steps}))
    })
}

pub fn play(command: &str) -> Result<()> {
    let file: Value = serde_json::from_str(include_str!("../../../moorline-rooms/cases/rooms-1.json"))?;
    let list = |value: &Value| value.as_array().cloned().context("not a list");
    let tls = ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn(["harbor/1"]);
    let listener = Server::builder(tls.build()?).workers(1).listen("127.0.0.1:0".parse()?)?;
    let (mut puppet, mut played, mut left_out) = (Puppet::start(command)?, 0, 0);
    for exchange in list(&file["exchanges"])?.into_iter().chain(endings(&list(&file["gateway_frames"])?)) {
        let steps = list(&exchange["steps"])?;
        if steps.iter().any(|step| step.get("wait_ms").or(step.get("lifetime_ms")).is_some()) {
            left_out += 1;
            continue;
        }
        let mut scene = Scene::log_in(&mut puppet, &listener, &format!("player-{played}"))?;
        scene.puppet.tell(&format!("join 7 {}", exchange["from"].as_str().context("no start")?))?;
        for step in &steps {
            scene.step(step).with_context(|| format!("{}, at {step}", exchange["name"]))?;
        }
        // Or it would dial again when this connection is dropped.
        scene.puppet.tell("abort")?;
        played += 1;
    }
    ensure!(played > left_out, "only {played} exchanges were played");
    println!("{command}: {played} exchanges passed, and {left_out} that need a virtual clock were left out");
    puppet.finish()
}
