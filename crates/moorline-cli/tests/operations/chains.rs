//! A certificate above the issuer that has expired.

use crate::site::{Site, block_on};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd};
use rustix::process::Signal;

/// Writes a leaf, its issuer, and that one's issuer, which lasts until `year`.
fn write_chain(site: &Site, year: i32) {
    let parameters = |name: &str, year| {
        let mut parameters = CertificateParams::new([name.into()]).unwrap();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = if name == "localhost" { IsCa::NoCa } else { IsCa::Ca(BasicConstraints::Unconstrained) };
        parameters.not_after = date_time_ymd(year, 1, 1);
        (parameters, KeyPair::generate().unwrap())
    };
    let (mut issuer, mut chain) = (parameters("root", 3000), String::new());
    for subject in [parameters("upper", year), parameters("lower", 3000), parameters("localhost", 3000)] {
        chain = subject.0.signed_by(&subject.1, &Issuer::new(issuer.0, issuer.1)).unwrap().pem() + &chain;
        issuer = subject;
    }
    site.write("cert.pem", chain);
    site.write("key.pem", issuer.1.serialize_pem());
}

#[test]
fn it_does_not_replace_a_good_chain() {
    let site = Site::new();
    write_chain(&site, 2500);
    let gateway = site.gateway("");
    write_chain(&site, 2001);
    gateway.signal(Signal::HUP);
    assert!(gateway.await_log("reload refused").contains("certificate 3 of the chain expired"));
    let error = site.fail(&format!("gateway --listen {} --state-dir state --take-over", gateway.address));
    assert!(error.contains("certificate 3 of the chain expired"), "{error}");
}

#[test]
fn it_does_not_keep_a_gateway_down_but_shows_in_the_metric() {
    let site = Site::new();
    write_chain(&site, 2001);
    let (gateway, expiry) = (site.gateway("--take-over"), date_time_ymd(2001, 1, 1).unix_timestamp() as u64);
    let shown = || gateway.metric("certificate_expiry_timestamp_seconds");
    // A worker sets it in its first step.
    block_on(async {
        while shown() == 0 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    });
    assert_eq!(shown(), expiry);
}

#[test]
fn nor_does_a_chain_in_which_nothing_has_issued_the_leaf_replace_a_good_one() {
    let site = Site::new();
    write_chain(&site, 2500);
    let (gateway, chain) = (site.gateway(""), std::fs::read_to_string(site.path("cert.pem")).unwrap());
    site.write("cert.pem", String::from_iter(chain.split_inclusive("END CERTIFICATE-----\n").step_by(2)));
    gateway.signal(Signal::HUP);
    assert_eq!(gateway.await_any_log(&["has no issuer in its chain", "reloaded"]), 0);
}
