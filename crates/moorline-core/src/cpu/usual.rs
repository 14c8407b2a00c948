//! Makes general code cheap in its usual case, without writing its rules twice.

/// Evaluates `$code`, which is compiled twice. The copy in line knows whatever made `$is_usual` true, so the compiler
/// drops its branches for everything else. The other is a call.
///
/// This works as far as `$code` is inlined. A wrong guess at what is usual costs only time.
macro_rules! specialised {
    ($is_usual:expr, $code:expr) => {
        if $is_usual {
            $code
        } else {
            $crate::cpu::usual::cold_path();
            $crate::cpu::usual::in_general(move || $code)
        }
    };
}

pub(crate) use specialised;

#[inline(never)]
pub(crate) fn in_general<R>(code: impl FnOnce() -> R) -> R {
    code()
}

/// Marks its branch as rare. `std`'s own is newer than the toolchain of `scripts/platforms/check`.
#[cold]
#[inline(always)]
pub(crate) fn cold_path() {}

/// `option`, which is nearly always `None`.
#[inline(always)]
pub(crate) fn seldom<T>(option: Option<T>) -> Option<T> {
    if rare!(option.is_some()) { option } else { None }
}

/// `$condition`, which is seldom true. What it guards is laid out apart from the usual code. A function would often lose
/// the hint, since the compiler may simplify it before it inlines it.
macro_rules! rare {
    ($condition:expr) => {
        if $condition {
            $crate::cpu::usual::cold_path();
            true
        } else {
            false
        }
    };
}
pub(crate) use rare;

/// `$condition`, which is seldom false.
macro_rules! likely {
    ($condition:expr) => {
        if $condition {
            true
        } else {
            $crate::cpu::usual::cold_path();
            false
        }
    };
}
pub(crate) use likely;
