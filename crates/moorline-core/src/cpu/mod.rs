//! Hints for the processor and the compiler. A wrong one costs only time.

pub(crate) mod prefetch;
pub(crate) mod usual;
