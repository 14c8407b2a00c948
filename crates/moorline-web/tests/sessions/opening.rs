//! Which sessions are accepted, and what one may hold until then.

use crate::scene::*;
use moorline_core::{Endpoint, Metric};

#[test]
fn with_any_path_the_application_alone_decides() {
    let is_match = |request: &Request<()>| request.uri().path().starts_with("/match/");
    let layer =
        WebTransport::at_any_path().any_origin().admit(move |it| is_match(it).then_some(()).ok_or(StatusCode::GONE));
    let mut world = world_with(|setup| setup.layers.push(Arc::new(layer)));
    let [taken, refused] = ["https://example.com/match/7", URL]
        .map(|url| dial_with(&mut world, SERVER, Request::get(url).body(()).unwrap()));
    world.quieten();
    assert!(taken.log().established && taken.error().is_none());
    assert!(refused.error().unwrap().to_string().contains("410"));
}

#[test]
fn the_application_sees_the_request_and_can_refuse_it() {
    let layer = WebTransport::at(["/game"]).any_origin().admit(|request| match request.headers().get("origin") {
        Some(origin) if origin == "https://ours.example" => Ok(()),
        Some(_) => Err(StatusCode::UNAUTHORIZED),
        None => Err(StatusCode::OK),
    });
    let mut world = world_with(|setup| setup.layers.push(Arc::new(layer)));
    let from = |origin, url: &str| Request::get(url).header("origin", origin).body(()).unwrap();
    let refused = [
        (from("https://ours.example", "https://example.com/game/"), "404"),
        (from("https://theirs.example", URL), "401"),
        (Request::get(URL).body(()).unwrap(), "403"),
    ];
    for (request, status) in refused {
        let browser = dial_with(&mut world, SERVER, request);
        world.quieten();
        for error in [browser.error(), world[SERVER].failures().pop()] {
            assert!(error.as_ref().unwrap().to_string().contains(status), "{error:?}");
        }
        assert!(!browser.log().established && browser.error().unwrap().refused().is_some());
    }
    assert_eq!((world[SERVER].accepted().len(), world[SERVER].failures().len()), (0, 3));
    assert_eq!(world[SERVER].endpoint.total(Metric::HandshakesRefused), 3);

    dial_with(&mut world, SERVER, from("https://ours.example", "https://example.com/game?token=7"));
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    let request = world.turn(&server, |turn| turn.request()).unwrap();
    assert_eq!((request.uri().query(), request.headers().len()), (Some("token=7"), 1));
}

#[test]
fn a_server_takes_sessions_only_with_the_layer_and_keeps_it_when_its_certificate_is_replaced() {
    let mut world = world_with(|_| {});
    let browser = dial(&mut world, URL);
    world.quieten();
    assert_eq!(browser.peer_failure(), Some(Code::from_tls_alert(120)));

    let mut world = world_with(with_layer);
    world[SERVER].endpoint.set_server_tls(world.credentials.server().build().unwrap());
    let browser = dial(&mut world, URL);
    world.quieten();
    assert!(browser.log().established && browser.log().confirmed);
}

#[test]
fn settings_that_no_browser_could_use_are_refused_by_name() {
    let error_of = |path: &str, configure: fn(&mut EndpointSetup)| {
        let mut setup = EndpointSetup::new(1);
        setup.layers.push(Arc::new(WebTransport::at([path]).any_origin()));
        configure(&mut setup);
        Endpoint::new(setup).err().unwrap().to_string()
    };
    assert!(error_of("game", |_| {}).contains("\"game\""));
    assert!(
        error_of("/", |setup| setup.config.transport.unidirectional_streams = 2).contains("unidirectional_streams")
    );
    assert!(error_of("/", |setup| setup.config.transport.accept_datagrams = false).contains("accept_datagrams"));
}

#[test]
fn the_first_flight_may_come_in_any_order() {
    let flight: [(u64, &[u8], bool); 4] =
        [(2, GREETING, false), (0, CONNECT, false), (6, b"\x40\x54\0one", true), (10, b"\x40\x54\0", true)];
    let mut world = world_with(with_layer);
    for (count, order) in permutations(&flight).into_iter().enumerate() {
        let raw = add_raw(&mut world, SERVER, |_| {});
        order.into_iter().for_each(|(stream, data, fin)| send(&mut world, raw, stream, 0, data, fin));
        let server = world[SERVER].accepted()[count].clone();
        let read = [&b"one"[..], b""].map(|data| Reading { data: data.into(), end: Some(Ok(())) });
        assert_eq!([6, 10].map(|stream| server.read(StreamId(stream))), read);
        assert_eq!(server.log().opened.len(), 2);
    }
}

#[test]
fn a_connection_that_asks_for_no_session_ends_at_the_handshakes_deadline() {
    let mut world = world_with(with_layer);
    let raw = add_raw(&mut world, SERVER, |_| {});
    send(&mut world, raw, 0, 0, CONNECT, false);
    world.run_for(9 * SECOND);
    assert_eq!(close_code(&world[raw]), None);
    world.run_for(SECOND);
    assert_eq!(
        (close_code(&world[raw]), world[SERVER].failures()),
        (Some(0x10d), vec![ConnectionError::HandshakeTimedOut])
    );

    let (mut world, _, server) = connected();
    world.run_for(20 * SECOND);
    assert!(server.log().timers.is_empty());
}

#[test]
fn only_http3s_own_streams_may_come_ahead_of_their_session() {
    for (stream, is_allowed) in [(0, true), (4, false), (10, true), (14, false)] {
        let mut world = world_with(with_layer);
        let raw = add_raw(&mut world, SERVER, |_| {});
        world[raw].send(&[Frame::StreamsBlocked { direction: Bidirectional, limit: 1 }]);
        send(&mut world, raw, stream, 0, b"\x40", false);
        let is_refusal =
            |it: Frame<'_>| matches!(it, Frame::TransportClose { code, .. } if code == Code::STREAM_LIMIT_ERROR.0);
        assert_eq!(world[raw].has_received(is_refusal), !is_allowed);
        assert!(!world[raw].has_received(|it| matches!(it, Frame::MaxStreams { .. })));
    }
}

/// Chromium fails a call that finds no stream left, so a page must never be ready before it has the limits.
#[test]
fn every_copy_of_the_answer_follows_the_stream_limits_in_its_packet() {
    for losses in 0..5 {
        let mut world = world_with(with_layer);
        let (from, browser) = (world[SERVER].address, dial(&mut world, URL));
        let is_answer = |frame: Frame<'_>| matches!(frame, Frame::Stream { stream: StreamId(0), offset: 0, .. });
        world.treat(losses, Fate::Lose, move |datagram| datagram.from == from && datagram.frames().any(is_answer));
        world.run_for(RTT + RTT / 4);
        assert_eq!(world.turn(&browser, |turn| turn.stream_limits()), [1, 3]);
        world.expect(5 * SECOND, |_| browser.log().established);
        assert_eq!(world.turn(&browser, |turn| turn.stream_limits()), [128, 128]);
        let packets = world.wire.iter().filter(|it| it.from == from).flat_map(|it| &it.packets);
        let is_limit = |it: &Frame<'_>| matches!(it, Frame::MaxStreams { .. });
        let limits = packets.filter(|it| it.frames().any(is_answer));
        let limits =
            Vec::from_iter(limits.map(|it| it.frames().take_while(|it| !is_answer(*it)).filter(is_limit).count()));
        assert!(limits.len() > losses && limits.iter().all(|&count| count == 2), "{limits:?}");
    }
}

#[test]
fn a_native_client_of_the_same_server_has_all_its_streams_from_the_handshake() {
    let mut world = world_with(with_layer);
    let (client, _) = world.connect();
    assert_eq!(world.turn(&client, |turn| turn.stream_limits()), [128, 128]);
    assert!(!world.wire.iter().any(|it| it.frames().any(|frame| matches!(frame, Frame::MaxStreams { .. }))));
}

#[test]
fn only_pages_of_the_listed_origins_may_connect() {
    let layer = WebTransport::at(["/game"]).origins(["https://ours.example", "http://localhost:8080"]);
    let mut world = world_with(|setup| setup.layers.push(Arc::new(layer)));
    let cases: [(&[&str], bool); 8] = [
        (&["https://ours.example"], true),
        (&["http://localhost:8080"], true),
        (&[], true),
        (&["http://ours.example"], false),
        (&["https://ours.example.theirs.example"], false),
        (&["http://localhost:8081"], false),
        (&["null"], false),
        (&["https://ours.example", "https://theirs.example"], false),
    ];
    for (origins, is_taken) in cases {
        let request = origins.iter().fold(Request::get(URL), |request, &origin| request.header("origin", origin));
        let browser = dial_with(&mut world, SERVER, request.body(()).unwrap());
        world.quieten();
        assert_eq!(browser.log().established, is_taken, "{origins:?}");
        assert!(is_taken || browser.error().unwrap().to_string().contains("403"));
    }
}

#[test]
fn a_server_does_not_start_without_origins_that_a_page_could_have() {
    let error_of = |layer: WebTransport| {
        let mut setup = EndpointSetup::new(1);
        setup.layers.push(Arc::new(layer));
        Endpoint::new(setup).err().map(|error| error.to_string())
    };
    let layer = || WebTransport::at(["/game"]);
    for unchosen in [layer(), layer().admit(|_| Ok(())), layer().origins([""; 0])] {
        assert!(error_of(unchosen).unwrap().contains("any_origin"));
    }
    for origin in ["*", "a.example", "https://a.example/", "https://a.example:443", "https://*.example", "http://u@a"] {
        assert!(error_of(layer().origins([origin])).unwrap().contains(&format!("{origin:?}")));
    }
    assert_eq!(error_of(layer().origins(["https://A.example:4433", "http://[::1]:8080"])), None);
}

#[test]
fn a_broken_rule_ends_that_connection_with_its_code() {
    let (mut world, browser, server) = connected();
    let after_connect = |frames: &[u8]| [CONNECT, frames].concat();
    let cases: [(&[u8], Vec<u8>, u64); 9] = [
        (b"\0\x07\x01\0", vec![], 0x10a),
        (b"\0\x04\x02\x02\0", vec![], 0x109),
        (b"\0\x04\0\x04\0", vec![], 0x105),
        (GREETING, b"\0\x01x".into(), 0x105),
        (GREETING, b"\x01\x80\x01\0\0".into(), 0x107),
        (GREETING, b"\x01\x03\0\0\x80".into(), 0x200),
        (GREETING, b"\x01\x03\0\0\xcf".into(), 0x10e),
        (GREETING, after_connect(b"\x04\0"), 0x105),
        (GREETING, after_connect(b"\0\x04\x68\x43\x01\0"), 0x10e),
    ];
    for (control, request, code) in cases {
        let raw = add_raw(&mut world, SERVER, |_| {});
        send(&mut world, raw, 2, 0, control, false);
        send(&mut world, raw, 0, 0, &request, false);
        assert_eq!(close_code(&world[raw]), Some(code), "{control:x?} {request:x?}");
    }
    let raw = add_raw(&mut world, SERVER, |_| {});
    send(&mut world, raw, 2, 0, GREETING, true);
    assert_eq!(close_code(&world[raw]), Some(0x104));
    world.expect_working(&browser, &server);
}

#[test]
fn an_ordinary_request_is_told_that_it_is_not_served() {
    let mut world = world_with(with_layer);
    let raw = add_raw(&mut world, SERVER, |_| {});
    send(&mut world, raw, 2, 0, GREETING, false);
    send(&mut world, raw, 0, 0, b"\x01\x0e\0\0\xd1\xd7\x50\x01a\x51\x05/game", true);
    world.quieten();
    assert!(world[SERVER].failures()[0].to_string().contains("501"));
    assert_eq!((received(&world[raw], 0)[0], close_code(&world[raw])), (0x01, Some(0x100)));
}
