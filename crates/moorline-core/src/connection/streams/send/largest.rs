//! Which message in a stream's backlog is the largest, as messages join at the back and leave at the front.

use std::collections::VecDeque;
use std::ops::Range;

/// Where the waiting messages are that no later one is as large as. Their sizes fall, so n of them take n²/2 bytes of backlog.
#[derive(Default)]
pub(super) struct LargestPosts {
    first: Range<u64>,
    #[expect(clippy::box_collection, reason = "every stream with a writer has this field")]
    runners_up: Option<Box<VecDeque<Range<u64>>>>,
}

fn rest(post: &Range<u64>, accepted: u64) -> u64 {
    post.end.saturating_sub(post.start.max(accepted))
}

impl LargestPosts {
    pub fn new(first: Range<u64>, runners_up: VecDeque<Range<u64>>) -> Self {
        Self { first, runners_up: (!runners_up.is_empty()).then(|| Box::new(runners_up)) }
    }

    pub fn runners_up(&self) -> impl Iterator<Item = &Range<u64>> {
        self.runners_up.iter().flat_map(|posts| posts.iter())
    }

    pub fn first(&self) -> &Range<u64> {
        &self.first
    }

    /// How much of the largest still waits.
    pub fn rest(&self, accepted: u64) -> u64 {
        rest(&self.first, accepted)
    }

    pub fn footprint(&self) -> u64 {
        self.runners_up.as_ref().map_or(0, |posts| posts.capacity() * size_of::<Range<u64>>()) as u64
    }

    pub fn push(&mut self, post: Range<u64>, accepted: u64) {
        let len = rest(&post, accepted);
        if len >= self.rest(accepted) {
            return *self = Self { first: post, runners_up: None };
        }
        let posts = self.runners_up.get_or_insert_default();
        posts.truncate(posts.partition_point(|earlier| rest(earlier, accepted) > len));
        posts.push_back(post);
    }

    pub fn on_accepted(&mut self, accepted: u64) {
        let Some(posts) = &mut self.runners_up else { return };
        while let Some(next) = posts.front().filter(|next| rest(next, accepted) >= rest(&self.first, accepted)) {
            self.first = next.clone();
            posts.pop_front();
        }
        self.runners_up.take_if(|posts| posts.is_empty());
    }
}
