//! A process that has ended keeps its memory while one of its threads waits for a frozen disk. The rings that are mapped
//! there keep their sockets, and so their queues and their locked memory.

use std::fs;
use std::path::{Path, PathBuf};

/// Whether there is such a process in this network namespace, or in one that we may not know.
pub(super) fn are_here() -> bool {
    let network = |thread: &Path| fs::read_link(thread.join("ns/net")).ok();
    let ours = network(Path::new("/proc/thread-self"));
    let ended = entries(Path::new("/proc")).filter(|process| state(process) == Some(b'Z'));
    let mut stuck = ended.flat_map(|process| entries(&process.join("task"))).filter(|it| state(it) == Some(b'D'));
    stuck.any(|thread| network(&thread).is_none_or(|theirs| Some(theirs) == ours) && has_memory(&thread))
}

/// Ordinary exits also wait uninterruptibly, while they close sockets. By then they have neither memory nor a namespace.
fn has_memory(thread: &Path) -> bool {
    fs::read(thread.join("statm")).is_ok_and(|sizes| !sizes.starts_with(b"0 "))
}

fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// It follows the name, which is in brackets and may hold any byte (proc_pid_stat(5)).
fn state(thread: &Path) -> Option<u8> {
    let stat = fs::read(thread.join("stat")).ok()?;
    stat.get(stat.iter().rposition(|&byte| byte == b')')? + 2).copied()
}
