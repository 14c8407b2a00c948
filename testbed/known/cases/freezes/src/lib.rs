//! What the programs share: a scratch folder with a certificate, and server processes.

use anyhow::{Context, Result};
use moorline::{Client, ClientTls, Server, ServerBuilder, ServerTls};
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub const ALPN: &str = "harbor/1";

/// A temporary folder with `cert.pem` and `key.pem`.
pub struct Scratch(pub PathBuf);

impl Scratch {
    pub fn new() -> Result<Self> {
        let path = std::env::temp_dir().join(format!("freezes-repro-{}-{}", std::process::id(), rand::random::<u32>()));
        std::fs::create_dir_all(&path)?;
        let made = rcgen::generate_simple_self_signed(["localhost".into()])?;
        std::fs::write(path.join("cert.pem"), made.cert.pem())?;
        std::fs::write(path.join("key.pem"), made.signing_key.serialize_pem())?;
        std::fs::write(path.join("secret"), format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>()))?;
        std::fs::set_permissions(path.join("secret"), std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
        Ok(Self(path))
    }

    pub fn client_tls(&self) -> Result<ClientTls> {
        Ok(ClientTls::trusting_pem(&std::fs::read(self.0.join("cert.pem"))?)?.alpn([ALPN]).build()?)
    }

    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(self.client_tls()?)?)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        _ = std::fs::remove_dir_all(&self.0);
    }
}

/// For a server process, which runs in the scratch folder. It logs to its standard error.
pub fn builder() -> Result<ServerBuilder> {
    _ = tracing_subscriber::fmt().with_writer(std::io::stderr).try_init();
    let tls = ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn([ALPN]).build()?;
    Ok(Server::builder(tls).workers(2))
}

pub fn address(port: u16) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], port))
}

pub fn has_argument(name: &str) -> bool {
    std::env::args().any(|it| it == name)
}

/// The number of an argument `name=number`.
pub fn number(name: &str, default: u64) -> u64 {
    std::env::args().find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap_or(default)
}

/// A child process whose output is gathered. Dropping it kills it.
pub struct Process {
    pub child: Child,
    pub lines: Arc<Mutex<Vec<String>>>,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let lines = Arc::new(Mutex::new(Vec::new()));
        let outputs: [Box<dyn std::io::Read + Send>; 2] =
            [Box::new(child.stdout.take().unwrap()), Box::new(child.stderr.take().unwrap())];
        let (id, echoes) = (child.id(), has_argument("verbose"));
        for output in outputs {
            let lines = lines.clone();
            std::thread::spawn(move || {
                for line in BufReader::new(output).lines().map_while(Result::ok) {
                    echoes.then(|| println!("[{id}] {line}"));
                    lines.lock().unwrap().push(line);
                }
            });
        }
        Ok(Self { child, lines })
    }

    /// This program again, in the scratch folder.
    pub fn again(scratch: &Scratch, arguments: &[&str]) -> Result<Self> {
        Self::spawn(Command::new(std::env::current_exe()?).current_dir(&scratch.0).args(arguments))
    }

    pub fn matching(&self, text: &str) -> Vec<String> {
        self.lines.lock().unwrap().iter().filter(|line| line.contains(text)).cloned().collect()
    }

    pub fn has_said(&self, text: &str) -> bool {
        !self.matching(text).is_empty()
    }

    pub async fn await_line(&self, text: &str) -> Result<String> {
        let began = Instant::now();
        while !self.has_said(text) && began.elapsed() < Duration::from_secs(30) {
            sleep_ms(1).await;
        }
        self.matching(text).pop().with_context(|| format!("no line with {text:?} in {:?}", self.lines.lock().unwrap()))
    }

    pub fn has_ended(&mut self) -> bool {
        !self.child.try_wait().is_ok_and(|status| status.is_none())
    }

    pub fn signal(&mut self, signal: i32) {
        if !self.has_ended() {
            unsafe { libc::kill(self.child.id() as i32, signal) };
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

pub async fn sleep_ms(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}

/// 1 with the bug, 0 without, and 2 if the run itself failed.
pub fn exit(is_buggy: Result<bool>) -> ! {
    std::process::exit(is_buggy.map_or_else(
        |error| {
            println!("the run failed: {error:#}");
            2
        },
        i32::from,
    ))
}
