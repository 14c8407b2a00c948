//! What crosses the edge: the host's pointers on the way in, and errors and panics on the way out.

use crate::status::{Failure, Result, Status};
use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::mem::MaybeUninit;
use std::net::{SocketAddr, UdpSocket};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;
use std::{ptr, slice};

const NULL: Failure = Status::BadArgument.because("a pointer is null");

thread_local! {
    static LAST_FAILURE: RefCell<(CString, u64, CString)> = RefCell::default();
}

/// The body of every exported function.
pub fn call(body: impl FnOnce() -> Result) -> Status {
    let outcome = catch_unwind(AssertUnwindSafe(body)).unwrap_or(Err(Status::Internal.because("the library panicked")));
    outcome.err().map_or(Status::Ok, remember)
}

pub fn remember(Failure { status, code, text, reason }: Failure) -> Status {
    if (status as i32) < 0 {
        let [text, reason] = [text, reason].map(|text| CString::new(text.replace('\0', "")).unwrap_or_default());
        // A finaliser may call while its thread is ending.
        LAST_FAILURE.try_with(|last| last.replace((text, code, reason))).ok();
    }
    status
}

/// The cause of this thread's last negative status, from a call or an event. It is good until the next one.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_last_error() -> *const c_char {
    LAST_FAILURE.try_with(|last| last.borrow().0.as_ptr()).unwrap_or(c"".as_ptr())
}

/// The code that came with it, for a close, a reset, a stop or a transport error. Otherwise 0.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_last_code() -> u64 {
    LAST_FAILURE.try_with(|last| last.borrow().1).unwrap_or(0)
}

/// The reason that the server's application gave with it, for DENIED, LOGIN_DENIED, KICKED and FULL. Otherwise empty.
/// It is not escaped.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_last_reason() -> *const c_char {
    LAST_FAILURE.try_with(|last| last.borrow().2.as_ptr()).unwrap_or(c"".as_ptr())
}

/// # Safety
/// `pointer` is null, or good for writing during the call.
pub unsafe fn out<'a, T>(pointer: *mut T) -> Result<&'a mut MaybeUninit<T>> {
    // SAFETY: as the caller promises. The host's memory need not be initialized.
    unsafe { pointer.cast::<MaybeUninit<T>>().as_mut() }.ok_or(NULL)
}

/// # Safety
/// `data` is null, or has `length` items that stay unchanged during the call.
pub unsafe fn array<'a, T>(data: *const T, length: usize) -> Result<&'a [T]> {
    match length {
        0 => Ok(&[]),
        _ if data.is_null() => Err(NULL),
        _ if std::alloc::Layout::array::<T>(length).is_err() => {
            Err(Status::BadArgument.because("a length is negative"))
        }
        // SAFETY: as the caller promises.
        _ => Ok(unsafe { slice::from_raw_parts(data, length) }),
    }
}

/// Refuses a length above `max` before any byte is touched.
///
/// # Safety
/// As for [`array()`].
pub unsafe fn bounded<'a>(data: *const u8, length: usize, max: usize) -> Result<&'a [u8]> {
    if length > max {
        return Err(Status::TooLarge.of(format_args!("{length} bytes are more than the limit of {max}")));
    }
    // SAFETY: as the caller promises.
    unsafe { array(data, length) }
}

/// Copies all of `bytes`, or none.
pub fn fill(buffer: &mut [MaybeUninit<u8>], bytes: &[u8]) -> Result {
    buffer
        .get_mut(..bytes.len())
        .ok_or(Status::TooLarge.because("the buffer is too small"))?
        .write_copy_of_slice(bytes);
    Ok(())
}

/// # Safety
/// `buffer` is null, or has room for `capacity` bytes.
pub unsafe fn room<'a>(buffer: *mut u8, capacity: usize) -> Result<&'a mut [MaybeUninit<u8>]> {
    if buffer.is_null() || !(1..=isize::MAX as usize).contains(&capacity) {
        return Err(Status::BadArgument.because("the buffer is null or has no room"));
    }
    // SAFETY: as the caller promises.
    Ok(unsafe { slice::from_raw_parts_mut(buffer.cast(), capacity) })
}

/// # Safety
/// `pointer` is null, or leads to a zero.
pub unsafe fn text<'a>(pointer: *const c_char) -> Result<Option<&'a str>> {
    // SAFETY: as the caller promises.
    let text = (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) });
    text.map(CStr::to_str).transpose().map_err(|error| Status::BadArgument.of(error))
}

/// # Safety
/// As for [`text`].
pub unsafe fn required_text<'a>(pointer: *const c_char) -> Result<&'a str> {
    // SAFETY: as the caller promises.
    unsafe { text(pointer) }?.ok_or(NULL)
}

pub fn address(text: &str) -> Result<SocketAddr> {
    let problem = "is not an IP address and port, like 192.0.2.1:4433 or [2001:db8::1]:4433";
    text.trim().parse().map_err(|_| Status::BadArgument.of(format_args!("{text:?} {problem}")))
}

/// `None` for 0.
pub fn span(ms: u32) -> Option<Duration> {
    (ms != 0).then(|| Duration::from_millis(ms.into()))
}

/// `None` for 0.
pub fn limit(count: u32) -> Option<usize> {
    (count != 0).then_some(count as usize)
}

/// A structure that begins with its size, as the host's header had it. Returns how much both ends know.
/// `size_min` is its size in the last release's header.
///
/// # Safety
/// `pointer` is null, or leads to that size.
pub unsafe fn shared_size<T>(pointer: *const T, size_min: usize) -> Result<usize> {
    // SAFETY: the callers' promise covers the size.
    match *unsafe { pointer.cast::<u32>().as_ref() }.ok_or(NULL)? as usize {
        size if size < size_min => Err(Status::BadArgument.because("set the structure's `size` to its sizeof")),
        size => Ok(size.min(size_of::<T>())),
    }
}

/// # Safety
/// `pointer` is null, or leads to as many bytes as its first field says. Any bytes, and zeros, are a valid `T`.
pub unsafe fn read_sized<T>(pointer: *const T, size_min: usize) -> Result<T> {
    let mut value = MaybeUninit::<T>::zeroed();
    // SAFETY: as the caller promises, and no more is copied than a `T` holds.
    unsafe {
        ptr::copy_nonoverlapping(pointer.cast::<u8>(), value.as_mut_ptr().cast(), shared_size(pointer, size_min)?);
        Ok(value.assume_init())
    }
}

/// Null reads as zeros.
///
/// # Safety
/// As for [`read_sized`].
pub unsafe fn read_optional<T>(pointer: *const T, size_min: usize) -> Result<T> {
    // SAFETY: as the caller promises.
    unsafe { if pointer.is_null() { Ok(std::mem::zeroed()) } else { read_sized(pointer, size_min) } }
}

/// # Safety
/// `pointer` is null, or has room for as many bytes as its first field says.
pub unsafe fn write_sized<T>(pointer: *mut T, value: &T, size_min: usize) -> Result {
    // SAFETY: as the caller promises, and no more is copied than a `T` holds. The host's size stays.
    unsafe {
        let rest = shared_size(pointer, size_min)? - 4;
        ptr::copy_nonoverlapping(ptr::from_ref(value).cast::<u8>().add(4), pointer.cast::<u8>().add(4), rest);
    }
    Ok(())
}

/// A duplicate, so that the host's own stays the host's to close.
///
/// # Safety
/// No other thread closes `socket` during the call.
pub unsafe fn socket(socket: u64) -> Result<UdpSocket> {
    const NO_SOCKET: Failure = Status::BadArgument.because("that is not a socket");
    #[cfg(unix)]
    // SAFETY: it is not -1, and it is only duplicated.
    let borrowed = unsafe { std::os::fd::BorrowedFd::borrow_raw(socket.try_into().map_err(|_| NO_SOCKET)?) };
    #[cfg(windows)]
    // SAFETY: it is not INVALID_SOCKET, and it is only duplicated.
    let borrowed =
        unsafe { std::os::windows::io::BorrowedSocket::borrow_raw(i32::try_from(socket).map_err(|_| NO_SOCKET)? as _) };
    Ok(borrowed.try_clone_to_owned()?.into())
}
