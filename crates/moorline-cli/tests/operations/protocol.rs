//! The Harbor protocol as a phone sees it.

use crate::site::{Site, assert_echoes, block_on, open, pattern};
use moorline::{Connection, ReadError, RecvStream, SendError, SendStream};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::io::AsyncReadExt;

/// Connections never stay put or keep their keys for long.
const CHURN: &str = "--shuffle-per-s 200 --update-keys-every-packets 20 --rotate-reset-key-every 100ms";

pub async fn join(connection: &Connection, room: u64) -> (SendStream, RecvStream) {
    let (send, mut recv) = open(connection, &[b"R", &room.to_be_bytes()]).await;
    assert_eq!(recv.read_u16().await.unwrap(), 0);
    (send, recv)
}

fn framed(len: usize) -> Vec<u8> {
    [&(len as u16).to_be_bytes()[..], &pattern(len)].concat()
}

pub async fn read_error(recv: &mut RecvStream) -> ReadError {
    loop {
        match recv.recv().await {
            Ok(chunk) => assert!(chunk.is_some(), "the stream ended with FIN"),
            Err(error) => return error,
        }
    }
}

#[test]
fn an_echo_that_is_not_read_stops_its_sender_and_later_returns_every_byte() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(CHURN), site.client());
    block_on(async {
        let connection = gateway.connect(&client).await;
        let (mut send, mut recv) = open(&connection, &[b"E"]).await;
        let data = pattern(24 << 20);
        let mut sent = 0;
        while let Ok(taken) = tokio::time::timeout(Duration::from_millis(300), send.send(&data[sent..])).await {
            sent += taken.unwrap();
            assert!(sent < data.len(), "the gateway kept reading");
        }
        assert_echoes(&connection).await;

        let end = data.len().min(sent + (1 << 20));
        let rest = async {
            send.send_all(&data[sent..end]).await.unwrap();
            send.finish().unwrap();
        };
        assert!(tokio::join!(recv.recv_to_end(end), rest).0.unwrap() == data[..end]);
    });
    assert_eq!(gateway.metric("audit_repairs_total"), 0);
}

#[test]
fn a_room_relays_messages_of_every_size_to_the_other_members_only() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(CHURN), site.client());
    block_on(async {
        let (one, other) = (gateway.connect(&client).await, gateway.connect(&client).await);
        let mut speaker = join(&one, 7).await;
        let mut listeners = [join(&other, 7).await, join(&one, 7).await];
        let outsider = join(&other, 8).await;
        for len in [0, 1, 1200, 16_382, 16_383, 32_768, 65_535] {
            let messages = [framed(len), framed(3), framed(len)].concat();
            for piece in [&messages[..1], &messages[1..]] {
                speaker.0.send_all(piece).await.unwrap();
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            for (_, recv) in &mut listeners {
                let mut received = vec![0; messages.len()];
                recv.read_exact(&mut received).await.unwrap();
                assert!(received == messages, "messages of {len} bytes");
            }
        }
        for (mut send, mut recv) in [speaker, outsider].into_iter().chain(listeners) {
            send.finish().unwrap();
            assert_eq!(recv.recv_to_end(100).await.unwrap(), b"");
        }
    });
}

#[test]
fn a_member_that_does_not_read_is_reset_and_holds_nobody_up() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(""), site.client());
    block_on(async {
        let (one, other) = (gateway.connect(&client).await, gateway.connect(&client).await);
        let (mut speaker, mut reader, mut slow) = (join(&one, 1).await, join(&other, 1).await, join(&other, 1).await);
        let message = framed(10_000);
        for _ in 0..100 {
            speaker.0.send_all(&message).await.unwrap();
            let mut received = vec![0; message.len()];
            reader.1.read_exact(&mut received).await.unwrap();
            assert!(received == message);
        }
        // A busy host rightly delays this, so how soon it comes is for the core's scripted tests.
        assert_eq!(slow.0.delivered().await, Err(SendError::Stopped(1)));
        assert_eq!(read_error(&mut slow.1).await, ReadError::Reset(1));
    });
}

#[test]
fn phones_that_leave_long_messages_unfinished_keep_them_and_keep_nobody_out() {
    let site = Site::new();
    let (gateway, client) = (site.gateway("--memory-budget 1MiB"), site.client());
    block_on(async {
        let (one, other) = (gateway.connect(&client).await, gateway.connect(&client).await);
        let (mut speaker, mut listener) = (join(&one, 0).await, join(&other, 0).await);
        let (message, mut unfinished) = (framed(60_000), Vec::new());
        let idler = gateway.connect(&client).await;
        for room in 1..=13 {
            let (mut send, recv) = join(&idler, room).await;
            send.send_all(&message[..59_000]).await.unwrap();
            unfinished.push((send, recv));
        }
        speaker.0.send_all(&message).await.unwrap();
        let mut received = vec![0; message.len()];
        listener.1.read_exact(&mut received).await.unwrap();
        assert!(received == message);
        assert!(gateway.metric("held_bytes") >= 13 * 59_000);

        let newcomer = loop {
            match client.connect(gateway.address, "localhost").await {
                Ok(connection) => break connection,
                Err(error) => assert!(error.to_string().contains("overloaded"), "{error}"),
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        };
        assert_echoes(&newcomer).await;
        for (room, (send, _)) in (1..).zip(&mut unfinished) {
            let (_send, mut listener) = join(&newcomer, room).await;
            send.send_all(&message[59_000..]).await.unwrap();
            listener.read_exact(&mut received).await.unwrap();
            assert!(received == message);
        }
        assert_eq!(gateway.metric("stream_overflows_total"), 0);
    });
}

#[test]
fn ticks_are_numbered_stamped_and_patterned_until_fin() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(CHURN), site.client());
    let unix_ns = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64;
    block_on(async {
        let connection = gateway.connect(&client).await;
        let started = unix_ns();
        let (mut send, mut recv) = open(&connection, &[b"T", &2u32.to_be_bytes(), &300u16.to_be_bytes()]).await;
        let mut records = vec![0; 100 * 300];
        recv.read_exact(&mut records).await.unwrap();
        send.finish().unwrap();
        recv.read_to_end(&mut records).await.unwrap();
        for (record, sequence) in records.chunks(300).zip(0u64..) {
            let stamp = u64::from_be_bytes(record[8..16].try_into().unwrap());
            assert_eq!((&record[..8], &record[16..]), (&sequence.to_be_bytes()[..], &pattern(284)[..]));
            assert!((started + sequence.saturating_sub(1) * 2_000_000..unix_ns()).contains(&stamp));
        }
    });
}

#[test]
fn a_tick_reader_that_falls_behind_is_reset() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(""), site.client());
    block_on(async {
        let connection = gateway.connect(&client).await;
        let (mut send, mut recv) = open(&connection, &[b"T", &1u32.to_be_bytes(), &u16::MAX.to_be_bytes()]).await;
        assert_eq!(send.delivered().await, Err(SendError::Stopped(1)));
        assert_eq!(read_error(&mut recv).await, ReadError::Reset(1));
    });
}

#[test]
fn a_download_is_the_pattern_whether_the_phone_finishes_first_or_last() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(CHURN), site.client());
    block_on(async {
        let connection = gateway.connect(&client).await;
        for (length, finish_first) in [(0, true), (0, false), (1, true), (700_001, true), (700_001, false)] {
            let (mut send, mut recv) = open(&connection, &[b"D", &(length as u64).to_be_bytes()]).await;
            if finish_first {
                send.finish().unwrap();
            }
            assert!(recv.recv_to_end(length).await.unwrap() == pattern(length), "{length} bytes");
        }
    });
}

#[test]
fn a_bad_header_resets_its_stream_alone_and_frees_its_place() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(""), site.client());
    block_on(async {
        let connection = gateway.connect(&client).await;
        let headers = [&b""[..], b"X", b"R\0\0", b"T\0\0\0\0\0\x10", b"T\0\0\0\x01\0\x0f"];
        for header in headers.iter().cycle().take(300) {
            let (mut send, mut recv) = open(&connection, &[header]).await;
            let _ = send.finish();
            assert_eq!(read_error(&mut recv).await, ReadError::Reset(2), "{header:?}");
        }
        assert_echoes(&connection).await;
    });
}
