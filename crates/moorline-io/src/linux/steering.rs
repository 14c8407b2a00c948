//! The classic BPF program with which the kernel picks a socket of the reuseport group. It needs no
//! privilege. A datagram too short for it goes to the first socket.

use super::options;
use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_MISC, BPF_MOD, BPF_MUL,
    BPF_RET, BPF_RSH, BPF_TAX, BPF_W, BPF_X, BPF_XOR, sock_filter, sock_fprog,
};
use moorline_core::keys::{CONTROL_PREFIX, Steering};
use socket2::Socket;
use std::io;

const LONG_HEADER_BIT: u32 = 0x80;
const VERSION_OFFSET: u32 = 1;
/// Where each header form has its destination connection ID (RFC 9000 17.2, 17.3).
const SHORT_ID_OFFSET: u32 = 1;
const LONG_ID_OFFSET: u32 = 6;

/// Attaches the program to the group that `member` belongs to. A cluster's control socket follows the workers'.
pub(super) fn attach(member: &Socket, steering: &Steering, has_control: bool) -> io::Result<()> {
    let short = pick_socket(steering, SHORT_ID_OFFSET, 0);
    let long = pick_socket(steering, LONG_ID_OFFSET, steering.partitions() as u32);
    let branch = [
        instruction(BPF_LD | BPF_B | BPF_ABS, 0),
        sock_filter { jt: short.len() as u8, ..instruction(BPF_JMP | BPF_JSET, LONG_HEADER_BIT) },
    ];
    let [_, version @ ..] = CONTROL_PREFIX;
    let control = [
        instruction(BPF_LD | BPF_W | BPF_ABS, VERSION_OFFSET),
        sock_filter { jf: 1, ..instruction(BPF_JMP | BPF_JEQ, u32::from_be_bytes(version)) },
        instruction(BPF_RET | BPF_K, 2 * steering.partitions() as u32),
    ];
    let mut code = [&branch[..], &short, if has_control { &control } else { &[] }, &long].concat();
    let program = sock_fprog { len: code.len() as u16, filter: code.as_mut_ptr() };
    options::set(member, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
}

/// Returns `first_socket` plus [`Steering::partition_of`] the ID at `offset`.
fn pick_socket(steering: &Steering, offset: u32, first_socket: u32) -> [sock_filter; 12] {
    let [a, b, c, d] = steering.constants();
    [
        instruction(BPF_LD | BPF_W | BPF_ABS, offset),
        instruction(BPF_ALU | BPF_XOR, a),
        instruction(BPF_ALU | BPF_MUL, b),
        instruction(BPF_MISC | BPF_TAX, 0),
        instruction(BPF_LD | BPF_W | BPF_ABS, offset + 4),
        instruction(BPF_ALU | BPF_XOR | BPF_X, 0),
        instruction(BPF_ALU | BPF_XOR, c),
        instruction(BPF_ALU | BPF_MUL, d),
        instruction(BPF_ALU | BPF_RSH, 16),
        instruction(BPF_ALU | BPF_MOD, steering.partitions() as u32),
        instruction(BPF_ALU | BPF_ADD, first_socket),
        instruction(BPF_RET | BPF_A, 0),
    ]
}

fn instruction(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}
