//! Times a room's messages between two players of `moorline gateway`: `room_time ADDRESS CERT.pem`.
//! `room_time.c` and `RoomTime.cs` do the same in C and C#. Each figure is a median.

use anyhow::{Result, bail, ensure};
use moorline::{Bytes, Client, ClientTls};
use moorline_rooms::{Event, Room, Session};
use std::time::{Duration, Instant};

/// Rounds, the messages in each, their size, and a rest in ms that keeps within the gateway's rate.
const SCENES: [(usize, u32, usize, u64); 3] = [(500, 1, 64, 1), (10, 500, 64, 300), (12, 1, 60_000, 300)];

fn hear(room: &Room) -> Bytes {
    loop {
        if let Some(Event::Message { message, .. }) = room.try_next() {
            return message;
        }
    }
}

fn median_us(mut times: Vec<Duration>) -> f64 {
    times.sort();
    times[times.len() / 2].as_secs_f64() * 1e6
}

fn main() -> Result<()> {
    let [_, address, certificate] = &Vec::from_iter(std::env::args())[..] else { bail!("give ADDRESS CERT.pem") };
    let join = |player: &'static str| -> Result<_> {
        let client = Client::new(ClientTls::trusting_pem(&std::fs::read(certificate)?)?.alpn(["harbor/1"]).build()?)?;
        let room = Session::new(&client, &[address.parse()?], "localhost", player)?.join(std::process::id().into());
        ensure!(matches!(pollster::block_on(room.next()), Some(Event::Entered { .. })), "not let in");
        Ok((room, client))
    };
    let ((ada, _first), (bo, _second)) = (join("Ada")?, join("Bo")?);
    for (rounds, count, size, rest) in SCENES {
        let (mut publishing, mut arriving, mut reading) = (Vec::new(), Vec::new(), Vec::new());
        for round in 0..2 * rounds {
            let (sent, started) = (vec![round as u8; size], Instant::now());
            (0..count).try_for_each(|_| ada.publish(Bytes::copy_from_slice(&sent)).map(drop))?;
            publishing.push(started.elapsed() / count);
            // Every other round is read only once it has arrived.
            let is_late = round % 2 == 1;
            is_late.then(|| std::thread::sleep(Duration::from_millis(rest)));
            let since = if is_late { Instant::now() } else { started };
            ensure!((0..count).all(|_| hear(&bo) == sent), "a message is wrong");
            if is_late {
                reading.push(since.elapsed() / count)
            } else {
                arriving.push(since.elapsed())
            }
            ada.hurry();
            std::thread::sleep(Duration::from_millis(rest));
            while ada.try_next().is_some() {}
        }
        let [publish, arrive, read] = [publishing, arriving, reading].map(median_us);
        println!(
            "Rust {count} x {size} bytes: heard in {arrive:.1} us, {publish:.3} to publish one, {read:.3} to read one"
        );
    }
    Ok(())
}
