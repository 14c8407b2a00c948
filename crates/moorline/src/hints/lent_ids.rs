//! Whether connections that have moved to other gateways may still use this gateway's IDs.
//!
//! A server with shared addresses asks its cluster. It leaves a file for one that has none, and so cannot. The file's name says for
//! how many seconds IDs are lent, and then the Unix time at which the first such server started.

use std::time::Duration;

/// Returns the new end of that name, and for how long this server must send no reset. `lends_for` is `None` if it has no shared
/// address.
pub(super) fn follow(text: &str, lends_for: Option<Duration>, unix_s: u64) -> (String, Duration) {
    if let Some(span) = lends_for {
        return ((span.as_secs() + 1).to_string(), Duration::ZERO);
    }
    let mut numbers = text.split('_').map_while(|word| word.parse::<u64>().ok());
    let (span, since) = (numbers.next().unwrap_or(0), numbers.next().unwrap_or(unix_s).min(unix_s));
    let left = span.saturating_sub(unix_s - since);
    (if left > 0 { format!("{span}_{since}") } else { String::new() }, Duration::from_secs(left))
}

#[test]
fn the_wait_runs_from_the_first_start_without_a_shared_address() {
    let (lent, _) = follow("", Some(Duration::from_secs(99)), 1);
    let first = follow(&lent, None, 1000);
    assert_eq!([first.1, follow(&first.0, None, 1060).1].map(|it| it.as_secs()), [100, 40]);
    assert_eq!(follow(&first.0, None, 1100), (String::new(), Duration::ZERO));
    assert_eq!(follow("damaged", None, 1000), (String::new(), Duration::ZERO));
}
