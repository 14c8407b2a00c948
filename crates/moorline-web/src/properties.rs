//! What must hold for any bytes from a peer. `cargo test` checks it on seeded input, and fuzz/ on a fuzzer's.

use crate::codes::Violation;
use crate::control::{Control, SETTINGS_LEN_MAX};
use crate::messages::{self, SECTION_LEN_MAX};
use crate::prefix::Prefix;
use crate::records::HEAD_LEN_MAX;
use crate::request_stream::RequestStream;
use moorline_core::Direction;

/// Offers `bytes` as the transport would, `step` more each time, until `read` has an outcome.
fn in_steps<T>(
    bytes: &[u8],
    step: usize,
    unread_max: usize,
    mut read: impl FnMut(&mut &[u8]) -> Result<Option<T>, Violation>,
) -> Result<Option<T>, Violation> {
    let mut taken = 0;
    for end in (0..bytes.len()).step_by(step).map(|start| bytes.len().min(start + step)) {
        let mut unread = &bytes[taken..end];
        if let Some(outcome) = read(&mut unread)? {
            return Ok(Some(outcome));
        }
        assert!(unread.len() < unread_max, "it waits for more than its window");
        taken = end - unread.len();
    }
    Ok(None)
}

/// All that each parser makes of `bytes`.
fn outcomes(bytes: &[u8], step: usize) -> impl PartialEq + std::fmt::Debug {
    let purposes = [Direction::Bidirectional, Direction::Unidirectional].map(|direction| {
        let mut prefix = Prefix::default();
        in_steps(bytes, step, 1, |data| Ok(prefix.read(direction, data)))
    });
    let (mut control, mut is_going_away) = (Control::default(), false);
    let settings = in_steps(bytes, step, HEAD_LEN_MAX + SETTINGS_LEN_MAX, |data| {
        is_going_away |= control.read(data)?;
        Ok(None::<()>)
    });
    let settings = settings.map(|_| (control.settings.map(|it| (it.has_datagrams, it.takes_sessions)), is_going_away));
    let mut stream = RequestStream::default();
    let headers =
        in_steps(bytes, step, HEAD_LEN_MAX + SECTION_LEN_MAX, |data| Ok(stream.read_headers(data)?.map(Vec::from)));
    let (mut stream, mut is_draining) = (RequestStream::default(), false);
    let close = in_steps(bytes, step, HEAD_LEN_MAX, |data| {
        let news = stream.read_capsules(data)?;
        is_draining |= news.is_draining;
        assert!(stream.partial.len() < HEAD_LEN_MAX + 1028);
        Ok(news.close)
    });
    (purposes, settings, headers, close.map(|close| (close, is_draining)))
}

/// Panics if a property fails. The first byte chooses the size of the pieces.
pub fn check(input: &[u8]) {
    let Some((&step, bytes)) = input.split_first() else { return };
    assert_eq!(outcomes(bytes, usize::from(step) + 1), outcomes(bytes, input.len()));
    _ = (messages::decode_request(bytes), messages::decode_response(bytes));
}

#[test]
fn damaged_streams_read_the_same_in_pieces() {
    use crate::{control, request_stream};
    use rand::{Rng, SeedableRng};
    let request = messages::encode_request(http::Request::get("https://example.com/game?a").body(()).unwrap()).unwrap();
    let capsules = [request_stream::drain(), request_stream::close(7, "bye")].concat();
    let samples = [
        &control::greeting(moorline_core::Side::Server)[1..],
        &request,
        &request[2..],
        &capsules,
        &[0x40, 0x41, 0xc0, 0, 0, 0, 0, 0, 0, 0],
    ];
    let mut rng = rand::rngs::StdRng::seed_from_u64(0);
    for round in 0..50_000 {
        let mut input = [&[rng.random_range(0..8)], samples[round % 5], samples[rng.random_range(0..5)]].concat();
        for _ in 0..rng.random_range(0..4) {
            let at = rng.random_range(1..input.len());
            input[at] = rng.random();
        }
        check(&input);
    }
}
