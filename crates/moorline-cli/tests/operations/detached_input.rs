//! A gateway in the background has no standard input.

use crate::site::Site;

#[test]
fn a_file_on_standard_input_is_refused_by_detach_and_not_blamed() {
    let site = Site::new();
    for (flag, file) in [("--secret-file", "keyring"), ("--cert", "cert.pem"), ("--key", "key.pem")] {
        let words = format!("gateway --listen 127.0.0.1:0 --no-restart-hints --id 1 --detach {flag} /dev/stdin");
        let output = site.run(&words, &std::fs::read(site.path(file)).unwrap());
        let error = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "{error}");
        assert!(error.contains("/dev/stdin is standard input, which --detach does not pass on"), "{error}");
    }
}
