//! Known bug K6. Sends a page 21 bytes, waits until they are `delivered`, and then aborts, unless it is the `control`.
use moorline::{Server, ServerTls};

#[tokio::main(worker_threads = 1)]
async fn main() {
    let tls = ServerTls::from_pem(&std::fs::read("cert.pem").unwrap(), &std::fs::read("key.pem").unwrap())
        .unwrap()
        .build()
        .unwrap();
    let builder =
        Server::builder(tls).workers(1).restart_hints(false).layer(moorline_web::WebTransport::at(["/"]).any_origin());
    let listener = builder.listen("127.0.0.1:4433".parse().unwrap()).unwrap();
    let connection = listener.accept().await.unwrap();
    let mut send = connection.open_uni().await.unwrap();
    send.send_last(&[7; 21][..]).await.unwrap();
    println!("delivered: {:?}", send.delivered().await);
    repro_history::sleep(500).await;
    if std::env::args().nth(1).as_deref() != Some("control") {
        connection.abort(0, "");
    }
    repro_history::sleep(60000).await;
}
