//! runbooks_sibling ID TARGET FILE: joins the cluster, and sends TARGET that move record under each pass that it may have.
use moorline::{Handler, Server, ServerTls, Service, Turn, files};
use moorline_core::cluster::Purpose;
use std::{fs::read, thread::sleep, time::Duration};

struct Nobody;

impl Service for Nobody {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        unreachable!("no phone dials this server")
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = Vec::from_iter(std::env::args());
    let (id, target, record, list) =
        (args[1].parse()?, args[2].parse()?, read(&args[3])?, files::read_gateway_list("gateways.txt")?);
    let tls = ServerTls::from_pem(&read("cert.pem")?, &read("key.pem")?)?.alpn(["harbor/1"]).build()?;
    let builder = Server::builder(tls).workers(1).keyring(files::read_keyring("keyring")?).gateway_id(id);
    let server = builder.cluster(list.clone()).serve(list[&id], Nobody)?;
    let cluster = server.endpoint().cluster().unwrap();
    while cluster.link(target).is_err() {
        sleep(Duration::from_millis(50));
    }
    for pass in 1..20u64 {
        // Its kind, its number, the oldest that is awaited, and the pass.
        let message = [&[1][..], &pass.to_be_bytes(), &[0; 8], &pass.to_be_bytes(), &record].concat();
        cluster.link(target)?.send(Purpose(16), &message)?;
    }
    sleep(Duration::from_secs(3));
    Ok(())
}
