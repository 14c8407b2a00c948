use super::*;
use crate::cluster::beat::Message;

/// What gateway 1 of three knows once gateway 0, which runs 0.2.0, has answered it.
fn upgraded(address_of: impl Fn(u16) -> SocketAddr) -> Standing {
    let mut standing = Standing::new(1, 7);
    standing.set_list(Instant(1), Arc::new((0..3).map(|it| (it, address_of(it))).collect()));
    let judges = Judges::from_iter(0..3);
    let in_force = [Bench { generation: 1, judges: judges.clone(), locations: Locations::new() }].into_iter().collect();
    let (stamp, term, sent_at, verdict) = (Stamp::default(), standing.own.term, Instant(2), Verdict::Stale);
    let summary = Summary { judges, in_force, ..Summary::default() };
    let answer = Answer { judge: 0, stamp, term, sent_at, verdict, versions: (0, 0), entries: Vec::new(), summary };
    let Some(Message::Answer(answer)) = Message::decode(&Message::Answer(answer).encode()) else { panic!() };
    standing.on_answer(Instant(3), answer);
    standing
}

#[test]
fn gateways_whose_lists_name_other_addresses_take_the_same_judges_from_the_last_release() {
    let one = upgraded(|it| ([10, 0, 0, it as u8], 443).into());
    let other = upgraded(|it| ([0xfd00, 0, 0, 0, 0, 0, 0, it], 443).into());
    assert!(one.in_force.is_known() && !one.is_list_pending() && one.takes_census());
    assert_eq!(one.in_force, other.in_force);
}

#[test]
fn they_get_their_locations_once_most_of_them_agree_although_one_is_down() {
    let address_of = |it: u16| SocketAddr::from(([10, 0, 0, it as u8], 443));
    let mut standing = upgraded(address_of);
    for (gateway, are_most) in [(1, false), (2, true)] {
        let (now, peer) = (Instant(10), Peer { gateway, ..standing.own });
        let (entry, stamp) = (Entry { peer, address: address_of(gateway), is_enrolled: true }, Stamp::default());
        let summary = standing.summary(now);
        standing.on_beat(now, &Beat { entry, sent_at: now, stamp, version: 0, summary, is_padded: false });
        standing.take_census(now);
        assert_eq!(standing.in_force.is_only(&standing.census.bench), are_most);
    }
}
