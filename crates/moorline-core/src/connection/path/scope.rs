//! Where a server may send its client (RFC 9000 21.5.6).

use std::net::{IpAddr, SocketAddr};

/// From where an address can be reached, narrowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Host,
    Link,
    Site,
    Global,
}

/// `None` for an address that names no single host.
fn scope(ip: IpAddr) -> Option<Scope> {
    Some(match ip.to_canonical() {
        ip if ip.is_multicast() || ip.is_unspecified() => return None,
        IpAddr::V4(ip) if ip.is_broadcast() || ip.octets()[0] == 0 => return None,
        ip if ip.is_loopback() => Scope::Host,
        IpAddr::V4(ip) if ip.is_link_local() => Scope::Link,
        IpAddr::V6(ip) if ip.is_unicast_link_local() => Scope::Link,
        // The second is the carriers' shared range (RFC 6598).
        IpAddr::V4(ip) if ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]) => Scope::Site,
        IpAddr::V6(ip) if ip.is_unique_local() => Scope::Site,
        _ => Scope::Global,
    })
}

/// A server must not aim its client's packets at services that the server could not reach itself.
pub(super) fn may_follow(server: SocketAddr, preferred: SocketAddr) -> bool {
    preferred.port() != 0 && scope(preferred.ip()).is_some_and(|preferred| Some(preferred) >= scope(server.ip()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_preferred_address_is_followed_only_within_its_servers_scope_or_outwards() {
        let scopes = [
            ["127.0.0.2", "::1", "::ffff:127.0.0.1"],
            ["169.254.1.1", "fe80::1", "::ffff:169.254.1.1"],
            ["192.168.0.1", "fd00::1", "100.64.0.1"],
            ["192.0.2.1", "2001:db8::1", "100.128.0.1"],
        ];
        let addresses = scopes
            .iter()
            .enumerate()
            .flat_map(|(rank, ips)| ips.iter().map(move |ip| (rank, SocketAddr::new(ip.parse().unwrap(), 443))));
        for (server_rank, server) in addresses.clone() {
            for (rank, preferred) in addresses.clone() {
                assert_eq!(may_follow(server, preferred), rank >= server_rank, "{server} to {preferred}");
            }
        }
    }
}
