//! A directory with a certificate and a keyring, and gateways that run in it.

use moorline::{Client, ClientTls, Connection, RecvStream, SendStream};
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::{Duration, Instant};
use std::{fs, thread};

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(20);

pub struct Site(tempfile::TempDir);

impl Site {
    pub fn new() -> Self {
        let site = Self(tempfile::tempdir().unwrap());
        site.succeed("cert");
        site.succeed("keys create keyring");
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: impl AsRef<[u8]>) {
        fs::write(self.path(name), text).unwrap();
    }

    pub fn make_pipe(&self, name: &str) {
        assert!(Command::new("mkfifo").arg(self.path(name)).status().unwrap().success());
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_moorline"));
        command.args(words.split_whitespace()).current_dir(self.0.path()).env_remove("MOORLINE_LOG");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn run(&self, words: &str, input: &[u8]) -> Output {
        let mut child = self.command(words).spawn().unwrap();
        let mut stdin = child.stdin.take().unwrap();
        thread::scope(|scope| {
            scope.spawn(move || stdin.write_all(input));
            patience::output_of(child, words)
        })
    }

    /// Returns its standard output.
    pub fn succeed(&self, words: &str) -> String {
        let output = self.run(words, b"");
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Returns its standard error.
    pub fn fail(&self, words: &str) -> String {
        let output = self.run(words, b"");
        assert_eq!(output.status.code(), Some(1), "{words}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    pub fn gateway(&self, flags: &str) -> Gateway {
        Gateway::start(self.gateway_command("127.0.0.1:0".parse().unwrap(), flags))
    }

    pub fn gateway_command(&self, listen: SocketAddr, flags: &str) -> Command {
        let common = "--workers 2 --no-pin --secret-file keyring --state-dir state --metrics 127.0.0.1:0";
        self.command(&format!("gateway --listen {listen} {common} {flags}"))
    }

    pub fn client(&self) -> Client {
        let tls = ClientTls::trusting_pem(&fs::read(self.path("cert.pem")).unwrap()).unwrap();
        Client::builder(tls.alpn(["harbor/1"]).build().unwrap()).bind("127.0.0.1:0".parse().unwrap()).unwrap()
    }
}

/// A running gateway, which is killed when this is dropped.
pub struct Gateway {
    pub address: SocketAddr,
    pub metrics: SocketAddr,
    child: Child,
    log: Receiver<String>,
}

impl Gateway {
    /// Waits until it serves.
    pub fn start(command: Command) -> Self {
        let mut gateway = Self::spawn(command);
        gateway.await_serving();
        gateway
    }

    pub fn await_serving(&mut self) {
        let first_word = |text: String| text.split([' ', '/']).next().unwrap().parse().unwrap();
        self.metrics = first_word(self.await_log("metrics at http://"));
        self.address = first_word(self.await_log("listening on "));
    }

    /// Waits for a line with one of these texts, and says which.
    pub fn await_any_log(&self, texts: &[&str]) -> usize {
        let awaited = format!("the gateway to log one of {texts:?}");
        let mut lines = patience::receive(&self.log, PATIENCE, &awaited);
        lines.find_map(|line| texts.iter().position(|text| line.contains(text))).unwrap()
    }

    pub fn spawn(mut command: Command) -> Self {
        let mut child = command.spawn().unwrap();
        // Bounded, so that the pipe fills if a test leaves a long log unread.
        let (lines, log) = sync_channel(100);
        let stderr = BufReader::new(child.stderr.take().unwrap());
        thread::spawn(move || {
            stderr
                .lines()
                .map_while(Result::ok)
                .inspect(|line| eprintln!("{line}"))
                .try_for_each(|line| lines.send(line))
        });
        let unknown = SocketAddr::from(([127, 0, 0, 1], 0));
        Self { address: unknown, metrics: unknown, child, log }
    }

    /// Waits for a line with this text, and returns what follows it.
    pub fn await_log(&self, text: &str) -> String {
        let deadline = Instant::now() + patience::LIMIT;
        loop {
            assert!(Instant::now() < deadline, "the gateway logs on, but never {text:?}");
            let line = self.log.recv_timeout(PATIENCE).unwrap_or_else(|_| panic!("the gateway never logged {text:?}"));
            if let Some((_, rest)) = line.split_once(text) {
                return rest.into();
            }
        }
    }

    /// Waits until it ends.
    pub fn rest_of_log(&self) -> String {
        Vec::from_iter(patience::receive(&self.log, patience::LIMIT, "the end of the gateway's log")).join("\n")
    }

    pub fn pid(&self) -> rustix::process::Pid {
        rustix::process::Pid::from_child(&self.child)
    }

    pub fn signal(&self, signal: rustix::process::Signal) {
        rustix::process::kill_process(self.pid(), signal).unwrap();
    }

    #[track_caller]
    pub fn await_exit(&mut self) -> ExitStatus {
        patience::exit(&mut self.child, PATIENCE, "the gateway")
    }

    pub fn page(&self) -> String {
        let agent: ureq::Agent =
            ureq::Agent::config_builder().proxy(None).timeout_global(Some(PATIENCE)).build().into();
        agent.get(format!("http://{}/metrics", self.metrics)).call().unwrap().body_mut().read_to_string().unwrap()
    }

    pub fn metric(&self, name: &str) -> u64 {
        let page = self.page();
        let value = page.lines().find_map(|line| line.strip_prefix(&format!("moorline_{name} ")));
        value.unwrap_or_else(|| panic!("no {name} in {page}")).parse().unwrap()
    }

    pub async fn connect(&self, client: &Client) -> Connection {
        client.connect(self.address, "localhost").await.unwrap()
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        patience::kill(&mut self.child);
    }
}

/// Runs a test's body, and fails it if it hangs.
pub fn block_on(body: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(2 * PATIENCE, body).await.expect("the test hung") });
}

/// Opens a stream that starts with these parts.
pub async fn open(connection: &Connection, parts: &[&[u8]]) -> (SendStream, RecvStream) {
    let (mut send, recv) = connection.open_bi().await.unwrap();
    send.send_all(&parts.concat()).await.unwrap();
    (send, recv)
}

pub async fn assert_echoes(connection: &Connection) {
    let (mut send, mut recv) = open(connection, &[b"Ehello"]).await;
    send.finish().unwrap();
    assert_eq!(recv.recv_to_end(100).await.unwrap(), b"hello");
}

pub fn pattern(len: usize) -> Vec<u8> {
    (0..len).map(|index| (index % 251) as u8).collect()
}

/// `None` unless this process may make such namespaces.
pub fn unshared(flags: &str, command: &Command) -> Option<Command> {
    let unshare = || {
        let mut unshare = Command::new("unshare");
        unshare.args(flags.split(' ')).args(["--fork", "--kill-child"]).stderr(Stdio::piped());
        unshare
    };
    if !unshare().arg("true").spawn().is_ok_and(|child| patience::output_of(child, "unshare").status.success()) {
        eprintln!("`unshare {flags}` is not possible here");
        return None;
    }
    let mut unshare = unshare();
    unshare.arg(command.get_program()).args(command.get_args()).current_dir(command.get_current_dir()?);
    Some(unshare)
}
