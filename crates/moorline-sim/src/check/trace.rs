//! Observations as lines for people. They hold no key material, so a seed always gives the same lines.

use super::packets::frames;
use super::{Checker, Fate, HostEvent, Observation};
use moorline_core::wire::Frame;
use moorline_core::{TapEvent, TapPacket};

pub(super) fn describe(checker: &Checker, observation: &Observation<'_>) -> Option<String> {
    Some(match observation {
        Observation::Dialed { dial, hosts, intent } => format!("dial {dial}: {intent:?}, over {hosts:?}"),
        Observation::Call(end, call) => format!("{end}: {call:?}"),
        Observation::Tapped { tap, event, .. } => {
            let who = checker.wires[*tap].end.map_or_else(|| format!("tap {tap}"), |end| end.to_string());
            format!("  {who} {}", describe_event(event))
        }
        Observation::Refused { number, .. } => format!("    packet {number} is refused"),
        Observation::Emitted { fate: Fate::Clean, datagram, .. } if datagram.bytes.len() > 43 => return None,
        Observation::Emitted { datagram, fate, .. } => {
            format!("    network: {} bytes, {} to {}: {fate:?}", datagram.bytes.len(), datagram.from, datagram.to)
        }
        Observation::Arrived { .. } | Observation::Read { .. } => return None,
        Observation::Disturbed { dial, fate } => format!("    network: path of dial {dial}: {fate:?}"),
        Observation::SocketFull { dial, .. } => format!("    network: a socket drops a datagram of dial {dial}"),
        Observation::Rebound { dial } => format!("    network: dial {dial} has another address"),
        Observation::Unfit { dial } => format!("    network: path of dial {dial} is too narrow for QUIC"),
        Observation::Cut { dial, until } => format!("    network: path of dial {dial} is cut until {until:?}"),
        Observation::HandshakeWork { host, worker, span } => {
            format!("{host:?}: worker {worker} spends {span} us on new connections")
        }
        Observation::Host(host, HostEvent::Keyed(_)) => format!("{host:?}: has a new keyring"),
        Observation::Host(host, event) => format!("{host:?}: {event:?}"),
    })
}

fn describe_event(event: &TapEvent<'_>) -> String {
    match event {
        TapEvent::Sent(packet) => format!("sends {}", describe_packet(packet)),
        TapEvent::Received(packet) => format!("gets  {}", describe_packet(packet)),
        TapEvent::Lost { level, number } => format!("gives up {level:?} {number}"),
        TapEvent::Recovery(stats) => {
            format!("has window {}, in flight {}, RTT {:?}", stats.congestion_window, stats.bytes_in_flight, stats.rtt)
        }
        TapEvent::Closed(error) => format!("ends: {error}"),
    }
}

fn describe_packet(packet: &TapPacket<'_>) -> String {
    let TapPacket { level, number, size, route, .. } = packet;
    let frames: Vec<_> = frames(packet).map(describe_frame).collect();
    let local = route.local.map(|ip| ip.to_string()).unwrap_or_default();
    format!("{level:?} {number} ({size} bytes, {local} <> {}): {}", route.remote, frames.join(", "))
}

fn describe_frame(frame: Frame<'_>) -> String {
    match frame {
        Frame::Ack(ack) => format!("Ack {:?}", ack.ranges().take(4).collect::<Vec<_>>()),
        Frame::Stream { stream, offset, data, fin } => {
            format!("Stream {stream} {offset}..{}{}", offset + data.len() as u64, if fin { " FIN" } else { "" })
        }
        Frame::Crypto { offset, data } => format!("Crypto {offset}..{}", offset + data.len() as u64),
        Frame::NewToken(_) => "NewToken".into(),
        Frame::Datagram(data) => format!("Datagram of {}", data.len()),
        Frame::NewConnectionId { sequence, retire_prior_to, .. } => {
            format!("NewConnectionId {sequence} retiring below {retire_prior_to}")
        }
        Frame::TransportClose { code, reason, .. } | Frame::ApplicationClose { code, reason } => {
            format!("Close {code:#x} \"{}\"", reason.escape_ascii())
        }
        other => format!("{other:?}"),
    }
}
