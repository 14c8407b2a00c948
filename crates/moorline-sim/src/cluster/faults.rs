//! What happens to a cluster in a seed.

use super::{OUT_WITHIN, Run};
use crate::check::{Verdict, demand};
use crate::choice::pick;
use crate::world::{Costs, Datagram, HostId, MS, SECOND};
use moorline_core::keys::{Keyring, Secret, Stage};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    ShortPause,
    Loss,
    /// With time to notice it, and then a new process.
    LostMachine,
    Scale,
    KeyringStep,
    Overload,
    Drain,
    Replays,
    DeafCourier,
    Pause,
    Kill,
    Restart,
    ShutDown,
    Split,
    OneWaySplit,
    /// Two sides that only one machine reaches both of.
    Bridge,
    RandomCuts,
    SlowWires,
    HeavyLoss,
    Mend,
    AbortLink,
    RaftTrouble,
    /// An operator removes a machine that is dead.
    Remove,
}

/// No gateway may go out for these but one that loses its process.
pub(super) const MILD: [(Fault, usize); 9] = [
    (Fault::ShortPause, 4),
    (Fault::Loss, 2),
    (Fault::LostMachine, 1),
    (Fault::Scale, 5),
    (Fault::KeyringStep, 5),
    (Fault::Overload, 1),
    (Fault::Drain, 1),
    (Fault::Replays, 2),
    (Fault::DeafCourier, 2),
];

pub(super) const HARSH: [(Fault, usize); 12] = [
    (Fault::Pause, 3),
    (Fault::Kill, 2),
    (Fault::Restart, 5),
    (Fault::ShutDown, 1),
    (Fault::Split, 4),
    (Fault::OneWaySplit, 2),
    (Fault::Bridge, 3),
    (Fault::RandomCuts, 2),
    (Fault::SlowWires, 2),
    (Fault::HeavyLoss, 1),
    (Fault::Mend, 5),
    (Fault::AbortLink, 1),
];

pub(super) const OF_RAFT: [(Fault, usize); 2] = [(Fault::RaftTrouble, 3), (Fault::Remove, 2)];

/// Each roll has three steps: a new secret is accepted, it mints, and the old one is left out.
fn keyring_at(step: u8) -> Keyring {
    let secret = |roll: u8, stage| Secret { config_id: roll, stage, bytes: [7 + roll; 32] };
    let (old, new) = (step / 3, step / 3 + 1);
    let secrets = match step % 3 {
        0 => vec![secret(old, Stage::Minting)],
        1 => vec![secret(old, Stage::Minting), secret(new, Stage::Accepted)],
        _ => vec![secret(old, Stage::Accepted), secret(new, Stage::Minting)],
    };
    Keyring::new(secrets).expect("one secret mints")
}

impl Run {
    pub(super) fn cause(&mut self, fault: Fault) -> Verdict {
        let mut hosts = self.hosts.clone();
        hosts.shuffle(&mut self.rng);
        let (host, (one, other)) = (hosts[0], hosts.split_at(self.rng.random_range(1..=hosts.len())));
        self.note((fault, one, other));
        let wires = self.site.wires.clone();
        if matches!(fault, Fault::Split | Fault::OneWaySplit | Fault::Bridge | Fault::RandomCuts | Fault::Mend) {
            wires.borrow_mut().faults.clear();
        }
        let pairs = hosts.iter().flat_map(|&from| hosts.iter().map(move |&to| (from, to)));
        match fault {
            Fault::ShortPause => {
                self.site.world[host].paused = true;
                self.chat_for(200 * MS)?;
                self.site.world[host].paused = false;
                // Or two in a row would be a long one.
                self.chat_for(20 * MS)?;
            }
            Fault::Loss => {
                let mut wires = wires.borrow_mut();
                (wires.loss, wires.jitter) =
                    (pick(&mut self.rng, &[0.0, 0.01, 0.02]), pick(&mut self.rng, &[0, 10 * MS]));
            }
            Fault::LostMachine if self.is_mild && self.hosts.len() >= 3 => self.lose(host)?,
            Fault::LostMachine | Fault::Kill if !self.is_mild => self.site.kill(host),
            Fault::LostMachine | Fault::Kill => {}
            Fault::Scale => self.scale()?,
            Fault::KeyringStep => self.step_keyrings(one),
            Fault::Overload => self.overload(host),
            Fault::Drain => self.site.world[host].endpoint.drain(1000, Duration::from_millis(300), 0),
            Fault::Replays => self.replay(),
            Fault::DeafCourier => pick(&mut self.rng, &self.site.machine(host).couriers).set_deaf(self.rng.random()),
            Fault::Pause => self.site.world[host].paused ^= true,
            Fault::Restart => {
                one.iter().take(pick(&mut self.rng, &[1, 1, 2, 12])).for_each(|&it| self.site.restart(it, |_| {}))
            }
            Fault::ShutDown => {
                self.site.world[host].endpoint.shut_down();
                self.site.run_for(5 * MS)?;
                self.site.kill(host);
            }
            Fault::Split => wires.borrow_mut().cut(one, other),
            Fault::OneWaySplit => wires.borrow_mut().cut_one_way(one, other),
            Fault::Bridge => wires.borrow_mut().cut(&one[1..], other),
            Fault::RandomCuts => {
                wires.borrow_mut().faults.extend(pairs.filter(|_| self.rng.random_ratio(1, 3)).map(|it| (it, None)))
            }
            Fault::SlowWires => {
                let delay = Some(self.rng.random_range(50 * MS..SECOND));
                wires.borrow_mut().faults.extend(pairs.filter(|_| self.rng.random_ratio(1, 3)).map(|it| (it, delay)));
            }
            Fault::HeavyLoss => {
                let mut wires = wires.borrow_mut();
                (wires.loss, wires.jitter) = (pick(&mut self.rng, &[0.1, 0.5]), pick(&mut self.rng, &[0, 400 * MS]));
            }
            Fault::Mend => {
                hosts.iter().for_each(|&host| self.site.world[host].paused = false);
                self.site.mend_raft();
            }
            Fault::RaftTrouble => self.site.raft_mut().trouble(),
            Fault::Remove => {
                let dead = self.site.machines.iter().find(|it| !it.is_alive).map(|it| it.number);
                let is_removed = dead.is_some_and(|number| self.site.raft_mut().remove(number));
                *self.reached.entry("a removal").or_default() += u64::from(is_removed);
            }
            Fault::AbortLink => {
                let sibling = self.site.machine(hosts[hosts.len() - 1]).number;
                self.site.cluster(host).link(sibling).iter().for_each(|link| link.abort());
            }
        }
        Ok(())
    }

    /// A stranger goes on sending what the machine has sent.
    fn lose(&mut self, host: HostId) -> Verdict {
        let (number, hosts) = (self.site.machine(host).number, self.hosts.clone());
        self.site.wires.borrow_mut().loss = 0.0;
        self.chat_for(500 * MS)?;
        self.excused[usize::from(host.0)] += 1;
        self.site.kill(host);
        self.replay();
        self.chat_for(OUT_WITHIN)?;
        let keeps_it =
            hosts.iter().find(|&&it| self.site.view(it).is_some_and(|view| view.gateways().any(|it| it == number)));
        demand!(keeps_it.is_none(), "out in time", "{keeps_it:?} still counts gateway {number} in");
        *self.reached.entry("judged: a lost machine").or_default() += 1;
        self.site.restart(host, |_| {});
        self.settle()
    }

    /// Starts a spare machine, or stops one for good. One that could not pass its vote on is started again.
    fn scale(&mut self) -> Verdict {
        let host = HostId(self.rng.random_range(0..self.site.machines.len() as u8));
        self.note(("is to be added or removed", host));
        if self.hosts.contains(&host) {
            self.excused[usize::from(host.0)] += 1;
            self.site.world[host].endpoint.evacuate(1000, Duration::from_secs(1), 0);
            self.chat_for(SECOND)?;
            self.site.world[host].endpoint.shut_down();
            self.site.run_for(50 * MS)?;
            self.site.kill(host);
            self.hosts.retain(|&it| it != host);
        } else {
            self.hosts.push(host);
        }
        let is_needed = self.hosts.is_empty() || self.site.raft().voters().contains(&host);
        self.hosts.extend((is_needed && !self.hosts.contains(&host)).then_some(host));
        if self.hosts.contains(&host) {
            self.site.restart(host, |_| {});
        }
        *self.reached.entry("a gateway came or went").or_default() += 1;
        if self.is_mild { self.settle() } else { Ok(()) }
    }

    /// Those of `hosts` that are not ahead take a step, with the machines that have no process.
    fn step_keyrings(&mut self, hosts: &[HostId]) {
        let (least, running) = (self.keyring_steps.iter().copied().min().unwrap_or(0), self.hosts.clone());
        for host in (0..self.site.machines.len() as u8).map(HostId) {
            let step = &mut self.keyring_steps[usize::from(host.0)];
            if *step == least
                && least < 3 * Keyring::CONFIG_ID_MAX
                && (hosts.contains(&host) || !running.contains(&host))
            {
                *step += 1;
                self.site.set_keyring(host, &keyring_at(*step));
                *self.reached.entry("a forgotten secret").or_default() += u64::from(step.is_multiple_of(3));
            }
        }
    }

    /// A slow machine, and a burst of strangers' Initials that take twice its time to read.
    fn overload(&mut self, host: HostId) {
        (self.site.world[host].costs, self.site.world[host].slowdown) = (Costs::GATEWAY, 100);
        for _ in 0..600 {
            let mut bytes = [&b"\xc0\0\0\0\x01\x08"[..], &self.rng.random::<[u8; 8]>(), b"\0\0\x44\x9e"].concat();
            bytes.resize(1200, 0);
            let stranger = (HostId(200).ip(0, self.rng.random()), 999).into();
            self.site
                .world
                .inject(self.rng.random_range(0..SECOND / 10), Datagram::new(stranger, host.address(), bytes));
        }
    }

    /// Recorded datagrams come again for three seconds, some of them damaged, or to another machine.
    fn replay(&mut self) {
        let (wires, hosts) = (self.site.wires.clone(), self.hosts.clone());
        for mut datagram in wires.borrow().recorded.choose_multiple(&mut self.rng, 300).cloned() {
            let index = self.rng.random_range(0..datagram.bytes.len());
            let (change, delay) = (self.rng.random_range(0..6), self.rng.random_range(0..3 * SECOND));
            match change {
                0 => datagram.bytes[index] ^= 1,
                1 => datagram.bytes.truncate(index.max(1)),
                2 => datagram.to = pick(&mut self.rng, &hosts).address(),
                _ => {}
            }
            // A link's datagram ends in its packet's first byte. After a cut or a change of kind that would be ciphertext,
            // which no seed decides.
            if let ((1, _) | (0, 0), [_, .., last]) = ((change, index), &mut datagram.bytes[..]) {
                *last = delay as u8;
            }
            self.site.world.inject(delay, datagram);
        }
    }
}
