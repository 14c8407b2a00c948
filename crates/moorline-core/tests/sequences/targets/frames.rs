//! What a scripted peer says. Most of it is legal, so that a script gets far before it is cut off.

use super::application::content;
use super::harness::{Datagram, Level, RawPeer, RawSetup};
use super::script::Script;
use moorline_core::wire::*;
use moorline_core::{Direction, Side, StreamId};
use std::collections::BTreeMap;

pub fn choose_parameters(setup: &mut RawSetup, side: Side, script: &mut Script<'_>) {
    setup.id_len = script.pick(&[8, 20, 1, 0]);
    let parameters = &mut setup.parameters;
    parameters.initial_max_data = script.pick(&[1 << 40, 20_000, 100, 0]);
    parameters.initial_max_stream_data_bidi_local = script.pick(&[1 << 40, 5000, 0]);
    parameters.initial_max_stream_data_bidi_remote = script.pick(&[1 << 40, 5000, 0]);
    parameters.initial_max_stream_data_uni = script.pick(&[VARINT_MAX, 1]);
    parameters.initial_max_streams_bidi = script.pick(&[1 << 60, 1, 0]);
    parameters.max_idle_timeout_ms = script.pick(&[0, 0, 0, VARINT_MAX, 5000, 1]);
    parameters.max_udp_payload_size = script.pick(&[VARINT_MAX, 1350, 1200]);
    parameters.max_ack_delay_ms = script.pick(&[25, 0, (1 << 14) - 1]);
    parameters.ack_delay_exponent = script.pick(&[3, 0, 20]);
    parameters.active_connection_id_limit = script.pick(&[VARINT_MAX, 2]);
    parameters.max_datagram_frame_size = script.pick(&[VARINT_MAX, 3, 0]);
    parameters.min_ack_delay_us = script.flag().then_some(0);
    parameters.disable_active_migration = script.rarely();
    if side == Side::Server && setup.id_len > 0 && script.flag() {
        let id = ConnectionId::new(&vec![0x55; setup.id_len]).unwrap();
        parameters.preferred_address =
            Some(PreferredAddress { v4: "10.8.8.8:4433".parse().ok(), v6: None, id, token: ResetToken([5; 16]) });
    }
}

pub fn is_from(raw: &RawPeer, datagram: &Datagram) -> bool {
    datagram.from == raw.address || raw.former_addresses.contains(&datagram.from)
}

/// Whether `sender` has keys for `level`, as shown by its having used them.
pub fn has_keys(wire: &[Datagram], sender: &RawPeer, level: Level) -> bool {
    match level {
        Level::OneRtt => sender.keys.is_some(),
        _ => wire.iter().any(|datagram| is_from(sender, datagram) && datagram.has_level(level)),
    }
}

/// An ACK frame whose ranges descend from about `largest`.
pub fn ack(largest: u64, script: &mut Script<'_>) -> Vec<u8> {
    let mut end = if script.rarely() { script.varint() } else { largest.saturating_sub(script.scaled(4)) } + 1;
    let mut ranges = Vec::new();
    for _ in 0..=script.below(4) {
        let start = end.saturating_sub(1 + script.scaled(5));
        ranges.extend(Some(start..end).filter(|range| !range.is_empty()));
        end = start.saturating_sub(1 + script.scaled(3));
    }
    let ecn = script.flag().then(|| EcnCounts { ect0: script.varint(), ect1: script.scaled(1), ce: script.varint() });
    let mut bytes = [0; 200];
    let mut writer = Writer::new(&mut bytes);
    assert!(write_ack(&mut writer, ranges.into_iter(), script.varint(), ecn));
    writer.written().to_vec()
}

/// A frame of the kinds that Initial and Handshake packets may hold, or any bytes.
pub fn early_frame(script: &mut Script<'_>) -> Vec<u8> {
    match script.below(6) {
        0 | 1 => RawPeer::encode(&[Frame::Ping]),
        2 => ack(script.scaled(3), script),
        3 => RawPeer::encode(&[Frame::Crypto { offset: script.scaled(16), data: script.bytes(60) }]),
        4 => RawPeer::encode(&[Frame::Padding]),
        _ => script.bytes(30).to_vec(),
    }
}

/// What the peer must remember in order to stay within the rules.
pub struct Speaker {
    side: Side,
    /// Each stream's highest offset, and whether that is its final size.
    sent: BTreeMap<StreamId, (u64, bool)>,
    ids_issued: u64,
}

impl Speaker {
    pub fn new(side: Side) -> Self {
        Self { side, sent: BTreeMap::new(), ids_issued: 1 }
    }

    /// One of the peer's own streams, or one on which it has heard something.
    fn stream(&self, raw: &RawPeer, peer_sends: bool, script: &mut Script<'_>) -> StreamId {
        let stream = script.stream();
        let is_own = stream.initiator() == self.side;
        let has_half = stream.direction() == Direction::Bidirectional || is_own == peer_sends;
        let is_legal = has_half && (is_own || raw.stream_len(stream) > 0);
        if is_legal || script.rarely() { stream } else { StreamId::new(self.side, Direction::Bidirectional, 0) }
    }

    fn stream_frame(&mut self, raw: &RawPeer, script: &mut Script<'_>) -> Vec<u8> {
        let stream = self.stream(raw, true, script);
        let given = raw.frames().filter_map(|frame| match frame {
            Frame::MaxStreamData { stream: raised, limit } if raised == stream => Some(limit),
            _ => None,
        });
        let credit = given.fold(raw.peer_parameters.initial_max_stream_data_uni, u64::max);
        let (highest, is_final) = self.sent.entry(stream).or_default();
        let limit = if script.rarely() {
            VARINT_MAX
        } else if *is_final {
            *highest
        } else {
            credit.max(*highest)
        };
        let offset = match script.below(4) {
            0 | 1 => *highest,
            2 => *highest + script.scaled(13),
            _ => highest.saturating_sub(script.scaled(14)),
        };
        let (offset, end) = (offset.min(limit), (offset + script.scaled(11)).min(limit));
        *highest = end.max(*highest);
        let ending = script.below(16);
        let fin = ending == 14 && end == *highest;
        *is_final |= fin || ending == 13 || ending == 15;
        let data = &content(offset, (end - offset) as usize);
        RawPeer::encode(&[match ending {
            13 => Frame::ResetStreamAt { stream, code: 0, final_size: *highest, reliable_size: offset },
            15 => Frame::ResetStream { stream, code: script.varint(), final_size: *highest },
            _ => Frame::Stream { stream, offset, data, fin },
        }])
    }

    /// A 1-RTT frame.
    pub fn frame(&mut self, raw: &RawPeer, script: &mut Script<'_>) -> Vec<u8> {
        let direction = script.pick(&[Direction::Bidirectional, Direction::Unidirectional]);
        let newest = raw.received.iter().rev().flat_map(|it| &it.packets).find(|it| it.level == Level::OneRtt);
        RawPeer::encode(&[match (script.below(24), newest) {
            (0..=7, _) => return self.stream_frame(raw, script),
            (8..=10, Some(newest)) => return ack(newest.number, script),
            (11, _) => Frame::MaxData(script.varint()),
            (12, _) => Frame::MaxStreamData { stream: self.stream(raw, false, script), limit: script.varint() },
            (13, _) => Frame::StopSending { stream: self.stream(raw, false, script), code: script.varint() },
            (14, _) => Frame::MaxStreams { direction, limit: script.scaled(8) },
            (15, _) => Frame::StreamsBlocked { direction, limit: script.scaled(8) },
            (16, _) if !raw.id(0).is_empty() => {
                self.ids_issued += 1;
                let sequence = self.ids_issued.saturating_sub(script.scaled(2)).max(2);
                raw.new_id(sequence, sequence.saturating_sub(script.scaled(2)))
            }
            (17, _) => Frame::RetireConnectionId(script.below(raw.peer_ids.len() + 1).saturating_sub(1) as u64),
            (18, _) => Frame::PathChallenge(script.varint()),
            (19, _) => Frame::Datagram(script.bytes(8)),
            (20, _) => Frame::AckFrequency {
                sequence: script.varint(),
                threshold: script.varint(),
                max_ack_delay_us: 3000 + script.scaled(23),
                reordering: script.scaled(2),
            },
            (21, _) => Frame::ImmediateAck,
            (22, _) if script.rarely() => Frame::ApplicationClose { code: script.varint(), reason: script.bytes(8) },
            (23, _) if script.rarely() => return early_frame(script),
            _ => Frame::Ping,
        }])
    }
}
