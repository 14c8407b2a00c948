use crate::{gateway, keyring, mint, secrets};
use moorline_core::keys::Stage::{Accepted, Minting, Retired};
use moorline_core::keys::*;

#[test]
fn a_bad_keyring_is_refused_with_its_cause() {
    for (entries, cause) in [
        (&[][..], "one minting secret, not 0"),
        (&[(0, Accepted, 1), (1, Retired, 2)], "one minting secret, not 0"),
        (&[(0, Minting, 1), (1, Minting, 2)], "one minting secret, not 2"),
        (&[(3, Minting, 1), (3, Accepted, 2)], "two secrets have config ID 3"),
        (&[(7, Minting, 1)], "config ID 7 is not from 0 to 6"),
    ] {
        let error = Keyring::new(secrets(entries)).unwrap_err();
        assert!(error.0.contains(cause), "{error}");
    }
}

#[test]
fn ids_outlive_every_stage_of_a_roll() {
    let mut keys = gateway(1);
    let mut issued = vec![mint(&keys, 0)];
    for (entries, minting) in [
        (&[(0, Minting, 1), (1, Accepted, 2)][..], 0),
        (&[(0, Accepted, 1), (1, Minting, 2)], 1),
        (&[(0, Retired, 1), (1, Minting, 2)], 1),
        (&[(1, Minting, 2)], 1),
        (&[(2, Minting, 3)], 2),
    ] {
        keys = keys.reloaded(&keyring(entries)).unwrap();
        let fresh = mint(&keys, 0);
        assert_eq!((keys.minting_config(), fresh.id[0] >> 5), (minting, minting));
        issued.push(fresh);
        assert!(issued.iter().all(|issued| keys.reset_token(&issued.id) == Some(issued.token)));
    }
    assert_eq!(
        [0, 1, 2, 3, 255].map(|config| keys.stage(config)),
        [Some(Retired), Some(Retired), Some(Minting), None, None]
    );
}

#[test]
fn a_config_id_takes_no_new_bytes_while_its_secret_is_held() {
    let keys = gateway(1).reloaded(&keyring(&[(0, Minting, 1), (1, Accepted, 2)])).unwrap();
    assert!(keys.reloaded(&keyring(&[(0, Minting, 9)])).unwrap_err().0.contains("config ID 0 is in use"));
    assert!(keys.reloaded(&keyring(&[(1, Minting, 9)])).unwrap_err().0.contains("config ID 1 is in use"));

    let (retiring, reused) = (keyring(&[(1, Minting, 2)]), keyring(&[(1, Minting, 2), (0, Accepted, 9)]));
    assert!(keys.reloaded(&retiring).unwrap().reloaded(&reused).unwrap_err().0.contains("until its grace is over"));
}

#[test]
fn random_keyrings_differ_and_secrets_are_never_printed() {
    assert_ne!(Keyring::random(), Keyring::random());
    let printed = format!("{:?}", FleetKeys::new(&Keyring::single([171; 32]), &Identity::Numbered(1)));
    assert!(printed.contains("Minting") && !printed.contains("171"), "{printed}");
}
