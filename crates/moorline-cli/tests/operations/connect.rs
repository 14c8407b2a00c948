//! `moorline connect`.

use crate::site::{Gateway, Site, pattern, unshared};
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
fn traces_and_keys_are_written_when_asked_for_and_an_inherited_key_log_is_ignored() {
    let site = Site::new();
    let mut command = site.gateway_command("127.0.0.1:0".parse().unwrap(), "--key-log keys.log");
    command.env("QLOGDIR", "traces");
    let mut gateway = Gateway::start(command);
    assert!(site.run(&format!("connect {} --ca cert.pem", gateway.address), b"Ehello").status.success());
    gateway.signal(rustix::process::Signal::TERM);
    assert!(gateway.await_exit().success());
    assert!(fs::read_to_string(site.path("keys.log")).unwrap().contains("SERVER_TRAFFIC_SECRET_0"));
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&site.path("keys.log").metadata().unwrap()) & 0o777, 0o600);
    assert_eq!(site.path("traces").read_dir().unwrap().count(), 1);

    let mut command = site.gateway_command("127.0.0.1:0".parse().unwrap(), "");
    command.env("SSLKEYLOGFILE", "inherited.log");
    let mut gateway = Gateway::spawn(command);
    gateway.await_log("give --key-log");
    gateway.await_serving();
    assert!(site.run(&format!("connect {} --ca cert.pem", gateway.address), b"Ehello").status.success());
    gateway.signal(rustix::process::Signal::TERM);
    assert!(gateway.await_exit().success() && !site.path("inherited.log").exists());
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

#[test]
fn a_name_is_reached_by_whichever_ip_version_works() {
    const SCRIPT: &str = r#"
        ip link set lo up
        for file in hosts nsswitch.conf; do mount --bind $file /etc/$file; done
        for address in [::1]:4006 127.0.0.1:4004; do
            $0 --log error gateway --listen $address --workers 1 --no-pin --state-dir state &
        done
        for server in no-route.test:4006 both.test:4006 both.test:4004; do
            printf E$server, | $0 connect $server --ca cert.pem --timeout 15s
        done
        printf Elo | $0 connect both.test:4004 --ca cert.pem --networks lo --watch 65ms
        ! $0 connect missing.test:4004 --ca cert.pem"#;
    let (site, mut shell) = (Site::new(), std::process::Command::new("sh"));
    ["cert.pem", "key.pem"].into_iter().for_each(|name| fs::remove_file(site.path(name)).unwrap());
    site.succeed("cert no-route.test both.test");
    site.write("hosts", "::1 no-route.test both.test\n192.0.2.1 no-route.test\n127.0.0.1 both.test\n");
    site.write("nsswitch.conf", "hosts: files\n");
    shell.args(["-efc", SCRIPT, env!("CARGO_BIN_EXE_moorline")]).current_dir(site.path(""));
    let Some(mut command) = unshared("--mount --net --pid", &shell) else { return };
    let output = patience::output_of(command.stdout(std::process::Stdio::piped()).spawn().unwrap(), "the dials");
    let (echoes, errors) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert_eq!(echoes, "no-route.test:4006,both.test:4006,both.test:4004,lo", "{errors}");
    assert!(output.status.success() && errors.contains("cannot resolve missing.test"), "{errors}");
}
