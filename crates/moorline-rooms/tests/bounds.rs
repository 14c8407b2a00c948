//! A member's queues are bounded, and say so.

use bytes::Bytes;
use moorline::Instant;
use moorline_rooms::phone::Member;
use moorline_rooms::wire::{Cause, Down, MESSAGE_MAX, Players, Welcome};
use moorline_rooms::{End, Event, Fate, GapCause, Position, PublishError, RoomConfig, Start};
use std::time::Duration;

const NOW: Instant = Instant(1);

fn frames(frames: &[Down<'_>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frames.iter().for_each(|frame| frame.put(&mut bytes));
    bytes
}

fn send_all(member: &mut Member) {
    while let len @ 1.. = member.output(NOW).len() {
        member.advance(len);
    }
}

fn events(member: &mut Member) -> Vec<Event> {
    std::iter::from_fn(|| member.next_event()).collect()
}

fn entered() -> Member {
    let mut member = Member::new(7, Start::Now, RoomConfig::default());
    member.attach(1);
    let (position, players) = (Position { epoch: 1, index: 0 }, Players::default());
    member.receive(&frames(&[Down::Welcome(Welcome {
        position,
        seat: 1,
        count: 0,
        last_refused: 0,
        skips: false,
        players,
    })]));
    assert_eq!(events(&mut member).len(), 1);
    member
}

#[test]
fn a_full_outbox_asks_for_its_fates_and_takes_more_after_them() {
    let mut member = entered();
    assert_eq!(member.publish(vec![0; MESSAGE_MAX + 1].into()), Err(PublishError::TooLong));
    let taken = (0..).take_while(|_| member.publish(Bytes::new()).is_ok()).count();
    assert_eq!((taken, member.publish(Bytes::new())), (4096, Err(PublishError::Full)));
    send_all(&mut member);
    assert!(member.awaits_answer());
    member.receive(&frames(&[Down::Own]));
    assert_eq!(member.publish(Bytes::new()), Ok(4096));
}

#[test]
fn brief_messages_that_have_expired_in_a_tunnel_make_way_for_fresh_ones() {
    let (mut member, lifetime) = (entered(), Duration::from_secs(1));
    member.set_silent(true);
    while member.publish_brief(NOW, vec![0; 1000].into(), lifetime).is_ok() {}
    let fresh = member.publish_brief(NOW + lifetime, "fresh".repeat(200).into(), lifetime).unwrap();
    let expired = events(&mut member).into_iter().filter(|it| matches!(it, Event::Fate { fate: Fate::Expired, .. }));
    assert_eq!(expired.count() as u64, fresh);
}

#[test]
fn a_member_whose_events_are_not_taken_stops_reading_and_loses_nothing() {
    let (mut member, stream) = (entered(), frames(&[Down::Message { from: b"Bo", message: &[7; 958] }; 3000]));
    let mut taken = member.receive(&stream);
    assert_eq!((taken / (stream.len() / 3000), member.is_reading()), (1025, false));
    assert_eq!(member.publish(Bytes::new()), Err(PublishError::Full));
    let mut heard = events(&mut member).len();
    while taken < stream.len() {
        taken += member.receive(&stream[taken..]);
        heard += events(&mut member).len();
    }
    assert_eq!((heard, member.position()), (3000, Some(Position { epoch: 1, index: 3000 })));
}

#[test]
fn a_member_that_leaves_with_its_events_untaken_still_learns_its_fates() {
    let mut member = entered();
    member.publish("last words".into()).unwrap();
    member.leave();
    send_all(&mut member);
    let stream = frames(&[Down::Message { from: b"Bo", message: &[7; 958] }; 3000]);
    let taken = member.receive(&stream);
    send_all(&mut member);
    assert_eq!((member.is_reading(), member.deadline()), (false, NOW + Duration::from_secs(3)));
    member.output(member.deadline());
    member.receive(&stream[taken..]);
    member.receive(&frames(&[Down::Own, Down::End { cause: Cause::Left, reason: b"" }]));
    let last = [
        Event::Gap { cause: GapCause::Unread, players: Vec::new() },
        Event::Fate { ticket: 0, fate: Fate::Confirmed, message: "last words".into() },
        Event::Ended(End::Left),
    ];
    assert_eq!(events(&mut member)[1025..], last);
}

#[test]
fn a_path_that_flaps_adds_no_events() {
    let mut member = entered();
    (0..1000).for_each(|flap| member.set_silent(flap % 2 == 0));
    assert_eq!(events(&mut member), [Event::Away, Event::Back]);
}
