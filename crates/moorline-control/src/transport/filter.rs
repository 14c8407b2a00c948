//! What the kernel lets into the control socket. Anybody can reach the port, and a flood that filled the socket would make
//! the gateway look dead.
//!
//! A tag keeps out those who have never seen the traffic. Of those who have, only a sample is let in while they send much.

use super::datagram::Tag;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;
use tokio::time::Instant;

const WINDOW: Duration = Duration::from_millis(100);
/// In a window. A hundred gateways that all have new addresses send fewer.
const STRANGERS_MAX: u32 = 500;
/// Each step lets in an eighth as many.
const STEP_BITS: u32 = 3;
const BITS_MAX: u32 = 18;

pub struct Filter {
    pub tags: Vec<Tag>,
    pub members: BTreeSet<IpAddr>,
    /// Other addresses that gateways have asked from, as behind a NAT or before their admission.
    sources: BTreeSet<IpAddr>,
    /// One datagram in two to this power is let in from other addresses.
    pub sample_bits: u32,
    window_began: Instant,
    strangers: u32,
}

impl Filter {
    pub fn new(tags: Vec<Tag>) -> Self {
        let (members, sources) = Default::default();
        Self { tags, members, sources, sample_bits: 0, window_began: Instant::now(), strangers: 0 }
    }

    /// Like the other calls, it returns whether the kernel needs a new program.
    pub fn set_members(&mut self, members: impl Iterator<Item = IpAddr>) -> bool {
        self.members = members.map(|ip| ip.to_canonical()).collect();
        // In a flood they could not show themselves again.
        if self.sample_bits == 0 {
            self.sources.clear();
        }
        self.sample_bits > 0
    }

    pub fn on_gateways_question(&mut self, from: IpAddr) -> bool {
        self.is_stranger(from) && self.sources.insert(from.to_canonical()) && self.sample_bits > 0
    }

    fn is_stranger(&self, ip: IpAddr) -> bool {
        !self.members.contains(&ip.to_canonical()) && !self.sources.contains(&ip.to_canonical())
    }

    pub fn on_datagram(&mut self, from: IpAddr) -> bool {
        self.strangers += u32::from(self.is_stranger(from));
        self.review()
    }

    pub fn review(&mut self) -> bool {
        let bits = match self.strangers {
            STRANGERS_MAX.. => BITS_MAX.min(self.sample_bits + STEP_BITS),
            _ if self.window_began.elapsed() < WINDOW => return false,
            few if few << (STEP_BITS + 1) < STRANGERS_MAX => self.sample_bits.saturating_sub(STEP_BITS),
            _ => self.sample_bits,
        };
        (self.window_began, self.strangers) = (Instant::now(), 0);
        std::mem::replace(&mut self.sample_bits, bits) != bits
    }

    /// In classic BPF, which needs no privilege.
    #[cfg(target_os = "linux")]
    pub fn program(&self) -> Vec<socket2::SockFilter> {
        use libc::{
            BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_JA, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_MISC, BPF_MUL, BPF_RET,
            BPF_TAX, BPF_W, BPF_X, SKF_AD_OFF, SKF_AD_RANDOM, SKF_NET_OFF,
        };
        const UDP_HEADER_LEN: usize = 8;
        /// The bit of an IP header's first byte that version 6 has and version 4 lacks.
        const IPV6: u32 = 0x20;
        let jump = |code: u32, skip: usize, value| socket2::SockFilter::new(code as u16, skip as u8, 0, value);
        let step = |code, value| jump(code, 0, value);
        let load = |offset: i32| step(BPF_LD | BPF_W | BPF_ABS, offset as u32);
        let any_of = |values: &[u32]| {
            Vec::from_iter(values.iter().enumerate().map(|(at, &it)| jump(BPF_JMP | BPF_JEQ, values.len() - at, it)))
        };

        let mut program = vec![load((UDP_HEADER_LEN + moorline_core::keys::CONTROL_PREFIX.len()) as i32)];
        program.extend(any_of(&Vec::from_iter(self.tags.iter().map(|&it| u32::from_be_bytes(it)))));
        program.push(step(BPF_RET, 0));
        if self.sample_bits > 0 {
            // An IPv6 source is folded into one word, by a factor that its sender cannot know.
            let factor = rand::random::<u32>() | 1;
            let fold = |at| {
                let sum = step(BPF_ALU | BPF_ADD | BPF_X, 0);
                [step(BPF_ALU | BPF_MUL, factor), step(BPF_MISC | BPF_TAX, 0), load(SKF_NET_OFF + at), sum]
            };
            let word = |ip: &IpAddr| match ip {
                IpAddr::V4(ip) => ip.to_bits(),
                IpAddr::V6(ip) => {
                    let words = [96, 64, 32, 0].map(|shift| (ip.to_bits() >> shift) as u32);
                    words.into_iter().fold(0_u32, |sum, it| sum.wrapping_mul(factor).wrapping_add(it))
                }
            };
            let ipv6 =
                Vec::from_iter([load(SKF_NET_OFF + 8)].into_iter().chain([12, 16, 20].into_iter().flat_map(fold)));
            program.extend([step(BPF_LD | BPF_B | BPF_ABS, SKF_NET_OFF as u32), jump(BPF_JMP | BPF_JSET, 2, IPV6)]);
            program.extend([load(SKF_NET_OFF + 12), step(BPF_JMP | BPF_JA, ipv6.len() as u32)]);
            program.extend(ipv6);
            // A jump has eight bits.
            for members in Vec::from_iter(self.members.union(&self.sources).map(word)).chunks(u8::MAX.into()) {
                program.extend(any_of(members));
                program.extend([step(BPF_JMP | BPF_JA, 1), step(BPF_RET, u32::MAX)]);
            }
            program
                .extend([load(SKF_AD_OFF + SKF_AD_RANDOM), jump(BPF_JMP | BPF_JSET, 1, (1 << self.sample_bits) - 1)]);
            program.extend([step(BPF_RET, u32::MAX), step(BPF_RET, 0)]);
        }
        program.push(step(BPF_RET, u32::MAX));
        program
    }
}
