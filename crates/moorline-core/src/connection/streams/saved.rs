//! The streams' part of a snapshot. Their sets and totals are recomputed.

use super::caveats::EarlyStops;
use super::feed::Feed;
use super::stopped::{PeerStops, Stopped};
use super::{Allowance, Growth, PeerWindows, Priorities, Stream, Streams, Totals};
use crate::Side;
use crate::snapshot::{Saved, load, load_record, save_record};
use crate::wire::Reader;

impl Saved for Streams {
    fn save(&self, out: &mut Vec<u8>) {
        let Self {
            table,
            totals: _,
            send_queue,
            allowance: _,
            sent,
            send_limit,
            credit,
            learned_window,
            credit_kept_back,
            send_max_kib: _,
            draws_on_reserve: _,
            growth: _,
            keeps_buffers: _,
            offers_pieces: _,
            has_discarded,
            peer_heeds_warnings,
            peer_stops,
            blocked_frame,
            side: _,
            recent: _,
            priorities: _,
            ours,
            theirs,
            window,
            peer_windows,
            read_elsewhere,
            compacted,
        } = self;
        save_record(out, |out| {
            table.save(out);
            compacted.save(out);
            send_queue.save(out);
            sent.save(out);
            send_limit.save(out);
            credit.save(out);
            learned_window.save(out);
            credit_kept_back.save(out);
            has_discarded.save(out);
            blocked_frame.save(out);
            ours.iter().for_each(|ours| ours.save(out));
            theirs.iter().for_each(|theirs| theirs.save(out));
            window.save(out);
            (0..3).for_each(|index| peer_windows.get(index).save(out));
            read_elsewhere.save(out);
            // Appended, so the first release of this version skips them.
            let stopped = peer_stops.as_ref().map(|stops| &stops.stopped);
            if *peer_heeds_warnings || !stopped.is_some_and(Stopped::is_unknown) {
                (*peer_heeds_warnings, stopped.is_some()).save(out);
                stopped.iter().for_each(|stopped| stopped.save(out));
            }
        });
    }

    fn load(from: &mut Reader<'_>) -> Option<Self> {
        let from = &mut load_record(from)?;
        let mut streams = Self {
            table: load(from)?,
            compacted: load(from)?,
            send_queue: load(from)?,
            sent: load(from)?,
            send_limit: load(from)?,
            credit: load(from)?,
            learned_window: load(from)?,
            credit_kept_back: load(from)?,
            has_discarded: load(from)?,
            blocked_frame: load(from)?,
            ours: [load(from)?, load(from)?],
            theirs: [load(from)?, load(from)?],
            window: load(from)?,
            peer_windows: PeerWindows::new([load(from)?, load(from)?, load(from)?]),
            read_elsewhere: load(from)?,
            peer_heeds_warnings: !from.is_empty() && load(from)?,
            peer_stops: None,
            totals: Totals::default(),
            allowance: Allowance::default(),
            send_max_kib: None,
            draws_on_reserve: false,
            growth: Growth::default(),
            keeps_buffers: false,
            offers_pieces: false,
            side: Side::Server,
            recent: [0; 2],
            priorities: Priorities::default(),
        };
        streams.audit();
        let stopped = if from.is_empty() { Some(Stopped::UNKNOWN) } else { load(from)? };
        let early = streams.table.streams().iter().any(Stream::has_early_stop).then(EarlyStops::default);
        streams.peer_stops = (early.is_some() || stopped.is_some())
            .then(|| Box::new(PeerStops { early, stopped: stopped.unwrap_or_default() }));
        let priorities = streams.table.streams().iter().map(|stream| stream.send.priority());
        priorities.chain(streams.compacted.priorities()).for_each(|priority| streams.priorities.include(priority));
        let accepted = streams.sent.checked_add(streams.totals.unsent)?;
        (streams.allowance.take(accepted, streams.send_limit) == accepted).then_some(streams)
    }
}

impl Streams {
    pub fn offer_unread_again(&mut self) {
        let unread = self.table.streams().iter().filter(|stream| !stream.receive.unread().0.is_empty());
        Vec::from_iter(unread.map(|stream| stream.id)).into_iter().for_each(|id| self.resume(id));
    }

    pub fn is_fed_by_handler_alone(&self) -> bool {
        let feeds = self.table.streams().iter().map(|stream| stream.send.feed);
        !self.has_writers() && feeds.chain(self.compacted.feeds()).all(|feed| feed == Feed::Handler)
    }
}
