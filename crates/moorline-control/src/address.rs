//! Where the others reach a gateway that listens on every address: at the IP that it sends from.

use crate::lock;
use crate::node::Host;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use tokio::time::sleep;

const RETRY_EVERY: Duration = Duration::from_millis(50);
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A lease that is renewed can take an address away for a moment.
const CHECKS: usize = 2;
const MEMBERS_TRIED: usize = 8;

/// The gateways that it remembers serve while no seed's name resolves.
fn source(host: &Host) -> Option<IpAddr> {
    let roster = lock(&host.memory).roster.clone();
    let members = roster.holders.values().take(MEMBERS_TRIED).map(|it| it.process.address);
    let targets = host.seeds.addresses().into_iter().chain(members);
    let sources = targets.filter_map(|it| host.rpc.network.source_toward(it));
    sources.min_by_key(|it| (host.settings.shared_addresses.contains(it), it.is_loopback()))
}

pub async fn choose(host: &Host) -> io::Result<SocketAddr> {
    let mut address = host.settings.address;
    if address.ip().is_unspecified() {
        // A machine's own name resolves first, and on Debian to the loopback.
        host.seeds.await_look_up(&host.settings.seeds).await;
    }
    while address.ip().is_unspecified() {
        match source(host) {
            Some(ip) if host.settings.shared_addresses.contains(&ip) => {
                return Err(io::Error::other(format!(
                    "it reaches its seeds from the shared address {ip}, which is no gateway's own. Give the other \
                     gateways' own addresses as seeds, or an address to advertise"
                )));
            }
            Some(ip) => address.set_ip(ip),
            None => sleep(RETRY_EVERY).await,
        }
    }
    Ok(address)
}

/// Returns the new IP once the one that was chosen is of no use to the others.
pub async fn await_change(host: &Host, chosen: IpAddr) -> IpAddr {
    if !host.settings.address.ip().is_unspecified() {
        return std::future::pending().await;
    }
    let is_other = |it: &IpAddr| *it != chosen && !it.is_loopback() && !host.settings.shared_addresses.contains(it);
    let mut failed_checks = 0;
    loop {
        sleep(CHECK_EVERY).await;
        let is_useless = chosen.is_loopback() || !host.rpc.network.has_ip(chosen);
        match is_useless.then(|| source(host)).flatten().filter(is_other) {
            Some(new) if failed_checks + 1 == CHECKS => return new,
            Some(_) => failed_checks += 1,
            None => failed_checks = 0,
        }
    }
}
