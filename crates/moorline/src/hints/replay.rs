//! Sharing a predecessor's hints among the workers, whose loops send the resets.

use super::record::Hint;
use moorline_core::driver::Replay;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, thread};

/// The last worker to finish deletes the `files` that the hints came from.
pub(super) fn share(hints: &[Hint], files: Vec<PathBuf>, workers: usize) -> Vec<Replay> {
    let files = Arc::new(files);
    let share = |worker| {
        let (hints, files) = (hints.iter().skip(worker).step_by(workers), files.clone());
        Replay::new(hints.map(|hint| (hint.route, hint.id)).collect(), || {
            Arc::into_inner(files).into_iter().for_each(delete)
        })
    };
    (0..workers).map(share).collect()
}

/// On a thread of its own, since a worker must never wait for a disk. Files that stay are only replayed once more.
fn delete(paths: Vec<PathBuf>) {
    let delete_all = || paths.into_iter().for_each(|path| _ = fs::remove_file(path));
    thread::Builder::new().name("old-hints".into()).spawn(delete_all).ok();
}
