//! What the phones do.

use crate::dial::{Dialler, Flaw, Phone};
use crate::stack::Stack;
use crate::stream::open;
use std::ops::Range;
use std::time::Duration;
use tokio::join;
use tokio::time::{Instant, sleep};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// Small echoes and ticks, while it roams.
    Player,
    /// Downloads and large echoes, some cut short, while it roams.
    Bulk,
    /// Slow ticks alone, so that no other traffic hides a late send.
    Quiet,
    /// Keep-alives alone, so that only a hint tells it of a restart promptly.
    Sleeper,
    /// An echo that it leaves unread, beside one that it reads.
    Lazy,
    /// One request, or a bad handshake.
    Visitor,
    /// Closes in mid-transfer.
    Hasty,
    /// Talks in a room, while it roams. Only the gateway has rooms.
    Member,
    /// Asks for endings that only the recording server has.
    Ender,
}

fn role_of(slot: usize, recorder: bool) -> Role {
    match slot % 16 {
        0..=2 => Role::Player,
        3 => Role::Bulk,
        4..=6 => Role::Quiet,
        7..=10 => Role::Sleeper,
        11 => Role::Lazy,
        12 => Role::Visitor,
        13 => Role::Hasty,
        _ if recorder => Role::Ender,
        _ => Role::Member,
    }
}

fn milliseconds(range: Range<u64>) -> Duration {
    Duration::from_millis(fastrand::u64(range))
}

/// One phone, which dials again whenever its connection has ended.
pub async fn play(dialler: &'static Dialler, stack: Stack, slot: usize, until: Instant) -> anyhow::Result<()> {
    let role = role_of(slot, dialler.recorder);
    loop {
        sleep(milliseconds(50..600)).await;
        if Instant::now() >= until {
            return Ok(());
        }
        let mut flaw = None;
        if role == Role::Visitor && stack.uses_rustls() && fastrand::bool() {
            dialler.send_junk()?;
            flaw = fastrand::choice([Flaw::Protocol, Flaw::Signature, Flaw::Certificate, Flaw::Abandoned]);
        }
        let Some(phone) = dialler.dial(stack, role, flaw).await? else { continue };
        let leave = if role == Role::Sleeper { until } else { until.min(Instant::now() + milliseconds(2000..25_000)) };
        let visit = async {
            act(&phone, role, leave).await;
            phone.close().await;
        };
        let roam = async {
            if matches!(role, Role::Player | Role::Bulk | Role::Member) { phone.roam().await } else { Ok(()) }
        };
        join!(visit, phone.watch(), roam).2?;
    }
}

async fn act(phone: &Phone, role: Role, leave: Instant) {
    match role {
        Role::Player => _ = join!(chat(phone, leave), chat(phone, leave), ticks(phone, 200, leave)),
        Role::Bulk => {
            while Instant::now() < leave && phone.rest(milliseconds(50..800)).await {
                transfer(phone).await;
            }
        }
        Role::Quiet => _ = ticks(phone, fastrand::u32(300..1500), leave).await,
        Role::Sleeper => _ = phone.rest(leave - Instant::now()).await,
        Role::Lazy => {
            let unread = (leave - Instant::now()).min(Duration::from_secs(9));
            join!(echo(phone, 600_000, unread), chat(phone, leave));
        }
        Role::Visitor => _ = echo(phone, fastrand::usize(0..3000), Duration::ZERO).await,
        Role::Hasty => {
            let close = async {
                sleep(milliseconds(0..8)).await;
                phone.close().await;
            };
            join!(echo(phone, 100_000, Duration::ZERO), close);
        }
        Role::Member => _ = room(phone, leave).await,
        Role::Ender => _ = ending(phone).await,
    }
}

async fn chat(phone: &Phone, leave: Instant) -> Option<()> {
    let (mut writer, reader) = open(phone, &[b"E"]).await?;
    let write = async {
        while Instant::now() < leave && writer.send_pad(fastrand::usize(1..400)).await {
            phone.rest(milliseconds(0..400)).await;
        }
        writer.finish().await;
    };
    join!(write, reader.read_all());
    Some(())
}

async fn echo(phone: &Phone, length: usize, unread: Duration) -> Option<()> {
    let (mut writer, reader) = open(phone, &[b"E"]).await?;
    let write = async {
        writer.send_pad(length).await;
        writer.finish().await;
    };
    let read = async {
        phone.rest(unread).await;
        reader.read_all().await;
    };
    join!(write, read);
    Some(())
}

async fn ticks(phone: &Phone, period_ms: u32, leave: Instant) -> Option<()> {
    let (writer, reader) = open(phone, &[b"T", &period_ms.to_be_bytes(), &48u16.to_be_bytes()]).await?;
    let write = async {
        phone.rest(leave - Instant::now()).await;
        writer.finish().await;
    };
    join!(write, reader.read_all());
    Some(())
}

/// Asks for `length` bytes, and stops the stream after `limit`.
async fn request(phone: &Phone, kind: &[u8], length: usize, limit: usize) -> Option<()> {
    let (writer, reader) = open(phone, &[kind, &(length as u64).to_be_bytes()]).await?;
    join!(writer.finish(), reader.read_and_stop_after(limit));
    Some(())
}

async fn transfer(phone: &Phone) -> Option<()> {
    let length = fastrand::usize(1..400_000);
    match fastrand::u8(..7) {
        0 | 1 => request(phone, b"D", length, usize::MAX).await,
        2 => request(phone, b"D", length, length / 2).await,
        // The recording server drops this stream midway. To the gateway, it is an unknown kind.
        3 => request(phone, b"X", length, usize::MAX).await,
        4 => {
            let (mut writer, reader) = open(phone, &[b"E"]).await?;
            let write = async {
                writer.send_pad(length).await;
                writer.reset();
            };
            join!(write, reader.read_all());
            Some(())
        }
        _ => echo(phone, length, Duration::ZERO).await,
    }
}

async fn room(phone: &Phone, leave: Instant) -> Option<()> {
    let (mut writer, reader) = open(phone, &[b"R", &u64::from(phone.number % 2).to_be_bytes()]).await?;
    let write = async {
        for sequence in 0u32.. {
            let message = [phone.number, sequence, fastrand::u32(..)].map(u32::to_be_bytes).concat();
            if !phone.rest(milliseconds(0..500)).await || Instant::now() >= leave || !writer.say(&message).await {
                break;
            }
        }
        writer.finish().await;
    };
    join!(write, reader.read_all());
    Some(())
}

async fn ending(phone: &Phone) -> Option<()> {
    if fastrand::bool() {
        // The server closes straight after its last send.
        let mut length = fastrand::usize(1..100_000);
        if fastrand::bool() && phone.rest(Duration::from_millis(100)).await {
            // It all leaves at once, so only the wait for an ACK keeps the close from overtaking the repair.
            length = fastrand::usize(1000..5000);
            phone.link.lose_next_large();
        }
        request(phone, b"C", length, usize::MAX).await;
        phone.link.ended().await;
    } else {
        // The phone closes as soon as all is acknowledged, which is before the server reads it.
        let (mut writer, reader) = open(phone, &[b"S"]).await?;
        writer.send_pad(fastrand::usize(1..20_000)).await;
        writer.finish().await;
        phone.close().await;
        reader.read_all().await;
    }
    Some(())
}
