//! The gateway relays every room message that it has acknowledged whole.

use crate::site::{Gateway, Site, block_on, open};
use moorline::{Client, Connection, RecvStream, SendStream};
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
