//! An application whose answers are wrong unless its state passes with the connection.

use moorline_core::*;

/// A phone's first stream is echoed, with each byte's offset added to it.
pub const ECHO: StreamId = StreamId(0);
/// Its second is in the one room, whose messages have this length.
pub const ROOM: StreamId = StreamId(4);
pub const MESSAGE_LEN: usize = 4;

pub fn answer(offset: u64, data: &[u8]) -> Vec<u8> {
    (offset..).zip(data).map(|(at, byte)| byte.wrapping_add((at % 251) as u8)).collect()
}

pub struct Gateway;

#[derive(Default)]
struct Player {
    echoed: u64,
    member: Option<Member>,
}

impl Service for Gateway {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::<Player>::default()
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        let (&is_member, echoed) = saved.split_first()?;
        let member = (is_member == 1).then(|| turn.rejoin(ROOM, 0));
        Some(Box::new(Player { echoed: u64::from_be_bytes(echoed.try_into().ok()?), member }))
    }
}

impl Handler for Player {
    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        if stream == ROOM {
            self.member = turn.join(ROOM, &turn.group(0)).ok();
        }
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if let (ROOM, Some(member)) = (stream, &self.member) {
            data.chunks_exact(MESSAGE_LEN).for_each(|message| member.publish(message).unwrap());
            return data.len() - data.len() % MESSAGE_LEN;
        }
        let taken = turn.send(stream, &answer(self.echoed, data)).unwrap_or(0);
        self.echoed += taken as u64;
        taken
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        turn.offer_again(stream);
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.push(self.member.is_some().into());
        out.extend(self.echoed.to_be_bytes());
        true
    }
}
