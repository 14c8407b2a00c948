//! PHONES phones with 100 members each, in rooms of two. Each says 20 bytes about every 5 s, and joins again after an error.
//! The record has only their greetings and their ends.
use repro_history::*;
use std::sync::Arc;

const MEMBERS: u64 = 100;

async fn member(conn: &Conn, id: u32, room: u64) -> Option<()> {
    let (mut tx, mut rx, _) = conn.open().await?;
    let write = async {
        let mut data = [&b"R"[..], &room.to_be_bytes()].concat();
        loop {
            while !data.is_empty() {
                // The reader learns why.
                let Ok(count) = tx.send(&data).await else { return std::future::pending().await };
                data.drain(..count);
            }
            sleep(fastrand::u64(..10_000)).await;
            data = [&20u16.to_be_bytes()[..], &[0; 20]].concat();
        }
    };
    let read = async {
        let mut chunk = rx.recv().await;
        if chunk.is_ok() {
            rec!("greet", id);
        }
        loop {
            match chunk {
                Ok(_) => chunk = rx.recv().await,
                Err(ending) => break ending,
            }
        }
    };
    let ending: String = tokio::select! { it = write => it, it = read => it };
    rec!("rend", id, "{ending}");
    (ending != "conn").then_some(())
}

async fn phone(dialler: Arc<Dialler>, index: u64, phones: u64) {
    sleep(fastrand::u64(..2500)).await;
    let (id, to) = (index as u32 + 1, ([10, 9, 9, 9], 4433).into());
    loop {
        if let Ok(conn) = dialler.dial(Stack::Shared, address(id, 0, 0), to, "localhost", false).await {
            let mut members = tokio::task::JoinSet::new();
            for nth in 0..MEMBERS {
                let (conn, room) = (conn.clone(), 1000 + (nth * phones + (index + nth * 7) % phones) / 2);
                members.spawn(async move {
                    while member(&conn, id, room).await.is_some() {
                        sleep(30).await;
                    }
                });
            }
            members.join_all().await;
        }
        sleep(200).await;
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let (dialler, phones) = (Arc::new(Dialler::new()), setting("PHONES", 300.) as u64);
    for index in 0..phones {
        tokio::spawn(phone(dialler.clone(), index, phones));
    }
    tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await.unwrap();
    end();
}
