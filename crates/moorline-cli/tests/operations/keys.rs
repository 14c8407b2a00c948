//! `moorline keys` and `moorline cert`.

use crate::site::Site;
use std::fs;
use std::os::unix::fs::PermissionsExt;

fn stages(site: &Site, file: &str) -> String {
    let text = fs::read_to_string(site.path(file)).unwrap();
    let entries: Vec<_> = text.lines().skip(1).map(|line| line.rsplit_once(' ').unwrap().0).collect();
    entries.join(", ")
}

#[test]
fn each_secret_is_accepted_then_mints_then_retires_and_config_ids_go_round() {
    let site = Site::new();
    for old in (0..7).chain(0..2) {
        let new = (old + 1) % 7;
        for (step, old_stage, new_stage) in
            [("add", "minting", "accepted"), ("switch", "accepted", "minting"), ("retire", "retired", "minting")]
        {
            site.succeed(&format!("keys roll keyring --step {step}"));
            let stages = stages(&site, "keyring");
            let expected = [format!("{old} {old_stage}"), format!("{new} {new_stage}")];
            assert!(stages.split(", ").count() == 2 && expected.iter().all(|entry| stages.contains(entry)), "{stages}");
        }
    }
}

#[test]
fn a_plain_secret_rolls_into_a_keyring_and_a_step_cannot_be_taken_twice() {
    let site = Site::new();
    site.write("secret", "AB".repeat(32) + "\r\n");
    site.succeed("keys roll secret --step add");
    assert!(site.fail("keys roll secret --step add").contains("its next roll is step 2"));
    assert_eq!(stages(&site, "secret"), "0 minting, 1 accepted");
    assert!(fs::read_to_string(site.path("secret")).unwrap().contains(&"ab".repeat(32)));
    let shown = site.succeed("keys show secret");
    assert!(shown.contains("accepted") && !shown.contains("ababab"), "{shown}");
}

#[test]
fn secrets_are_private_and_never_overwritten() {
    let site = Site::new();
    for (command, file) in [("keys create keyring", "keyring"), ("cert", "key.pem")] {
        let before = fs::read(site.path(file)).unwrap();
        assert!(site.fail(command).contains("already exists"));
        assert_eq!(fs::read(site.path(file)).unwrap(), before);
        assert_eq!(site.path(file).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn a_balancer_is_given_each_secrets_quic_lb_key() {
    let site = Site::new();
    site.write("plain", "01".repeat(32));
    let listing = site.succeed("keys quic-lb plain");
    // HMAC-SHA256 of "moorline v1 connection id" and three zero bytes, cut to 16 bytes.
    let row = ["0", "2", "14", "7b6fe4a6879fdd1021c776bec00958d7"];
    assert_eq!(listing.lines().nth(1).unwrap().split_whitespace().collect::<Vec<_>>(), row);
}
