//! Whether a disk is where it last was. A copy has its original's ID, number and vote, and no other gateway can tell the
//! two apart while the original is out of reach (journal/old-disks.md).

use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io};

/// What no copy of a file takes along.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// When the file was created, or else its inode.
    pub file: u128,
    /// Empty in most containers.
    pub machine: String,
    pub boot: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Provenance {
    Own,
    /// Its machine has another address since a reboot, or is a clone that has kept the machine's ID.
    Readdressed,
    /// It is a copy that stands in its original's place, and may be of any age.
    Restored,
    /// It is a copy, and its original may run on.
    Copied,
}

impl Place {
    pub fn of(file: &Path) -> io::Result<Self> {
        let metadata = fs::metadata(file)?;
        let created = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        #[cfg(unix)]
        let inode = std::os::unix::fs::MetadataExt::ino(&metadata);
        #[cfg(not(unix))]
        let inode = 0_u64;
        let read = |path| fs::read_to_string(path).unwrap_or_default().trim().to_owned();
        Ok(Self {
            file: created.filter(|it| !it.is_zero()).map_or(inode.into(), |it| it.as_nanos()),
            machine: read("/etc/machine-id"),
            boot: read("/proc/sys/kernel/random/boot_id"),
        })
    }

    fn is_in_boot_of(&self, other: &Self) -> bool {
        self.boot == other.boot && !self.boot.is_empty()
    }

    pub fn is_same_file(&self, other: &Self) -> bool {
        self.file == other.file && (self.machine == other.machine || self.is_in_boot_of(other))
    }

    /// `is_named` if the operator has given this process the disk's own number, which says that the original has ended.
    pub fn provenance(&self, address: SocketAddr, (last, at): &(Self, SocketAddr), is_named: bool) -> Provenance {
        match self.is_same_file(last) {
            true if address == *at || self.is_in_boot_of(last) => Provenance::Own,
            true => Provenance::Readdressed,
            false if address == *at || is_named => Provenance::Restored,
            false => Provenance::Copied,
        }
    }
}
