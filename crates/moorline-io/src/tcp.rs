//! The options of a tunnel's TCP socket that no library sets.

use crate::socket::{linux, refusal};
use socket2::Socket;
use std::time::Duration;

/// Linux has it from 6.15 on.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The least that Linux allows.
const RTO_MAX_MS: libc::c_int = 1000;

/// Has TCP repeat a lost segment at least once a second, for as long as `patience`. Logs it once if the system cannot.
pub fn limit_tcp_backoff(socket: &Socket, patience: Duration) {
    // TCP would otherwise give up after its usual number of tries, which then take 15 s.
    let result = socket
        .set_tcp_user_timeout(Some(patience))
        .and_then(|()| linux::set(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, &RTO_MAX_MS));
    refusal::optional("TCP_RTO_MAX_MS", "a message to a quiet phone on TCP may be late after an outage", result);
}
