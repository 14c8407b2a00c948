//! The calls of bpf(2) that make maps, load a program and attach it. Each returns a descriptor, with which its object ends.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

const MAP_CREATE: u32 = 0;
const PROG_LOAD: u32 = 5;
const PROG_QUERY: u32 = 16;
const MAP_UPDATE_BATCH: u32 = 26;
const LINK_CREATE: u32 = 28;
const MAP_TYPE_ARRAY: u32 = 2;
const MAP_TYPE_ARRAY_OF_MAPS: u32 = 12;
const MAP_TYPE_RINGBUF: u32 = 27;
const F_MMAPABLE: u32 = 1 << 10;
const PROG_TYPE_SCHED_CLS: u32 = 3;
/// Since Linux 6.6.
pub const TCX_INGRESS: u32 = 46;
pub const TCX_EGRESS: u32 = 47;
/// `BPF_F_QUERY_EFFECTIVE`.
pub const WITH_INHERITED: u32 = 1;

/// # Safety
/// `attributes` must be the start of the command's `bpf_attr`, with valid pointers. The command must return a descriptor.
unsafe fn create<T>(command: u32, attributes: &T) -> io::Result<OwnedFd> {
    // SAFETY: the caller's promise. The descriptor is new, so it has no other owner.
    unsafe {
        match libc::syscall(libc::SYS_bpf, command, &raw const *attributes, size_of::<T>()) {
            ..0 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as _)),
        }
    }
}

/// `len` zeros, which the process can map and a program can address directly.
pub fn shared_memory(len: usize) -> io::Result<OwnedFd> {
    let (key_len, entries) = (4, 1);
    // SAFETY: it has no pointers.
    unsafe { create(MAP_CREATE, &[MAP_TYPE_ARRAY, key_len, len as u32, entries, F_MMAPABLE]) }
}

pub fn ring_buffer(len: usize) -> io::Result<OwnedFd> {
    // SAFETY: it has no pointers.
    unsafe { create(MAP_CREATE, &[MAP_TYPE_RINGBUF, 0, 0, len as u32]) }
}

/// Of at least one map, all alike. A program may name only 64 maps itself.
pub fn array_of(maps: &[OwnedFd]) -> io::Result<OwnedFd> {
    #[repr(C)]
    struct Batch([u64; 4], [u32; 2]);
    let (keys, values): (Vec<u32>, Vec<u32>) = (0..).zip(maps.iter().map(|map| map.as_raw_fd() as u32)).unzip();
    // SAFETY: it has no pointers.
    let array = unsafe { create(MAP_CREATE, &[MAP_TYPE_ARRAY_OF_MAPS, 4, 4, maps.len() as u32, 0, values[0]])? };
    let batch =
        &mut Batch([0, 0, keys.as_ptr() as u64, values.as_ptr() as u64], [maps.len() as u32, array.as_raw_fd() as u32]);
    // SAFETY: the kernel reads as many keys and values as are counted, and writes only that count.
    let result = unsafe { libc::syscall(libc::SYS_bpf, MAP_UPDATE_BATCH, &raw mut *batch, size_of::<Batch>()) };
    if result == 0 { Ok(array) } else { Err(io::Error::last_os_error()) }
}

/// `bpf_insn`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Instruction {
    pub opcode: u8,
    pub registers: u8,
    pub offset: i16,
    pub immediate: u32,
}

pub fn load(code: &[Instruction]) -> io::Result<OwnedFd> {
    #[repr(C)]
    struct Load([u32; 2], [u64; 2]);
    let pointers = [code.as_ptr() as u64, c"MIT OR Apache-2.0".as_ptr() as u64];
    loop {
        // SAFETY: the kernel only reads the instructions, which are counted, and the licence, which ends in a zero.
        match unsafe { create(PROG_LOAD, &Load([PROG_TYPE_SCHED_CLS, code.len() as u32], pointers)) } {
            // A signal has interrupted the verifier.
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return result,
        }
    }
}

/// Runs the program on what the device receives, after the programs that it has already.
pub fn attach(program: &OwnedFd, device: u32) -> io::Result<OwnedFd> {
    // SAFETY: it has no pointers.
    unsafe { create(LINK_CREATE, &[program.as_raw_fd() as u32, device, TCX_INGRESS]) }
}

/// The programs at a hook of a cgroup's descriptor, or of a device's index.
pub fn count_attached(target: u32, hook: u32, flags: u32) -> io::Result<u32> {
    const COUNT: usize = 6;
    let mut query = [0u32; 16];
    query[..3].copy_from_slice(&[target, hook, flags]);
    // SAFETY: its pointers are null, so the kernel writes only into these 64 bytes, which end with the last such field.
    let result = unsafe { libc::syscall(libc::SYS_bpf, PROG_QUERY, &raw mut query, size_of_val(&query)) };
    if result == 0 { Ok(query[COUNT]) } else { Err(io::Error::last_os_error()) }
}
