//! The addresses that every gateway of a cluster holds, and to which connections can therefore move.

use super::Arguments;
use anyhow::{Context, Result, ensure};
use std::net::{IpAddr, SocketAddr};

/// Those of the flags. Machines hold a balancer's address on the loopback device, but also addresses of their own, and
/// only the operator knows which is which.
pub fn of(arguments: &Arguments, advertised: Option<SocketAddr>) -> Result<Vec<IpAddr>> {
    let shared = arguments.shared_address.clone();
    if !shared.is_empty() {
        tracing::info!("phones that dial {shared:?} can move between gateways");
        return Ok(shared);
    }
    if arguments.listen.ip().is_unspecified() && !arguments.no_shared_address {
        let held = if_addrs::get_if_addrs()
            .context("cannot list this machine's addresses: give --shared-address or --no-shared-address")?;
        let on_loopback = held.iter().filter(|it| it.name.split(':').next() == Some("lo") && !it.is_link_local());
        let is_own = |ip: &IpAddr| ip.is_loopback() || advertised.is_some_and(|it| it.ip().to_canonical() == *ip);
        let unexplained = Vec::from_iter(on_loopback.map(|it| it.ip()).filter(|ip| !is_own(ip)));
        ensure!(
            unexplained.is_empty(),
            "the loopback device has {unexplained:?}. Give --shared-address for each that all gateways hold behind a \
             balancer, so that its phones can move, or else --no-shared-address"
        );
    }
    tracing::info!("no --shared-address: phones stay on this gateway, and SIGTERM drains them");
    Ok(shared)
}
