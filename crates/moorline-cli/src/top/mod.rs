//! `moorline top`: a gateway or a fleet, live, from their metrics pages.

mod sample;
mod screen;

use anyhow::{Context, Result, ensure};
use sample::Sample;
use screen::Watched;
use std::io::{self, IsTerminal, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

/// A gateway that has not answered by then is shown as down.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The gateways' `--metrics` addresses
    #[arg(value_name = "HOST:PORT", required_unless_present = "gateways")]
    addresses: Vec<String>,
    /// Also watch every gateway of this list, at its IP address and `--port`
    #[arg(long, value_name = "FILE", requires = "port")]
    gateways: Option<PathBuf>,
    /// The metrics port of the listed gateways
    #[arg(long, requires = "gateways")]
    port: Option<u16>,
    /// How often to refresh
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Print one screen and exit, with failure if a gateway is down
    #[arg(long)]
    once: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    ensure!(arguments.interval >= Duration::from_millis(10), "--interval must be at least 10ms");
    let addresses = arguments.all_addresses()?;
    let is_live = !arguments.once && io::stdout().is_terminal();

    let mut started = Instant::now();
    let mut earlier = scrape_all(&addresses);
    loop {
        thread::sleep(arguments.interval.saturating_sub(started.elapsed()));
        started = Instant::now();
        let latest = scrape_all(&addresses);
        let watched: Vec<_> = (addresses.iter().zip(&earlier).zip(&latest))
            .map(|((address, earlier), latest)| Watched {
                address,
                earlier: earlier.as_ref().ok(),
                latest: latest.as_ref(),
            })
            .collect();
        let text = match terminal_size::terminal_size().filter(|_| is_live) {
            Some((width, height)) => {
                overwrite(&screen::draw(&watched, usize::from(height.0).saturating_sub(1)), width.0)
            }
            None => screen::draw(&watched, usize::MAX).join("\n") + "\n\n",
        };
        let mut stdout = io::stdout();
        let written = stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush());
        let down = latest.iter().filter(|sample| sample.is_err()).count();
        anyhow::ensure!(!arguments.once || down == 0, "{down} of {} gateways are down", latest.len());
        match written {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(ExitCode::SUCCESS),
            written => written.context("cannot write to standard output")?,
        }
        if arguments.once {
            return Ok(ExitCode::SUCCESS);
        }
        earlier = latest;
    }
}

impl Arguments {
    fn all_addresses(&self) -> Result<Vec<String>> {
        let mut addresses = self.addresses.clone();
        if let (Some(list), Some(port)) = (&self.gateways, self.port) {
            let mut listed = Vec::from_iter(moorline::files::read_gateway_list(list)?);
            listed.sort();
            addresses.extend(listed.iter().map(|(_, address)| SocketAddr::new(address.ip(), port).to_string()));
        }
        Ok(addresses)
    }
}

/// All at once, so that dead gateways cost one timeout together.
fn scrape_all(addresses: &[String]) -> Vec<Result<Sample>> {
    thread::scope(|scope| {
        let scrapes: Vec<_> = addresses.iter().map(|address| scope.spawn(|| scrape(address))).collect();
        scrapes.into_iter().map(|scrape| scrape.join().expect("a scrape does not panic")).collect()
    })
}

/// Reads one gateway's metrics.
pub fn scrape(address: &str) -> Result<Sample> {
    let agent: ureq::Agent =
        ureq::Agent::config_builder().timeout_global(Some(SCRAPE_TIMEOUT)).proxy(None).max_redirects(0).build().into();
    let host = address.trim_start_matches("http://").trim_end_matches("/metrics");
    let get = || agent.get(format!("http://{host}/metrics")).call();
    let mut response = get()?;
    // A process that has just been replaced says so, and the same address then reaches its successor.
    if response.status().is_redirection() {
        response = get()?;
    }
    let page = response.body_mut().read_to_string()?;
    Sample::parse(&page, Instant::now()).context("not a Moorline gateway's metrics")
}

/// Draws over the last screen without clearing it first, which would flicker.
fn overwrite(lines: &[String], width: u16) -> String {
    const HOME: &str = "\x1b[H";
    const ERASE_LINE: &str = "\x1b[2K";
    const ERASE_BELOW: &str = "\x1b[J";
    let width = usize::from(width);
    let body: String = lines.iter().map(|line| format!("{ERASE_LINE}{line:.width$}\n")).collect();
    format!("{HOME}{body}{ERASE_BELOW}")
}
