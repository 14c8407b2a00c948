//! Adjustments to MsQuic that its API does not offer.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;

unsafe extern "C" {
    fn __real_setsockopt(fd: c_int, level: c_int, name: c_int, value: *const c_void, len: u32) -> c_int;
}

/// Skips two socket options that MsQuic has no setting for.
///
/// With GRO, it reads one datagram per system call and gives each a 64 KiB buffer, so a backlog of
/// small packets takes gigabytes. Without, it reads batches into small buffers.
///
/// Its steering program picks a socket by the CPU that took the packet in, which a network card's
/// RSS ties to the flow. Over loopback that is the sender's CPU, so a few senders would load only a
/// few workers. Without the program, the kernel hashes the addresses, as RSS would.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_setsockopt(fd: c_int, level: c_int, name: c_int, value: *const c_void, len: u32) -> c_int {
    match (level, name) {
        (libc::SOL_UDP, libc::UDP_GRO) | (libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF) => 0,
        // SAFETY: the caller's arguments are passed on unchanged.
        _ => unsafe { __real_setsockopt(fd, level, name, value, len) },
    }
}

/// MsQuic walks all of a connection's streams for this trace figure on every ACK, even when it is
/// built without tracing. Nothing else uses the result.
#[unsafe(no_mangle)]
extern "C" fn __wrap_QuicStreamSetGetFlowControlSummary(
    _streams: *const c_void,
    available: &mut MaybeUninit<u64>,
    window: &mut MaybeUninit<u64>,
) {
    available.write(0);
    window.write(0);
}
