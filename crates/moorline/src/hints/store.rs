//! The state directory, as the disk thread sees it.

use super::record::{Hint, RECORD_LEN};
use crate::sys;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::iter;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

/// A connection ID has 24 bits for its slot.
const SLOTS: usize = 1 << 24;
const EXTENSION: &str = ".hints";
const ERASED: &str = "erased-secrets";
/// Another address's unlocked file is deleted after this long, since its server is not coming back.
pub(super) const ABANDONED_AFTER: Duration = Duration::from_secs(86_400);

/// A file's length and time of change.
type Stamp = (u64, SystemTime);

fn stamp(file: fs::Metadata) -> io::Result<Stamp> {
    Ok((file.len(), file.modified()?))
}

pub(super) struct Store {
    directory: PathBuf,
    /// Names the files of one address and gateway number.
    prefix: String,
    /// Begins the names of those whose servers cannot be alive, since this one has their address.
    local_prefix: Option<String>,
    own_name: String,
    inherited: Vec<PathBuf>,
    own: Option<(PathBuf, File)>,
    /// How this process left its file.
    stamp: Option<Stamp>,
    /// What the small files beside it should say.
    notes: BTreeMap<&'static str, String>,
    /// An empty file, for which even a full disk has room, and whose name is the note.
    mark: Option<PathBuf>,
}

impl Store {
    pub fn new(directory: PathBuf, prefix: String, network: Option<String>) -> Self {
        let started = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let local_prefix = network.map(|network| format!("{prefix}{network}_"));
        let own_name = format!("{}{started}{EXTENSION}", local_prefix.as_ref().unwrap_or(&prefix));
        Self {
            directory,
            prefix,
            local_prefix,
            own_name,
            inherited: Vec::new(),
            own: None,
            stamp: None,
            notes: BTreeMap::new(),
            mark: None,
        }
    }

    /// Goes on with a predecessor's file, once that has let go of it.
    pub fn continuing(self, name: &str) -> Self {
        let is_ours = name.starts_with(&self.prefix) && !name.contains('/');
        if is_ours { Self { own_name: name.into(), ..self } } else { self }
    }

    pub fn own_name(&self) -> &str {
        &self.own_name
    }

    /// What can be read from the files that dead servers left for this address.
    pub fn inherit(&mut self) -> io::Result<Vec<Hint>> {
        sys::make_private_dir(&self.directory)?;
        let mut hints = Vec::new();
        for entry in fs::read_dir(&self.directory)?.flatten() {
            let (name, Ok(metadata)) = (entry.file_name().to_string_lossy().into_owned(), entry.metadata()) else {
                continue;
            };
            let is_ours = name.starts_with(&self.prefix);
            let is_old = metadata.modified().is_ok_and(|time| time.elapsed().is_ok_and(|age| age > ABANDONED_AFTER));
            if !(name.ends_with(EXTENSION) && metadata.is_file() && (is_ours || is_old)) {
                continue;
            }
            // A live server in another network namespace may have the same address, and holds its file's lock.
            // But so does a killed one, while a thread of it waits for a frozen disk.
            let is_local = self.local_prefix.as_ref().is_some_and(|prefix| name.starts_with(prefix));
            let is_dead = |file: &File| is_local || file.try_lock().is_ok();
            let Some(file) = File::open(entry.path()).ok().filter(is_dead) else { continue };
            if is_ours {
                hints.extend(read(file));
            }
            self.inherited.push(entry.path());
        }
        Ok(hints)
    }

    /// A file that stays is only replayed once more.
    pub fn delete_inherited(&mut self) {
        self.inherited.drain(..).for_each(|path| _ = fs::remove_file(path));
    }

    /// A note's name outlasts the process and the network stack.
    fn note_path(&self, note: &str) -> PathBuf {
        self.directory.join(format!("{}{note}", self.prefix))
    }

    fn read_note(&self, note: &str) -> String {
        let path = Some(self.note_path(note)).filter(|path| path.is_file());
        path.and_then(|path| fs::read_to_string(path).ok()).unwrap_or_default()
    }

    /// With no text there is no file.
    fn write_note(&mut self, note: &'static str, text: &str) -> io::Result<()> {
        self.notes.insert(note, text.into());
        let path = self.note_path(note);
        if text.is_empty() {
            return if path.is_file() { fs::remove_file(path) } else { Ok(()) };
        }
        sys::make_private_dir(&self.directory)?;
        sys::private_file().write(true).create(true).truncate(true).open(path)?.write_all(text.as_bytes())
    }

    pub fn read_erased(&self) -> String {
        self.read_note(ERASED)
    }

    pub fn write_erased(&mut self, text: &str) -> io::Result<()> {
        self.write_note(ERASED, text)
    }

    /// What follows `stem` in the names of marks.
    pub fn read_marks(&self, stem: &str) -> Vec<String> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        entries.filter_map(|entry| Some(entry.file_name().to_str()?.strip_prefix(stem)?.to_owned())).collect()
    }

    /// Replaces those. With no text there is no mark.
    pub fn write_mark(&mut self, stem: &str, text: &str) -> io::Result<()> {
        self.mark = (!text.is_empty()).then(|| self.directory.join([stem, text].concat()));
        self.check_mark()?;
        let mut others = self.read_marks(stem).into_iter().filter(|other| other != text);
        others.try_for_each(|other| fs::remove_file(self.directory.join([stem, &other].concat())))
    }

    fn check_mark(&self) -> io::Result<()> {
        let Some(missing) = self.mark.as_ref().filter(|path| !path.exists()) else { return Ok(()) };
        sys::make_private_dir(&self.directory)?;
        sys::private_file().write(true).create(true).truncate(false).open(missing).map(drop)
    }

    pub fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let file = self.own_file()?;
        file.seek(SeekFrom::Start(offset))?;
        let written = file.write_all(bytes);
        self.stamp = file.metadata().and_then(stamp).ok();
        written
    }

    pub fn check(&mut self) -> io::Result<()> {
        let marked = self.check_mark();
        self.check_hints().and(marked)?;
        let mut lost = self.notes.clone();
        lost.retain(|note, text| !text.is_empty() && self.read_note(note) != *text);
        lost.into_iter().try_for_each(|(note, text)| self.write_note(note, &text))
    }

    /// Puts the file back if it has been deleted or replaced, as by a cleaner or from a backup. It is still open, so
    /// nothing is lost unless it was overwritten in place.
    fn check_hints(&mut self) -> io::Result<()> {
        let Some((path, file)) = &self.own else { return Ok(()) };
        let ours = stamp(file.metadata()?)?;
        if self.stamp.replace(ours).is_some_and(|left| left != ours) {
            return Err(io::Error::other(format!("another program has changed {}", path.display())));
        }
        if !sys::is_at(file, path)? {
            // What is there instead may be locked, or not ours to write.
            fs::remove_file(path).ok();
            let (path, mut copy) = self.create()?;
            (&*file).rewind()?;
            io::copy(&mut &*file, &mut copy)?;
            self.stamp = copy.metadata().and_then(stamp).ok();
            self.own = Some((path, copy));
        }
        Ok(())
    }

    /// Creates it if need be.
    pub fn own_file(&mut self) -> io::Result<&mut File> {
        let own = self.own.take().map_or_else(|| self.create(), Ok)?;
        Ok(&mut self.own.insert(own).1)
    }

    fn create(&self) -> io::Result<(PathBuf, File)> {
        sys::make_private_dir(&self.directory)?;
        let path = self.directory.join(&self.own_name);
        let file = sys::private_file().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.lock()?;
        Ok((path, file))
    }

    pub fn delete_own(&mut self) -> io::Result<()> {
        self.own.take().map_or(Ok(()), |(path, _file)| fs::remove_file(path))
    }
}

fn read(file: File) -> impl Iterator<Item = Hint> {
    let (mut reader, mut record) = (BufReader::with_capacity(256 << 10, file), [0; RECORD_LEN]);
    iter::from_fn(move || reader.read_exact(&mut record).ok().map(|()| Hint::decode(&record))).take(SLOTS).flatten()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::SocketAddr;
    use std::path::Path;

    fn open(directory: &Path, port: u16) -> (Store, usize) {
        open_in(directory, port, None)
    }

    fn open_in(directory: &Path, port: u16, network: Option<&str>) -> (Store, usize) {
        let mut store = Store::new(directory.into(), format!("{port}_"), network.map(Into::into));
        let inherited = store.inherit().unwrap().len();
        (store, inherited)
    }

    /// Records slots 0 to 9, and forgets slot 3.
    fn serve(store: &mut Store) -> PathBuf {
        let hint = Hint { route: SocketAddr::from(([127, 0, 0, 9], 9)).into(), id: [7; 17] };
        store.write_at(&hint.encode().repeat(10), 0).unwrap();
        store.write_at(&[0; RECORD_LEN], 3 * RECORD_LEN as u64).unwrap();
        store.own.as_ref().unwrap().0.clone()
    }

    fn crash(mut store: Store) -> PathBuf {
        serve(&mut store)
    }

    #[test]
    fn hints_survive_a_second_crash_before_they_are_replayed() {
        let directory = tempfile::tempdir().unwrap();
        crash(open(directory.path(), 1).0);
        let (second, inherited) = open(directory.path(), 1);
        assert_eq!(inherited, 9);
        crash(second);
        assert_eq!(open(directory.path(), 1).1, 18);
    }

    #[test]
    fn the_hints_of_a_live_server_or_another_address_are_left_alone() {
        let directory = tempfile::tempdir().unwrap();
        let (mut live, _) = open(directory.path(), 1);
        let (lives, others) = (serve(&mut live), crash(open(directory.path(), 11).0));
        let (mut next, inherited) = open(directory.path(), 1);
        next.delete_inherited();
        assert!(inherited == 0 && lives.exists() && others.exists());
    }

    #[test]
    fn a_locked_file_is_a_dead_servers_only_in_the_same_network_stack() {
        let directory = tempfile::tempdir().unwrap();
        let (mut stuck, _) = open_in(directory.path(), 1, Some("a-1"));
        serve(&mut stuck);
        let inherited = [None, Some("a-12"), Some("a"), Some("a-1")].map(|it| open_in(directory.path(), 1, it).1);
        assert_eq!(inherited, [0, 0, 0, 9]);
        drop(stuck);
        assert_eq!(open(directory.path(), 1).1, 9);
    }

    #[test]
    fn a_successor_that_crashes_leaves_its_predecessors_hints_with_its_own_changes() {
        let directory = tempfile::tempdir().unwrap();
        let (mut first, _) = open(directory.path(), 1);
        serve(&mut first);
        let mut second = Store::new(directory.path().into(), "1_".into(), None).continuing(first.own_name());
        drop(first);
        second.write_at(&[0; RECORD_LEN], 0).unwrap();
        drop(second);
        assert_eq!(open(directory.path(), 1).1, 8);
    }

    #[test]
    fn a_damaged_file_gives_the_hints_that_are_whole() {
        let directory = tempfile::tempdir().unwrap();
        let path = crash(open(directory.path(), 1).0);
        let mut bytes = fs::read(&path).unwrap();
        bytes[RECORD_LEN + 5] ^= 1;
        fs::write(&path, &bytes[..8 * RECORD_LEN + 30]).unwrap();
        assert_eq!(open(directory.path(), 1).1, 6);
    }

    #[test]
    fn a_file_that_nobody_came_back_for_is_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let path = crash(open(directory.path(), 1).0);
        File::options().write(true).open(&path).unwrap().set_modified(SystemTime::now() - 2 * ABANDONED_AFTER).unwrap();
        open(directory.path(), 2).0.delete_inherited();
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
