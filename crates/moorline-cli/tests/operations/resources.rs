//! A gateway whose descriptors are few, or whose log is not read.

use crate::site::{Gateway, PATIENCE, Site, assert_echoes, block_on};
use rustix::process::Signal;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

fn under_limit(site: &Site, ulimit: &str, gateway: Command) -> Gateway {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("ulimit {ulimit} && exec \"$@\""), "sh"]).arg(gateway.get_program());
    shell.args(gateway.get_args()).current_dir(site.path("")).stderr(std::process::Stdio::piped());
    Gateway::start(shell)
}

#[test]
fn more_workers_start_than_the_soft_limit_has_descriptors_for() {
    let site = Site::new();
    let command =
        site.command("gateway --listen 127.0.0.1:0 --workers 24 --no-pin --metrics 127.0.0.1:0 --state-dir state");
    let gateway = under_limit(&site, "-Sn 128", command);
    block_on(async { assert_echoes(&gateway.connect(&site.client()).await).await });
}

#[test]
fn idle_connections_to_the_metrics_port_keep_out_no_scrape_and_no_reload() {
    let site = Site::new();
    let gateway = under_limit(&site, "-n 200", site.gateway_command("127.0.0.1:0".parse().unwrap(), ""));
    let check_and_stay = |_| {
        let mut monitor = TcpStream::connect(gateway.metrics).unwrap();
        monitor.set_read_timeout(Some(crate::site::PATIENCE)).unwrap();
        monitor.write_all(b"GET /readyz HTTP/1.1\r\nHost: gateway\r\n\r\n").unwrap();
        let mut status = [0; 12];
        monitor.read_exact(&mut status).expect("an answer");
        assert_eq!(&status, b"HTTP/1.1 200");
        monitor
    };
    let _monitors = Vec::from_iter((0..250).map(check_and_stay));
    gateway.signal(Signal::HUP);
    gateway.await_log("reloaded");
}

#[test]
fn a_gateway_exits_although_its_output_is_stuck_and_its_log_queue_full() {
    let (site, (output, journal)) = (Site::new(), UnixStream::pair().unwrap());
    let mut command = site.gateway_command("127.0.0.1:0".parse().unwrap(), "");
    let copy = || OwnedFd::from(output.try_clone().unwrap());
    let mut gateway = command.stdout(copy()).stderr(copy()).spawn().unwrap();
    let pid = rustix::process::Pid::from_child(&gateway);
    journal.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut lines = BufReader::new(&journal).lines().map(Result::unwrap);
    let metrics = lines.find_map(|line| Some(line.split_once("metrics at ")?.1.to_owned())).unwrap();
    lines.find(|line| line.contains("listening on"));

    // Each refused reload logs a line.
    std::fs::remove_file(site.path("cert.pem")).unwrap();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let count = |series: &str| {
        let page = agent.get(&metrics).call().unwrap().body_mut().read_to_string().unwrap();
        page.lines().find_map(|line| line.strip_prefix(series)?.parse::<u32>().ok()).unwrap()
    };
    while count("moorline_reloads_refused_total ") < 10_000 {
        for _ in 0..500 {
            rustix::process::kill_process(pid, Signal::HUP).unwrap();
            std::thread::sleep(Duration::from_micros(50));
        }
    }
    let dropped = count("moorline_log_lines_dropped_total ");
    rustix::process::kill_process(pid, Signal::TERM).unwrap();
    assert!(patience::exit(&mut gateway, PATIENCE, "a gateway whose output is stuck").success());
    assert!(dropped > 0, "the lines that found the queue full were not counted");
}
