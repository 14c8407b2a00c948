//! What each of the drafts asks of a server.

use crate::scene::*;
use moorline_core::wire::Reader;

#[test]
fn the_server_announces_every_draft_with_one_session_and_no_flow_control() {
    let (world, raw, _) = raw_session(|_| {});
    let control = received(&world[raw], 3);
    let mut settings = Reader::new(&control[3..]);
    let settings = Vec::from_iter(std::iter::from_fn(|| settings.varint().zip(settings.varint())));
    for draft in [0x2b60_3742, 0xc671_706a, 0x14e9_cd29, 0x2c7c_f000, 0x20b8_933b] {
        assert!(settings.contains(&(draft, 1)), "{draft:#x}");
    }
    assert!(!settings.iter().any(|(name, _)| [0x2b61, 0x2b64, 0x2b65].contains(name)));
    assert!(world[raw].peer_parameters.reset_stream_at);
}

#[test]
fn a_request_may_have_the_later_name_of_the_protocol() {
    let mut world = world_with(with_layer);
    let raw = add_raw(&mut world, SERVER, |_| {});
    send(&mut world, raw, 2, 0, GREETING, false);
    send(
        &mut world,
        raw,
        0,
        0,
        b"\x01\x29\0\0\xcf\xd7\x50\x01a\x51\x05/game\x27\x02:protocol\x0fwebtransport-h3",
        false,
    );
    let server = world[SERVER].accepted().pop().unwrap();
    assert_eq!(world.turn(&server, |turn| turn.request().unwrap().uri().path().to_owned()), "/game");
}

#[test]
fn only_a_client_that_counts_a_sessions_credit_is_sent_any() {
    let answer_to = |greeting| {
        let mut world = world_with(with_layer);
        let raw = add_raw(&mut world, SERVER, |_| {});
        send(&mut world, raw, 2, 0, greeting, false);
        send(&mut world, raw, 0, 0, CONNECT, false);
        received(&world[raw], 0)
    };
    let capsules =
        [0x3d, 0x3f, 0x40].map(|kind| [0, 13, 0x99, 0x0b, 0x4d, kind, 8, 0xd0, 0, 0, 0, 0, 0, 0, 0]).concat();
    assert_eq!(
        answer_to(&[0x00, 0x04, 7, 0x33, 1, 0x94, 0xe9, 0xcd, 0x29, 1]),
        [answer_to(GREETING), capsules].concat()
    );
}
