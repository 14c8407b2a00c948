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

/// How long the calling thread has run. Off Linux and Android it is always zero.
pub fn thread_cpu_time() -> std::time::Duration {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    return rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default();
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    std::time::Duration::ZERO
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
    // On a frozen filesystem `mkdir` waits even if the directory is there.
    if !path.is_dir() {
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    }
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

/// Options under which a new file is its owner's alone.
pub fn private_file() -> std::fs::OpenOptions {
    #[cfg_attr(not(unix), expect(unused_mut))]
    let mut options = std::fs::File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options
}

/// Whether `path` still names this open file. Off Unix, whether it names any.
pub fn is_at(file: &std::fs::File, path: &Path) -> io::Result<bool> {
    #[cfg(unix)]
    let identity =
        |it: std::fs::Metadata| (std::os::unix::fs::MetadataExt::dev(&it), std::os::unix::fs::MetadataExt::ino(&it));
    #[cfg(not(unix))]
    let identity = drop;
    Ok(path.metadata().ok().map(identity) == Some(identity(file.metadata()?)))
}

/// A name for this thread's network namespace, which no other on any host has while it lasts. Only Linux has one.
pub fn network_stack() -> Option<String> {
    #[cfg(target_os = "linux")]
    {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let namespace = std::fs::metadata("/proc/thread-self/ns/net").ok()?;
        Some(format!("{}-{}", boot.trim(), std::os::unix::fs::MetadataExt::ino(&namespace)))
    }
    #[cfg(not(target_os = "linux"))]
    None
}

/// Gives `new` the owner, the group and their permissions of the file at `old`, and on Linux its ACL. Other users get none.
#[cfg(unix)]
pub fn copy_access(old: &Path, new: &std::fs::File) -> io::Result<()> {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
    let metadata = old.metadata()?;
    fchown(new, Some(metadata.uid()), Some(metadata.gid()))?;
    // With an ACL, the mode's group bits are its mask. Without one, they must not wake what the directory handed down.
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
        use rustix::io::Errno;
        const ACL: &str = "system.posix_acl_access";
        const XATTR_SIZE_MAX: usize = 64 << 10;
        let mut acl = vec![0; XATTR_SIZE_MAX];
        match getxattr(old, ACL, &mut acl[..]) {
            Ok(len) => fsetxattr(new, ACL, &acl[..len], XattrFlags::empty())?,
            Err(Errno::NODATA) => {
                fremovexattr(new, ACL).or_else(|error| if error == Errno::NODATA { Ok(()) } else { Err(error) })?
            }
            Err(Errno::NOTSUP) => {}
            Err(error) => return Err(error.into()),
        }
    }
    new.set_permissions(PermissionsExt::from_mode(metadata.mode() & 0o770))
}

/// Starts a thread that shares no descriptor with its process but the standard three, on Linux 5.9 or later.
/// `work` can use only the files that it opens itself, and must give none to another thread.
pub fn spawn_without_descriptors(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let thread = std::thread::Builder::new().name(name.into()).spawn(|| {
        #[cfg(target_os = "linux")]
        #[expect(unsafe_code)]
        // SAFETY: `sigfillset` initializes the set before it is read. `close_range` closes only this thread's copies,
        // and if it fails all stays shared.
        unsafe {
            // A signal handler would write to a descriptor that this thread no longer has.
            let mut all = std::mem::MaybeUninit::uninit();
            libc::sigfillset(all.as_mut_ptr());
            libc::pthread_sigmask(libc::SIG_BLOCK, all.as_ptr(), std::ptr::null_mut());
            libc::syscall(libc::SYS_close_range, 3_u32, u32::MAX, libc::CLOSE_RANGE_UNSHARE);
        }
        work();
    });
    thread.map(drop)
}
