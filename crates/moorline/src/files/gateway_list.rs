//! The list of a fleet's gateways.

use super::{FileError, Line};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::Path;

/// Reads each gateway's number, and the address at which its siblings reach it.
///
/// ```text
/// 1 10.0.0.1:4433
/// 2 [2001:db8::2]:4433   # a comment
/// ```
///
/// The list may include the gateway that reads it, so one file serves a whole fleet.
pub fn read_gateway_list(path: impl AsRef<Path>) -> Result<HashMap<u16, SocketAddr>, FileError> {
    super::read(path.as_ref(), parse)
}

fn parse(lines: &[Line<'_>]) -> Result<HashMap<u16, SocketAddr>, String> {
    let mut addresses = HashMap::new();
    let mut numbers = HashMap::new();
    for line in lines {
        let (number, address) = parse_entry(&line.fields).map_err(|problem| line.problem(problem))?;
        if addresses.insert(number, address).is_some() {
            return Err(line.problem(format!("gateway {number} is listed twice")));
        }
        if let Some(other) = numbers.insert(address, number) {
            return Err(line.problem(format!("{address} is already gateway {other}")));
        }
    }
    // Far likelier a failed copy than a wish to stop forwarding.
    if addresses.is_empty() {
        return Err("it lists no gateway".into());
    }
    Ok(addresses)
}

fn parse_entry(fields: &[&str]) -> Result<(u16, SocketAddr), String> {
    let [number, address] = fields else {
        return Err("expected a gateway's number and address, like `7 10.0.0.7:4433`".into());
    };
    let number = number.parse().map_err(|_| format!("{number:?} is not a gateway number from 0 to 65535"))?;
    match address.parse::<SocketAddr>() {
        Ok(parsed) if parsed.ip().is_unspecified() || parsed.port() == 0 => {
            Err(format!("{parsed} is not an address that another gateway can send to"))
        }
        Ok(parsed) if parsed.ip().to_canonical().is_ipv4() => {
            Ok((number, (parsed.ip().to_canonical(), parsed.port()).into()))
        }
        Ok(parsed) => Ok((number, parsed)),
        Err(_) => Err(format!("{address:?} is not an IP address and port, like 10.0.0.7:4433 or [2001:db8::7]:4433")),
    }
}

#[cfg(test)]
mod tests {
    use super::super::lines;
    use super::*;

    #[test]
    fn lists_work_as_editors_save_them() {
        let expected = HashMap::from([(1, "10.0.0.1:443".parse().unwrap()), (2, "[2001:db8::2]:443".parse().unwrap())]);
        for text in [
            "1 10.0.0.1:443\n2 [2001:db8::2]:443",
            "\u{feff}# fleet\r\n\r\n 1\t10.0.0.1:443 # first\r\n02, [2001:DB8::2]:443\r\n",
            "1 [::ffff:10.0.0.1]:443\r2 [2001:db8::2]:443\n",
        ] {
            assert_eq!(parse(&lines(text)).unwrap(), expected);
        }
    }

    #[test]
    fn a_bad_list_is_refused_with_its_line_and_cause() {
        for (text, cause) in [
            ("# nothing\n", "it lists no gateway"),
            ("1 10.0.0.1:443\n\n1 10.0.0.2:443", "line 3: gateway 1 is listed twice"),
            ("1 10.0.0.1:443\n2 10.0.0.1:443", "line 2: 10.0.0.1:443 is already gateway 1"),
            ("10.0.0.1:443", "line 1: expected a gateway's number and address"),
            ("65536 10.0.0.1:443", "line 1: \"65536\" is not a gateway number"),
            ("1 10.0.0.1", "line 1: \"10.0.0.1\" is not an IP address and port"),
            ("1 0.0.0.0:443", "line 1: 0.0.0.0:443 is not an address that another gateway can send to"),
        ] {
            let problem = parse(&lines(text)).unwrap_err();
            assert!(problem.starts_with(cause), "{problem}");
        }
    }
}
