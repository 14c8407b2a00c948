//! `ledger-wire NEAR FAR MILLISECONDS STRAYS` makes two TUN devices, and passes packets between them after that delay.
//! `STRAYS` percent of the packets come up to eight delays late, and half of those also come on time.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

fn tun(name: &str) -> File {
    let file = File::options().read(true).write(true).open("/dev/net/tun").unwrap();
    let mut request = [0u8; 40];
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[16..18].copy_from_slice(&((libc::IFF_TUN | libc::IFF_NO_PI) as u16).to_ne_bytes());
    assert_eq!(unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) }, 0);
    file
}

fn carry(mut from: &File, mut to: &File, delay: Duration, strays: f64) {
    let (mut queue, mut buffer) = (BTreeMap::<(Instant, u64), Vec<u8>>::new(), [0; 2048]);
    for number in 0.. {
        while let Some(first) = queue.first_entry().filter(|it| it.key().0 <= Instant::now()) {
            _ = to.write(&first.remove());
        }
        let wait = queue
            .keys()
            .next()
            .map_or(1000, |it| it.0.saturating_duration_since(Instant::now()).as_millis() as i32 + 1);
        let mut poll = libc::pollfd { fd: from.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        if unsafe { libc::poll(&mut poll, 1, wait) } > 0
            && let Ok(len) = from.read(&mut buffer)
        {
            let is_stray = rand::random_bool(strays / 100.0);
            if is_stray {
                queue.insert(
                    (Instant::now() + delay.mul_f64(rand::random_range(1.0..9.0)), number),
                    buffer[..len].to_vec(),
                );
            }
            if !is_stray || rand::random() {
                queue.insert((Instant::now() + delay, number), buffer[..len].to_vec());
            }
        }
    }
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let (near, far) = (tun(&args[0]), tun(&args[1]));
    let (delay, strays) = (Duration::from_millis(args[2].parse().unwrap()), args[3].parse().unwrap());
    println!("ready");
    std::thread::scope(|scope| {
        scope.spawn(|| carry(&near, &far, delay, strays));
        carry(&far, &near, delay, strays);
    });
}
