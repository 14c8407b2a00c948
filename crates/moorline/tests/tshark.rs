//! tshark decrypts a capture of our traffic with our key log. It needs tshark, so it runs only by name:
//!
//!     cargo test -p moorline --test tshark

mod support;

use moorline::rustls::KeyLogFile;
use moorline::{Client, Instant, Link, Route, Server, Way};
use std::fmt::Write;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};
use support::*;

/// Writes the client's datagrams down in the form that text2pcap reads, which needs no privilege.
struct Recorder(Arc<Mutex<String>>);

impl Link for Recorder {
    fn carry(&mut self, _: Instant, way: Way, route: Route, datagram: &[u8], pass: &mut dyn FnMut(Way, Route, &[u8])) {
        let direction = if matches!(way, Way::Out) { 'I' } else { 'O' };
        let bytes: Vec<_> = datagram.iter().map(|byte| format!("{byte:02x}")).collect();
        writeln!(self.0.lock().unwrap(), "{direction} 000000 {}", bytes.join(" ")).unwrap();
        pass(way, route, datagram);
    }

    fn release(&mut self, _: Instant, _: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
        Instant::NEVER
    }
}

fn run(directory: &Path, program: &str, arguments: &str) -> String {
    let output = patience::output(Command::new(program).current_dir(directory).args(arguments.split(' ')));
    assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn tshark_reads_our_streams_with_either_ends_key_log_and_not_without() {
    let (directory, identity) = (tempfile::tempdir().unwrap(), Identity::named("localhost"));
    let directory = directory.path();
    let key_log = |name| Arc::new(temp_env::with_var("SSLKEYLOGFILE", Some(directory.join(name)), KeyLogFile::new));
    let server = Server::builder(identity.server().key_log(key_log("server.keys")).build().unwrap());
    let client = Client::builder(identity.client().key_log(key_log("client.keys")).build().unwrap());
    let dump = Arc::new(Mutex::new(String::new()));
    let recorded = dump.clone();
    let client = client.link(move |_| Box::new(Recorder(recorded.clone()))).bind(ANY_PORT).unwrap();
    let listener = server.listen(ANY_PORT).unwrap();

    let connection = patiently(client.connect(listener.local_addr(), "localhost")).await.unwrap();
    tokio::spawn(echo(patiently(listener.accept()).await.unwrap()));
    check_echo(&connection, 40).await;
    connection.update_keys();
    until(async || {
        check_echo(&connection, 1).await;
        connection.stats().await.unwrap().key_updates > 0
    })
    .await;
    check_echo(&connection, 60).await;

    std::fs::write(directory.join("dump.txt"), &*dump.lock().unwrap()).unwrap();
    run(directory, "text2pcap", "-q -D -4 127.0.0.2,127.0.0.1 -u 50000,443 dump.txt capture.pcapng");
    let senders_of = |size, keys: &str| {
        let fields = "-T fields -e udp.srcport -e quic.stream_data";
        let table = run(directory, "tshark", &format!("-n -r capture.pcapng -o tls.keylog_file:{keys} {fields}"));
        let rows = table.lines().filter_map(|row| row.split_once('\t'));
        let rows = rows.filter(|(_, data)| data.split(',').any(|data| data == hex::encode(pattern(size))));
        rows.map(|(port, _)| port.parse().unwrap()).collect::<std::collections::BTreeSet<u16>>()
    };
    for keys in ["client.keys", "server.keys"] {
        assert_eq!(senders_of(40, keys), [443, 50000].into(), "{keys}");
        assert_eq!(senders_of(60, keys), [443, 50000].into(), "{keys}, after a key update");
    }
    assert_eq!(senders_of(40, "absent.keys"), [].into());
}
