//! A faulty network between one phone and its gateway.

use anyhow::Result;
use std::collections::hash_map::{Entry, HashMap};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::Instant;

pub const UP: usize = 0;
pub const DOWN: usize = 1;

/// What happens at the phone's Finished.
#[derive(Clone, Copy)]
pub enum Trap {
    /// It passes, and then these ways are cut for so long.
    Cut(&'static [usize], Duration),
    /// It is held for so long.
    Hold(Duration),
}

/// One phone's access network.
#[derive(Default)]
pub struct Faults {
    pub delay: Duration,
    pub loss: f64,
    pub cut_until: [Option<Instant>; 2],
    pub trap: Option<Trap>,
    /// The NAT gives the phone a new port whenever this changes.
    pub mapping: u32,
}

impl Faults {
    pub fn cut(&mut self, ways: &[usize], length: Duration) {
        ways.iter().for_each(|&way| self.cut_until[way] = Some(Instant::now() + length));
    }

    fn passes(&self, way: usize) -> bool {
        self.cut_until[way].is_none_or(|until| Instant::now() >= until) && fastrand::f64() >= self.loss
    }
}

/// When, from which socket, to where, and what.
type Parcel = (Instant, Arc<UdpSocket>, SocketAddr, Vec<u8>);

fn delay_line() -> mpsc::UnboundedSender<Parcel> {
    let (sender, mut parcels) = mpsc::unbounded_channel::<Parcel>();
    tokio::spawn(async move {
        while let Some((due, socket, to, bytes)) = parcels.recv().await {
            if due > Instant::now() {
                tokio::time::sleep_until(due).await;
            }
            _ = socket.send_to(&bytes, to).await;
        }
    });
    sender
}

/// Whether a datagram has a Handshake packet that is too long for a bare ACK.
fn has_finished(mut bytes: &[u8]) -> Option<()> {
    fn number(bytes: &mut &[u8]) -> Option<usize> {
        let (taken, rest) = bytes.split_at_checked(1 << (bytes.first()? >> 6))?;
        *bytes = rest;
        Some(taken[1..].iter().fold(usize::from(taken[0] & 63), |sum, &byte| sum << 8 | usize::from(byte)))
    }
    loop {
        let kind = bytes.first().filter(|&first| first & 0x80 != 0)? & 0x30;
        bytes = bytes.get(5..)?;
        for _ in 0..2 {
            bytes = bytes.get(1 + usize::from(*bytes.first()?)..)?;
        }
        if kind == 0 {
            let token = number(&mut bytes)?;
            bytes = bytes.get(token..)?;
        }
        let length = number(&mut bytes)?;
        if kind == 0x20 && length > 55 {
            return Some(());
        }
        bytes = bytes.get(length..)?;
    }
}

/// Returns the address that the phone dials.
pub async fn proxy(server: SocketAddr, faults: Faults) -> Result<(SocketAddr, Arc<Mutex<Faults>>)> {
    let (inner, faults) = (Arc::new(UdpSocket::bind("127.0.0.1:0").await?), Arc::new(Mutex::new(faults)));
    let result = (inner.local_addr()?, faults.clone());
    tokio::spawn(async move {
        let (up, down, mut outers, mut buffer) = (delay_line(), delay_line(), HashMap::new(), [0; 2048]);
        while let Ok((len, phone)) = inner.recv_from(&mut buffer).await {
            let mapping = faults.lock().unwrap().mapping;
            if let Entry::Vacant(vacant) = outers.entry((phone, mapping)) {
                let outer = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
                vacant.insert(outer.clone());
                let (inner, faults, down) = (inner.clone(), faults.clone(), down.clone());
                tokio::spawn(async move {
                    let mut buffer = [0; 2048];
                    while let Ok(len) = outer.recv(&mut buffer).await {
                        let faults = faults.lock().unwrap();
                        if faults.mapping == mapping && faults.passes(DOWN) {
                            _ = down.send((
                                Instant::now() + faults.delay,
                                inner.clone(),
                                phone,
                                buffer[..len].to_vec(),
                            ));
                        }
                    }
                });
            }
            let mut faults = faults.lock().unwrap();
            if faults.passes(UP) {
                let parcel =
                    (Instant::now() + faults.delay, outers[&(phone, mapping)].clone(), server, buffer[..len].to_vec());
                match faults.trap.take_if(|_| has_finished(&buffer[..len]).is_some()) {
                    Some(Trap::Hold(length)) => {
                        faults.cut(&[UP], length);
                        _ = up.send((parcel.0 + length, parcel.1, parcel.2, parcel.3));
                    }
                    trap => {
                        _ = up.send(parcel);
                        if let Some(Trap::Cut(ways, length)) = trap {
                            faults.cut(ways, length);
                        }
                    }
                }
            }
        }
    });
    Ok(result)
}
