//! The worker's loop contains every panic, so a run has to learn of one from the panic hook.

use crate::Violation;
use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

thread_local! {
    static FIRST: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Returns the result of `play` unless that unwinds, and the first panic on this thread, caught or not. An injected
/// panic does not call the hook, and so does not count.
pub fn watch<T>(play: impl FnOnce() -> T) -> (Option<T>, Option<Violation>) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            FIRST.with_borrow_mut(|first| _ = first.get_or_insert_with(|| panic.to_string().replace('\n', " ")));
            print(panic);
        }));
    });
    FIRST.take();
    let result = panic::catch_unwind(AssertUnwindSafe(play)).ok();
    let escaped = result.is_none().then(|| "an injected panic was not contained".to_owned());
    (result, FIRST.take().or(escaped).map(|detail| Violation { rule: "panic", detail }))
}
