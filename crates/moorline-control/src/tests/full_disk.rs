use crate::disk::{Disk, Write};
use crate::state::PROMISE;
use redb::backends::InMemoryBackend;
use redb::{BackendError, Database, StorageBackend};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio::time::timeout;

#[derive(Clone, Debug)]
struct Volume(Arc<InMemoryBackend>, Arc<AtomicBool>);

impl Volume {
    fn open(&self) -> Disk {
        let volume = self.clone();
        let open = move || {
            volume.take_room()?;
            Database::builder().create_with_backend(volume.clone()).map(Arc::new).map_err(io::Error::other)
        };
        Disk::open(open, || Ok(()), || Duration::ZERO).unwrap().0
    }

    fn take_room(&self) -> io::Result<()> {
        if self.1.load(SeqCst) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl StorageBackend for Volume {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.0.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.0.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.take_room()?;
        self.0.write(offset, data)
    }
}

#[tokio::test]
async fn a_write_to_a_full_disk_is_made_once_there_is_room() {
    let volume = Volume(Arc::new(InMemoryBackend::new()), Arc::default());
    let disk = volume.open();
    volume.1.store(true, SeqCst);
    let mut written = std::pin::pin!(disk.write(vec![Write::Entry(1, vec![7]), Write::Promise]));
    assert!(timeout(Duration::from_millis(1500), &mut written).await.is_err(), "it neither fails nor succeeds");
    volume.1.store(false, SeqCst);
    written.await.unwrap();
    disk.write(vec![Write::Promise]).await.unwrap();
    assert_eq!((disk.promises() / PROMISE, disk.is_working()), (2, true));
}
