//! What a reader on the handles keeps when memory is short.

use crate::support::*;
use moorline::{Client, EndpointConfig, Instant, Link, ReadError, Route, Server, Side, Way};
use moorline_core::wire::Frame;
use moorline_core::{Tap, TapEvent, TapFactory};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

const GAP: usize = 1000;

/// Loses each packet with the byte at [`GAP`]. The tap notes every packet's size, and whether it has that byte.
#[derive(Clone, Default)]
struct Gap(Arc<Mutex<VecDeque<(usize, bool)>>>);

impl TapFactory for Gap {
    fn open(&self, _: Side, _: &[u8]) -> Option<Box<dyn Tap>> {
        Some(Box::new(self.clone()))
    }
}

impl Tap for Gap {
    fn on_event(&mut self, _: Instant, event: TapEvent<'_>) {
        if let TapEvent::Sent(packet) = event {
            let mut reader = moorline_core::wire::Reader::new(packet.frames);
            let mut frames = std::iter::from_fn(|| Frame::parse(&mut reader).ok());
            let is_lost = frames.any(|frame| matches!(frame, Frame::Stream { offset, .. } if offset == GAP as u64));
            self.0.lock().unwrap().push_back((packet.size, is_lost));
        }
    }
}

impl Link for Gap {
    fn carry(&mut self, _: Instant, way: Way, route: Route, datagram: &[u8], pass: &mut dyn FnMut(Way, Route, &[u8])) {
        let mut sent = self.0.lock().unwrap();
        let at = sent.iter().position(|&(size, _)| way == Way::Out && size == datagram.len());
        let is_lost = at.and_then(|at| sent.drain(..=at).next_back()).is_some_and(|(_, is_lost)| is_lost);
        drop(sent);
        if !is_lost {
            pass(way, route, datagram);
        }
    }

    fn release(&mut self, _: Instant, _: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
        Instant::NEVER
    }
}

#[tokio::test]
async fn bytes_that_were_readable_are_read_before_the_overflow_of_what_lay_behind_a_gap() {
    let (identity, mut config, gap) = (Identity::named("localhost"), EndpointConfig::default(), Gap::default());
    config.memory_budget = 20_000;
    let listener = Server::builder(identity.server().build().unwrap()).workers(1).config(config).listen(ANY_PORT);
    let client = Client::builder(identity.client().build().unwrap()).taps(Arc::new(gap.clone()));
    let (listener, client) = (listener.unwrap(), client.link(move |_| Box::new(gap.clone())).bind(ANY_PORT).unwrap());
    let phone = patiently(client.connect(listener.local_addr(), "localhost")).await.unwrap();
    let gateway = patiently(listener.accept()).await.unwrap();
    let mut send = phone.open_uni().await.unwrap();
    send.send_all(&[1]).await.unwrap();
    let mut recv = patiently(gateway.accept_uni()).await.unwrap();
    patiently(recv.recv()).await.unwrap();

    // Bytes that find their reader waiting count as read.
    assert!(poll_once(&mut Box::pin(recv.recv())).is_pending());
    send.send_all(&[2; GAP - 1]).await.unwrap();
    until(async || phone.stats().await.unwrap().held_bytes == 0).await;
    send.post(vec![3; 30_000].into()).unwrap();

    assert_eq!(patiently(recv.received_reset()).await, Err(ReadError::Overflow));
    assert_eq!(recv.recv().await, Ok(Some(vec![2; GAP - 1].into())));
    assert_eq!(recv.recv().await, Err(ReadError::Overflow));
}
