//! What a server makes of the certificates above its issuer, and of each kind of signature.

use crate::authority::Subject;
use crate::pair::{NAME, connect};
use rcgen::{KeyPair, date_time_ymd};

#[test]
fn an_upper_issuer_outside_its_dates_is_refused() {
    let ([root, upper, lower], leaf) = (["root", "upper", "lower"].map(Subject::authority), Subject::leaf(NAME));
    for (years, cause) in [([2000, 2001], "expired"), ([2999, 3000], "is not valid until")] {
        let chain = [leaf.signed_by(&lower), lower.signed_by(&upper), upper.signed_for(years, &root)];
        let error = leaf.serving(&chain).build().unwrap_err().to_string();
        assert!(error.contains(&format!("certificate 3 of the chain {cause}")), "{error}");
    }
}

#[test]
fn the_expiry_is_the_earliest_of_the_whole_chain() {
    let ([root, upper, lower], leaf) = (["root", "upper", "lower"].map(Subject::authority), Subject::leaf(NAME));
    let chain = [leaf.signed_by(&lower), lower.signed_by(&upper), upper.signed_for([2000, 2500], &root)];
    let expiry = leaf.serving(&chain).build().unwrap().expiry().unwrap();
    assert_eq!(expiry.as_secs() as i64, date_time_ymd(2500, 1, 1).unix_timestamp());
}

#[test]
fn an_issuer_may_stand_beside_its_renewal() {
    let ([root, issuer], leaf) = (["root", "issuer"].map(Subject::authority), Subject::leaf(NAME));
    for years in [[2000, 2001], [2999, 3001]] {
        let chain = [leaf.signed_by(&issuer), issuer.signed_for(years, &root), issuer.signed_by(&root)];
        connect(&root.trusted(), &leaf.serving(&chain).build().unwrap()).unwrap();
    }
}

#[test]
fn a_start_can_allow_an_expired_cross_signature_but_not_an_expired_issuer() {
    let ([old, root, issuer], leaf) = (["old", "root", "issuer"].map(Subject::authority), Subject::leaf(NAME));
    let mut chain = [leaf.signed_by(&issuer), issuer.signed_by(&root), root.signed_for([2000, 2001], &old)];
    connect(&root.trusted(), &leaf.serving(&chain).allow_invalid_upper_dates().build().unwrap()).unwrap();
    chain[1] = issuer.signed_for([2000, 2001], &root);
    assert!(leaf.serving(&chain).allow_invalid_upper_dates().build().is_err());
}

#[test]
#[cfg(feature = "aws-lc")]
fn the_wrong_issuer_is_refused_with_every_kind_of_signature() {
    use rcgen::{PKCS_ECDSA_P384_SHA384, PKCS_ECDSA_P521_SHA512, PKCS_ED25519, PKCS_RSA_SHA256};
    let leaf = Subject::leaf(NAME);
    for algorithm in [&PKCS_ECDSA_P521_SHA512, &PKCS_ECDSA_P384_SHA384, &PKCS_ED25519, &PKCS_RSA_SHA256] {
        let issuer = || Subject { pair: KeyPair::generate_for(algorithm).unwrap(), ..Subject::authority("issuer") };
        let (right, wrong) = (issuer(), issuer());
        leaf.serving(&[leaf.signed_by(&right), right.self_signed()]).build().unwrap();
        let error = leaf.serving(&[leaf.signed_by(&right), wrong.self_signed()]).build().unwrap_err().to_string();
        assert!(error.contains("did not sign"), "{error}");
    }
}

#[test]
fn a_chain_that_no_client_would_read_is_refused() {
    let leaf = Subject::leaf(NAME);
    let mut chain = Vec::from_iter((0..300).map(|_| Subject::authority("other").self_signed()));
    chain[0] = leaf.self_signed();
    assert!(leaf.serving(&chain).build().unwrap_err().to_string().contains("64 KiB"));
}
