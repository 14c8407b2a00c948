//! A room whose publishers wait for readers and for memory, while its members join, leave, close and move.

use crate::slow_members::{Speaker, reader};
use crate::stage::{Player, Stage};
use moorline_core::{ConnectionError, Metric, ReadError};
use moorline_sim::world::{MS, SECOND};
use rand::prelude::*;
use rayon::prelude::*;

/// Its place in the list of all is its number.
struct Said {
    gateway: usize,
    guest: Option<usize>,
}

struct Guest {
    player: Player,
    gateway: usize,
    may_have_moved: bool,
    /// How many messages had been said when it was told to join, and to end.
    joined_at: usize,
    ended_at: Option<usize>,
}

impl Guest {
    fn new(player: Player, gateway: usize, joined_at: usize) -> Self {
        Self { player, gateway, may_have_moved: false, joined_at, ended_at: None }
    }

    fn is_settled(&self) -> bool {
        let ends = self.player.ends();
        !self.may_have_moved && self.ended_at.is_none() && ends.member.is_some() && ends.closed.is_none()
    }

    fn heard(&self) -> Vec<usize> {
        let heard = self.player.heard();
        let whole = heard.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole.map(|line| line.trim().parse().unwrap()).collect()
    }
}

fn line(number: usize, rng: &mut StdRng) -> Vec<u8> {
    format!("{number}{}\n", " ".repeat(rng.random_range(0..20_000))).into()
}

fn play(rng: &mut StdRng) -> (Vec<Guest>, Vec<Said>) {
    let (mut stage, pace) = (Stage::new(), *[300_000, 1_000_000, 4_000_000].choose(rng).unwrap());
    let mut guests = Vec::from_iter((0..9).map(|it| Guest::new(reader(&mut stage, it % 3, pace), it % 3, 0)));
    let mut newcomers = Vec::from_iter((0..6).map(|it| (stage.connect(it % 3), it % 3)));
    (0..3).for_each(|gateway| stage.occupy(gateway, *[0, 55, 66, 78, 90].choose(rng).unwrap()));
    let (mut said, mut outage_until) = (Vec::new(), 0);
    for step in 1..=400 {
        let speaker = rng.random_range(0..guests.len());
        if guests[speaker].is_settled() && guests[speaker].player.say(&line(said.len(), rng)) {
            said.push(Said { gateway: guests[speaker].gateway, guest: Some(speaker) });
        }
        let (gateway, guest) = (rng.random_range(0..3), guests.choose_mut(rng).unwrap());
        match rng.random_range(0..120) {
            0..3 => {
                for mut publisher in Vec::from_iter((0..60).map(|_| stage.group(gateway).publisher())) {
                    said.extend(publisher.publish(&line(said.len(), rng)).ok().map(|()| Said { gateway, guest: None }));
                }
            }
            3 if guest.is_settled() => {
                guest.ended_at = Some(said.len());
                guest.player.finish();
            }
            4 if guest.is_settled() => {
                // A phone with a pace would leave the last bytes unread.
                (guest.ended_at, guest.player.ends().pace) = (Some(said.len()), None);
                guest.player.close();
            }
            5 | 6 => {
                guest.may_have_moved = true;
                _ = guest.player.server().run(move |turn| turn.move_to_gateway(gateway as u16));
            }
            7 if let Some((player, gateway)) = newcomers.pop() => {
                player.ends().pace = Some(pace);
                player.join(stage.group(gateway));
                guests.push(Guest::new(player, gateway, said.len()));
            }
            8 if outage_until < step => {
                outage_until = (step + rng.random_range(1..100)).min(400);
                match rng.random() {
                    true => stage.isolate(gateway),
                    false => stage.site.world[stage.gateways[gateway]].paused = true,
                }
            }
            _ => {}
        }
        if step == outage_until {
            stage.heal();
            stage.gateways.into_iter().for_each(|it| stage.site.world[it].paused = false);
        }
        stage.run(10 * MS);
    }
    guests.iter().for_each(|it| it.player.ends().pace = None);
    stage.run(15 * SECOND);
    (guests, said)
}

fn check(seed: u64, guests: &[Guest], said: &[Said]) {
    let heard = Vec::from_iter(guests.iter().map(Guest::heard));
    for (index, (guest, own)) in guests.iter().zip(&heard).enumerate() {
        let (who, ending) = (format!("with seed {seed}, guest {index}"), guest.player.ending());
        let is_delivered = guest.player.ends().closed == Some(ConnectionError::Closed { delivered: true });
        assert_ne!(ending, Some(Err(ReadError::Reset(3))), "{who} has lost its place");
        assert!(guest.ended_at.is_none() || ending.is_some() || is_delivered, "{who} hangs");
        for gateway in 0..3 {
            let is_for_it = |&it: &usize| said[it].gateway == gateway && said[it].guest != Some(index);
            let run = Vec::from_iter(own.iter().copied().filter(|&it| said[it].gateway == gateway));
            // A newcomer's run begins anywhere, but not before its join.
            let start = if guest.joined_at == 0 { 0 } else { run.first().copied().unwrap_or(said.len()) };
            assert!(gateway != guest.gateway || start >= guest.joined_at, "{who} heard the past");
            let all = Vec::from_iter((start..said.len()).filter(is_for_it));
            assert!(all.starts_with(&run), "{who} has a gap, a repeat or a message of its own");
            let owed_until = match (&ending, guest.ended_at) {
                (Some(Err(ReadError::Reset(_))), _) => 0,
                (_, None) => said.len(),
                (_, Some(end)) if gateway == guest.gateway && (ending == Some(Ok(())) || is_delivered) => end,
                _ => 0,
            };
            assert!(all.get(run.len()).is_none_or(|&next| next >= owed_until), "{who} has missed the end");
        }
        for theirs in &heard {
            let places = own.iter().filter_map(|it| theirs.iter().position(|other| other == it));
            assert!(places.is_sorted(), "{who} has an order of its own");
        }
    }
}

#[test]
fn members_of_a_held_room_hear_one_order_and_all_that_they_are_owed() {
    (0..12).into_par_iter().for_each(|seed| {
        let (guests, said) = play(&mut StdRng::seed_from_u64(seed));
        check(seed, &guests, &said);
    });
}

/// Its history must last until the source's `Hold` has reached the log.
#[test]
fn a_member_moves_over_a_slow_link_while_the_leader_is_short_of_memory() {
    let endings = [0, 52].map(|percent| {
        let (mut stage, mut speaker) = (Stage::with_budget(2 << 20), Speaker::default());
        let mover = stage.member(1);
        stage.occupy(0, percent);
        speaker.speak(&mut stage, 120_000, 6 * SECOND);
        for (from, to) in [(0, 1), (1, 0)] {
            stage.site.wires.borrow_mut().faults.insert((stage.gateways[from], stage.gateways[to]), Some(250 * MS));
        }
        speaker.speak(&mut stage, 120_000, 500 * MS);
        mover.cue(|turn, _| turn.move_to_gateway(2));
        // The room says 180,000 bytes from the link's slowing on, which is less than a move may miss.
        speaker.speak(&mut stage, 120_000, SECOND);
        stage.run(3 * SECOND);
        assert_eq!(stage.count(Metric::ClusterMovesAdopted), 1);
        mover.ending()
    });
    assert_eq!(endings[0], None);
    assert_eq!(endings[1], None, "it has lost its place");
}

#[test]
fn moves_that_have_ended_leave_the_copies_within_their_budget() {
    const BUDGET: u64 = 4 << 20;
    const ROOMS: u64 = 30;
    let peaks = [false, true].map(|moves| {
        let mut stage = Stage::with_budget(BUDGET as usize);
        let members = Vec::from_iter((0..ROOMS).map(|room| {
            let member = stage.connect(1);
            member.join(stage.endpoint(1).cluster_group(room));
            member
        }));
        stage.run(SECOND);
        members.iter().filter(|_| moves).for_each(|it| it.cue(|turn, _| turn.move_to_gateway(2)));
        stage.run(SECOND);
        assert_eq!(stage.count(Metric::ClusterMovesAdopted), if moves { ROOMS } else { 0 });
        let mut peak = 0;
        for _ in 0..200 {
            (0..ROOMS).for_each(|room| stage.endpoint(0).cluster_group(room).publish(&[b'.'; 2500]).unwrap());
            stage.run(100 * MS);
            peak = peak.max(stage.endpoint(0).total(Metric::HeldBytes));
        }
        stage.run(SECOND);
        members.iter().for_each(|it| assert_eq!((it.heard().len(), it.ending()), (500_000, None)));
        peak
    });
    assert!(peaks[0] < BUDGET * 3 / 4, "{peaks:?}");
    assert!(peaks[1] < BUDGET * 3 / 4, "the history of ended moves has passed the budget: {peaks:?}");
}

/// A silent gateway has a short feed in every shard.
#[test]
fn what_a_dead_gateway_has_missed_leaves_room_for_its_players() {
    const BUDGET: u64 = 4 << 20;
    const ROOMS: u64 = 120;
    let held = [false, true].map(|dies| {
        let mut stage = Stage::with_budget(BUDGET as usize);
        for room in 0..ROOMS {
            stage.connect(1).join(stage.endpoint(1).cluster_group(room));
        }
        stage.run(SECOND);
        if dies {
            stage.site.kill(stage.gateways[1]);
        }
        let mut most = 0;
        for tick in 0..100 {
            (0..ROOMS).for_each(|room| stage.endpoint(0).cluster_group(room).publish(&[b'.'; 300]).unwrap());
            stage.run(100 * MS);
            if tick >= 80 {
                most = most.max(stage.endpoint(0).total(Metric::HeldBytes));
            }
        }
        most
    });
    assert!(held[0] < BUDGET * 3 / 4, "{held:?}");
    assert!(held[1] < BUDGET * 3 / 4, "its players would be refused: {held:?}");
}
