//! The cases that every client passes. cases/README.md explains the file.

use bytes::Bytes;
use moorline::Instant;
use moorline_rooms::phone::Member;
use moorline_rooms::wire::{Down, Join, Up, Welcome};
use moorline_rooms::{End, Event, GapCause, Position, RoomConfig, Start};
use serde_json::Value;
use std::time::Duration;

fn cases(list: &str) -> Vec<Value> {
    let file: Value = serde_json::from_str(include_str!("../cases/rooms-1.json")).unwrap();
    file[list].as_array().filter(|cases| !cases.is_empty()).unwrap().clone()
}

fn bytes(hex: &Value) -> Vec<u8> {
    hex::decode(hex.as_str().unwrap().replace(' ', "")).unwrap()
}

fn text(bytes: &[u8]) -> &str {
    std::str::from_utf8(bytes).unwrap()
}

fn lower(value: impl std::fmt::Debug) -> String {
    format!("{value:?}").to_lowercase()
}

fn describe_up(frame: Up<'_>) -> String {
    match frame {
        Up::Hello { instance, token } => format!("hello instance={instance} token={}", text(token)),
        Up::OtherVersion(version) => format!("hello version={version}"),
        Up::Join(Join { room, attempt, is_first, from }) => {
            let from = if let Start::At(at) = from { format!("{}:{}", at.epoch, at.index) } else { lower(from) };
            format!("join room={room} attempt={attempt} first={} from={from}", u8::from(is_first))
        }
        Up::Publish { lifetime_ms: None, message } => format!("publish {}", text(message)),
        Up::Publish { lifetime_ms: Some(ms), message } => format!("brief ms={ms} {}", text(message)),
        Up::Request { number, body } => format!("request number={number} {}", text(body)),
        Up::Ask | Up::Leave => lower(frame),
    }
}

fn describe_down(frame: Down<'_>) -> String {
    match frame {
        Down::Welcome(Welcome { position: Position { epoch, index }, seat, count, last_refused, skips, players }) => {
            let players = Vec::from_iter(players.iter().map(text)).join(",");
            let kind = if skips { "skip" } else { "welcome" };
            format!("{kind} at={epoch}:{index} seat={seat} count={count} last_refused={last_refused} players={players}")
        }
        Down::Message { from, message } => format!("message from={} {}", text(from), text(message)),
        Down::Joined(player) => format!("joined {}", text(player)),
        Down::Left(player) => format!("left {}", text(player)),
        Down::End { cause, reason } => format!("end {} reason={}", lower(cause), text(reason)),
        Down::Answer(answer) => format!("answer {}", text(answer)),
        Down::Hello | Down::Own | Down::Refused | Down::Nothing | Down::Stale => lower(frame),
    }
}

fn describe_event(event: Event) -> String {
    let list = |players: Vec<Bytes>| Vec::from_iter(players.iter().map(|name| text(name))).join(",");
    match event {
        Event::Entered { players } => format!("entered {}", list(players)),
        Event::Message { from, message } => format!("message {} {}", text(&from), text(&message)),
        Event::Joined(player) => format!("joined {}", text(&player)),
        Event::Left(player) => format!("left {}", text(&player)),
        Event::Fate { ticket, fate, .. } => format!("fate {ticket} {}", lower(fate)),
        Event::Gap { cause: GapCause::HistoryGone, players } => format!("gap history_gone {}", list(players)),
        Event::Gap { cause: GapCause::LogLost, players } => format!("gap log_lost {}", list(players)),
        Event::Ended(End::Left) => "ended left".into(),
        Event::Ended(end) => format!("ended {}", lower(end).split('(').next().unwrap()),
        event => lower(event),
    }
}

macro_rules! check_frames {
    ($frame:ident, $describe:ident, $good:literal, $broken:literal) => {
        for case in cases($good) {
            let (bytes, mut written) = (bytes(&case["hex"]), Vec::new());
            let frame = $frame::take(&mut &bytes[..]).unwrap().unwrap();
            frame.put(&mut written);
            assert_eq!((&$describe(frame)[..], &written), (case["is"].as_str().unwrap(), &bytes));
            (0..bytes.len()).for_each(|len| assert_eq!($frame::take(&mut &bytes[..len]), Ok(None), "{case}"));
        }
        for case in cases($broken) {
            assert!($frame::take(&mut &bytes(&case["hex"])[..]).is_err(), "{case}");
        }
    };
}

#[test]
fn frames_are_read_and_written_as_the_cases_say() {
    check_frames!(Up, describe_up, "phone_frames", "broken_phone_frames");
    check_frames!(Down, describe_down, "gateway_frames", "broken_gateway_frames");
}

fn play(exchange: &Value, piece_len: usize) {
    let start = match exchange["from"].as_str().unwrap().split_once(':') {
        Some((epoch, index)) => Start::At(Position { epoch: epoch.parse().unwrap(), index: index.parse().unwrap() }),
        None if exchange["from"] == "oldest" => Start::Oldest,
        None => Start::Now,
    };
    let (mut member, mut now, mut attempts) = (Member::new(7, start, RoomConfig::default()), Instant(1), 1..);
    let millis = |ms: &Value| Duration::from_millis(ms.as_u64().unwrap());
    for step in exchange["steps"].as_array().unwrap() {
        let place = format!("{}, at {step}", exchange["name"]);
        if let Some(action) = step["do"].as_str() {
            match action {
                "open" => member.attach(attempts.next().unwrap()),
                "reset" => member.detach(),
                "hurry" => _ = member.hurry(),
                "leave" => member.leave(),
                _ => panic!("{place}"),
            }
        } else if let Some(message) = step["publish"].as_str().map(|text| Bytes::from(text.to_owned())) {
            match step.get("lifetime_ms") {
                Some(ms) => member.publish_brief(now, message, millis(ms)).unwrap(),
                None => member.publish(message).unwrap(),
            };
        } else if let Some(ms) = step.get("wait_ms") {
            now += millis(ms);
        } else if let Some(has_expired) = step.get("stream_has_expired") {
            assert_eq!(has_expired, member.stream_expires() <= now, "{place}");
        } else if let Some(hex) = step.get("gateway_sends") {
            bytes(hex).chunks(piece_len).for_each(|piece| assert_eq!(member.receive(piece), piece.len(), "{place}"));
        } else if let Some(hex) = step.get("phone_sends") {
            let output = member.output(now).to_vec();
            member.advance(output.len());
            assert_eq!(hex::encode(output), hex::encode(bytes(hex)), "{place}");
            assert!(member.deadline() > now, "{place}");
        } else {
            let events = Value::from_iter(std::iter::from_fn(|| member.next_event()).map(describe_event));
            assert_eq!(events, step["events"], "{place}");
            assert!(step.get("unsent").is_none_or(|unsent| unsent == member.unsent()), "{place}");
        }
    }
}

#[test]
fn exchanges_go_as_the_cases_say_whole_and_in_pieces() {
    for exchange in cases("exchanges") {
        [usize::MAX, 1].into_iter().for_each(|piece_len| play(&exchange, piece_len));
    }
}

#[test]
fn a_members_position_passes_a_gap_only_with_that_event() {
    let asked = Position { epoch: 5, index: 1 };
    let mut member = Member::new(7, Start::At(asked), RoomConfig::default());
    member.attach(1);
    member.receive(&bytes(&"40cb 0000000000000005 09 01 00 00".into()));
    let positions =
        Vec::from_iter(std::iter::from_fn(|| Some((describe_event(member.next_event()?), member.position()?))));
    assert_eq!(positions, [("entered ".into(), asked), ("gap history_gone ".into(), Position { index: 9, ..asked })]);
}

#[test]
fn a_position_that_no_room_can_have_gives_a_gap() {
    for asked in [Position { epoch: 0, index: 0 }, Position { epoch: 5, index: u64::MAX }] {
        let mut member = Member::new(7, Start::At(asked), RoomConfig::default());
        member.attach(1);
        assert!(matches!(Up::take(&mut &member.output(Instant(1))[4..]), Ok(Some(Up::Join(_)))));
        member.receive(&bytes(&"40cb 0000000000000005 09 01 00 00".into()));
        let events = Vec::from_iter(std::iter::from_fn(|| member.next_event()).map(describe_event));
        assert_eq!(events, ["entered ", "gap log_lost "]);
    }
}
