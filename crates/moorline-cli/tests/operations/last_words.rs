//! The gateway relays every room message that it has acknowledged whole.

use crate::cluster_site::{Cluster, await_members, pause};
use crate::protocol::read_error;
use crate::site::{Gateway, Site, assert_echoes, block_on, open};
use moorline::{Client, Connection, ReadError, RecvStream, SendError, SendStream};
use rustix::process::Signal;
use tokio::io::AsyncReadExt;

const HEADER: &[u8] = b"R\0\0\0\0\0\0\0\x07";
const GOODBYE: [u8; 4] = *b"\0\x02hi";

async fn join(gateway: &Gateway, client: &Client) -> (Connection, SendStream, RecvStream) {
    let connection = gateway.connect(client).await;
    let (send, mut recv) = open(&connection, &[HEADER]).await;
    assert_eq!(recv.read_u16().await.unwrap(), 0);
    (connection, send, recv)
}

#[test]
fn a_phone_that_stops_listening_before_or_after_it_joins_is_still_heard() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(""), site.client());
    block_on(async {
        let mut listener = join(&gateway, &client).await;
        for sent_first in [1, HEADER.len()] {
            let connection = gateway.connect(&client).await;
            let (mut send, recv) = open(&connection, &[&HEADER[..sent_first]]).await;
            recv.stop(5);
            crate::site::assert_echoes(&connection).await;
            send.send_all(&[&HEADER[sent_first..], &GOODBYE].concat()).await.unwrap();
            send.finish().unwrap();
            assert_eq!(send.delivered().await, Ok(()));
            assert_eq!(listener.2.read_u32().await.unwrap().to_be_bytes(), GOODBYE);
        }
    });
}

#[test]
fn a_member_that_gets_code_3_with_more_than_its_share_unread_is_still_heard() {
    let (cluster, [own, one, other]) = Cluster::founded();
    let client = cluster.site.client();
    block_on(async {
        // The witness is in the room first, since the messages may reach it as soon as the gateways go on.
        let (_witness, _send, mut heard) = join(&one, &client).await;
        [&one, &other].into_iter().for_each(pause);
        let (phone, message) = (own.connect(&client).await, [&1000u16.to_be_bytes()[..], &[7; 1000]].concat());
        let (mut send, mut recv) = open(&phone, &[HEADER]).await;
        for _ in 0..80 {
            send.send_all(&message).await.unwrap();
            // Messages that come together are published as one.
            assert_echoes(&phone).await;
        }
        send.finish().unwrap();
        // No log has the messages, so the phone gets no receipt.
        assert_eq!(send.delivered().await, Err(SendError::Stopped(3)));
        assert_eq!(read_error(&mut recv).await, ReadError::Reset(3));

        // The gateway that has the messages is voted out, and must relay them once it is back.
        pause(&own);
        [&one, &other].into_iter().for_each(|gateway| gateway.signal(Signal::CONT));
        await_members(&[&one, &other], 2);
        own.signal(Signal::CONT);
        let mut all = vec![0; 80 * message.len()];
        heard.read_exact(&mut all).await.unwrap();
        assert_eq!(all, message.repeat(80));
    });
}
