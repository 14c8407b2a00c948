use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

/// Sizes and alignments are rounded up to this, so that the blocks of one class can stand in for each other.
const STEP: usize = 16;
const SIZE_MAX: usize = 2048;
const CLASSES: usize = SIZE_MAX / STEP + 1;
/// A class that holds this much keeps no more.
const KEPT_BYTES_MAX: usize = 4096;

/// Freed blocks of one class, each holding the address of the one before.
struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

impl Stack {
    const fn new() -> Self {
        Self { top: Cell::new(ptr::null_mut()), bytes: Cell::new(0) }
    }
}

thread_local! {
    // Without a destructor, since registering one allocates.
    static STACKS: [Stack; CLASSES] = const { [const { Stack::new() }; CLASSES] };
}

/// Wraps an allocator, and hands a thread the small block that it freed last, which is still in the processor's caches.
///
/// A handshake makes hundreds of short-lived blocks, and mimalloc would give it cold ones. A thread that ends leaks
/// what it kept, up to 600 KiB, so this is for programs whose threads last.
pub struct Recycle<A>(A);

impl<A> Recycle<A> {
    /// # Safety
    ///
    /// A program may have only one, since all would share each thread's blocks.
    pub const unsafe fn new(allocator: A) -> Self {
        Self(allocator)
    }
}

/// What a small block is allocated as.
#[inline(always)]
fn class_of(layout: Layout) -> Option<Layout> {
    let is_small = layout.size() <= SIZE_MAX && layout.align() <= STEP;
    is_small.then(|| Layout::from_size_align(layout.size().next_multiple_of(STEP), STEP).ok())?
}

// SAFETY: the wrapped allocator sees a small block only with its class's layout, which fits every layout in the class.
// A block is in one stack at most, and only between its release and its next use.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycle<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        let kept = class.and_then(|class| {
            STACKS.with(|stacks| {
                let stack = &stacks[class.size() / STEP];
                let block = Some(stack.top.get()).filter(|block| !block.is_null())?;
                // SAFETY: `dealloc` wrote it.
                stack.top.set(unsafe { block.cast::<*mut u8>().read() });
                stack.bytes.set(stack.bytes.get() - class.size());
                Some(block)
            })
        });
        // SAFETY: the size is no smaller than the caller's.
        kept.unwrap_or_else(|| unsafe { self.0.alloc(class.unwrap_or(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { self.0.alloc_zeroed(class_of(layout).unwrap_or(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_of(layout);
        let is_kept = class.is_some_and(|class| {
            STACKS.with(|stacks| {
                let stack = &stacks[class.size() / STEP];
                let has_room = stack.bytes.get() < KEPT_BYTES_MAX;
                if has_room {
                    // SAFETY: the block is ours now, and is large and aligned enough for an address.
                    unsafe { block.cast::<*mut u8>().write(stack.top.replace(block)) };
                    stack.bytes.set(stack.bytes.get() + class.size());
                }
                has_room
            })
        });
        if !is_kept {
            // SAFETY: it was allocated with this layout.
            unsafe { self.0.dealloc(block, class.unwrap_or(layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new layout is valid, and that the block has the old one.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (class_of(layout), class_of(wanted)) {
                (None, None) => self.0.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::alloc::System;
    use std::collections::HashMap;
    use std::sync::Mutex;

    /// Knows each block that is out, and how it was asked for.
    #[derive(Default)]
    struct Strict(Mutex<HashMap<usize, Layout>>);

    // SAFETY: the blocks are the system's.
    unsafe impl GlobalAlloc for Strict {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: the caller's promises are the same.
            let block = unsafe { System.alloc(layout) };
            self.0.lock().unwrap().insert(block.addr(), layout);
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            assert_eq!(self.0.lock().unwrap().remove(&block.addr()), Some(layout));
            // SAFETY: as above.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[test]
    fn blocks_keep_their_bytes_and_alignment_and_only_a_few_are_kept() {
        let mut state = 1_u64;
        let mut below = |bound: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % bound
        };
        // SAFETY: no other test makes one, and each block is used within its layout while it is out.
        unsafe {
            let heap = Recycle::new(Strict::default());
            let mut blocks = [None::<(*mut u8, Layout)>; 250];
            for _ in 0..50_000 {
                let (index, size) = (below(blocks.len()), 1 + below(SIZE_MAX + 200));
                let holds = |block, len, byte| std::slice::from_raw_parts(block, len).iter().all(|&b: &u8| b == byte);
                let (block, layout) = match blocks[index].take() {
                    Some((block, layout)) if below(2) == 0 => {
                        assert!(holds(block, layout.size(), index as u8));
                        heap.dealloc(block, layout);
                        continue;
                    }
                    Some((block, layout)) => {
                        let block = heap.realloc(block, layout, size);
                        assert!(holds(block, size.min(layout.size()), index as u8));
                        (block, Layout::from_size_align(size, layout.align()).unwrap())
                    }
                    None => {
                        let (layout, zeroed) = (Layout::from_size_align(size, 1 << below(7)).unwrap(), below(4) == 0);
                        let block = if zeroed { heap.alloc_zeroed(layout) } else { heap.alloc(layout) };
                        assert!(!zeroed || holds(block, size, 0));
                        (block, layout)
                    }
                };
                assert!(block.addr().is_multiple_of(layout.align()));
                block.write_bytes(index as u8, layout.size());
                blocks[index] = Some((block, layout));
            }
            blocks.into_iter().flatten().for_each(|(block, layout)| heap.dealloc(block, layout));
            assert!(heap.0.0.lock().unwrap().values().map(Layout::size).sum::<usize>() <= 600 << 10);

            let layout = Layout::new::<[u8; 40]>();
            let block = heap.alloc(layout);
            heap.dealloc(block, layout);
            assert_eq!(heap.alloc(Layout::new::<[u64; 6]>()), block);
        }
    }
}
