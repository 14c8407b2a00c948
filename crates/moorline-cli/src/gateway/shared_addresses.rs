//! The addresses that every gateway of a cluster holds, and to which connections can therefore move.

use super::Arguments;
use anyhow::{Context, Result};
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

/// Those of the flags. By default, those on the loopback device, where machines hold a balancer's address.
pub fn of(arguments: &Arguments, list: &HashMap<u16, SocketAddr>) -> Result<Vec<IpAddr>> {
    let mut shared = arguments.shared_address.clone();
    if shared.is_empty() && arguments.listen.ip().is_unspecified() {
        let held = if_addrs::get_if_addrs().context("cannot list this machine's addresses: give --shared-address")?;
        let on_loopback =
            held.iter().filter(|it| ["lo", "lo0"].contains(&it.name.split(':').next().unwrap_or_default()));
        let own = || list.values().chain(&arguments.joining.advertise);
        let is_own = |ip: &IpAddr| ip.is_loopback() || own().any(|listed| listed.ip().to_canonical() == *ip);
        shared.extend(on_loopback.filter(|it| !it.is_link_local()).map(|it| it.ip()).filter(|ip| !is_own(ip)));
    }
    if shared.is_empty() {
        tracing::info!("no --shared-address: phones stay on this gateway, and SIGTERM drains them");
    } else {
        tracing::info!("phones that dial {shared:?} can move between gateways");
    }
    Ok(shared)
}
