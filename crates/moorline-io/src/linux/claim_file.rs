//! An empty file in memory, on which each of several processes can claim all numbers from some number on.
//!
//! A claim is a lock of an open file description (fcntl(2)). So others see it at once, even while its process is paused,
//! and it ends with that process.

use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

/// One process's own opening of that file.
#[derive(Debug)]
pub struct ClaimFile(OwnedFd);

impl ClaimFile {
    /// A new file, with no claims.
    pub fn create() -> io::Result<Self> {
        Ok(Self(memfd_create("moorline-claims", MemfdFlags::CLOEXEC)?))
    }

    /// Opens the file of a descriptor that another process has passed, and which would share that one's claim.
    pub fn reopen(passed: OwnedFd) -> io::Result<Self> {
        Ok(Self(File::open(format!("/proc/thread-self/fd/{}", passed.as_raw_fd()))?.into()))
    }

    /// Replaces this opening's claim. What both the old and the new one cover is never free meanwhile.
    pub fn claim_from(&self, first: Option<u64>) -> io::Result<()> {
        // A length of 0 has no end.
        let Some(first) = first else { return self.control(libc::F_OFD_SETLK, libc::F_UNLCK, 0, 0).map(drop) };
        self.control(libc::F_OFD_SETLK, libc::F_RDLCK, first + 1, 0)?;
        self.control(libc::F_OFD_SETLK, libc::F_UNLCK, 0, first + 1).map(drop)
    }

    /// Whether another opening claims `number`.
    pub fn is_claimed(&self, number: u64) -> io::Result<bool> {
        Ok(self.control(libc::F_OFD_GETLK, libc::F_WRLCK, number + 1, 1)? != libc::F_UNLCK)
    }

    /// Returns the kind of lock that the call leaves in its argument.
    fn control(&self, command: libc::c_int, kind: libc::c_int, start: u64, len: u64) -> io::Result<libc::c_int> {
        let (l_type, l_whence) = (kind as _, libc::SEEK_SET as _);
        let mut lock = libc::flock64 { l_type, l_whence, l_start: start as _, l_len: len as _, l_pid: 0 };
        // SAFETY: both commands take one `flock64`, which outlives the call.
        let outcome = unsafe { libc::fcntl(self.0.as_raw_fd(), command, &raw mut lock) };
        if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(lock.l_type.into()) }
    }
}

impl AsFd for ClaimFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_shows_only_to_others_and_moves_on() {
        let one = ClaimFile::create().unwrap();
        let other = ClaimFile::reopen(one.0.try_clone().unwrap()).unwrap();
        let claimed = |file: &ClaimFile| [0, 5, 1 << 50].map(|number| file.is_claimed(number).unwrap());
        for (first, expected) in [(Some(0), [true; 3]), (Some(5), [false, true, true]), (None, [false; 3])] {
            one.claim_from(first).unwrap();
            assert_eq!((claimed(&other), claimed(&one)), (expected, [false; 3]));
        }
    }
}
