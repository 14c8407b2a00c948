//! Rooms that resume, as `moorline gateway` serves them.

use crate::site::{Site, assert_echoes, block_on};
use moorline_rooms::{End, Event, Session};

#[test]
fn a_session_has_rooms_requests_and_harbors_streams_on_one_connection() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(""), site.client());
    let session = |token: &'static str| Session::new(&client, &[gateway.address], "localhost", token).unwrap();
    block_on(async {
        let (ada, bo) = (session("ada"), session("bo"));
        for (number, players, from) in [(7, vec!["ada".into()], "bo"), (1 << 32, vec![], "")] {
            let room = ada.join(number);
            assert_eq!(room.next().await, Some(Event::Entered { players }));
            bo.join(number).publish("hi").unwrap();
            while let event = room.next().await.unwrap()
                && event != (Event::Message { from: from.into(), message: "hi".into() })
            {
                assert!(matches!(event, Event::Joined(_) | Event::Away | Event::Back), "{event:?}");
            }
        }
        assert_eq!(ada.request("ping").await.unwrap(), "ping");
        assert_echoes(&ada.connection().await.unwrap()).await;
        assert!(matches!(session("").ended().await, End::LoginDenied(reason) if reason.contains("name")));
    });
}
