//! The gateway gives back what an overload took.

use crate::site::{PATIENCE, Site, block_on, open};
use std::time::{Duration, Instant};

#[test]
fn memory_that_phones_made_the_gateway_hold_is_returned_once_they_have_gone() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(""), site.client());
    let process = procfs::process::Process::new(gateway.pid().as_raw_pid()).unwrap();
    let resident_mib = || process.status().unwrap().vmrss.unwrap() >> 10;
    let (idle, mut peak) = (resident_mib(), 0);
    block_on(async {
        let (mut phones, mut streams) = (Vec::new(), Vec::new());
        for phone in 0..40u64 {
            let connection = gateway.connect(&client).await;
            for room in 100 * phone..100 * (phone + 1) {
                // Most of one long message.
                streams.push(open(&connection, &[b"R", &room.to_be_bytes(), &[0xff; 60_000]]).await);
            }
            phones.push(connection);
        }
        peak = resident_mib();
        for phone in phones {
            _ = phone.close(0, "").await;
        }
    });
    assert!(peak > idle + 150, "{idle} MiB, then {peak}");
    let deadline = Instant::now() + PATIENCE;
    while resident_mib() > idle + (peak - idle) / 2 {
        assert!(Instant::now() < deadline, "{} of {peak} MiB are still resident", resident_mib());
        std::thread::sleep(Duration::from_millis(100));
    }
}
