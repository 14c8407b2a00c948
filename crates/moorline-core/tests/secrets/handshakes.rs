use crate::harness::*;

#[test]
fn both_ends_export_the_same_keying_material_which_no_other_connection_shares() {
    let mut world = World::pair(|_| {});
    let [one, other] = [(); 2].map(|()| world.connect());
    let mut export = |app: &App| {
        let mut output = [0; 32];
        world.turn(app, |turn| turn.exporter()).unwrap().export(&mut output, b"EXPORTER-test", b"").unwrap();
        output
    };
    assert_eq!(export(&one.0), export(&one.1));
    assert_ne!(export(&one.0), export(&other.0));
}

#[test]
fn the_certificates_expiry_is_a_metric() {
    let mut world = World::pair(|_| {});
    world.run_for(0);
    let expiry = rcgen::CertificateParams::default().not_after.unix_timestamp() as u64;
    assert_eq!([SERVER, CLIENT].map(|host| world[host].count(Metric::CertificateExpiry)), [expiry, 0]);
}
