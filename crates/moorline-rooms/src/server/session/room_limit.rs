//! The limit on a connection's rooms. `Full` is final, so a phone is first made to wait for whatever may yet make space.

use super::Role;
use moorline::{Instant, Micros};
use std::collections::BTreeMap;

/// A LEAVE that was sent ahead of a JOIN may have been lost, and has this long to be repaired.
const PATIENCE: Micros = 1_000_000;
/// A phone repeats a join within a second, so one that comes this long after the last is another.
const REPEATS_WITHIN: Micros = 2 * PATIENCE;

#[derive(PartialEq, Eq)]
pub(super) enum Space {
    Free,
    Unsure,
    Full,
}

/// The first and the last of the latest joins that found the connection in all the rooms that it may have.
#[derive(Default)]
pub(super) struct RoomLimit(Option<(Instant, Instant)>);

impl RoomLimit {
    /// A room counts once, since a phone's new stream can be read before its old one's reset.
    pub fn judge<'a>(&mut self, now: Instant, roles: impl Iterator<Item = &'a Role>, room: u64, max: usize) -> Space {
        let stays = roles.filter_map(|role| match role {
            Role::Join { room, .. } => Some((*room, false)),
            // A LEAVE may be among the frames that wait.
            Role::Seated(seated) if !seated.is_over() => {
                Some((seated.room(), seated.is_welcomed() && !seated.is_behind()))
            }
            _ => None,
        });
        let mut others = BTreeMap::<u64, bool>::new();
        stays.filter(|stay| stay.0 != room).for_each(|(room, is_sure)| *others.entry(room).or_default() |= is_sure);
        if others.len() < max {
            return Space::Free;
        }
        if others.values().filter(|&&is_sure| is_sure).count() < max {
            return Space::Unsure;
        }
        let first = self.0.filter(|&(_, last)| now - last < REPEATS_WITHIN).map_or(now, |(first, _)| first);
        self.0 = Some((first, now));
        if now - first < PATIENCE { Space::Unsure } else { Space::Full }
    }
}
