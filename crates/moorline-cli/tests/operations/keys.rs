//! `moorline keys` and `moorline cert`.

use crate::site::Site;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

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

#[test]
fn of_two_commands_that_write_one_keyring_at_once_only_one_succeeds() {
    let site = Site::new();
    for round in 0..30 {
        for words in [format!("keys create {round}"), format!("keys roll {round} --step add")] {
            let outputs =
                [(); 2].map(|()| site.command(&words).spawn().unwrap()).map(|it| patience::output_of(it, &words));
            let winners = Vec::from_iter(outputs.into_iter().filter(|output| output.status.success()));
            assert_eq!(winners.len(), 1, "{words}");
            let (told, kept) =
                (String::from_utf8_lossy(&winners[0].stdout), site.succeed(&format!("keys show {round}")));
            assert!(told.starts_with(kept.split_once("The next").unwrap().0), "{told}{kept}");
        }
    }
}

#[test]
fn a_link_without_a_target_is_not_replaced() {
    let site = Site::new();
    symlink("target", site.path("link")).unwrap();
    assert!(site.fail("keys create link").contains("already exists"));
    assert!(moorline::files::write_keyring(site.path("link"), &moorline::Keyring::random()).is_err());
    assert!(site.path("link").is_symlink());
}

#[cfg(target_os = "linux")]
#[test]
fn output_to_a_full_disk_is_an_error_that_says_what_was_written() {
    let site = Site::new();
    for (words, cause) in [
        ("keys roll keyring", "keyring has been rolled, but"),
        ("keys create new", "new has been created, but"),
        ("keys show keyring", "No space"),
        ("keys quic-lb keyring", "No space"),
        ("cert --cert a --key b", "wrote a and b"),
    ] {
        let child = site.command(words).stdout(fs::File::create("/dev/full").unwrap()).spawn().unwrap();
        let output = patience::output_of(child, words);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && error.contains(cause), "{words}: {error}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_roll_keeps_the_keyrings_acl_and_takes_none_from_its_directory() {
    use rustix::fs::{XattrFlags, getxattr, setxattr};
    const ACCESS: &str = "system.posix_acl_access";
    // Version 2, then the owner's rw, this user's r, none for the group, a mask of r, and none for others.
    let readable_by = |user: u32| {
        let entries = [(1u16, 6u16, u32::MAX), (2, 4, user), (4, 0, u32::MAX), (16, 4, u32::MAX), (32, 0, u32::MAX)];
        let entries = entries
            .map(|(tag, rights, id)| [&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
        [2u32.to_le_bytes().to_vec(), entries.concat()].concat()
    };
    let site = Site::new();
    site.succeed("keys create plain");
    fs::set_permissions(site.path("plain"), PermissionsExt::from_mode(0o640)).unwrap();
    setxattr(site.path("keyring"), ACCESS, &readable_by(990), XattrFlags::empty()).unwrap();
    setxattr(site.path(""), "system.posix_acl_default", &readable_by(991), XattrFlags::empty()).unwrap();
    for (file, expected) in [("keyring", Ok(readable_by(990))), ("plain", Err(rustix::io::Errno::NODATA))] {
        site.succeed(&format!("keys roll {file}"));
        let mut acl = [0; 100];
        assert_eq!(getxattr(site.path(file), ACCESS, &mut acl[..]).map(|len| acl[..len].to_vec()), expected, "{file}");
    }
}

#[test]
fn a_roll_removes_the_secrets_that_a_killed_one_left_behind() {
    let site = Site::new();
    let [left, anothers] = [".keyring.moorline-a1B2c3", ".keyring2.moorline-a1B2c3"].map(|name| site.path(name));
    [&left, &anothers].iter().for_each(|path| _ = fs::copy(site.path("keyring"), path).unwrap());
    site.succeed("keys roll keyring");
    assert!(!left.exists() && anothers.exists());
}
