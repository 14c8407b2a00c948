use super::*;
use crate::cluster::beat::Message;

/// What gateway 1 of three knows once gateway 0, which runs 0.2.0, has answered it.
fn upgraded(address_of: impl Fn(u16) -> SocketAddr) -> Standing {
    let mut standing = Standing::new(1, 7);
    standing.set_list(Instant(1), Arc::new((0..3).map(|it| (it, address_of(it))).collect()));
    hear_the_last_release(&mut standing, 0..3);
    standing
}

fn hear_the_last_release(standing: &mut Standing, judges: std::ops::Range<u16>) {
    let judges = Judges::from_iter(judges);
    let in_force = [Bench { generation: 1, judges: judges.clone(), locations: Locations::new() }].into_iter().collect();
    let (stamp, term, sent_at, verdict) = (Stamp::default(), standing.own.term, Instant(2), Verdict::Stale);
    let summary = Summary { judges, in_force, ..Summary::default() };
    let answer = Answer { judge: 0, stamp, term, sent_at, verdict, versions: (0, 0), entries: Vec::new(), summary };
    let Some(Message::Answer(answer)) = Message::decode(&Message::Answer(answer).encode()) else { panic!() };
    standing.on_answer(Instant(3), answer);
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
        standing
            .on_beat(now, &Beat { entry, sent_at: now, stamp, version: 0, summary, sent_to: None, is_padded: false });
        standing.take_census(now);
        assert_eq!(standing.in_force.is_only(&standing.census.bench), are_most);
    }
}

/// Gateways that reach each other, and no others. As judges, they give a lease to whoever asks.
fn play(side: &mut [Standing], from: Instant) -> Instant {
    let mut now = from;
    while now - from < 4 * LEASE {
        now = now + REPEAT;
        for asker in 0..side.len() {
            side[asker].review(now);
            side[asker].take_census(now);
            for (_, address, _, beat) in side[asker].take_beats(now, false, || now.0) {
                let Some(judge) = side.iter_mut().find(|it| it.address == Some(address)) else { continue };
                judge.on_beat(now, &beat);
                let answer = Answer {
                    judge: judge.own.gateway,
                    stamp: Stamp { incarnation: judge.own.term.incarnation, at: now },
                    term: beat.entry.peer.term,
                    sent_at: now,
                    verdict: Verdict::Leased,
                    versions: (0, 0),
                    entries: Vec::new(),
                    summary: judge.summary(now),
                };
                side[asker].on_answer(now, answer);
            }
        }
    }
    now
}

#[derive(Clone, Copy, PartialEq)]
enum Split {
    AfterTheUpgrade,
    AmidIt,
    /// The replacements start with the new list, and nobody else gets it.
    AmidItWithNoReload,
    /// The new list comes before the small side has missed its judges.
    AmidItWithAnEarlyReload,
}

fn list_of(machines: [u8; 5]) -> Arc<HashMap<u16, SocketAddr>> {
    Arc::new((0..).zip(machines.map(|it| ([10, 0, 0, it], 443).into())).collect())
}

fn start(now: Instant, gateway: u16, machines: [u8; 5]) -> Standing {
    let mut standing = Standing::new(gateway, 1 + u64::from(machines[usize::from(gateway)]));
    standing.set_list(now, list_of(machines));
    standing
}

fn is_in(standing: &Standing, now: Instant) -> bool {
    standing.lease().is_some_and(|(_, until)| now < until)
}

/// Five are upgraded from 0.2.0. Gateways 3 and 4 are cut off, and 0 and 1 are replaced on their side.
fn replace_two_judges_in_a_split(split: Split) {
    let (old, new) = ([0, 1, 2, 3, 4], [5, 6, 2, 3, 4]);
    let mut large = Vec::from_iter((0..5).map(|gateway| start(Instant(1), gateway, old)));
    large.iter_mut().for_each(|it| hear_the_last_release(it, 0..5));
    let now = if split == Split::AfterTheUpgrade { play(&mut large, Instant(3)) } else { Instant(3) };
    let mut small = large.split_off(3);
    play(&mut large, now);
    let now = if split == Split::AmidItWithAnEarlyReload { now } else { play(&mut small, now) };
    small.iter_mut().filter(|_| split != Split::AmidItWithNoReload).for_each(|it| it.set_list(now, list_of(new)));
    small.extend([0, 1].map(|gateway| start(now, gateway, new)));
    play(&mut large, now);
    let now = play(&mut small, now);
    assert!(large.iter().all(|it| is_in(it, now)));
    assert!(!small.iter().any(|it| is_in(it, now)), "both sides are in");
}

#[test]
fn judges_that_are_replaced_in_a_split_after_an_upgrade_found_no_second_cluster() {
    replace_two_judges_in_a_split(Split::AfterTheUpgrade);
}

#[test]
fn nor_do_judges_that_are_replaced_in_a_split_that_began_amid_the_upgrade() {
    [Split::AmidIt, Split::AmidItWithNoReload, Split::AmidItWithAnEarlyReload]
        .into_iter()
        .for_each(replace_two_judges_in_a_split);
}

/// Gateway 0 was replaced before the upgrade, and gateway 4 has missed that list.
#[test]
fn a_stale_address_that_a_split_amid_the_upgrade_has_bound_keeps_nobody_out_and_goes_with_its_list() {
    let (stale, list) = ([0, 1, 2, 3, 4], [5, 1, 2, 3, 4]);
    let mut all = Vec::from_iter((0..5).map(|it| start(Instant(1), it, if it == 4 { stale } else { list })));
    all.iter_mut().for_each(|it| hear_the_last_release(it, 0..5));
    play(&mut all[..4], Instant(3));
    let now = play(&mut all[4..], Instant(3));
    let now = play(&mut all, now);
    assert!(all.iter().all(|it| is_in(it, now) && it.is_list_pending()));
    all[4].set_list(now, list_of(list));
    let now = play(&mut all, now);
    assert!(all.iter().all(|it| is_in(it, now) && it.in_force.is_only(&it.census.bench)));
}

/// Gateway 4 runs 0.2.0, and has missed the list that removed 5 and 6. They might as well be cut off, and a cluster.
#[test]
#[should_panic(expected = "they are out")]
fn a_stale_list_on_the_last_release_puts_no_upgraded_gateway_out() {
    let mut upgraded = Vec::from_iter((0..4).map(|it| start(Instant(1), it, [0, 1, 2, 3, 4])));
    upgraded.iter_mut().for_each(|it| hear_the_last_release(it, 0..5));
    let now = play(&mut upgraded, Instant(3));
    assert!(upgraded.iter().all(|it| is_in(it, now)));
    hear_the_last_release(&mut upgraded[0], 4..7);
    let now = play(&mut upgraded, now);
    assert!(upgraded.iter().all(|it| is_in(it, now)), "they are out");
}
