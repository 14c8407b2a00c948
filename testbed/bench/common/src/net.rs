//! One UDP socket for each worker, with the kernel choosing among them by connection ID.

use socket2::{Domain, Protocol, Socket, Type};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

/// The kernel caps this at `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER: usize = 32 << 20;

/// Binds `workers` non-blocking sockets to one address. A packet goes to the socket whose index
/// is the first byte of its destination connection ID, modulo `workers`.
pub fn steered_sockets(address: SocketAddr, workers: usize) -> io::Result<Vec<UdpSocket>> {
    let mut sockets = Vec::new();
    for _ in 0..workers {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, Some(Protocol::UDP))?;
        socket.set_reuse_port(true)?;
        socket.set_nonblocking(true)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER)?;
        socket.set_send_buffer_size(SOCKET_BUFFER)?;
        forbid_fragments(&socket, address)?;
        socket.bind(&address.into())?;
        sockets.push(UdpSocket::from(socket));
    }
    attach_steering(&sockets[0], workers as u32)?;
    Ok(sockets)
}

/// One of the sockets from [`steered_sockets`].
#[derive(Clone, Copy)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    /// Adjusts a random connection ID so that packets that carry it reach this shard.
    pub fn steer(self, id: &mut [u8]) {
        id[0] = (usize::from(id[0]) % (256 / self.count) * self.count + self.index) as u8;
    }
}

fn attach_steering(socket: &UdpSocket, workers: u32) -> io::Result<()> {
    use libc::{BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_JA, BPF_JMP, BPF_JSET, BPF_K, BPF_LD};
    use libc::{BPF_MOD, BPF_RET};
    let op = |code: u32, jt, jf, k| libc::sock_filter { code: code as u16, jt, jf, k };
    let load_byte = |offset| op(BPF_LD | BPF_B | BPF_ABS, 0, 0, offset);
    let mut code = [
        load_byte(0),
        op(BPF_JMP | BPF_JSET | BPF_K, 2, 0, 0x80),
        load_byte(1), // short header
        op(BPF_JMP | BPF_JA, 0, 0, 1),
        load_byte(6), // long header
        op(BPF_ALU | BPF_MOD | BPF_K, 0, 0, workers),
        op(BPF_RET | BPF_A, 0, 0, 0),
    ];
    let program = libc::sock_fprog { len: code.len() as u16, filter: code.as_mut_ptr() };
    set_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
}

/// Path MTU probing needs this, and it spares the kernel choosing an IP ID for each packet.
fn forbid_fragments(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    let (level, name, value) = match address {
        SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE),
        SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_PROBE),
    };
    set_option(socket, level, name, &value)
}

fn set_option<T>(socket: &impl AsRawFd, level: i32, name: i32, value: &T) -> io::Result<()> {
    let (fd, len) = (socket.as_raw_fd(), size_of::<T>() as u32);
    // SAFETY: the kernel only reads `value`, during the call.
    match unsafe { libc::setsockopt(fd, level, name, std::ptr::from_ref(value).cast(), len) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
