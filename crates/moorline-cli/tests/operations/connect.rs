//! `moorline connect`.

use crate::site::{Gateway, Site, pattern};
use std::fs;
use std::net::UdpSocket;

#[test]
fn standard_input_comes_back_from_an_echo() {
    let site = Site::new();
    let gateway = site.gateway("");
    let data = pattern(1 << 20);
    for trust in ["--ca cert.pem", "--pin cert.pem --server-name anything"] {
        let output = site.run(&format!("connect {} {trust}", gateway.address), &[b"E", &data[..]].concat());
        assert!(output.status.success() && output.stdout == data, "{}", String::from_utf8_lossy(&output.stderr));
        assert!(!String::from_utf8_lossy(&output.stderr).contains("panicked"));
    }
}

#[test]
fn a_failure_is_explained() {
    let site = Site::new();
    site.succeed("cert --cert other.pem --key other.key");
    let (gateway, silent) = (site.gateway(""), UdpSocket::bind("127.0.0.1:0").unwrap());
    for (address, flags, explanation) in [
        (gateway.address, "--ca other.pem", "No trusted authority"),
        (gateway.address, "--pin other.pem", "not the pinned one"),
        (gateway.address, "--ca cert.pem --server-name elsewhere", "must be valid for \"elsewhere\""),
        (gateway.address, "--ca cert.pem --alpn h3", "does not speak \"h3\""),
        (gateway.address, "--ca cert.pem", "with code 2"),
        (silent.local_addr().unwrap(), "--ca cert.pem --timeout 200ms", "No answer came"),
    ] {
        let error = site.fail(&format!("connect {address} {flags}"));
        assert!(error.contains(explanation), "{flags}: {error}");
    }
}

#[test]
fn traces_and_keys_are_written_when_the_environment_asks() {
    let site = Site::new();
    let mut command = site.gateway_command("127.0.0.1:0".parse().unwrap(), "");
    command.env("QLOGDIR", "traces").env("SSLKEYLOGFILE", "keys.log");
    let mut gateway = Gateway::start(command);
    assert!(site.run(&format!("connect {} --ca cert.pem", gateway.address), b"Ehello").status.success());
    gateway.signal(rustix::process::Signal::TERM);
    assert!(gateway.await_exit().success());
    assert!(fs::read_to_string(site.path("keys.log")).unwrap().contains("SERVER_TRAFFIC_SECRET_0"));
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&site.path("keys.log").metadata().unwrap()) & 0o777, 0o600);
    assert_eq!(site.path("traces").read_dir().unwrap().count(), 1);
}

#[test]
fn a_certificate_that_is_marked_as_an_authority_can_only_be_pinned() {
    let (site, key) = (Site::new(), rcgen::KeyPair::generate().unwrap());
    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    site.write("cert.pem", format!("\u{feff}{}", parameters.self_signed(&key).unwrap().pem()));
    site.write("key.pem", key.serialize_pem());
    let gateway = site.gateway("");
    let error = site.fail(&format!("connect {} --ca cert.pem", gateway.address));
    assert!(error.contains("marked as an authority"), "{error}");
    assert_eq!(site.run(&format!("connect {} --pin cert.pem", gateway.address), b"Eahoy").stdout, b"ahoy");
}
