//! The published examples in `tests/vectors/`.

/// A value from a section of RFC 9001.
pub fn rfc9001(section: &str, name: &str) -> Vec<u8> {
    value_after(include_str!("../../tests/vectors/rfc9001.txt"), &format!("[{section}]"), name)
}

/// A value from QUIC-LB's single-pass example. The others are of forms that we do not use.
pub fn quic_lb_single_pass(name: &str) -> Vec<u8> {
    value_after(include_str!("../../tests/vectors/quic-lb.txt"), "# 16 bytes in all: single pass.", name)
}

fn value_after(text: &str, heading: &str, name: &str) -> Vec<u8> {
    let mut entries = text.lines().skip_while(|line| *line != heading).filter_map(|line| line.split_once(" = "));
    hex::decode(entries.find(|entry| entry.0 == name).unwrap().1).unwrap()
}
