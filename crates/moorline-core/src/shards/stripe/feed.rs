//! The node's events: entries for the rooms' local groups, and the answers to this gateway's commands.

use super::upkeep::PROBE;
use super::{Pending, Rooms, Stripe};
use crate::Instant;
use crate::endpoint::SeatIndex;
use crate::group::LOG_LEN_MIN;
use crate::shards::STRIPES;
use crate::shards::raw::split_author;
use crate::shards::rooms::Loss;
use crate::shards::seat::{Feed, Kind, Role, Turn};
use moorline_log::ledger::{End, Entry, Event, Events, Position, Welcome};
use moorline_log::{Event as LogEvent, RoomId};

impl Stripe {
    /// Has the node do what is due, and applies what comes of it.
    pub fn flush(&mut self, now: Instant) {
        self.has_flushed = true;
        loop {
            self.submit_queued();
            self.detach_lost_turns();
            self.node.flush(now.0, &mut |event| self.rooms.on_event(event));
            if !self.rooms.doubted.is_empty() {
                self.close_doubted_rooms();
            }
            if self.rooms.to_detach.is_empty() && self.rooms.to_submit.is_empty() && self.rooms.to_resend.is_empty() {
                return;
            }
        }
    }
}

impl Rooms {
    /// The node has been replaced, and the new one has none of their turns and commands.
    pub fn lose_all(&mut self) {
        (0..self.shards.len()).for_each(|shard| self.lose_shard(shard, Loss::Broken, |_| true));
        self.shards.iter_mut().flat_map(|it| it.rooms.values_mut()).for_each(|room| room.backlog = Default::default());
        (self.backlog_cost, self.to_submit) = Default::default();
        std::mem::take(&mut self.pending).into_values().for_each(|pending| self.settle(pending, false));
    }

    fn on_event(&mut self, event: LogEvent<'_>) {
        match event {
            LogEvent::Item { room, bytes, own } => {
                self.shard(room).quiet = 0;
                let pending = own.as_ref().and_then(|own| self.take_pending(room, own.token));
                #[cfg(feature = "test-hooks")]
                own.into_iter().for_each(|own| self.show_logged(room, own.command));
                let mut is_full = false;
                for event in Events::read(bytes, own.map(|own| own.command)) {
                    is_full |= matches!(event, Event::Full);
                    self.on_room_event(room, event, pending.as_ref().map(|pending| pending.seat));
                }
                own.into_iter().for_each(|_| self.hold(room, is_full));
                pending.into_iter().for_each(|pending| self.settle(pending, true));
            }
            // A player's message is not sent again, since the player may have given it to another gateway.
            LogEvent::Unanswered { room, own, is_logged: Some(false) }
                if self.pending.get(&own.token).is_some_and(|it| matches!(it.kind, Kind::Post(..))) =>
            {
                self.to_resend.push((room, own.token, own.command.to_vec()));
            }
            LogEvent::Unanswered { room, own, is_logged } => {
                let is_in_doubt = is_logged.is_none() && matches!(room, RoomId::Group(_));
                let is_logged = is_logged == Some(true);
                #[cfg(feature = "test-hooks")]
                is_logged.then(|| self.show_logged(room, own.command));
                if let Some(pending) = self.take_pending(room, own.token) {
                    self.doubted.extend((is_in_doubt && matches!(pending.kind, Kind::Post(..))).then_some(room));
                    self.lose(pending.seat, Loss::Broken);
                    self.settle(pending, is_logged);
                }
            }
            LogEvent::Gap { shard } | LogEvent::Lost { shard } => {
                let shard = usize::from(shard) / STRIPES;
                self.shards[shard].rooms.values_mut().for_each(|room| room.position = Position::default());
                self.lose_shard(shard, Loss::Broken, |_| true);
            }
            LogEvent::BadLink { peer, error } => {
                tracing::error!(gateway = peer.number, %error, "a sibling's log cannot be read, so its link is reset");
                self.bad_links.push((peer, error));
            }
            LogEvent::Stranded { shard, is_stranded } => {
                self.shards[usize::from(shard) / STRIPES].is_stranded = is_stranded
            }
        }
    }

    #[cfg(feature = "test-hooks")]
    fn show_logged(&self, room: RoomId, command: &[u8]) {
        use moorline_log::ledger::Command;
        if let (RoomId::Group(_), Some(Command::Post(entry))) = (room, Command::decode(command)) {
            crate::shards::hooks::show(self.watcher.as_ref(), None, entry);
        }
    }

    fn take_pending(&mut self, room: RoomId, token: u64) -> Option<Pending> {
        if token == PROBE {
            self.shard(room).is_probed = false;
        }
        self.pending.remove(&token)
    }

    /// `sender` has submitted the command that caused it.
    fn on_room_event(&mut self, id: RoomId, event: Event<'_>, sender: Option<SeatIndex>) {
        let seat_of = |turn: u64| {
            let has_turn = |it: &&super::Seat| it.room == id && matches!(it.turn, Turn::Open | Turn::Ending { .. });
            self.seats.get(turn as usize).filter(has_turn).map(|_| turn as SeatIndex)
        };
        match event {
            Event::Entry { index, entry, .. } => self.on_entry(id, index, &entry, sender),
            Event::Welcome(welcome) => seat_of(welcome.turn).into_iter().for_each(|it| self.on_welcome(it, &welcome)),
            Event::Ended(turn, end) => seat_of(turn).into_iter().for_each(|it| self.on_ended(it, end)),
            // It has said something before its welcome, so it cannot count its fates.
            Event::Repeat(turn) => seat_of(turn).into_iter().for_each(|it| self.lose(it, Loss::Broken)),
            Event::LeastLag(lag) => self.find(id).into_iter().for_each(|room| room.group.note_least_lag(lag)),
            Event::LagAsked => self.ask_lag(id),
            Event::Full => {}
        }
    }

    fn on_entry(&mut self, id: RoomId, index: u64, entry: &Entry<'_>, sender: Option<SeatIndex>) {
        let shard = &mut self.shards[usize::from(id.shard(self.shard_count)) / STRIPES];
        let Some(room) = shard.rooms.get_mut(&id) else { return };
        room.group.prefetch();
        room.position.index = index;
        let (was_backed_up, mut backlog) = (room.is_backed_up, 0);
        match (room.format, entry) {
            (None, Entry::Message(message)) => {
                #[cfg(feature = "test-hooks")]
                crate::shards::hooks::show(self.watcher.as_ref(), Some(room.position), message);
                let sender = sender.and_then(|sender| self.seats[sender as usize].member());
                backlog = room.group.deliver_bounded(sender, split_author(message).1);
            }
            (None, _) => {}
            (Some(format), _) => {
                // A join or a leave also causes the entry that announces it.
                let is_said = matches!(entry, Entry::Message(_) | Entry::Refused);
                let author = sender.filter(|&it| is_said && matches!(self.seats[it as usize].role, Role::Player(_)));
                for &listening in &room.listeners {
                    let listener = self.seats[listening as usize].listener();
                    listener.into_iter().for_each(|it| it.on_entry(room.position, entry, author == Some(listening)));
                }
                let mut author = author.map(|author| &mut self.seats[author as usize]);
                let is_asked = author.as_mut().and_then(|seat| seat.as_player()).is_some_and(|player| {
                    player.decided += 1;
                    player.decided <= player.asked
                });
                let member = author.and_then(|seat| seat.member());
                self.frame.clear();
                format.write(entry, &mut self.frame);
                backlog = room.group.deliver_bounded(member, &self.frame);
                if let Some(member) = member {
                    self.frame.clear();
                    let may_wait = format.write_own(entry, &mut self.frame);
                    member.insert(&self.frame, may_wait && !is_asked);
                }
            }
        }
        room.is_backed_up |= room.group.is_too_much(backlog);
        if room.is_backed_up && !was_backed_up {
            self.report_lag(id);
        }
        if backlog >= LOG_LEN_MIN {
            self.crowded.insert(id);
        }
    }

    fn on_welcome(&mut self, index: SeatIndex, welcome: &Welcome<'_>) {
        let (seat, room) = self.seat_and_room(index);
        if welcome.end.is_none() {
            let last = welcome.replay.last().map_or(welcome.start.index, |last| last.index);
            room.position = Position { index: last, ..welcome.start };
        }
        if !matches!(seat.feed, Feed::Awaited(_)) {
            return;
        }
        let mut first = Vec::new();
        match &mut seat.role {
            Role::Raw(raw) if welcome.has_gap => {
                if raw.came_unconfirmed {
                    seat.lose_message(&room.group);
                }
                return self.lose(index, Loss::Broken);
            }
            Role::Raw(raw) => {
                for replayed in welcome.replay {
                    if let Entry::Message(message) = replayed.entry
                        && let (author, message) = split_author(message)
                        && author != raw.author
                    {
                        first.extend_from_slice(message);
                    }
                }
            }
            Role::Player(player) => {
                if !welcome.is_new {
                    (player.said, player.decided) = (welcome.count, welcome.count);
                }
                player.listener.iter_mut().for_each(|listener| listener.on_welcome(welcome, &mut first));
            }
        }
        seat.begin_feed(&room.group, &first);
        room.listeners.extend(matches!(seat.feed, Feed::Listener).then_some(index));
        welcome.end.into_iter().for_each(|end| self.on_ended(index, end));
    }

    fn on_ended(&mut self, index: SeatIndex, end: End) {
        let (seat, mut last) = (&mut self.seats[index as usize], Vec::new());
        let fin = match (&mut seat.role, end) {
            (Role::Raw(_), End::Left) => seat.turn == Turn::Ending { fin: true },
            (Role::Raw(_), _) | (Role::Player(_), End::Fenced) => {
                seat.turn = if seat.turn == Turn::Open { Turn::None } else { seat.turn };
                return self.lose(index, Loss::Broken);
            }
            (Role::Player(player), _) => {
                player.listener.iter_mut().for_each(|listener| listener.on_ended(end, &mut last));
                true
            }
        };
        self.finish(index, &last, fin);
    }

    fn finish(&mut self, index: SeatIndex, last: &[u8], fin: bool) {
        let (seat, room) = self.seat_and_room(index);
        let lingers = seat.end_feed(&room.group, last, fin);
        seat.turn = if lingers { Turn::Finished } else { Turn::None };
        self.lingering.extend(lingers.then_some(index));
        self.retire_listener(index);
    }

    /// The command has had its answer, or never will.
    fn settle(&mut self, Pending { seat: index, kind }: Pending, is_logged: bool) {
        let cost = kind.cost();
        let (seat, room) = self.seat_and_room(index);
        (seat.pending, seat.unconfirmed) = (seat.pending - 1, seat.unconfirmed - cost);
        room.unconfirmed -= cost;
        let was_owed = seat.is_last_holder(&kind);
        match kind {
            Kind::Post(_, on_done) => {
                if is_logged {
                    seat.note_logged(&room.group);
                } else {
                    seat.lose_message(&room.group);
                }
                self.figures.messages_lost += u64::from(!is_logged);
                self.deferred.outcomes.extend(on_done.map(|on_done| (on_done, is_logged)));
            }
            Kind::End => {
                if let Turn::Ending { fin } = seat.turn {
                    self.finish(index, &[], fin);
                }
            }
            Kind::Join | Kind::Say(_) => {}
        }
        (self.unconfirmed, self.posts) = (self.unconfirmed - cost, self.posts - usize::from(was_owed));
        self.share.set(self.unconfirmed);
        self.figures.messages += u64::from(cost > 0 && is_logged);
        self.on_room_made(index);
        self.free_if_unused(index);
    }
}
