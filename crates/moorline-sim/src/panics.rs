//! The panic that applications, hooks and recorders are made to have.

/// Unwinds without the message that a real panic prints.
pub(crate) fn inject_panic() -> ! {
    std::panic::resume_unwind(Box::new("an injected panic"))
}
