//! What must hold for any bytes from a peer. `cargo test` checks it on seeded input, and fuzz/ on a fuzzer's.

use crate::phone::{End, Event, Member, RoomConfig};
use crate::wire::{Down, Start, Up, frame_len};
use moorline_core::Instant;

/// A gateway's stream is cut at this byte, and the member resumes on the rest.
const RESET: u8 = 0xee;

/// The first byte says in what pieces the rest arrives.
pub fn check(input: &[u8]) {
    let Some((&step, bytes)) = input.split_first() else { return };
    check_frames(bytes);
    assert_eq!(play(bytes, usize::MAX), play(bytes, usize::from(step) + 1), "pieces read as the whole does");
}

/// A frame that is accepted has the length that its header says, and survives being written again.
fn check_frames(bytes: &[u8]) {
    macro_rules! check {
        ($frame:ident) => {
            let mut rest = bytes;
            while let (len, before, Ok(Some(frame))) = (frame_len(rest), rest.len(), $frame::take(&mut rest)) {
                assert_eq!(len, Some((before - rest.len()) as u64));
                let mut written = Vec::new();
                frame.put(&mut written);
                assert_eq!($frame::take(&mut &written[..]), Ok(Some(frame)));
                assert_eq!($frame::take(&mut &written[..written.len() - 1]), Ok(None));
            }
        };
    }
    check!(Up);
    check!(Down);
}

/// Whatever a gateway says, each message gets one fate, and the room one end, which is its last event.
fn play(bytes: &[u8], step: usize) -> Vec<Event> {
    let (mut member, mut published) = (Member::new(7, Start::Now, RoomConfig::default()), 0);
    for (stream, attempt) in bytes.split(|&byte| byte == RESET).zip(1..) {
        member.attach(attempt);
        // It sends at the same two places, whatever the pieces.
        let (start, rest) = stream.split_at(frame_len(stream).map_or(0, |len| stream.len().min(len as usize)));
        for part in [start, rest] {
            published += (0..3).filter(|_| member.publish("message".into()).is_ok()).count() as u64;
            part.chunks(step).for_each(|piece| _ = member.receive(piece));
            while let len @ 1.. = member.output(Instant(0)).len() {
                member.advance(len);
            }
        }
    }
    member.end(End::Closed);
    let events = Vec::from_iter(std::iter::from_fn(|| member.next_event()));
    let ticket = |event: &Event| if let Event::Fate { ticket, .. } = event { Some(*ticket) } else { None };
    assert!(events.iter().filter_map(ticket).eq(0..published), "each message has one fate");
    assert_eq!(events.iter().position(|event| matches!(event, Event::Ended(_))), Some(events.len() - 1));
    events
}

#[test]
fn damaged_streams_keep_the_properties() {
    use crate::wire::{Cause, Join, Players, Position, Welcome};
    use rand::{Rng, SeedableRng};
    let (mut rng, mut names) = (rand::rngs::StdRng::seed_from_u64(0), Vec::new());
    let (players, mut confirmed) = (Players::collect(&mut names, [&b"Ada"[..], b""]), 0);
    for _ in 0..20_000 {
        let mut input = vec![rng.random_range(0..8)];
        for _ in 0..rng.random_range(1..4) {
            let mut small = || rng.random_range(0..2);
            let position = Position { epoch: 1 + small() * small(), index: 3 * small() };
            let (seat, count, last_refused) = (small() * small(), 2 * small(), small());
            match rng.random_range(0..8) {
                0 => Up::Join(Join { room: 7, attempt: 1, is_first: true, from: Start::At(position) }).put(&mut input),
                1 => Up::Hello { instance: 1, token: b"token" }.put(&mut input),
                _ => Down::Welcome(Welcome { position, seat, count, last_refused, skips: false, players })
                    .put(&mut input),
            }
            let message = Down::Message { from: b"Bo", message: &[1; 70] };
            let end = Down::End { cause: Cause::Kicked, reason: b"why" };
            let frames = [Down::Own, Down::Own, Down::Refused, Down::Stale, Down::Left(b"Bo"), message, message, end];
            (0..rng.random_range(0..4)).for_each(|_| frames[rng.random_range(0..frames.len())].put(&mut input));
            input.push(RESET);
        }
        for _ in 0..rng.random_range(0..3) {
            let at = rng.random_range(1..input.len());
            input[at] = rng.random();
        }
        check(&input);
        let is_confirmation = |event: &Event| matches!(event, Event::Fate { fate: crate::Fate::Confirmed, .. });
        confirmed += usize::from(play(&input[1..], 1).iter().any(is_confirmation));
    }
    assert!(confirmed > 1000, "only {confirmed} streams got as far as a confirmation");
}
