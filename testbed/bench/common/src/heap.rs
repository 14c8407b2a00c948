//! The same allocator as Moorline's gateway has, with huge pages faulted in ahead.

use mimalloc::MiMalloc;
use moorline_heap::FaultAhead;

#[global_allocator]
pub static ALLOCATOR: FaultAhead<MiMalloc> = FaultAhead::new(MiMalloc);
