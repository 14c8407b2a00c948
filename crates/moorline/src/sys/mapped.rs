//! A sparse file that is written through memory, so that a write needs no system call and still
//! outlives the process.

#![allow(unsafe_code)]

use memmap2::{MmapOptions, MmapRaw};
use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock, PoisonError};

/// The file grows by this much.
const CHUNK: usize = 64 << 10;

pub(crate) struct MappedFile {
    map: MmapRaw,
    file: Mutex<File>,
    /// Whether each chunk got its storage. Touching one that has none would raise SIGBUS on a full disk.
    backed: Box<[OnceLock<bool>]>,
}

impl MappedFile {
    /// Maps an empty file that may grow to `size_max`.
    pub fn new(file: File, size_max: usize) -> io::Result<Self> {
        let backed: Box<[_]> = (0..size_max.div_ceil(CHUNK)).map(|_| OnceLock::new()).collect();
        let map = MmapOptions::new().len(backed.len() * CHUNK).map_raw(&file)?;
        Ok(Self { map, file: Mutex::new(file), backed })
    }

    /// Writes one record of a table of them, or nothing if there is no room.
    pub fn write(&self, index: usize, record: &[u8; 64]) {
        let offset = index * record.len();
        if !self.backed.get(offset / CHUNK).is_some_and(|backed| *backed.get_or_init(|| self.back(offset / CHUNK))) {
            return;
        }
        // SAFETY: the record is aligned and lies in one chunk, which is mapped and has storage. This
        // process touches the map only through atomics.
        let words = unsafe { &*self.map.as_ptr().add(offset).cast::<[AtomicU64; 8]>() };
        for (word, &bytes) in words.iter().zip(record.as_chunks().0) {
            word.store(u64::from_ne_bytes(bytes), Relaxed);
        }
    }

    fn back(&self, chunk: usize) -> bool {
        let mut file = self.file.lock().unwrap_or_else(PoisonError::into_inner);
        file.seek(SeekFrom::Start((chunk * CHUNK) as u64)).and_then(|_| file.write_all(&vec![0; CHUNK])).is_ok()
    }
}
