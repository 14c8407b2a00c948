//! A host's waker may step the worker at once, so it must not be called under a lock that the worker takes.

use smallvec::SmallVec;
use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::task::Waker;

thread_local! {
    /// How many [`Deferral`]s this thread holds, and whether any wake-up waits for them.
    static HELD: Cell<(u32, bool)> = const { Cell::new((0, false)) };
    static DEFERRED: RefCell<SmallVec<[Waker; 1]>> = RefCell::default();
}

/// While a thread holds one, its calls of [`wake`] wait.
pub(crate) struct Deferral(PhantomData<*const ()>);

impl Deferral {
    pub fn begin() -> Self {
        let (count, is_owed) = HELD.get();
        HELD.set((count + 1, is_owed));
        Self(PhantomData)
    }
}

impl Drop for Deferral {
    fn drop(&mut self) {
        match HELD.get() {
            (1, true) => {
                HELD.set((0, false));
                DEFERRED.take().into_iter().for_each(Waker::wake);
            }
            (count, is_owed) => HELD.set((count - 1, is_owed)),
        }
    }
}

pub(crate) fn wake(waker: Waker) {
    let (count, _) = HELD.get();
    let mut waker = Some(waker);
    // A thread that is ending may have no list any more.
    if count > 0 && DEFERRED.try_with(|deferred| deferred.borrow_mut().extend(waker.take())).is_ok() {
        HELD.set((count, true));
    }
    waker.into_iter().for_each(Waker::wake);
}
