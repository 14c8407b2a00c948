//! An echo server that is stepped once a frame, as `Driver`'s documentation says. It can hand over.
//!
//!     engine_server ADDRESS FRAME_MS WORKERS
//!
//! A frame of 0 gives it its own threads, and has it take over.
//! The lines `drop` and `drain` on its input end a hosted one.

use moorline::{Handler, Next, Server, ServerTls, Service, StreamId, Turn};
use std::time::{Duration, Instant};

struct Echo;

impl Handler for Echo {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let taken = turn.send(stream, data).unwrap_or(data.len());
        if fin && taken == data.len() {
            _ = turn.finish(stream);
        }
        taken
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        true
    }
}

impl Service for Echo {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Echo)
    }

    fn restore(&self, _: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Echo))
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let (address, frame) = (arguments[1].parse()?, Duration::from_millis(arguments[2].parse()?));
    let tls =
        ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn(["harbor/1"]).build()?;
    let (order, orders) = std::sync::mpsc::channel::<String>();
    let replaced = order.clone();
    std::thread::spawn(move || std::io::stdin().lines().map_while(Result::ok).for_each(|line| _ = order.send(line)));
    let builder = Server::builder(tls).workers(arguments[3].parse()?).restart_hints(false);
    let builder = builder.hand_over(move |_| _ = replaced.send("drop".into()));
    if frame.is_zero() {
        let _server = builder.take_over(true).serve(address, Echo).map_err(|error| format!("{error}"))?;
        println!("serving");
        return Ok(_ = orders.recv());
    }
    let (server, mut drivers) = builder.serve_hosted(address, Echo)?;
    let (mut server, mut longest) = (Some(server), Duration::ZERO);
    while !drivers.is_empty() {
        let began = Instant::now();
        if let Ok(order) = orders.try_recv() {
            server.take().filter(|_| order == "drain").inspect(|server| server.drain(1000, Duration::from_secs(1)));
        }
        drivers.retain_mut(|driver| {
            std::iter::repeat_with(|| driver.step()).find(|next| *next != Next::Again) != Some(Next::Stopped)
        });
        longest = longest.max(began.elapsed());
        std::thread::sleep(frame.saturating_sub(began.elapsed()));
    }
    println!("stopped, and the longest frame's work took {longest:?}");
    Ok(())
}
