//! Spreads a tokio-based stack over the workers.

use crate::Error;
use crate::flags::{Flags, Layout};
use crate::net::{Shard, steered_sockets};
use std::net::UdpSocket;
use tokio::runtime::Builder;

/// Calls `open` inside each shard's runtime, and runs the accept loops that it returns.
pub fn run<F>(flags: &Flags, open: impl Fn(Shard, UdpSocket) -> Result<F, Error>) -> Result<(), Error>
where
    F: Future<Output = ()> + Send + 'static,
{
    let count = if flags.layout == Layout::Sharded { flags.workers } else { 1 };
    let mut threads = Vec::new();
    for (index, socket) in steered_sockets(flags.listen, count)?.into_iter().enumerate() {
        let runtime = match flags.layout {
            Layout::Sharded => {
                let pause = flags.pause;
                let gather = move || std::thread::sleep(pause);
                Builder::new_current_thread().on_thread_park(gather).enable_all().build()?
            }
            Layout::Shared => Builder::new_multi_thread().worker_threads(flags.workers).enable_all().build()?,
        };
        let accept_loop = {
            let _context = runtime.enter();
            tokio::spawn(open(Shard { index, count }, socket)?)
        };
        let thread = std::thread::Builder::new().name(format!("worker-{index}"));
        threads.push(thread.spawn(move || {
            crate::cpus::pin_worker(index);
            runtime.block_on(accept_loop)
        })?);
    }
    for thread in threads {
        thread.join().expect("panics abort")?;
    }
    Ok(())
}
