//! `recvmmsg` and `sendmmsg`.

use super::control::Control;
use crate::ReceiveBatch;
use crate::socket::for_socket;
use libc::{iovec, mmsghdr, sockaddr_in, sockaddr_in6};
use moorline_core::driver::{BATCH, canonical};
use moorline_core::{Route, Transmit};
use socket2::Socket;
use std::net::{SocketAddr, SocketAddrV6};
use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

/// A host that has kept a duplicate can make the socket blocking again.
const NO_WAIT: libc::c_int = libc::MSG_DONTWAIT;

#[repr(C)]
union Address {
    v4: sockaddr_in,
    v6: sockaddr_in6,
}

impl Address {
    /// Returns the length.
    fn write(&mut self, address: SocketAddr) -> usize {
        let port = address.port().to_be();
        match address {
            SocketAddr::V4(v4) => {
                let sin_addr = libc::in_addr { s_addr: u32::from_ne_bytes(v4.ip().octets()) };
                self.v4 = sockaddr_in { sin_family: libc::AF_INET as _, sin_port: port, sin_addr, sin_zero: [0; 8] };
                size_of::<sockaddr_in>()
            }
            SocketAddr::V6(v6) => {
                self.v6 = sockaddr_in6 {
                    sin6_family: libc::AF_INET6 as _,
                    sin6_port: port,
                    sin6_flowinfo: 0,
                    sin6_addr: libc::in6_addr { s6_addr: v6.ip().octets() },
                    sin6_scope_id: v6.scope_id(),
                };
                size_of::<sockaddr_in6>()
            }
        }
    }

    fn read(&self) -> SocketAddr {
        // SAFETY: both forms are integers without padding, and the union began as zeros.
        let (v4, v6) = unsafe { (&self.v4, &self.v6) };
        let port = u16::from_be(v4.sin_port);
        if v4.sin_family == libc::AF_INET as libc::sa_family_t {
            (v4.sin_addr.s_addr.to_ne_bytes(), port).into()
        } else {
            canonical(SocketAddrV6::new(v6.sin6_addr.s6_addr.into(), port, 0, v6.sin6_scope_id).into())
        }
    }
}

struct Arguments {
    headers: [mmsghdr; BATCH],
    payloads: [iovec; BATCH],
    addresses: [Address; BATCH],
    controls: [Control; BATCH],
}

/// The arguments of one call, in either direction. Their pointers are set afresh for each call.
pub(super) struct Batch(Box<Arguments>);

// SAFETY: the pointers are used only during the call that sets them.
unsafe impl Send for Batch {}

impl Batch {
    pub fn new() -> Self {
        // SAFETY: it is all integers and raw pointers, for which zero is valid.
        Self(Box::new(unsafe { mem::zeroed() }))
    }

    pub fn receive(&mut self, socket: &Socket, reads_control: bool, batch: &mut ReceiveBatch) -> io::Result<()> {
        let control_len = if reads_control { size_of::<Control>() } else { 0 };
        let mut count = 0;
        for slot in batch.free_slots().take(BATCH) {
            self.0.payloads[count] = iovec { iov_base: slot.as_mut_ptr().cast(), iov_len: slot.len() };
            self.link(count, size_of::<Address>(), control_len);
            count += 1;
        }
        // SAFETY: each of the first `count` headers points at its own address and control buffers and
        // its own slot of the batch, with their true sizes. All are exclusively borrowed for the call.
        let result = unsafe {
            libc::recvmmsg(socket.as_raw_fd(), self.0.headers.as_mut_ptr(), count as _, NO_WAIT as _, ptr::null_mut())
        };
        for (index, header) in self.0.headers[..checked(result)?].iter().enumerate() {
            let (local, ecn, segment_size) = self.0.controls[index].read(header.msg_hdr.msg_controllen as _);
            let len = header.msg_len as usize;
            batch.commit(
                len,
                segment_size.unwrap_or(len),
                Route { remote: self.0.addresses[index].read(), local },
                ecn,
            );
        }
        Ok(())
    }

    pub fn send(&mut self, socket: &Socket, is_v6: bool, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        let count = transmits.len().min(BATCH);
        for (index, transmit) in transmits[..count].iter().enumerate() {
            let bytes = transmit.bytes;
            self.0.payloads[index] = iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
            let address_len = self.0.addresses[index].write(for_socket(transmit.route.remote, is_v6));
            let control_len = self.0.controls[index].write(transmit);
            self.link(index, address_len, control_len);
        }
        // SAFETY: the first `count` headers point at buffers of the stated sizes that outlive the call.
        // The kernel only reads those, and writes only to the headers.
        checked(unsafe { libc::sendmmsg(socket.as_raw_fd(), self.0.headers.as_mut_ptr(), count as _, NO_WAIT as _) })
    }

    fn link(&mut self, index: usize, address_len: usize, control_len: usize) {
        let arguments = &mut *self.0;
        let header = &mut arguments.headers[index].msg_hdr;
        header.msg_name = (&raw mut arguments.addresses[index]).cast();
        header.msg_namelen = address_len as _;
        header.msg_iov = &raw mut arguments.payloads[index];
        header.msg_iovlen = 1;
        header.msg_control = (&raw mut arguments.controls[index]).cast();
        header.msg_controllen = control_len as _;
        header.msg_flags = 0;
    }
}

fn checked(result: libc::c_int) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
