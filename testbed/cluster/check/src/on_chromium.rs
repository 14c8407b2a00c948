//! A browser as the stack of many phones. Its page, `browser.html`, takes their orders on one WebSocket.

use crate::phone::PERIOD;
use crate::puppet::{Event, Order, Strings};
use crate::record::{Time, now};
use anyhow::{Context, Result};
use futures_util::{SinkExt, StreamExt};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;

const PATIENCE: Duration = Duration::from_secs(50);

pub struct Page {
    orders: UnboundedSender<(usize, Order)>,
    sessions: Arc<Mutex<Vec<UnboundedSender<Event>>>>,
}

impl Page {
    pub async fn accept(address: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind(address).await?;
        let (socket, _) = timeout(PATIENCE, listener.accept()).await.context("no browser has come")??;
        socket.set_nodelay(true)?;
        let (mut to_page, mut from_page) = tokio_tungstenite::accept_async(socket).await?.split();
        let (orders, mut given) = unbounded_channel();
        let page = Self { orders, sessions: Arc::default() };
        let sessions = page.sessions.clone();
        tokio::spawn(async move {
            let mut timed_at = 0;
            while let Some(order) = given.recv().await {
                if now() > timed_at + PERIOD {
                    timed_at = now();
                    to_page.send(timed_at.to_string().into()).await?;
                }
                to_page.send(serde_json::to_string(&order)?.into()).await?;
            }
            anyhow::Ok(())
        });
        tokio::spawn(async move {
            let mut lag_max = 0;
            while let Some(Ok(Message::Text(text))) = from_page.next().await {
                if let Ok(sent) = text.parse::<Time>() {
                    if now() - sent > lag_max {
                        lag_max = now() - sent;
                        eprintln!("The page took {} ms for an order that needs no gateway.", lag_max / 1000);
                    }
                    continue;
                }
                let (session, event): (usize, _) = serde_json::from_str(&text).expect("an event");
                _ = sessions.lock().unwrap()[session].send(event);
            }
            eprintln!("The page has gone, so its phones will count as stalled. See browser.log.");
        });
        Ok(page)
    }

    pub fn dial(&self, server: SocketAddr, Strings { mut orders, events }: Strings) {
        let (mut sessions, to_page) = (self.sessions.lock().unwrap(), self.orders.clone());
        let session = sessions.len();
        sessions.push(events);
        _ = to_page.send((session, Order::Dial(server)));
        tokio::spawn(async move {
            while let Some(order) = orders.recv().await {
                _ = to_page.send((session, order));
            }
        });
    }
}
