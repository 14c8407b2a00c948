//! The program that copies a server's short-header packets into their workers' inboxes. It leaves to the kernel whatever
//! it is not sure of: other addresses and ports, long headers, fragments, options, VLAN tags and link-local peers.

use super::assembler::{Assembler, Is, Label, Register, STACK};
use super::bpf::Instruction;
use super::inbox::{CLOSED, PREFIX_LEN, RECORD_HEADER_LEN};
use super::{Maps, gate_offset};
use crate::xdp::frame::{ETHERNET_LEN, IPV4_LEN, IPV6_LEN, UDP_LEN};
use crate::xdp::prefix::Prefix;
use libc::{BPF_AND, BPF_B, BPF_H, BPF_MOD, BPF_MUL, BPF_RSH, BPF_SUB, BPF_W, BPF_XOR};

const RESULT: Register = Register(0);
const ARGUMENT: [Register; 4] = [Register(1), Register(2), Register(3), Register(4)];
const PACKET: Register = Register(6);
/// From the IP header on.
const LEN: Register = Register(7);
const HASH: Register = Register(8);
const RECORD: Register = Register(8);
/// Points at the steering's constants, and later at the worker's gate.
const SHARED: Register = Register(9);

/// Offsets in `__sk_buff`.
const FRAME_LEN: i16 = 0;
const PKT_TYPE: i16 = 4;
const VLAN_PRESENT: i16 = 20;
const GSO_SIZE: i16 = 176;

/// Of bpf-helpers(7).
const MAP_LOOKUP_ELEM: u32 = 1;
const SKB_LOAD_BYTES: u32 = 26;
const RINGBUF_RESERVE: u32 = 131;
const RINGBUF_SUBMIT: u32 = 132;
const RINGBUF_DISCARD: u32 = 133;

const TCX_NEXT: i32 = -1;
const TCX_DROP: i32 = 2;

const IP: u32 = ETHERNET_LEN as u32;
/// The first byte, and as much of the ID as the steering reads.
const STEERED_LEN: usize = 9;
/// The verifier wants a record's size to be a constant. The last ones hold what GSO or GRO has joined.
const RECORD_SIZES: [usize; 11] = [128, 192, 256, 384, 640, 1024, 1536, 4 << 10, 10 << 10, 24 << 10, 65 << 10];

pub fn write(maps: &Maps, addresses: &[Prefix], port: u16) -> Vec<Instruction> {
    let mut code = Assembler::default();
    let [pass, ours] = [(); 2].map(|()| code.label());
    code.set(PACKET, ARGUMENT[0]);
    for (field, wanted) in [(PKT_TYPE, libc::PACKET_HOST.into()), (VLAN_PRESENT, 0)] {
        code.load_word(RESULT, PACKET, field);
        code.jump_if(RESULT, Is::Not, wanted, pass);
    }
    code.load_word(LEN, PACKET, FRAME_LEN);
    code.load_address(SHARED, &maps.shared);
    for is_v4 in [true, false].into_iter().filter(|&is_v4| addresses.iter().any(|it| it.first().is_ipv4() == is_v4)) {
        let other = code.label();
        let quic = match_headers(&mut code, is_v4, port, other);
        match_address(&mut code, addresses.iter().filter(|it| it.first().is_ipv4() == is_v4), other);
        hash_id(&mut code, quic + 1);
        code.jump(ours);
        code.place(other);
    }
    code.jump(pass);
    code.place(ours);
    code.compute(LEN, BPF_SUB, IP);
    choose_inbox(&mut code, maps, pass);
    copy(&mut code, pass);
    code.place(pass);
    code.exit(TCX_NEXT);
    code.finish()
}

fn leave_if(code: &mut Assembler, (size, offset): (u32, u32), is: Is, value: u32, to: Label) {
    code.load_from_packet(size, offset);
    code.jump_if(RESULT, is, value, to);
}

/// Returns where the datagram begins.
fn match_headers(code: &mut Assembler, is_v4: bool, port: u16, other: Label) -> u32 {
    let (ether_type, ip_len) = if is_v4 { (libc::ETH_P_IP, IPV4_LEN) } else { (libc::ETH_P_IPV6, IPV6_LEN) };
    let (udp, quic) = (IP + ip_len as u32, IP + (ip_len + UDP_LEN) as u32);
    code.jump_if(LEN, Is::Below, quic + STEERED_LEN as u32, other);
    leave_if(code, (BPF_H, IP - 2), Is::Not, ether_type as u32, other);
    leave_if(code, (BPF_B, IP + if is_v4 { 9 } else { 6 }), Is::Not, libc::IPPROTO_UDP as u32, other);
    leave_if(code, (BPF_H, udp + 2), Is::Not, port.into(), other);
    let (without_options, fragment_bits, link_local, long_header) = (0x45, 0x3fff, 0xfe, 0x80);
    if is_v4 {
        leave_if(code, (BPF_B, IP), Is::Not, without_options, other);
        leave_if(code, (BPF_H, IP + 6), Is::SharingBits, fragment_bits, other);
    } else {
        code.load_from_packet(BPF_B, IP);
        code.compute(RESULT, BPF_RSH, 4);
        code.jump_if(RESULT, Is::Not, 6, other);
        leave_if(code, (BPF_B, IP + 8), Is::Equal, link_local, other);
    }
    leave_if(code, (BPF_B, quic), Is::SharingBits, long_header, other);
    quic
}

fn match_address<'a>(code: &mut Assembler, addresses: impl Iterator<Item = &'a Prefix>, other: Label) {
    let found = code.label();
    for prefix in addresses {
        let (destination, next) = (IP + if prefix.first().is_ipv4() { 16 } else { 24 }, code.label());
        for (offset, (word, mask)) in (destination..).step_by(4).zip(prefix.words()) {
            code.load_from_packet(BPF_W, offset);
            code.compute(RESULT, BPF_AND, mask);
            code.jump_if(RESULT, Is::Not, word, next);
        }
        code.jump(found);
        code.place(next);
    }
    code.jump(other);
    code.place(found);
}

/// The formula of [`Steering`](moorline_core::keys::Steering), up to its remainder.
fn hash_id(code: &mut Assembler, id: u32) {
    code.set(HASH, 0);
    for word in 0..2 {
        code.load_from_packet(BPF_W, id + 4 * word as u32);
        code.compute(HASH, BPF_XOR, RESULT);
        for (offset, operation) in [(0, BPF_XOR), (4, BPF_MUL)] {
            code.load_word(RESULT, SHARED, 8 * word + offset);
            code.compute(HASH, operation, RESULT);
        }
    }
    code.compute(HASH, BPF_RSH, 16);
}

/// The first argument gets the ring.
fn choose_inbox(code: &mut Assembler, maps: &Maps, pass: Label) {
    let [bounded, found] = [(); 2].map(|()| code.label());
    code.compute(HASH, BPF_MOD, maps.rings.len() as u32);
    // The verifier does not know what a remainder is below.
    code.jump_if(HASH, Is::Below, maps.rings.len() as u32, bounded);
    code.jump(pass);
    code.place(bounded);
    code.store_word(STACK, -4, HASH);
    code.compute(HASH, BPF_MUL, (gate_offset(1) - gate_offset(0)) as u32);
    code.advance(SHARED, HASH);
    code.advance(SHARED, gate_offset(0) as u32);
    code.load_map(ARGUMENT[0], &maps.rings_by_worker);
    code.set(ARGUMENT[1], STACK);
    code.advance(ARGUMENT[1], -4i32 as u32);
    code.call(MAP_LOOKUP_ELEM);
    code.jump_unless_null(RESULT, found);
    code.jump(pass);
    code.place(found);
    code.set(ARGUMENT[0], RESULT);
}

fn copy(code: &mut Assembler, pass: Label) {
    let [sized, reserved, discard] = [(); 3].map(|()| code.label());
    code.load_word(RESULT, SHARED, 0);
    code.jump_if(RESULT, Is::Equal, CLOSED, pass);
    for size in RECORD_SIZES.map(|size| size - RECORD_HEADER_LEN) {
        code.set(ARGUMENT[1], size as u32);
        code.jump_if(LEN, Is::AtMost, (size - PREFIX_LEN) as u32, sized);
    }
    code.jump(pass);
    code.place(sized);
    code.set(ARGUMENT[2], 0);
    code.call(RINGBUF_RESERVE);
    code.jump_unless_null(RESULT, reserved);
    code.set(RESULT, CLOSED);
    code.store_word(SHARED, 0, RESULT);
    code.jump(pass);

    code.place(reserved);
    code.set(RECORD, RESULT);
    // Either the worker sees this record after it has changed the gate, or the second look below sees that change.
    code.fence(RESULT);
    code.store_word(RECORD, 0, LEN);
    code.load_word(RESULT, PACKET, GSO_SIZE);
    code.store_word(RECORD, 4, RESULT);
    code.set(ARGUMENT[0], PACKET);
    code.set(ARGUMENT[1], IP);
    code.set(ARGUMENT[2], RECORD);
    code.advance(ARGUMENT[2], PREFIX_LEN as u32);
    code.set(ARGUMENT[3], LEN);
    code.call(SKB_LOAD_BYTES);
    code.set(ARGUMENT[0], RECORD);
    code.jump_if(RESULT, Is::Not, 0, discard);
    code.load_word(ARGUMENT[1], SHARED, 0);
    code.jump_if(ARGUMENT[1], Is::Equal, CLOSED, discard);
    code.compute(ARGUMENT[1], BPF_SUB, 1);
    code.call(RINGBUF_SUBMIT);
    code.exit(TCX_DROP);

    code.place(discard);
    code.set(ARGUMENT[1], 0);
    code.call(RINGBUF_DISCARD);
}
