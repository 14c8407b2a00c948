//! Writes BPF instructions (RFC 9669), with labels for jumps.

use super::bpf::Instruction;
use libc::{BPF_ABS, BPF_ALU, BPF_JA, BPF_JMP, BPF_LD, BPF_LDX, BPF_MEM, BPF_STX, BPF_W, BPF_X};
use std::os::fd::{AsRawFd, OwnedFd};

const JMP32: u32 = 0x06;
const ALU64: u32 = 0x07;
const MOV: u32 = 0xb0;
const CALL: u32 = 0x80;
const EXIT: u32 = 0x90;
const DOUBLE_WORD: u32 = 0x18;
const ATOMIC: u32 = 0xc0;
const FETCH_ADD: u32 = 0x01;
const MAP_BY_DESCRIPTOR: Register = Register(1);
const MAP_VALUE_BY_DESCRIPTOR: Register = Register(2);
pub const STACK: Register = Register(10);
const UNUSED: Register = Register(0);

#[derive(Clone, Copy)]
pub struct Register(pub u8);

#[derive(Clone, Copy)]
pub struct Label(usize);

/// Comparisons of unsigned 32-bit words.
#[derive(Clone, Copy)]
pub enum Is {
    Equal = 0x10,
    SharingBits = 0x40,
    Not = 0x50,
    Below = 0xa0,
    AtMost = 0xb0,
}

/// A register or a constant.
pub struct Operand(u32, Register, u32);

impl From<Register> for Operand {
    fn from(register: Register) -> Self {
        Self(BPF_X, register, 0)
    }
}

impl From<u32> for Operand {
    fn from(constant: u32) -> Self {
        Self(0, UNUSED, constant)
    }
}

#[derive(Default)]
pub struct Assembler {
    code: Vec<Instruction>,
    labels: Vec<usize>,
    jumps: Vec<(usize, Label)>,
}

impl Assembler {
    fn push(&mut self, opcode: u32, to: Register, from: Register, offset: i16, immediate: u32) {
        let registers = if cfg!(target_endian = "little") { from.0 << 4 | to.0 } else { to.0 << 4 | from.0 };
        self.code.push(Instruction { opcode: opcode as u8, registers, offset, immediate });
    }

    fn operate(&mut self, opcode: u32, to: Register, Operand(source, from, constant): Operand) {
        self.push(opcode | source, to, from, 0, constant);
    }

    pub fn set(&mut self, to: Register, from: impl Into<Operand>) {
        self.operate(ALU64 | MOV, to, from.into());
    }

    /// In 32 bits.
    pub fn compute(&mut self, to: Register, operation: u32, with: impl Into<Operand>) {
        self.operate(BPF_ALU | operation, to, with.into());
    }

    pub fn advance(&mut self, pointer: Register, bytes: impl Into<Operand>) {
        self.operate(ALU64 | libc::BPF_ADD, pointer, bytes.into());
    }

    pub fn load_word(&mut self, to: Register, pointer: Register, offset: i16) {
        self.push(BPF_LDX | BPF_MEM | BPF_W, to, pointer, offset, 0);
    }

    pub fn store_word(&mut self, pointer: Register, offset: i16, from: Register) {
        self.push(BPF_STX | BPF_MEM | BPF_W, pointer, from, offset, 0);
    }

    /// Register 0 gets a big-endian number from the packet that register 6 describes. Registers 1 to 5 are lost.
    pub fn load_from_packet(&mut self, size: u32, offset: u32) {
        self.push(BPF_LD | BPF_ABS | size, UNUSED, UNUSED, 0, offset);
    }

    pub fn load_map(&mut self, to: Register, map: &OwnedFd) {
        self.load_wide(to, MAP_BY_DESCRIPTOR, map);
    }

    pub fn load_address(&mut self, to: Register, shared_memory: &OwnedFd) {
        self.load_wide(to, MAP_VALUE_BY_DESCRIPTOR, shared_memory);
    }

    fn load_wide(&mut self, to: Register, kind: Register, map: &OwnedFd) {
        self.push(BPF_LD | DOUBLE_WORD, to, kind, 0, map.as_raw_fd() as u32);
        self.push(0, UNUSED, UNUSED, 0, 0);
    }

    /// BPF has no fence, but an atomic operation that returns a value is fully ordered.
    pub fn fence(&mut self, scratch: Register) {
        self.set(scratch, 0);
        self.store_word(STACK, -8, scratch);
        self.push(BPF_STX | ATOMIC | BPF_W, STACK, scratch, -8, FETCH_ADD);
    }

    /// The arguments are in registers 1 to 5, which are lost, and the result comes in register 0.
    pub fn call(&mut self, helper: u32) {
        self.push(BPF_JMP | CALL, UNUSED, UNUSED, 0, helper);
    }

    pub fn exit(&mut self, result: i32) {
        self.set(Register(0), result as u32);
        self.push(BPF_JMP | EXIT, UNUSED, UNUSED, 0, 0);
    }

    pub fn label(&mut self) -> Label {
        self.labels.push(0);
        Label(self.labels.len() - 1)
    }

    pub fn place(&mut self, label: Label) {
        self.labels[label.0] = self.code.len();
    }

    pub fn jump(&mut self, to: Label) {
        self.jumps.push((self.code.len(), to));
        self.push(BPF_JMP | BPF_JA, UNUSED, UNUSED, 0, 0);
    }

    pub fn jump_if(&mut self, register: Register, is: Is, other: u32, to: Label) {
        self.jumps.push((self.code.len(), to));
        self.operate(JMP32 | is as u32, register, other.into());
    }

    pub fn jump_unless_null(&mut self, pointer: Register, to: Label) {
        self.jumps.push((self.code.len(), to));
        self.operate(BPF_JMP | Is::Not as u32, pointer, 0.into());
    }

    pub fn finish(mut self) -> Vec<Instruction> {
        for (at, label) in self.jumps {
            self.code[at].offset = (self.labels[label.0] - at - 1).try_into().expect("jumps are short, and go forward");
        }
        self.code
    }
}
