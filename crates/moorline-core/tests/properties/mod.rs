//! What must hold for any input at all. The fuzz targets and the seeded tests both call these.

use moorline_core::keys::{AddressToken, ENVELOPE_OVERHEAD_V6, FleetKeys, Identity, Keyring, is_envelope};
use moorline_core::wire::*;
use moorline_core::{Code, Ecn, Route, Side};
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::LazyLock;

static GATEWAY: LazyLock<FleetKeys> =
    LazyLock::new(|| FleetKeys::new(&Keyring::single([7; 32]), &Identity::Numbered(1)));

/// Judges made-up input. It never seals anything, because libFuzzer watches comparisons and would
/// offer a genuine envelope or token back as input.
static STRANGER: LazyLock<FleetKeys> =
    LazyLock::new(|| FleetKeys::new(&Keyring::single([8; 32]), &Identity::Numbered(1)));

/// Every packet found lies within the datagram, and writing its header again gives the same fields.
pub fn headers(mut datagram: &[u8]) {
    while let Some(header) = Header::parse(datagram) {
        let mut buffer = vec![0; datagram.len() + 32];
        let mut writer = Writer::new(&mut buffer);
        match header {
            Header::Short { destination } => assert_eq!(destination, &datagram[1..=LOCAL_ID_LEN]),
            Header::Long { kind, destination, source, token, number_offset, length } => {
                assert!(number_offset <= length && length <= datagram.len());
                let number_offset = write_long_header(&mut writer, kind, &destination, &source, token, 0, 1);
                let packet = &mut buffer[..number_offset + 1];
                set_long_length(packet, number_offset);
                let again = Header::Long { kind, destination, source, token, number_offset, length: packet.len() };
                assert_eq!(Header::parse(packet), Some(again));
                datagram = &datagram[length..];
                continue;
            }
            Header::Retry { destination, source, token } => {
                write_retry(&mut writer, &destination, &source, token);
                assert_eq!(writer.written()[1..], datagram[1..datagram.len() - TAG_LEN]);
            }
            Header::VersionNegotiation { versions, .. } => {
                assert!(datagram.ends_with(versions) && versions.len() % 4 == 0)
            }
            Header::UnknownVersion { destination, source } => {
                write_version_negotiation(&mut writer, destination, source, 0);
                let versions = &[0, 0, 0, 1, 0x0a, 0x0a, 0x0a, 0x0a];
                assert_eq!(
                    Header::parse(writer.written()),
                    Some(Header::VersionNegotiation { destination, source, versions })
                );
            }
        }
        return;
    }
}

/// Parsing advances, and each frame survives being written, into exactly as much room as it takes.
pub fn frames(payload: &[u8]) {
    let mut reader = Reader::new(payload);
    let mut buffer = vec![0; payload.len() + 8];
    while !reader.is_empty() {
        let left = reader.rest().len();
        let frame = match Frame::parse(&mut reader) {
            Ok(frame) => frame,
            Err(error) => return assert!([Code::FRAME_ENCODING_ERROR, Code::PROTOCOL_VIOLATION].contains(&error.code)),
        };
        assert!(reader.rest().len() < left);

        let mut writer = Writer::new(&mut buffer);
        assert!(frame.write(&mut writer));
        let size = writer.position();
        let mut short = Writer::new(&mut buffer[..size - 1]);
        assert!(!frame.write(&mut short) && short.position() == 0);
        assert!(frame.write(&mut Writer::new(&mut buffer[..size])));

        let mut written = Reader::new(&buffer[..size]);
        match (frame, Frame::parse(&mut written).unwrap()) {
            // The peer may have used longer varints than we do.
            (Frame::Ack(ack), Frame::Ack(again)) => {
                assert!(ack.ranges().eq(again.ranges()) && (ack.delay, ack.ecn) == (again.delay, again.ecn));
                assert!(ack.ranges().all(|range| !range.is_empty() && range.end <= ack.largest + 1));
                assert!(ack.ranges().is_sorted_by(|above, below| above.start > below.end));
            }
            (frame, again) => assert_eq!(frame, again),
        }
        assert!(written.is_empty());
    }
}

/// What is accepted survives being encoded, and a server may say whatever a client may.
pub fn transport_parameters(bytes: &[u8]) {
    for sender in [Side::Client, Side::Server] {
        match TransportParameters::decode(sender, bytes) {
            Ok(parameters) => {
                assert_eq!(TransportParameters::decode(sender, &parameters.encode()).as_ref(), Ok(&parameters));
                assert_eq!(TransportParameters::decode(Side::Server, bytes), Ok(parameters));
            }
            Err(error) => assert_eq!(error.code, Code::TRANSPORT_PARAMETER_ERROR),
        }
    }
}

/// Made-up tokens prove nothing, and real ones prove something only while unaltered.
pub fn tokens(bytes: &[u8]) {
    let proves = |verdict| matches!(verdict, AddressToken::Retry { .. } | AddressToken::Validated);
    let anyone = SocketAddr::from(([192, 0, 2, 1], 1));
    assert!(!proves(STRANGER.check_token(bytes, 0, anyone, &ConnectionId::default())));
    assert!(GATEWAY.reset_token(bytes).is_none() || GATEWAY.decode(bytes).unwrap().gateway == 1);

    let mut reader = Reader::new(bytes);
    let (Some(client), Some(unix_s), Some(id_len)) = (address(&mut reader), reader.u64(), reader.u8()) else { return };
    let Some(id) = reader.bytes(usize::from(id_len) % 21).and_then(ConnectionId::new) else { return };
    let mut rng = StdRng::seed_from_u64(unix_s);
    for mut token in
        [GATEWAY.retry_token(&mut rng, unix_s, client, &id, &id), GATEWAY.address_token(&mut rng, unix_s, client.ip())]
    {
        assert!(proves(GATEWAY.check_token(&token, unix_s, client, &id)));
        let altered = alter(&mut token, reader.rest());
        assert_eq!(proves(GATEWAY.check_token(&token, unix_s, client, &id)), !altered);
    }
}

/// Made-up envelopes do not open, and real ones give back what went in only while unaltered.
pub fn envelopes(bytes: &[u8]) {
    assert!(STRANGER.open_envelope(&mut bytes.to_vec()).is_none());

    let mut reader = Reader::new(bytes);
    let (Some(remote), Some(local), Some(flags)) = (address(&mut reader), address(&mut reader), reader.u8()) else {
        return;
    };
    let Some(mask) = reader.bytes(usize::from(flags >> 2)).filter(|_| !reader.is_empty()) else { return };
    let route = Route { remote, local: Some(local.ip()).filter(|local| !local.is_unspecified()) };
    let ecn = [Ecn::NotEct, Ecn::Ect0, Ecn::Ect1, Ecn::Ce][usize::from(flags & 3)];
    let datagram = reader.rest();
    let mut buffer = vec![0; datagram.len() + ENVELOPE_OVERHEAD_V6];
    let mut writer = Writer::new(&mut buffer);
    GATEWAY.seal_envelope(0, 1, route, ecn, datagram, &mut writer);
    assert!(is_envelope(writer.written()));

    let mut envelope = writer.written().to_vec();
    let opened = GATEWAY.open_envelope(&mut envelope).map(|inner| (&*inner.bytes, inner.route, inner.ecn));
    assert_eq!(opened, (!is_envelope(datagram)).then_some((datagram, route, ecn)));
    let mut envelope = writer.written().to_vec();
    assert!(!alter(&mut envelope, mask) || GATEWAY.open_envelope(&mut envelope).is_none());
}

fn address(reader: &mut Reader) -> Option<SocketAddr> {
    let ip = match reader.u8()? & 1 {
        0 => IpAddr::from(reader.array::<4>()?),
        _ => Ipv6Addr::from(reader.array::<16>()?).to_canonical(),
    };
    Some(SocketAddr::new(ip, reader.u16()?))
}

/// XORs `mask` into the end of `bytes`, and says whether that changed them.
fn alter(bytes: &mut [u8], mask: &[u8]) -> bool {
    let before = bytes.to_vec();
    bytes.iter_mut().rev().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    before != bytes
}
