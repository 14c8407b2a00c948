//! Phones that use every kind of stream at once, and leave each in the middle of something between their rounds.

use crate::site::{open, pattern};
use anyhow::Result;
use moorline::{Client, Connection, ConnectionError, RecvStream, SendStream};
use std::net::SocketAddr;
use tokio::io::AsyncReadExt;

const PLAYERS: usize = 3;
const TICK_SIZE: usize = 20;
/// More than flow control lets the gateway send ahead.
const DOWNLOAD_LEN: u64 = 1 << 40;

type Stream = (SendStream, RecvStream);

struct Player {
    connection: Connection,
    echo: Stream,
    room: Stream,
    ticks: Stream,
    download: Stream,
    next_tick: u64,
    downloaded: usize,
}

pub struct Players {
    players: Vec<Player>,
    round: u8,
}

async fn read((_, recv): &mut Stream, len: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; len];
    recv.read_exact(&mut bytes).await?;
    Ok(bytes)
}

impl Players {
    pub async fn join(client: &Client, gateway: SocketAddr) -> Self {
        let (mut players, room) = (Vec::new(), rand::random::<u64>().to_be_bytes());
        for index in 0..PLAYERS as u8 {
            let connection = client.connect(gateway, "localhost").await.unwrap();
            let mut room = open(&connection, &[b"R", &room, &[0, 2, index]]).await;
            assert_eq!(read(&mut room, 2).await.unwrap(), [0, 0]);
            players.push(Player {
                echo: open(&connection, &[b"E", &[0]]).await,
                ticks: open(&connection, &[b"T", &7u32.to_be_bytes(), &(TICK_SIZE as u16).to_be_bytes()]).await,
                download: open(&connection, &[b"D", &DOWNLOAD_LEN.to_be_bytes()]).await,
                room,
                connection,
                next_tick: 0,
                downloaded: 0,
            });
        }
        let mut players = Self { players, round: 0 };
        players.play().await.unwrap();
        players
    }

    /// A wrong byte is a panic, and an end is an error. Each ends the room message that it had begun, and begins another.
    pub async fn play(&mut self) -> Result<()> {
        let round = self.round;
        self.round += 1;
        for index in 0..PLAYERS {
            self.players[index].room.0.send_all(&[round, 0, 2, index as u8]).await?;
            for (_, other) in self.players.iter_mut().enumerate().filter(|(other, _)| *other != index) {
                assert_eq!(read(&mut other.room, 4).await?, [0, 2, index as u8, round]);
            }
        }
        for player in &mut self.players {
            player.echo.0.send_all(&[round + 1]).await?;
            assert_eq!(read(&mut player.echo, 1).await?, [round]);
            let now = std::time::UNIX_EPOCH.elapsed()?.as_nanos() as u64;
            while player.read_tick().await? < now {}
            let bytes = read(&mut player.download, 100_000).await?;
            assert!(bytes == pattern(251 + bytes.len())[player.downloaded % 251..][..bytes.len()]);
            player.downloaded += bytes.len();
        }
        Ok(())
    }

    /// Each stream that can end does so cleanly, with nothing left over.
    pub async fn leave(mut self) {
        for player in &mut self.players {
            [&mut player.echo, &mut player.room, &mut player.ticks].into_iter().for_each(|it| it.0.finish().unwrap());
            assert_eq!(player.echo.1.recv_to_end(9).await.unwrap(), [self.round]);
            assert_eq!(player.room.1.recv_to_end(9).await.unwrap(), b"");
            assert_eq!(player.ticks.1.recv_to_end(1 << 20).await.unwrap().len() % TICK_SIZE, 0);
        }
    }

    pub async fn assert_reset(self) {
        for player in self.players {
            assert_eq!(player.connection.closed().await, ConnectionError::Reset);
        }
    }
}

impl Player {
    /// Returns its timestamp.
    async fn read_tick(&mut self) -> Result<u64> {
        let record = read(&mut self.ticks, TICK_SIZE).await?;
        assert_eq!((&record[..8], &record[16..]), (&self.next_tick.to_be_bytes()[..], &pattern(TICK_SIZE - 16)[..]));
        self.next_tick += 1;
        Ok(u64::from_be_bytes(record[8..16].try_into()?))
    }
}
