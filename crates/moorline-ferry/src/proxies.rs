//! Who is behind a proxy.

use crate::IpNet;
use moorline_core::driver::canonical;
use std::net::SocketAddr;
use tokio_tungstenite::tungstenite::http::HeaderMap;

pub fn is_listed(proxies: &[IpNet], address: SocketAddr) -> bool {
    proxies.iter().any(|proxy| proxy.contains(&address.ip()))
}

/// Each proxy appends its own peer, so the player is the last that is not listed, and may have made up all before that.
/// `Forwarded` is never read, since a proxy that does not write it passes the player's own on. `None` if a listed proxy has
/// written something other than an address.
pub fn player(proxies: &[IpNet], peer: SocketAddr, headers: &HeaderMap) -> Option<SocketAddr> {
    let lines = headers.get_all("x-forwarded-for").into_iter();
    let (mut hops, mut player) = (lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b',')), peer);
    while is_listed(proxies, player)
        && let Some(hop) = hops.next_back()
    {
        let hop = str::from_utf8(hop).ok()?.trim();
        player = canonical(hop.parse().or_else(|_| hop.parse().map(|ip| SocketAddr::new(ip, peer.port()))).ok()?);
    }
    Some(player)
}
