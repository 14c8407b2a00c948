//! What an endpoint needs from its host besides sockets: CPUs and a private directory.

use std::io;
use std::path::{Path, PathBuf};

/// A set of CPUs. Off Linux it is empty, and threads are not pinned.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cpus(Vec<usize>);

impl Cpus {
    /// Those on which the calling thread may run.
    pub fn allowed() -> Self {
        #[cfg(target_os = "linux")]
        if let Ok(set) = rustix::thread::sched_getaffinity(None) {
            return Self((0..rustix::thread::CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect());
        }
        Self::default()
    }

    /// Whether so many workers would have these CPUs to themselves: there is one for each, and no quota says that the
    /// process has only a share of them. Otherwise two processes would pin themselves to the same few.
    pub fn are_filled_by(&self, workers: usize) -> bool {
        workers == self.0.len() && std::thread::available_parallelism().is_ok_and(|quota| quota.get() >= workers)
    }

    /// The one that falls to this worker.
    pub fn for_worker(&self, worker: usize) -> Self {
        Self(self.0.iter().copied().cycle().skip(worker).take(1).collect())
    }

    /// Keeps the calling thread on these CPUs.
    pub fn confine_this_thread(&self) {
        #[cfg(target_os = "linux")]
        {
            let mut set = rustix::thread::CpuSet::new();
            self.0.iter().for_each(|&cpu| set.set(cpu));
            if let Err(error) = rustix::thread::sched_setaffinity(None, &set) {
                tracing::warn!(%error, cpus = ?self.0, "cannot pin a thread");
            }
        }
    }
}

/// Where this user's servers keep their restart hints. On Linux it is in memory, since hints are
/// useless after a reboot.
pub fn default_state_dir() -> PathBuf {
    let parent = if cfg!(target_os = "linux") { "/dev/shm".into() } else { std::env::temp_dir() };
    #[cfg(unix)]
    return parent.join(format!("moorline-{}", rustix::process::geteuid().as_raw()));
    #[cfg(not(unix))]
    parent.join("moorline")
}

/// Creates the directory for its owner alone, or checks that nobody else can write to it.
#[cfg(unix)]
pub fn make_private_dir(path: &Path) -> io::Result<()> {
    use std::os::unix::fs::{DirBuilderExt, MetadataExt};
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    // The link's owner matters too: in a shared parent, anyone could have planted it.
    let (link, target) = (path.symlink_metadata()?, path.metadata()?);
    let user = rustix::process::geteuid().as_raw();
    if ![user, 0].contains(&link.uid()) || target.uid() != user || target.mode() & 0o022 != 0 {
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, "another user owns it or can write to it"));
    }
    Ok(())
}

/// Creates the directory.
#[cfg(not(unix))]
pub fn make_private_dir(path: &Path) -> io::Result<()> {
    std::fs::create_dir_all(path)
}

/// Creates a new file that only its owner can read.
pub fn create_private_file(path: &Path) -> io::Result<std::fs::File> {
    let mut options = std::fs::File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.write(true).create_new(true).open(path)
}

/// Writes at an offset, which many threads may do at once.
pub fn write_at(file: &std::fs::File, bytes: &[u8], offset: u64) -> io::Result<usize> {
    #[cfg(unix)]
    return std::os::unix::fs::FileExt::write_at(file, bytes, offset);
    #[cfg(windows)]
    std::os::windows::fs::FileExt::seek_write(file, bytes, offset)
}
