//! A gateway's host and its phones' router, as two network namespaces that end with the test.

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use std::fs::File;
use std::os::fd::AsFd;
use std::process::{Child, Command, Stdio};

pub struct Host(Child);

impl Host {
    fn new() -> Self {
        let mut holder = Command::new("unshare");
        holder.args(["--net", "sh", "-c", "echo && exec cat"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut host = Self(holder.spawn().unwrap());
        patience::Lines::of(host.0.stdout.take().unwrap()).until("a namespace").next().expect("these tests need root");
        host.run("ip link set lo up; sysctl -qw net.ipv6.conf.default.accept_dad=0");
        host
    }

    /// The sockets, threads and processes that `work` makes are on this host.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let namespace = File::open(format!("/proc/{}/ns/net", self.0.id())).unwrap();
        let enter = || move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network)).map(|()| work());
        std::thread::scope(|scope| scope.spawn(enter).join()).unwrap().unwrap()
    }

    /// Returns the script's output.
    pub fn run(&self, script: &str) -> String {
        let output = self.enter(|| patience::output(Command::new("sh").args(["-ec", script])));
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// The sum of these counters of its IP stack.
    pub fn count(&self, counters: &str) -> u64 {
        let table = self.run(&format!("nstat -asz {counters}"));
        table.lines().filter_map(|line| line.split_whitespace().nth(1)?.parse::<u64>().ok()).sum()
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        patience::kill(&mut self.0);
    }
}

pub struct Network {
    /// It is 198.51.100.1 and 2001:db8:ffff::1, by way of its device `gw0`.
    pub gateway: Host,
    /// It is also every phone: 100.64.0.0/10 and 2001:db8:64::1.
    pub router: Host,
}

impl Network {
    pub fn new(queues: usize) -> Self {
        Self::with_queues(queues, queues)
    }

    pub fn with_queues(send: usize, receive: usize) -> Self {
        let network = Self { gateway: Host::new(), router: Host::new() };
        network.gateway.run("ip address add 198.51.100.1 dev lo; ip address add 2001:db8:ffff::1 dev lo");
        network.router.run("ip route add local 100.64.0.0/10 dev lo; ip address add 2001:db8:64::1 dev lo");
        network.add_link(0, send, receive);
        network.route_by("gw0", 0);
        network
    }

    /// Joins the hosts by devices `gwN` and `rtN`.
    pub fn add_link(&self, number: u8, send: usize, receive: usize) {
        let (queues, router) = (format!("numtxqueues {send} numrxqueues {receive}"), self.router.0.id());
        self.gateway.run(&format!("ip link add gw{number} {queues} type veth peer rt{number} {queues} netns {router}"));
        configure(&self.gateway, &format!("gw{number}"), number, 1);
        configure(&self.router, &format!("rt{number}"), number, 2);
    }

    pub fn route_by(&self, device: &str, link: u8) {
        self.gateway.run(&format!(
            "ip route replace default via 10.{link}.0.2 dev {device}; ip route replace ::/0 via fd0{link}::2 dev {device}"
        ));
        self.router.run(&format!("ip route replace default via 10.{link}.0.1; ip route replace ::/0 via fd0{link}::1"));
    }

    /// Has one CPU receive all that reaches the router. A veth pair delivers on its sender's, so a busy CPU reorders it.
    pub fn in_order(self) -> Self {
        let steer = "mount -t sysfs sysfs /sys; echo 1 >/sys/class/net/rt0/queues/rx-0/rps_cpus";
        self.router.run(&format!("unshare --mount sh -ec '{steer}'"));
        self
    }

    /// Puts a device `top` above `gw0`, as a VLAN or a bond is. AF_XDP's frames then pass `gw0`'s queueing discipline.
    pub fn stacked(self) -> Self {
        self.gateway.run("ip address flush dev gw0; ip link add top link gw0 type macvlan");
        configure(&self.gateway, "top", 0, 1);
        self.route_by("top", 0);
        self
    }
}

fn configure(host: &Host, device: &str, link: u8, end: u8) {
    host.run(&format!(
        "ip address add 10.{link}.0.{end}/24 dev {device}; ip address add fd0{link}::{end}/64 dev {device}; ip link set {device} up"
    ));
}
