//! Certificate chains that would lock every client out.

use crate::pair::{NAME, connect};
use moorline_core::tls::{ClientTls, ServerTls, certificates_from_pem};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd};

struct Chain {
    root: String,
    intermediate: String,
    leaf: String,
    key: String,
}

/// The leaf and the intermediate are each valid from one year until another.
fn chain(leaf_years: [i32; 2], intermediate_years: [i32; 2]) -> Chain {
    let parameters = |name: &str, [from, until]: [i32; 2]| {
        let mut parameters = CertificateParams::new([name.into()]).unwrap();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = if name == NAME { IsCa::NoCa } else { IsCa::Ca(BasicConstraints::Unconstrained) };
        (parameters.not_before, parameters.not_after) = (date_time_ymd(from, 1, 1), date_time_ymd(until, 1, 1));
        (parameters, KeyPair::generate().unwrap())
    };
    let (root, middle, leaf) =
        (parameters("root", VALID), parameters("ca", intermediate_years), parameters(NAME, leaf_years));
    Chain {
        root: root.0.self_signed(&root.1).unwrap().pem(),
        intermediate: middle.0.signed_by(&middle.1, &Issuer::from_params(&root.0, &root.1)).unwrap().pem(),
        leaf: leaf.0.signed_by(&leaf.1, &Issuer::from_params(&middle.0, &middle.1)).unwrap().pem(),
        key: leaf.1.serialize_pem(),
    }
}

const VALID: [i32; 2] = [2000, 3000];

impl Chain {
    fn load(&self, text: &str) -> Result<ServerTls, String> {
        ServerTls::from_pem(text.as_bytes(), self.key.as_bytes()).and_then(|it| it.build()).map_err(|it| it.to_string())
    }

    #[track_caller]
    fn assert_refused(&self, intermediate: &str, cause: &str) {
        let error = self.load(&(self.leaf.clone() + intermediate)).unwrap_err();
        assert!(error.contains(cause), "{error} lacks {cause}");
    }
}

#[test]
fn files_that_were_run_together_or_indented_are_read_whole() {
    let chain = chain(VALID, VALID);
    let client = ClientTls::trusting_pem(chain.root.as_bytes()).unwrap().build().unwrap();
    let indented: String = chain.intermediate.lines().map(|line| format!("\n  {line}")).collect();
    for rest in [chain.intermediate.clone(), format!("\u{feff}{}", chain.intermediate), indented] {
        connect(&client, &chain.load(&(chain.leaf.trim_end().to_string() + &rest)).unwrap()).unwrap();
    }
}

#[test]
fn a_chain_outside_its_dates_is_refused() {
    for (leaf, intermediate, cause) in [
        ([2000, 2001], VALID, "the certificate expired on Jan  1 00:00:00 2001"),
        ([2999, 3000], VALID, "the certificate is not valid until Jan  1 00:00:00 2999"),
        (VALID, [2000, 2001], "certificate 2 of the chain expired"),
    ] {
        let chain = chain(leaf, intermediate);
        chain.assert_refused(&chain.intermediate, cause);
    }
}

#[test]
fn a_damaged_intermediate_is_refused() {
    let (chain, stranger) = (chain(VALID, VALID), chain(VALID, VALID));
    let without_line = |lost| {
        let kept = chain.intermediate.lines().enumerate().filter(|(index, _)| *index != lost);
        kept.map(|(_, line)| format!("{line}\n")).collect::<String>()
    };
    chain.assert_refused(&without_line(0), "no BEGIN line");
    for label in ["TRUSTED CERTIFICATE", "X509 CERTIFICATE"] {
        chain.assert_refused(&chain.intermediate.replace("CERTIFICATE", label), label);
    }
    chain.assert_refused(&without_line(3), "certificate 2 of the chain is damaged");
    chain.assert_refused(&stranger.intermediate, "certificate 2 of the chain did not sign the certificate");
}

#[test]
fn no_form_of_an_intermediate_is_skipped_in_silence() {
    let chain = chain(VALID, VALID);
    let (text, der) = (&chain.intermediate, pem::parse(&chain.intermediate).unwrap().into_contents());
    let each_line = |change: fn(&str) -> String| text.lines().map(change).collect::<String>().into_bytes();
    let forms: [(Vec<u8>, &str); 10] = [
        (text.encode_utf16().flat_map(u16::to_le_bytes).collect(), "UTF-16"),
        (text.encode_utf16().flat_map(u16::to_be_bytes).collect(), "UTF-16"),
        (der, "DER"),
        (text.lines().skip(2).map(|line| format!("{line}\n")).collect::<String>().into(), "no BEGIN line"),
        (text.replace("CERTIFICATE", "PKCS7").into(), "PKCS7"),
        (text.replace("CERTIFICATE", "X.509 CERTIFICATE").into(), "X.509 CERTIFICATE"),
        (text.replace("CERTIFICATE", "TRUSTED CERTIFICATE").replace('\n', "\r").into(), "TRUSTED"),
        (each_line(|line| format!("> {line}\n")), "quoted"),
        (text.replace("-----", "\u{2014}\u{2013}").into(), "altered"),
        (each_line(|line| if line.starts_with('-') { String::new() } else { line.into() }), "no BEGIN line"),
    ];
    for (form, cause) in forms {
        let error = certificates_from_pem(&[chain.leaf.as_bytes(), &form].concat()).unwrap_err().to_string();
        assert!(error.contains(cause), "{error} lacks {cause}");
    }
    let request = text.replace("CERTIFICATE", "CERTIFICATE REQUEST").into_bytes();
    for harmless in [each_line(|line| format!("# {line}\n")), request, chain.key.clone().into(), vec![0]] {
        assert_eq!(certificates_from_pem(&[chain.leaf.as_bytes(), &harmless].concat()).unwrap().len(), 1);
    }
    let bundle = text.replace("CERTIFICATE", "TRUSTED CERTIFICATE") + text;
    assert!(ClientTls::trusting_pem(bundle.as_bytes()).is_ok());
}

#[test]
fn the_expiry_is_the_leafs_or_its_issuers_and_a_pinned_certificate_may_be_past_it() {
    for (leaf, intermediate, year) in
        [([2000, 2900], VALID, 2900), (VALID, [2000, 2800], 2800), ([2000, 2001], VALID, 2001)]
    {
        let chain = chain(leaf, intermediate);
        let builder = ServerTls::from_pem((chain.leaf + &chain.intermediate).as_bytes(), chain.key.as_bytes()).unwrap();
        let expiry = builder.allow_invalid_dates().build().unwrap().expiry().unwrap();
        assert_eq!(expiry.as_secs() as i64, date_time_ymd(year, 1, 1).unix_timestamp());
    }
}
