//! A connection's record, in every version.

use moorline_core::Instant;
use moorline_core::driver::rewrite_record;
use moorline_core::snapshot::{VERSIONS, Writer};

/// What loads is saved, in any version, as a record that loads, and that saving does not change again.
pub fn snapshots(bytes: &[u8]) {
    let rewrite = |record: &[u8], from, to| rewrite_record(&Writer::local(from), record, Instant(5_000_000), to);
    for (from, to) in VERSIONS.flat_map(|from| VERSIONS.map(move |to| (from, to))) {
        if let Ok(record) = rewrite(bytes, from, to) {
            assert_eq!(rewrite(&record, to, to).as_ref(), Ok(&record));
        }
    }
}
