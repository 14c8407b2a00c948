//! What must hold for any bytes that are read as a connection's record.

use moorline_core::driver::rewrite_record;

/// What loads is saved as a record that loads, and that saving does not change again.
pub fn snapshots(bytes: &[u8]) {
    if let Ok(record) = rewrite_record(bytes) {
        assert_eq!(rewrite_record(&record).as_ref(), Ok(&record));
    }
}
