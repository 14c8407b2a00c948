//! A server's session in a take-over: its own state as one record, and then what its application has saved.
//!
//! The next release must read this. It may append fields to the record, and this one skips them.

use super::ending::Ending;
use super::incoming::Role;
use super::{Session, Stage};
use crate::control::Settings;
use crate::framing::FRAMING;
use crate::prefix::Prefix;
use crate::records::{Records, put_varint, record};
use bytes::Bytes;
use moorline_core::wire::Reader;
use moorline_core::{Service, StreamId, Turn};

// The record's type.
const OPENING: u64 = 0;
const OPEN: u64 = 1;
/// Opening, and the endings of its streams follow. A release that would not announce those streams must refuse it.
const EARLY: u64 = 2;

impl Role {
    fn to_fields(self) -> [u64; 4] {
        match self {
            Self::Unknown(Prefix { value, left, has_type }) => [0, value.into(), left.into(), has_type.into()],
            Self::Early => [1, 0, 0, 0],
            Self::Control => [2, 0, 0, 0],
        }
    }

    fn load(from: &mut Reader<'_>) -> Option<Self> {
        let (kind, value, left) = (from.varint()?, from.varint()?.try_into().ok()?, from.varint()?.try_into().ok()?);
        let prefix = Prefix { value, left, has_type: from.varint()? != 0 };
        [Self::Unknown(prefix), Self::Early, Self::Control].get(usize::try_from(kind).ok()?).copied()
    }
}

impl Session {
    pub(super) fn save_with_application(&self, out: &mut Vec<u8>) -> bool {
        let Self { stage, roles, control, request_stream, request } = self;
        let mut own = Vec::new();
        for bytes in [&request[..], &request_stream.partial[..]] {
            put_varint(&mut own, bytes.len() as u64);
            own.extend(bytes);
        }
        let places = [control.frames, request_stream.frames, request_stream.capsules].map(|it| [it.kind, it.left]);
        let settings = control.settings.map_or([false; 3], |it| [true, it.has_datagrams, it.counts_credit]);
        let fields = places.into_iter().flatten().chain(settings.map(u64::from)).chain([roles.0.len() as u64]);
        let roles = roles.0.iter().flat_map(|(stream, role)| [stream.0].into_iter().chain(role.to_fields()));
        fields.chain(roles).for_each(|field| put_varint(&mut own, field));
        let kind = match stage {
            Stage::Opening(opening) if opening.endings.is_empty() && self.roles.early().next().is_none() => OPENING,
            Stage::Opening(_) => EARLY,
            Stage::Open(_) => OPEN,
        };
        out.extend(record(kind, &own));
        match stage {
            Stage::Opening(opening) => {
                let save = |(stream, ending): &(StreamId, Ending)| {
                    put_varint(out, stream.0);
                    ending.save(out)
                };
                opening.can_be_saved() && opening.endings.iter().all(save)
            }
            Stage::Open(application) => {
                // It may expect to begin with nothing, as on a native connection.
                let mut saved = Vec::new();
                let is_saved = application.save(&mut saved);
                out.append(&mut saved);
                is_saved
            }
        }
    }

    pub fn restore(mut self, turn: &mut Turn<'_>, service: &dyn Service, saved: &[u8]) -> Option<Self> {
        turn.set_framing(&FRAMING);
        let saved = &mut Reader::new(saved);
        let (stage, from) =
            (saved.varint().filter(|&stage| stage <= EARLY)?, &mut Reader::new(saved.varint_prefixed()?));
        self.request = Bytes::copy_from_slice(from.varint_prefixed()?);
        self.request_stream.partial = from.varint_prefixed()?.into();
        for place in [&mut self.control.frames, &mut self.request_stream.frames, &mut self.request_stream.capsules] {
            *place = Records { kind: from.varint()?, left: from.varint()? };
        }
        let (has_settings, has_datagrams, counts_credit) =
            (from.varint()? != 0, from.varint()? != 0, from.varint()? != 0);
        self.control.settings =
            has_settings.then_some(Settings { has_datagrams, counts_credit, takes_sessions: false });
        for _ in 0..from.varint()? {
            self.roles.set(StreamId(from.varint()?), Role::load(from)?);
        }
        while let (EARLY, Stage::Opening(opening)) = (stage, &mut self.stage)
            && let Some(stream) = saved.varint().map(StreamId)
        {
            opening.hold_ending(stream, Ending::load(turn, stream, saved)?).ok()?;
        }
        turn.set_awaits_application(stage != OPEN);
        if stage == OPEN {
            self.request = turn.set_request(self.request);
            self.stage = Stage::Open(service.restore_handler(turn, saved.rest())?);
        }
        Some(self)
    }
}
