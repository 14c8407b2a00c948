//! A connection's record.

use moorline_core::Instant;
use moorline_core::driver::rewrite_record;
use moorline_core::snapshot::Writer;

/// What loads is saved as a record that loads, and that saving does not change again.
pub fn snapshots(bytes: &[u8]) {
    let rewrite = |record: &[u8]| rewrite_record(&Writer::local(), record, Instant(5_000_000));
    if let Ok(record) = rewrite(bytes) {
        assert_eq!(rewrite(&record).as_ref(), Ok(&record));
    }
}
