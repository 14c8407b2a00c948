//! Gateway N of a cluster of two on the handles, at port 4432 + N. With `strict` it requires client certificates, and
//! with `closed` its `admit` refuses everybody. It prints whom it accepts.
//!
//!     guards_member N [strict] [closed]

use moorline::{Admission, ListenerOptions, Server, ServerTls};
use std::fs::read;

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let (id, has) = (std::env::args().nth(1).unwrap().parse::<u16>()?, |word| std::env::args().any(|it| it == word));
    let mut tls = ServerTls::from_pem(&read("cert.pem")?, &read("key.pem")?)?.alpn(["harbor/1"]);
    if has("strict") {
        tls = tls.require_client_certificates(moorline::tls::certificates_from_pem(&read("cert.pem")?)?);
    }
    let verdict = if has("closed") { Admission::Refuse } else { Admission::Accept };
    let listener = Server::builder(tls.build()?)
        .workers(1)
        .keyring(moorline::files::read_keyring("keyring")?)
        .gateway_id(id)
        .cluster([1, 2].map(|n| (n, ([127, 0, 1, n as u8], 4432 + n).into())).into())
        .shared_addresses([[127, 0, 0, 1].into()])
        .shared_port(4433)
        .listen_with(
            ([0, 0, 0, 0], 4432 + id).into(),
            ListenerOptions::default().carry_over(()).admit(move |_, _| verdict),
        )?;
    while listener.cluster_members().is_none_or(|members| members.len() < 2) {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    println!("in");
    while let Ok(connection) = listener.accept().await {
        let certificates = connection.peer().certificates.as_ref().map(|chain| chain.len());
        println!("accepted {}, certificates: {certificates:?}", connection.route().remote);
        tokio::spawn(async move {
            while let Ok((mut send, mut recv)) = connection.accept_bi().await {
                _ = recv.recv_to_end(100).await;
                _ = send.send_all(id.to_string().as_bytes()).await;
                _ = send.finish();
            }
        });
    }
    Ok(())
}
