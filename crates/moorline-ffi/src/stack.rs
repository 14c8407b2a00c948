//! A handshake takes about 100 KB of stack, and a game may call from a fiber that has 64.

use std::ops::Range;

/// Enough for any call's work.
const ENOUGH: usize = 192 << 10;

/// A stack for that work, made when it is first needed.
///
/// No address tells how much the caller has left, since a fiber's stack may be an array within its thread's.
#[derive(Default)]
pub struct SpareStack {
    #[cfg(not(all(windows, target_arch = "aarch64")))]
    stack: Option<corosensei::stack::DefaultStack>,
    /// The host has promised that it has no such fiber.
    has_collector: bool,
}

impl SpareStack {
    pub fn new(has_collector: bool) -> Self {
        Self { has_collector, ..Self::default() }
    }

    pub fn run<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let mark = 0u8;
        let here = (&raw const mark).addr();
        // A garbage collector that stops the thread looks for it on its own stack.
        if self.has_collector && own_stack().is_none_or(|own| (own.start + ENOUGH..own.end).contains(&here)) {
            return work();
        }
        #[cfg(not(all(windows, target_arch = "aarch64")))]
        {
            self.stack = self.stack.take().or_else(|| corosensei::stack::DefaultStack::new(4 * ENOUGH).ok());
            if let Some(stack) = &mut self.stack {
                return corosensei::on_stack(stack, work);
            }
        }
        work()
    }
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn own_stack() -> Option<Range<usize>> {
    fn ask() -> Option<Range<usize>> {
        let (mut attributes, mut start, mut size) = (std::mem::MaybeUninit::uninit(), std::ptr::null_mut(), 0);
        // SAFETY: the attributes are read and destroyed only after the first call has filled them.
        unsafe {
            (libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) == 0).then(|| {
                libc::pthread_attr_getstack(attributes.as_ptr(), &mut start, &mut size);
                libc::pthread_attr_destroy(attributes.as_mut_ptr());
                start.addr()..start.addr() + size
            })
        }
    }
    // For the main thread, asking reads a file.
    thread_local!(static OWN: Option<Range<usize>> = ask());
    OWN.with(Clone::clone)
}

#[cfg(target_vendor = "apple")]
fn own_stack() -> Option<Range<usize>> {
    // SAFETY: both only read the calling thread's own record.
    let (end, size) = unsafe {
        let thread = libc::pthread_self();
        (libc::pthread_get_stackaddr_np(thread).addr(), libc::pthread_get_stacksize_np(thread))
    };
    Some(end - size..end)
}

/// On a fiber, it is the fiber's.
#[cfg(windows)]
fn own_stack() -> Option<Range<usize>> {
    let (mut start, mut end) = (0, 0);
    // SAFETY: it only writes to the two numbers.
    unsafe { windows_sys::Win32::System::Threading::GetCurrentThreadStackLimits(&mut start, &mut end) };
    Some(start..end)
}

#[cfg(not(any(target_os = "linux", target_os = "android", target_vendor = "apple", windows)))]
fn own_stack() -> Option<Range<usize>> {
    None
}
