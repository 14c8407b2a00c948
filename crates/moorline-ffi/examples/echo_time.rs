//! The echo that the C and C# examples time, on the Rust handles: `echo_time ADDRESS CERT.pem`.

use moorline::{Bytes, Client, ClientTls};
use std::task::Poll;
use std::time::Instant;

fn main() -> anyhow::Result<()> {
    let [_, address, certificate] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("give ADDRESS CERT.pem")
    };
    let client = Client::new(ClientTls::trusting_pem(&std::fs::read(certificate)?)?.alpn(["harbor/1"]).build()?)?;
    let connection = pollster::block_on(client.connect(address.parse()?, "localhost"))?;
    let (mut send, mut recv) = pollster::block_on(connection.open_bi())?;
    send.post(Bytes::from_static(b"E"))?;
    let mut times = Vec::new();
    for index in 0..1000 {
        let (sent, mut back, started) = ([index as u8; 64], Vec::new(), Instant::now());
        send.post(Bytes::copy_from_slice(&sent))?;
        while back.len() < sent.len() {
            if let Poll::Ready(bytes) = recv.try_recv() {
                back.extend(bytes?.unwrap_or_default());
            }
        }
        times.push(started.elapsed());
        anyhow::ensure!(back == sent, "an echo is wrong");
    }
    times.sort();
    println!("Rust: an echo in {:.1} us", times[times.len() / 2].as_secs_f64() * 1e6);
    Ok(())
}
