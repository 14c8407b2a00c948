use crate::{bytes, id, written};
use moorline_core::Direction::{Bidirectional, Unidirectional};
use moorline_core::wire::*;
use moorline_core::{Code, StreamId};

const STREAM: StreamId = StreamId(4);

fn parse(bytes: &[u8]) -> Result<Frame<'_>, Code> {
    Frame::parse(&mut Reader::new(bytes)).map_err(|error| error.code)
}

/// Every frame but ACK, with its encoding and its marks in table 3 of RFC 9000: allowed in the
/// Handshake, Not ack-eliciting, Probing.
pub fn examples() -> Vec<(&'static str, Frame<'static>, &'static str)> {
    let new_id =
        Frame::NewConnectionId { sequence: 3, retire_prior_to: 2, id: id("abcd"), token: ResetToken([0x11; 16]) };
    vec![
        ("00", Frame::Padding, "HNP"),
        ("01", Frame::Ping, "H"),
        ("24 04 05 06 03", Frame::ResetStreamAt { stream: STREAM, code: 5, final_size: 6, reliable_size: 3 }, ""),
        ("04 04 05 06", Frame::ResetStream { stream: STREAM, code: 5, final_size: 6 }, ""),
        ("05 04 05", Frame::StopSending { stream: STREAM, code: 5 }, ""),
        ("06 05 02 6869", Frame::Crypto { offset: 5, data: b"hi" }, "H"),
        ("07 02 6869", Frame::NewToken(b"hi"), ""),
        ("0a 04 02 6869", Frame::Stream { stream: STREAM, offset: 0, data: b"hi", fin: false }, ""),
        ("0f 04 4040 00", Frame::Stream { stream: STREAM, offset: 64, data: b"", fin: true }, ""),
        ("10 05", Frame::MaxData(5), ""),
        ("11 04 05", Frame::MaxStreamData { stream: STREAM, limit: 5 }, ""),
        ("12 d000000000000000", Frame::MaxStreams { direction: Bidirectional, limit: 1 << 60 }, ""),
        ("13 05", Frame::MaxStreams { direction: Unidirectional, limit: 5 }, ""),
        ("14 05", Frame::DataBlocked(5), ""),
        ("15 04 05", Frame::StreamDataBlocked { stream: STREAM, limit: 5 }, ""),
        ("16 05", Frame::StreamsBlocked { direction: Bidirectional, limit: 5 }, ""),
        ("17 05", Frame::StreamsBlocked { direction: Unidirectional, limit: 5 }, ""),
        ("18 03 02 02abcd 11111111111111111111111111111111", new_id, "P"),
        ("19 05", Frame::RetireConnectionId(5), ""),
        ("1a ff00000000000005", Frame::PathChallenge(0xff00_0000_0000_0005), "P"),
        ("1b 0000000000000005", Frame::PathResponse(5), "P"),
        ("1c 0a 06 02 6869", Frame::TransportClose { code: 10, frame_type: 6, reason: b"hi" }, "HN"),
        ("1d 05 02 6869", Frame::ApplicationClose { code: 5, reason: b"hi" }, "N"),
        ("1e", Frame::HandshakeDone, ""),
        ("1f", Frame::ImmediateAck, ""),
        ("c00000004d4f4f44 4064", Frame::Draining { time_left_ms: 100 }, ""),
        ("31 02 6869", Frame::Datagram(b"hi"), ""),
        ("40af 01 02 03 04", Frame::AckFrequency { sequence: 1, threshold: 2, max_ack_delay_us: 3, reordering: 4 }, ""),
    ]
}

#[test]
fn every_frame_has_its_standard_encoding() {
    for (digits, frame, _) in examples() {
        let encoded = bytes(digits);
        assert_eq!(parse(&encoded), Ok(frame));
        assert_eq!(written(encoded.len(), |writer| frame.write(writer)), (encoded.clone(), true));
        for size in 0..encoded.len() {
            assert_eq!(parse(&encoded[..size]), Err(Code::FRAME_ENCODING_ERROR), "{frame:?} cut to {size}");
            assert_eq!(written(size, |writer| frame.write(writer)), (vec![], false));
        }
    }
}

#[test]
fn frames_are_classified_as_in_the_rfc() {
    let ack = ("", parse(&[2, 0, 0, 0, 0]).unwrap(), "HN");
    for (_, frame, marks) in examples().into_iter().chain([ack]) {
        let levels = [Level::Initial, Level::Handshake, Level::OneRtt].map(|level| frame.is_allowed_at(level));
        assert_eq!(levels, [marks.contains('H'), marks.contains('H'), true], "{frame:?}");
        assert_eq!(
            (!frame.is_ack_eliciting(), frame.is_probing()),
            (marks.contains('N'), marks.contains('P')),
            "{frame:?}"
        );
    }
}

#[test]
fn data_without_a_length_takes_the_rest_of_the_packet() {
    assert_eq!(parse(&bytes("0d 04 05 6869")), Ok(Frame::Stream { stream: STREAM, offset: 5, data: b"hi", fin: true }));
    assert_eq!(parse(&bytes("30 6869")), Ok(Frame::Datagram(b"hi")));
}

#[test]
fn a_run_of_padding_is_one_frame() {
    for run in 1..70 {
        let payload = [vec![0; run], vec![1], vec![0; 20]].concat();
        let mut reader = Reader::new(&payload);
        let frames = [(); 3].map(|()| Frame::parse(&mut reader).unwrap());
        assert_eq!((frames, reader.is_empty()), ([Frame::Padding, Frame::Ping, Frame::Padding], true));
    }
}

#[test]
fn fields_out_of_range_are_encoding_errors() {
    let token = "11".repeat(16);
    for (fault, digits) in [
        ("unknown type", "21"),
        ("first ACK range below 0", "02 05 00 00 06"),
        ("ACK gap below 0", "02 05 00 01 00 04 00"),
        ("later ACK range below 0", "02 05 00 01 00 00 04"),
        ("more ACK ranges than bytes", "02 05 00 ffffffffffffffff 00"),
        ("missing ECN count", "03 05 00 00 00 01 02"),
        ("CRYPTO past 2^62 - 1", "06 ffffffffffffffff 01 00"),
        ("STREAM past 2^62 - 1", "0e 04 ffffffffffffffff 01 00"),
        ("empty token", "07 00"),
        ("MAX_STREAMS past 2^60", "12 d000000000000001"),
        ("STREAMS_BLOCKED past 2^60", "17 d000000000000001"),
        ("ID that retires itself", &format!("18 01 02 01aa {token}")),
        ("empty ID", &format!("18 01 00 00 {token}")),
        ("ID of 21 bytes", &format!("18 01 00 15{} {token}", "aa".repeat(21))),
    ] {
        assert_eq!(parse(&bytes(digits)), Err(Code::FRAME_ENCODING_ERROR), "{fault}");
    }
}

#[test]
fn a_padded_frame_type_is_a_protocol_violation() {
    assert_eq!(parse(&bytes("4001")), Err(Code::PROTOCOL_VIOLATION));
}

#[test]
fn ack_ranges_have_their_standard_encoding() {
    let (encoded, ranges) = (bytes("03 14 07 02 02 00 00 0b 03 01 02 03"), [18..21, 16..17, 0..4]);
    let ecn = Some(EcnCounts { ect0: 1, ect1: 2, ce: 3 });
    let Ok(Frame::Ack(ack)) = parse(&encoded) else { panic!("not an ACK") };
    assert_eq!((ack.largest, ack.delay, ack.ecn, ack.ranges().collect()), (20, 7, ecn, ranges.to_vec()));
    assert_eq!(written(encoded.len(), |writer| write_ack(writer, ranges.iter().cloned(), 7, ecn)), (encoded, true));
}

#[test]
fn an_ack_keeps_the_highest_ranges_that_fit() {
    let ack = |room, ranges: &[_]| written(room, |writer| write_ack(writer, ranges.iter().cloned(), 7, None));
    let ranges = [18..21, 16..17, 0..4];
    assert_eq!(ack(8, &ranges), (bytes("02 14 07 01 02 00 00"), true));
    assert_eq!(ack(5, &ranges), (bytes("02 14 07 00 02"), true));
    assert_eq!(ack(4, &ranges), (vec![], false));
    assert_eq!(ack(99, &[]), (vec![], false));
}

#[test]
fn stream_and_crypto_headers_fill_the_room_and_hold_back_an_early_fin() {
    for room in (0..90).chain(16_380..16_400) {
        for (len, offset) in [0, 1, 63, 64, 70, 16_384, 1 << 20].into_iter().flat_map(|len| [(len, 0), (len, 70_000)]) {
            let stream = |data: &'static [u8]| Frame::Stream { stream: STREAM, offset, data, fin: data.len() == len };
            check_split(room, len, stream, |writer| write_stream_header(writer, STREAM, offset, len, true));
            check_split(
                room,
                len,
                |data| Frame::Crypto { offset, data },
                |writer| write_crypto_header(writer, offset, len),
            );
        }
    }
}

fn check_split(
    room: usize,
    len: usize,
    frame_with: impl Fn(&'static [u8]) -> Frame<'static>,
    write_header: impl Fn(&mut Writer) -> Option<usize>,
) {
    static DATA: [u8; 20_000] = [0; 20_000];
    let (encoded, taken) = written(room, |writer| write_header(writer).inspect(|&taken| writer.zeros(taken)));
    let Some(taken) = taken else {
        assert!(encoded.is_empty() && !written(room, |writer| frame_with(&DATA[..len.min(1)]).write(writer)).1);
        return;
    };
    assert_eq!(parse(&encoded), Ok(frame_with(&DATA[..taken])));
    // Only a length that shrinks with the data leaves room unused.
    assert!(taken == len || (0 < taken && taken < len && encoded.len() + 2 >= room), "{taken} of {len} in {room}");
}
