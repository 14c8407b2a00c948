//! A [`LateLog`] as a file in memory. Its first page has the marks, and is mapped. What has been read becomes a hole.
//!
//! The writer has a lock on an opening of its own (flock(2)), which stays while it is paused and ends when it does.

use moorline_core::take_over::{LateLog, LateMarks};
use rustix::fs::{FallocateFlags, MemfdFlags, SealFlags, fallocate, fcntl_add_seals, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::{Resource, getrlimit};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The marks have one of these to themselves, and holes are made in them. It is a multiple of every size of page.
const BLOCK: u64 = 256 << 10;

/// One process's hold on that file.
#[derive(Debug)]
pub struct LateFile {
    file: File,
    id: u64,
    marks: *const LateMarks,
    discarded: AtomicU64,
}

// SAFETY: it owns the mapping, which has only atomics.
unsafe impl Send for LateFile {}
// SAFETY: the same.
unsafe impl Sync for LateFile {}

impl LateFile {
    /// The writer's, and the descriptor for its successor.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        // A write past it would raise SIGXFSZ.
        if getrlimit(Resource::Fsize).current.is_some() {
            return Err(io::Error::other("the size of this process's files is limited (`ulimit -f`)"));
        }
        let file = File::from(memfd_create("moorline-late", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.write_all_at(&[0; size_of::<LateMarks>()], 0)?;
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        let own = File::options().read(true).write(true).open(format!("/proc/thread-self/fd/{}", file.as_raw_fd()))?;
        own.lock()?;
        Ok((Self::inherit(own.into())?, file.into()))
    }

    /// A reader's.
    pub fn inherit(passed: OwnedFd) -> io::Result<Self> {
        let (file, access) = (File::from(passed), ProtFlags::READ | ProtFlags::WRITE);
        let metadata = file.metadata()?;
        // The whole first page can then be read. A mark that the writer does not know is 0.
        if metadata.len() == 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        // SAFETY: a new mapping, at an address of the kernel's choice.
        let marks = unsafe { mmap(std::ptr::null_mut(), size_of::<LateMarks>(), access, MapFlags::SHARED, &file, 0)? };
        Ok(Self { file, id: metadata.ino(), marks: marks.cast(), discarded: AtomicU64::new(0) })
    }

    /// The same in every process.
    pub fn id(&self) -> u64 {
        self.id
    }
}

impl LateLog for LateFile {
    fn marks(&self) -> &LateMarks {
        // SAFETY: the mapping lasts as long as `self`, its file cannot shrink, and any bytes are valid marks.
        unsafe { &*self.marks }
    }

    fn stamp(&self) -> u64 {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> bool {
        self.file.write_all_at(bytes, BLOCK + offset).is_ok()
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> bool {
        self.file.read_exact_at(into, BLOCK + offset).is_ok()
    }

    fn discard_before(&self, offset: u64) {
        let len = offset / BLOCK * BLOCK;
        if self.discarded.fetch_max(len, Relaxed) < len {
            fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, BLOCK, len).ok();
        }
    }

    fn has_writer(&self) -> bool {
        self.file.try_lock_shared().is_err()
    }
}

impl AsFd for LateFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Drop for LateFile {
    fn drop(&mut self) {
        // SAFETY: it is the whole mapping, and nothing borrows it any more.
        unsafe { munmap(self.marks.cast_mut().cast(), size_of::<LateMarks>()) }.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_with_fewer_marks_is_inherited() {
        let file = File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
        file.set_len(24).unwrap();
        let log = LateFile::inherit(file.into()).unwrap();
        assert_eq!(format!("{:?}", log.marks()), format!("{:?}", LateMarks::default()));
    }

    #[test]
    fn what_was_written_outlasts_the_writer_and_what_was_read_takes_no_memory() {
        let (writer, passed) = LateFile::create().unwrap();
        let (reader, mut read) = (LateFile::inherit(passed).unwrap(), [0; 4]);
        assert!(writer.write_at(0, &vec![1; 8 << 20]) && writer.write_at(8 << 20, b"last"));
        assert!(reader.has_writer() && reader.id() == writer.id());
        drop(writer);
        reader.discard_before(8 << 20);
        assert!(!reader.has_writer() && reader.read_at(8 << 20, &mut read) && read == *b"last");
        assert!(reader.file.metadata().unwrap().blocks() * 512 <= 4 << 20);
    }
}
