//! Faults a growing heap's huge pages in before a thread that must not stall needs them.
//!
//! An allocator such as mimalloc asks for huge pages, which saves CPU. But the first touch of each has the kernel clear
//! 2 MiB, and in a virtual machine has the host supply them too, which can take 10 ms.
//!
//! ```
//! #[global_allocator]
//! static ALLOCATOR: moorline_heap::FaultAhead<std::alloc::System> = moorline_heap::FaultAhead::new(std::alloc::System);
//!
//! ALLOCATOR.start().expect("the thread starts");
//! ```

#![warn(missing_docs)]

use std::alloc::{GlobalAlloc, Layout};
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Thread};

const HUGE_PAGE: usize = 2 << 20;
/// Pages are told apart within 64 GiB. Past that, some are not faulted ahead.
const PAGES: usize = 1 << 15;
const REQUESTS: usize = 64;

/// Wraps an allocator that fills its memory from lower addresses to higher ones.
///
/// When a block first reaches the upper half of a huge page, a thread faults the next page in. So a heap that does not
/// grow holds no more memory, and that thread never wakes.
pub struct FaultAhead<A> {
    allocator: A,
    is_half_used: [AtomicBool; PAGES],
    /// The numbers of the pages to fault in, or 0. If the thread falls behind, the oldest are overwritten.
    requests: [AtomicUsize; REQUESTS],
    next_request: AtomicUsize,
    thread: OnceLock<Thread>,
}

impl<A: Sync> FaultAhead<A> {
    /// It only passes calls on until [`Self::start`].
    pub const fn new(allocator: A) -> Self {
        Self {
            allocator,
            is_half_used: [const { AtomicBool::new(false) }; PAGES],
            requests: [const { AtomicUsize::new(0) }; REQUESTS],
            next_request: AtomicUsize::new(0),
            thread: OnceLock::new(),
        }
    }

    /// Starts the thread. Call it once. It does nothing off Linux.
    ///
    /// The thread keeps its caller's priority. It holds the address space's lock while it works, and the process's
    /// sockets until it has died, so the whole process waits whenever it is starved.
    pub fn start(&'static self) -> io::Result<()> {
        if cfg!(target_os = "linux") {
            let thread = thread::Builder::new().name("fault-ahead".into()).spawn(|| self.serve())?;
            self.thread.get_or_init(|| thread.thread().clone());
        }
        Ok(())
    }

    fn serve(&self) {
        loop {
            thread::park();
            let pages = self.requests.iter().map(|page| page.swap(0, Relaxed)).filter(|&page| page != 0);
            pages.for_each(|page| system::populate(page * HUGE_PAGE, HUGE_PAGE));
        }
    }

    /// A block as large as a huge page has a place of its own, and may never be touched to its end.
    #[inline(always)]
    fn note(&self, block: *mut u8, size: usize) -> *mut u8 {
        let end = block.addr() + size;
        let is_new = !self.is_half_used[end / HUGE_PAGE % PAGES].load(Relaxed);
        if is_new && end % HUGE_PAGE >= HUGE_PAGE / 2 && size < HUGE_PAGE / 2 {
            self.request_after(end / HUGE_PAGE);
        }
        block
    }

    #[cold]
    fn request_after(&self, page: usize) {
        self.is_half_used[page % PAGES].store(true, Relaxed);
        if let Some(thread) = self.thread.get() {
            self.requests[self.next_request.fetch_add(1, Relaxed) % REQUESTS].store(page + 1, Relaxed);
            thread.unpark();
        }
    }
}

// SAFETY: every call goes to the wrapped allocator unchanged, and so does its result.
unsafe impl<A: GlobalAlloc + Sync> GlobalAlloc for FaultAhead<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the same.
        self.note(unsafe { self.allocator.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        self.note(unsafe { self.allocator.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { self.allocator.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        self.note(unsafe { self.allocator.realloc(block, layout, size) }, size)
    }
}

#[cfg(target_os = "linux")]
mod system {
    /// A failure only leaves the fault to the page's first user.
    pub fn populate(address: usize, len: usize) {
        // SAFETY: it changes no byte, and fails where nothing writable is mapped.
        unsafe { libc::madvise(std::ptr::without_provenance_mut(address), len, libc::MADV_POPULATE_WRITE) };
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn populate(_: usize, _: usize) {}
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use std::time::{Duration, Instant};

    /// Hands out addresses in order, and touches nothing.
    struct Bump(AtomicUsize);

    // SAFETY: the test only looks at the addresses.
    unsafe impl GlobalAlloc for Bump {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            std::ptr::without_provenance_mut(self.0.fetch_add(layout.size(), Relaxed))
        }

        unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
    }

    fn is_resident(address: usize) -> bool {
        let mut state = 0;
        // SAFETY: one page's state is one byte.
        assert_eq!(unsafe { libc::mincore(std::ptr::without_provenance_mut(address), 1, &raw mut state) }, 0);
        state & 1 == 1
    }

    #[test]
    fn only_the_next_page_is_faulted_in_once_half_of_this_one_is_used_and_at_the_usual_priority() {
        static HEAP: FaultAhead<Bump> = FaultAhead::new(Bump(AtomicUsize::new(0)));
        let arena = Vec::<u8>::with_capacity(32 * HUGE_PAGE);
        let first = (arena.as_ptr().addr() + HUGE_PAGE).next_multiple_of(HUGE_PAGE);
        HEAP.start().unwrap();
        // SAFETY: the size is not zero.
        let fill = |from: usize, bytes: usize| unsafe {
            HEAP.allocator.0.store(from, Relaxed);
            (0..bytes / 64).for_each(|_| _ = HEAP.alloc(Layout::new::<[u8; 64]>()));
        };
        fill(first, HUGE_PAGE / 3);
        fill(first + 4 * HUGE_PAGE, HUGE_PAGE * 2 / 3);
        let start = Instant::now();
        while !is_resident(first + 5 * HUGE_PAGE) {
            assert!(start.elapsed() < Duration::from_secs(60));
            thread::sleep(Duration::from_millis(1));
        }
        assert!(!is_resident(first + HUGE_PAGE) && !is_resident(first + 6 * HUGE_PAGE));

        // It has worked, so it has set whatever it would set.
        let threads = std::fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path());
        let mut stats = threads.filter_map(|task| std::fs::read_to_string(task.join("stat")).ok());
        let (its, ours) =
            (stats.find(|stat| stat.contains("(fault-ahead)")), std::fs::read_to_string("/proc/thread-self/stat"));
        // Fields 19 and 41 of proc_pid_stat(5).
        let nice_and_policy =
            |stat: String| [16, 38].map(|at| stat.rsplit_once(") ").unwrap().1.split(' ').nth(at).unwrap().to_owned());
        assert_eq!(nice_and_policy(its.unwrap()), nice_and_policy(ours.unwrap()));
    }
}
