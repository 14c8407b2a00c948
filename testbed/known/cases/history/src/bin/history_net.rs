//! The network: a router between TUN devices. `hist0` leads to the phones, and `histN` to gateway N.
//!
//! It balances the shared address, impairs and cuts paths, and prints which gateway gets each connection's packets
//! (`via`) and which one answers (`own`). A phone's address is 10.(64 + 8 * class + generation).(connection's number).
//!
//! Input: `balance mod|hrw N...`, `link A B LOSS DELAY_MS JITTER_MS` (one way; 0 is the phones' side).
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::Write;
use std::time::{SystemTime, UNIX_EPOCH};

/// One-way delay in microseconds, and the shares that are lost, late and doubled.
const CLASSES: [(u64, f64, f64, f64); 6] = [
    (1000, 0., 0., 0.),
    (15000, 0.01, 0.02, 0.),
    (40000, 0.03, 0.05, 0.01),
    (120000, 0., 0., 0.),
    (1000, 0., 0., 0.),
    (30000, 0., 0., 0.),
];
const TRUNCATING: usize = 4;

#[derive(Clone, Copy, Default)]
struct Phone {
    nat: u16,
    dark_until: u64,
    via: usize,
    own: usize,
    own_at: u64,
    born: u64,
    /// Masks of the next datagrams to lose, from it and to it.
    losses: [u8; 2],
}

fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64
}

fn mix(mut x: u64) -> u64 {
    x = (x ^ x >> 31).wrapping_mul(0x7fb5d329728ea185);
    x = (x ^ x >> 27).wrapping_mul(0x81dadef4bc2dd44d);
    x ^ x >> 33
}

fn tun(name: &str) -> i32 {
    let mut request = [0u8; 40];
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[16..18].copy_from_slice(&((libc::IFF_TUN | libc::IFF_NO_PI) as i16).to_ne_bytes());
    let fd = unsafe { libc::open(c"/dev/net/tun".as_ptr(), libc::O_RDWR | libc::O_NONBLOCK) };
    assert!(fd >= 0 && unsafe { libc::ioctl(fd, 0x400454ca, request.as_mut_ptr()) } == 0, "no TUN device");
    fd
}

fn main() {
    let sides = std::env::args().nth(1).unwrap().parse::<usize>().unwrap() + 1;
    let mut fds = Vec::from_iter((0..sides).map(|n| libc::pollfd {
        fd: tun(&format!("hist{n}")),
        events: libc::POLLIN,
        revents: 0,
    }));
    let (sender, orders) = std::sync::mpsc::channel::<String>();
    std::thread::spawn(move || {
        std::io::stdin().lines().for_each(|line| sender.send(line.unwrap()).unwrap());
        sender.send("end".into())
    });
    let mut out = std::io::BufWriter::new(std::io::stdout().lock());
    let (mut members, mut consistent) = (vec![1usize], false);
    // A restless balancer, which hashes each established flow anew so often.
    let hop = (repro_history::setting("HOP_MS", 1e9) * 1e3) as u64;
    // The share of datagrams that come behind a damaged copy, and again up to 15 s later.
    let spite = repro_history::setting("SPITE", 0.);
    // The rate between two gateways. Its queue holds 50 ms, and always has room for small packets.
    let (mbit, mut free_at) = (repro_history::setting("MBIT", 1e9), vec![vec![0u64; sides]; sides]);
    let traces = std::env::var_os("TRACE").is_some();
    let mut links = vec![vec![(0f64, 0u64, 0u64); sides]; sides];
    let mut phones = vec![Phone::default(); 65536];
    let mut queue = BinaryHeap::<Reverse<(u64, u64, usize, Vec<u8>)>>::new();
    let (mut count, mut buffer, mut last) = (0u64, [0u8; 2048], now());
    loop {
        let wait = queue.peek().map_or(2000, |it| it.0.0.saturating_sub(now()).min(2000));
        let timeout = libc::timespec { tv_sec: 0, tv_nsec: wait as i64 * 1000 };
        unsafe { libc::ppoll(fds.as_mut_ptr(), sides as _, &timeout, std::ptr::null()) };
        let t = now();
        if t > last + 25000 {
            writeln!(out, "lag {last} {t}").unwrap();
        }
        last = t;
        for order in orders.try_iter() {
            let words = Vec::from_iter(order.split(' '));
            let number = |at: usize| words[at].parse::<f64>().unwrap();
            match words[0] {
                "balance" => {
                    (consistent, members) =
                        (words[1] == "hrw", (2..words.len()).map(|at| number(at) as usize).collect())
                }
                "link" => {
                    links[number(1) as usize][number(2) as usize] =
                        (number(3), (number(4) * 1e3) as u64, (number(5) * 1e3) as u64)
                }
                _ => {
                    for (id, phone) in phones.iter().enumerate().filter(|it| it.1.own > 0) {
                        writeln!(out, "own {id} {t} 0 {} 0", phone.own_at).unwrap();
                    }
                    return writeln!(out, "packets {count}").and_then(|()| out.flush()).unwrap();
                }
            }
        }
        for from in (0..sides).filter(|&n| fds[n].revents != 0) {
            for _ in 0..256 {
                let len = unsafe { libc::read(fds[from].fd, buffer.as_mut_ptr().cast(), buffer.len()) };
                if len <= 0 {
                    break;
                }
                let mut packet = buffer[..len as usize].to_vec();
                let (is_udp, is_tcp) = (packet[9] == 17, packet[9] == 6);
                if packet[0] != 0x45 || !(is_udp || is_tcp) || packet.len() < 28 {
                    continue;
                }
                // A phone asks for a new NAT port (0 ms), for certain losses, or for an outage.
                if packet[16..20] == [10, 9, 9, 8] {
                    let phone = &mut phones[u16::from_be_bytes([packet[28], packet[29]]) as usize];
                    match u32::from_be_bytes(packet[30..34].try_into().unwrap()) {
                        0 => phone.nat = (phone.nat + 1) % 1024,
                        masks @ 0x1000000.. => phone.losses = [masks as u8, (masks >> 8) as u8],
                        ms => phone.dark_until = t + ms as u64 * 1000,
                    }
                    continue;
                }
                let mut to = if packet[17] == 2 { packet[18] as usize } else { 0 };
                let (address, port) = if from == 0 { (12, 20) } else { (16, 22) };
                let (mut delay, mut copies) = (0, 1);
                if is_udp && packet[address + 1] >= 64 {
                    let class = (packet[address + 1] as usize - 64) / 8;
                    let id = u16::from_be_bytes([packet[address + 2], packet[address + 3]]) as usize;
                    let phone = &mut phones[id];
                    let mapped = u16::from_be_bytes([packet[port], packet[port + 1]]) ^ phone.nat;
                    packet[port..port + 2].copy_from_slice(&mapped.to_be_bytes());
                    packet[26..28].fill(0);
                    if from == 0 {
                        let flow =
                            mix((u32::from_be_bytes(packet[12..16].try_into().unwrap()) as u64) << 16 | mapped as u64);
                        phone.born = if phone.born == 0 { t } else { phone.born };
                        let flow = mix(flow ^ ((t - phone.born).saturating_sub(1_500_000) / hop));
                        if to == 0 {
                            let best = members.iter().max_by_key(|&&n| mix(flow ^ n as u64));
                            let Some(&best) = best else { continue };
                            to = if consistent { best } else { members[flow as usize % members.len()] };
                        }
                        if std::mem::replace(&mut phone.via, to) != to {
                            writeln!(out, "via {id} {t} {to}").unwrap();
                        }
                    } else {
                        if std::mem::replace(&mut phone.own, from) != from || t > phone.own_at + 1_000_000 {
                            writeln!(out, "own {id} {t} {from} {} {}", phone.own_at, len - 28).unwrap();
                        }
                        phone.own_at = t;
                    }
                    let (base, lost, late, doubled) = CLASSES[class];
                    let mask = &mut phone.losses[usize::from(from > 0)];
                    let is_chosen = std::mem::replace(mask, *mask >> 1) & 1 > 0;
                    if traces {
                        writeln!(
                            out,
                            "packet {id} {t} {from} {to} {} {} {}",
                            len - 28,
                            packet[28] >> 4,
                            is_chosen as u8
                        )
                        .unwrap();
                    }
                    if is_chosen || t < phone.dark_until || fastrand::f64() < lost {
                        continue;
                    }
                    // Each of a phone's networks and NAT bindings has an MTU of its own.
                    if spite > 0.
                        && len
                            > [1500, 1500, 1400, 1280][mix((id as u64) << 24
                                | (packet[address + 1] as u64) << 16
                                | phone.nat as u64) as usize
                                % 4]
                    {
                        continue;
                    }
                    if class == TRUNCATING && from == 0 {
                        let cut = fastrand::u16(9..len as u16 - 20);
                        packet[24..26].copy_from_slice(&cut.to_be_bytes());
                    }
                    delay = base + if fastrand::f64() < late { fastrand::u64(..base) } else { 0 };
                    copies += usize::from(fastrand::f64() < doubled);
                }
                if to >= sides {
                    continue;
                }
                if is_udp {
                    let (lost, base, jitter) = links[from][to];
                    if fastrand::f64() < lost {
                        continue;
                    }
                    delay += base + fastrand::u64(..=jitter);
                    if from > 0 && to > 0 {
                        let free = &mut free_at[from][to];
                        if *free > t + 50_000 && len > 300 {
                            continue;
                        }
                        *free = t.max(*free) + (len as f64 * 8. / mbit) as u64;
                        delay += *free - t;
                    }
                }
                if is_udp && fastrand::f64() < spite {
                    let mut copy = packet.clone();
                    copy[26..28].fill(0);
                    queue.push(Reverse((t + delay + fastrand::u64(..15_000_000), count, to, copy.clone())));
                    copy[fastrand::usize(28..len as usize)] ^= 1 << fastrand::u8(..8);
                    queue.push(Reverse((t + delay, 0, to, copy)));
                }
                if copies > 1 {
                    queue.push(Reverse((t + delay + fastrand::u64(..300_000), count, to, packet.clone())));
                }
                count += 1;
                queue.push(Reverse((t + delay, count, to, packet)));
            }
        }
        while queue.peek().is_some_and(|it| it.0.0 <= t) {
            let Reverse((_, _, to, packet)) = queue.pop().unwrap();
            unsafe { libc::write(fds[to].fd, packet.as_ptr().cast(), packet.len()) };
        }
    }
}
