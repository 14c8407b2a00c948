//! Buffers for short messages, cut from one block.
//!
//! A buffer of its own would cost each message an allocation of cold memory, and a second once it is shared. A block is
//! soon free again, because the transport copies so short a message as soon as its connection has a turn.

use bytes::{Bytes, BytesMut};
use std::cell::RefCell;

const BLOCK: usize = 8 << 10;
/// The transport keeps a message of 2 KiB or more without a copy, which would pin its block until the ACK.
const SHORT_MAX: usize = 1 << 10;

thread_local! {
    static REST_OF_BLOCK: RefCell<BytesMut> = RefCell::default();
}

/// Copies `parts` into one message.
pub fn pack(parts: &[&[u8]]) -> Bytes {
    let len = parts.iter().map(|part| part.len()).sum();
    if len > SHORT_MAX {
        return parts.concat().into();
    }
    REST_OF_BLOCK.with_borrow_mut(|rest| {
        if rest.capacity() < len {
            *rest = BytesMut::with_capacity(BLOCK);
        }
        parts.iter().for_each(|part| rest.extend_from_slice(part));
        rest.split().freeze()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_of_any_length_keep_their_bytes_while_later_ones_are_cut() {
        let messages: Vec<_> = (0..2 * SHORT_MAX).map(|len| vec![len as u8; len]).collect();
        let packed: Vec<_> = messages
            .iter()
            .map(|message| message.split_at(message.len() / 3))
            .map(|(head, rest)| pack(&[head, rest]))
            .collect();
        assert_eq!(packed, messages);
    }
}
