//! `moorline top`.

use crate::site::{Site, assert_echoes, block_on};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

fn row<'a>(screen: &'a str, name: &str) -> Vec<&'a str> {
    let row = screen.lines().find_map(|line| line.strip_prefix(name));
    row.unwrap_or_else(|| panic!("no {name} in {screen}")).split_whitespace().collect()
}

#[test]
fn it_shows_a_gateways_workers_a_fleets_sum_and_who_is_down() {
    let site = Site::new();
    let (one, other, client) = (site.gateway(""), site.gateway(""), site.client());
    block_on(async {
        let connections = [one.connect(&client).await, one.connect(&client).await, other.connect(&client).await];
        for connection in &connections {
            assert_echoes(connection).await;
        }
        let screen = site.succeed(&format!("top --once --interval 50ms {}", one.metrics));
        assert_eq!(["0 ", "1 "].map(|worker| row(&screen, worker)[0].parse::<u32>().unwrap()).iter().sum::<u32>(), 2);

        let (both, dead) = (format!("top --once --interval 50ms {} {}", one.metrics, other.metrics), other.metrics);
        assert_eq!(row(&site.succeed(&both), "all 2 of 2")[0], "3");

        other.signal(rustix::process::Signal::STOP);
        let output = site.run(&both, b"");
        let screen = String::from_utf8(output.stdout).unwrap();
        assert_eq!((row(&screen, "all 1 of 2")[0], row(&screen, &dead.to_string())[0]), ("2", "DOWN:"));
        assert!(!output.status.success() && output.stderr.starts_with(b"error: "));
    });
}

/// As a process does that is replaced during the scrape.
#[test]
fn a_gateway_that_redirects_to_its_successor_is_not_down() {
    let site = Site::new();
    let (page, listener) = (site.gateway("").page(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        let answers = [("200 OK", &page[..]), ("307 Moved\r\nLocation: /metrics", ""), ("200 OK", &page)];
        for (mut stream, (head, body)) in listener.incoming().flatten().zip(answers) {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let len = body.len();
            write!(stream, "HTTP/1.1 {head}\r\nConnection: close\r\nContent-Length: {len}\r\n\r\n{body}").unwrap();
        }
    });
    site.succeed(&format!("top --once --interval 50ms {address}"));
}
