//! A [`Site`] whose gateways form a cluster.

use crate::site::{Gateway, PATIENCE, Site};
use moorline::{RecvStream, SendStream};
use rustix::process::{Signal, WaitOptions, waitpid};
use serde_json::Value;
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};
use tokio::io::AsyncReadExt;

/// Each place has an address and a state directory. The first is everybody's seed.
pub struct Cluster {
    pub site: Site,
    pub addresses: Vec<SocketAddr>,
}

impl Cluster {
    pub fn new(places: usize) -> Self {
        Self { site: Site::new(), addresses: Vec::from_iter((0..places).map(|_| patience::free_address())) }
    }

    pub fn founded<const PLACES: usize>() -> (Self, [Gateway; PLACES]) {
        Self::founded_with("")
    }

    pub fn founded_with<const PLACES: usize>(flags: &str) -> (Self, [Gateway; PLACES]) {
        let cluster = Self::new(PLACES);
        let mut gateways = std::array::from_fn(|place| cluster.spawn(place, &format!("--id {place} {flags}")));
        gateways.iter_mut().for_each(Gateway::await_serving);
        cluster.site.succeed(&cluster.order("init", 0));
        gateways.iter().for_each(await_ready);
        cluster.await_status(0, |it| it["shards_by_copies_up"][PLACES.min(3)] == 64 && it["voters"] == PLACES);
        (cluster, gateways)
    }

    pub fn spawn(&self, place: usize, flags: &str) -> Gateway {
        Gateway::spawn(self.command(place, flags))
    }

    pub fn command(&self, place: usize, flags: &str) -> std::process::Command {
        let (listen, seed) = (self.addresses[place], self.addresses[0]);
        let metrics = if flags.contains("--metrics") { "" } else { "--metrics 127.0.0.1:0" };
        let cluster =
            format!("--cluster --join {seed} --zone z{place} --state-dir state-{place} --secret-file keyring");
        self.site.command(&format!("gateway --listen {listen} --workers 2 --no-pin {cluster} {metrics} {flags}"))
    }

    pub fn order(&self, verb: &str, place: usize) -> String {
        format!("cluster {verb} {} --secret-file keyring", self.addresses[place])
    }

    /// An order that names the cluster, which the gateway must be in.
    pub fn named_order(&self, verb: &str, place: usize) -> String {
        let status = self.site.run(&self.order("status --json", place), b"").stdout;
        let status = serde_json::from_slice::<Value>(&status).unwrap();
        format!("{} --cluster {}", self.order(verb, place), status["cluster"].as_str().unwrap())
    }

    #[track_caller]
    pub fn await_status(&self, place: usize, holds: impl Fn(&Value) -> bool) {
        until("the status is as expected", || {
            let output = self.site.run(&self.order("status --json", place), b"");
            output.status.success() && holds(&serde_json::from_slice(&output.stdout).unwrap())
        });
    }
}

#[track_caller]
pub fn until(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + 3 * PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "never: {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub fn probe(metrics: SocketAddr, path: &str) -> Option<u16> {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).timeout_global(Some(PATIENCE));
    let agent: ureq::Agent = config.build().into();
    Some(agent.get(format!("http://{metrics}/{path}")).call().ok()?.status().as_u16())
}

pub fn await_ready(gateway: &Gateway) {
    until("it is ready", || probe(gateway.metrics, "readyz") == Some(200));
}

pub async fn assert_heard(speaker: &mut SendStream, listener: &mut RecvStream) {
    speaker.send_all(b"\0\x02hi").await.unwrap();
    assert_eq!(&listener.read_u32().await.unwrap().to_be_bytes(), b"\0\x02hi");
}

pub fn await_members(gateways: &[&Gateway], count: u64) {
    until("they count the members", || gateways.iter().all(|gateway| gateway.metric("cluster_members") == count));
}

/// Returns once it stands still.
pub fn pause(gateway: &Gateway) {
    gateway.signal(Signal::STOP);
    waitpid(Some(gateway.pid()), WaitOptions::UNTRACED).unwrap();
}
