//! Lets a [`Phone`] play on another stack, which takes its orders and tells it what happens.

use crate::phone::{Link, PERIOD, Phone};
use crate::record::End;
use moorline::StreamId;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

/// Streams are numbered in the order of their opening.
#[derive(Serialize)]
#[serde(tag = "verb", content = "what", rename_all = "lowercase")]
pub enum Order {
    Dial(SocketAddr),
    Open(u64),
    Send(u64, Vec<u8>),
    Finish(u64),
    Reset(u64),
    Migrate,
    Close,
}

#[derive(Deserialize)]
pub enum Event {
    Established,
    /// With whether the stream ends there.
    Data(u64, Vec<u8>, bool),
    Reset(u64, u64),
    Closed(End),
}

/// The stack's side of one connection.
pub struct Strings {
    pub orders: UnboundedReceiver<Order>,
    pub events: UnboundedSender<Event>,
}

struct Puppet {
    orders: UnboundedSender<Order>,
    opened: u64,
}

impl Link for Puppet {
    fn open(&mut self) -> Option<StreamId> {
        self.opened += 1;
        self.orders.send(Order::Open(self.opened)).ok().map(|()| StreamId(self.opened))
    }

    fn send(&mut self, id: StreamId, data: &[u8]) -> usize {
        self.orders.send(Order::Send(id.0, data.into())).map_or(0, |()| data.len())
    }

    fn finish(&mut self, id: StreamId) {
        _ = self.orders.send(Order::Finish(id.0));
    }

    fn reset(&mut self, id: StreamId) {
        _ = self.orders.send(Order::Reset(id.0));
    }

    fn migrate(&mut self) {
        _ = self.orders.send(Order::Migrate);
    }

    fn close(&mut self) {
        _ = self.orders.send(Order::Close);
    }
}

/// The phone gives up when `stop` changes.
pub fn dial(phone: Phone, stop: watch::Receiver<()>) -> Strings {
    let ((to_stack, orders), (events, from_stack)) = (unbounded_channel(), unbounded_channel());
    tokio::spawn(play(phone, Puppet { orders: to_stack, opened: 0 }, from_stack, stop));
    Strings { orders, events }
}

async fn play(
    mut phone: Phone,
    mut puppet: Puppet,
    mut events: UnboundedReceiver<Event>,
    mut stop: watch::Receiver<()>,
) {
    let (mut unread, mut is_established) = (HashMap::<u64, Vec<u8>>::new(), false);
    let mut timer = interval(Duration::from_micros(PERIOD));
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = timer.tick(), if is_established => phone.step(&mut puppet),
            _ = stop.changed() => return phone.hear_end(End::Stalled),
            event = events.recv() => match event {
                Some(Event::Established) => {
                    is_established = true;
                    phone.establish();
                }
                Some(Event::Data(id, data, fin)) => {
                    let unread = unread.entry(id).or_default();
                    unread.extend(data);
                    unread.drain(..phone.read(StreamId(id), unread, fin));
                }
                Some(Event::Reset(id, code)) => phone.hear_reset(&mut puppet, StreamId(id), code),
                Some(Event::Closed(end)) => return phone.hear_end(end),
                None => return,
            }
        }
    }
}
