//! What the programs share: a certificate, child processes, and a UDP proxy that plays a slow or lossy path.

use moorline::{ClientTls, ServerTls};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

pub fn setting<T: std::str::FromStr>(name: &str, default: T) -> T {
    std::env::var(name).ok().and_then(|value| value.parse().ok()).unwrap_or(default)
}

/// Loopback port `PORT` + `offset`. The server has 0, and the proxy 1.
pub fn address(offset: u16) -> SocketAddr {
    ([127, 0, 0, 1], setting("PORT", 21000u16) + offset).into()
}

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Microseconds on a clock that all processes share.
pub fn clock() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

#[derive(Clone, Debug)]
pub struct Rng(pub u64);

impl Rng {
    pub fn of(parts: &[u64]) -> Self {
        parts.iter().fold(Self(1), |mut rng, part| Self(Self(rng.draw() ^ part).draw()))
    }
    pub fn draw(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d049bb133111eb);
        z ^ z >> 31
    }
    pub fn below(&mut self, end: u64) -> u64 {
        self.draw() % end.max(1)
    }
    pub fn chance(&mut self, share: f64) -> bool {
        (self.below(1_000_000) as f64) < share * 1e6
    }
    pub fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.below(items.len() as u64) as usize]
    }
}

/// `len` bytes, up to 4 MB, from `offset` of the stream with this key.
pub fn pattern(key: u64, offset: u64, len: usize) -> &'static [u8] {
    const PERIOD: u64 = 1_000_003;
    static TABLE: OnceLock<Vec<u8>> = OnceLock::new();
    let table = TABLE.get_or_init(|| {
        let mut rng = Rng(7);
        Vec::from_iter((0..PERIOD).map(|_| rng.draw() as u8)).repeat(6)
    });
    &table[((key % PERIOD + offset) % PERIOD) as usize..][..len]
}

/// The first argument. The first process makes the certificate, and a proxy never returns from here.
pub fn role() -> String {
    if std::env::var("CERT").is_err() {
        let made = rcgen::generate_simple_self_signed(["localhost".into(), "*.mix.test".into()]).unwrap();
        unsafe {
            std::env::set_var("CERT", made.cert.pem());
            std::env::set_var("KEY", made.signing_key.serialize_pem());
        }
    }
    let level = setting("LOG", tracing_subscriber::filter::LevelFilter::ERROR);
    tracing_subscriber::fmt().with_max_level(level).with_writer(std::io::stderr).init();
    let role = std::env::args().nth(1).unwrap_or_default();
    if role == "proxy" {
        proxy();
    }
    role
}

fn pem(name: &str) -> Vec<u8> {
    std::env::var(name).unwrap().into_bytes()
}

pub fn server_tls() -> ServerTls {
    ServerTls::from_pem(&pem("CERT"), &pem("KEY")).unwrap().build().unwrap()
}

pub fn client_tls() -> ClientTls {
    let alpn = setting("ALPN", "moorline/1".to_owned());
    ClientTls::trusting_pem(&pem("CERT")).unwrap().alpn([alpn]).build().unwrap()
}

pub fn quinn_server(transport: quinn::TransportConfig) -> quinn::Endpoint {
    let (chain, key) =
        (moorline::tls::certificates_from_pem(&pem("CERT")), moorline::tls::private_key_from_pem(&pem("KEY")));
    let tls = rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let tls = tls.with_protocol_versions(&[&rustls::version::TLS13]).unwrap().with_no_client_auth();
    let mut tls = tls.with_single_cert(chain.unwrap(), key.unwrap()).unwrap();
    tls.alpn_protocols = vec![b"moorline/1".to_vec()];
    let mut config =
        quinn::ServerConfig::with_crypto(Arc::new(quinn::crypto::rustls::QuicServerConfig::try_from(tls).unwrap()));
    config.transport_config(transport.into());
    quinn::Endpoint::server(config, address(0)).unwrap()
}

pub fn quinn_client(transport: quinn::TransportConfig) -> quinn::ClientConfig {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(moorline::tls::certificates_from_pem(&pem("CERT")).unwrap());
    let tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let tls = tls.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
    let mut tls = tls.with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![setting("ALPN", "moorline/1".to_owned()).into_bytes()];
    let mut config =
        quinn::ClientConfig::new(Arc::new(quinn::crypto::rustls::QuicClientConfig::try_from(tls).unwrap()));
    config.transport_config(transport.into());
    config
}

/// This program again, in another role. It is killed when this is dropped.
pub struct Process(pub Child, BufReader<ChildStdout>);

impl Process {
    /// Returns once it has printed its first line.
    pub fn start(role: &str, settings: &[(&str, &str)]) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg(role).envs(settings.iter().cloned()).stdout(Stdio::piped());
        unsafe { command.pre_exec(|| Ok(_ = libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))) };
        let mut child = command.spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        let mut process = Self(child, output);
        if process.line().is_none() {
            cannot_judge(&format!("the {role} did not start"));
        }
        process
    }

    pub fn line(&mut self) -> Option<String> {
        let mut line = String::new();
        (self.1.read_line(&mut line).ok()? > 0).then(|| line.trim_end().to_owned())
    }

    pub fn signal(&self, signal: i32) {
        unsafe { libc::kill(self.0.id() as i32, signal) };
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub fn cannot_judge(why: &str) -> ! {
    println!("cannot judge: {why}");
    std::process::exit(2)
}

/// From port offset 1 to offset 0. Each way of each client has MBIT (0: no limit), a queue of QUEUE_MS, DELAY_MS, JITTER_MS,
/// LOSS and COPIES. A client gets a new port every REBIND_MS, and nothing passes for the last CUT_MS of every CUT_EVERY_MS.
fn proxy() -> ! {
    let (mbit, loss, copies) = (setting("MBIT", 0.0f64), setting("LOSS", 0.0f64), setting("COPIES", 0.0f64));
    let (delay, queue, jitter) = (setting("DELAY_MS", 0), setting("QUEUE_MS", 100), setting("JITTER_MS", 0u64));
    let (rebind, cut, cut_every) =
        (setting("REBIND_MS", u32::MAX), setting("CUT_MS", 0), setting("CUT_EVERY_MS", 5000));
    let bind = |address: SocketAddr| {
        let socket = UdpSocket::bind(address).unwrap();
        socket.set_nonblocking(true).unwrap();
        _ = socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20);
        socket
    };
    let mut sockets = vec![(bind(address(1)), address(0))];
    let (mut known, mut free_at) = (HashMap::<_, (usize, Instant)>::new(), HashMap::new());
    let mut held = BinaryHeap::<Reverse<(Instant, u64, usize, SocketAddr, Vec<u8>)>>::new();
    let (mut count, mut buffer, mut rng, began) = (0, [0; 65536], Rng(clock()), Instant::now());
    println!("ready");
    loop {
        while held.peek().is_some_and(|next| next.0.0 <= Instant::now()) {
            let Reverse((_, _, by, to, bytes)) = held.pop().unwrap();
            _ = sockets[by].0.send_to(&bytes, to);
        }
        let wait = held.peek().map_or(ms(500), |next| next.0.0.saturating_duration_since(Instant::now()));
        let wait = libc::timespec { tv_sec: wait.as_secs() as _, tv_nsec: wait.subsec_nanos() as _ };
        let poll = |socket: &UdpSocket| libc::pollfd { fd: socket.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        let mut polled = Vec::from_iter(sockets.iter().map(|(socket, _)| poll(socket)));
        unsafe { libc::ppoll(polled.as_mut_ptr(), polled.len() as _, &wait, std::ptr::null()) };
        for index in (0..polled.len()).filter(|&index| polled[index].revents != 0) {
            for _ in 0..64 {
                let Ok((len, from)) = sockets[index].0.recv_from(&mut buffer) else { break };
                let (now, client) = (Instant::now(), if index == 0 { from } else { sockets[index].1 });
                if index == 0 && known.get(&from).is_none_or(|it| now > it.1 + ms(rebind.into())) {
                    sockets.push((bind(([127, 0, 0, 1], 0).into()), from));
                    known.insert(from, (sockets.len() - 1, now));
                }
                let (by, to) = if index == 0 { (known[&client].0, address(0)) } else { (0, client) };
                let is_cut = began.elapsed().as_millis() % cut_every >= cut_every - cut;
                let free_at = free_at.entry((client, index == 0)).or_insert(now);
                if is_cut || (index > 0 && known[&client].0 != index) || rng.chance(loss) || *free_at > now + ms(queue)
                {
                    continue;
                }
                let takes = if mbit > 0.0 { (len + 28) as f64 * 8e-6 / mbit } else { 0.0 };
                *free_at = now.max(*free_at) + Duration::from_secs_f64(takes);
                for _ in 0..1 + u8::from(rng.chance(copies)) {
                    let due = *free_at + ms(delay) + Duration::from_micros(rng.below(jitter * 1000));
                    count += 1;
                    held.push(Reverse((due, count, by, to, buffer[..len].to_vec())));
                }
            }
        }
    }
}

/// With 0 threads it is a current-thread runtime.
pub fn runtime(threads: usize) -> tokio::runtime::Runtime {
    match threads {
        0 => tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(),
        _ => tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap(),
    }
}
