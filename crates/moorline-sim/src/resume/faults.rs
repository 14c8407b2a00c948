//! What happens to phones and gateways in a seed, and what their applications do besides talking.

use super::{Run, Said, Tunnel};
use moorline_core::Micros;
use moorline_rooms::{Event, Start};
use moorline_sim::kit::Verdict;
use moorline_sim::kit::pick;
use moorline_sim::world::{HostId, MS, SECOND};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    Loss,
    Tunnel,
    /// A tunnel or a suspend past the idle timeout, the history or the seat's time.
    Absence,
    Suspend,
    Rebind,
    /// The application takes no events.
    Nap,
    Burst,
    Request,
    Echo,
    /// A member leaves, and joins again at once: from now, from the oldest entry, or from another's position.
    Rejoin,
    SecondDevice,
    Kick,
    /// The gateway closes a connection with code 0.
    Dismiss,
    Pause,
    TakeOver,
    /// Every process is killed, and with them every log.
    KillAll,
    /// As many gateways at once as may die without a loss, or fewer.
    Kill,
    Drain,
    Evacuate,
    Cut,
    LossyWires,
    Moves,
    Depose,
    Mend,
}

pub(super) const OF_PHONES: [(Fault, usize); 13] = [
    (Fault::Loss, 3),
    (Fault::Tunnel, 6),
    (Fault::Absence, 1),
    (Fault::Suspend, 3),
    (Fault::Rebind, 2),
    (Fault::Nap, 2),
    (Fault::Burst, 3),
    (Fault::Request, 5),
    (Fault::Echo, 3),
    (Fault::Rejoin, 4),
    (Fault::SecondDevice, 1),
    (Fault::Kick, 1),
    (Fault::Dismiss, 4),
];

pub(super) const OF_A_LONE_GATEWAY: [(Fault, usize); 3] =
    [(Fault::Pause, 3), (Fault::TakeOver, 8), (Fault::KillAll, 1)];

pub(super) const OF_A_CLUSTER: [(Fault, usize); 10] = [
    (Fault::Pause, 5),
    (Fault::KillAll, 1),
    (Fault::Kill, 8),
    (Fault::Drain, 2),
    (Fault::Evacuate, 3),
    (Fault::Cut, 5),
    (Fault::LossyWires, 2),
    (Fault::Moves, 8),
    (Fault::Depose, 1),
    (Fault::Mend, 6),
];

/// The world has room for 256 machines, and each costs every event some time.
const PHONES_MAX: usize = 12;

impl Run {
    pub(super) fn cause(&mut self, fault: Fault) -> Verdict {
        let (phone, now) = (self.rng.random_range(0..self.scene.phones.len()), self.scene.now());
        let (host, machines) = (self.scene.phones[phone].host, self.scene.machines());
        let gateway = self.rng.random_range(0..machines.len());
        let is_awake = |stay: &&usize| self.is_awake(self.scene.record().stays[**stay].phone);
        let awake = Vec::from_iter(self.active.iter().filter(is_awake).copied());
        let (stay, span) = (awake.choose(&mut self.rng).copied(), self.draw_span());
        self.note((fault, "phone", phone, "gateway", gateway, "stay", stay, "span", span));
        match (fault, stay) {
            (Fault::Loss, _) => {
                let mut radio = self.scene.radio.borrow_mut();
                radio.loss = pick(&mut self.rng, &[0.0, 0.02, 0.2]);
                radio.jitter = pick(&mut self.rng, &[0, 30 * MS]);
            }
            (Fault::Tunnel, _) => {
                let kind = pick(&mut self.rng, &[Tunnel::Dark, Tunnel::Deaf, Tunnel::Mute]);
                self.scene.radio.borrow_mut().tunnels.insert(host, (kind, now + span));
            }
            (Fault::Absence, _) => {
                let span = SECOND * pick(&mut self.rng, &[45, 45, 45, 45, 45, 45, 45, 150, 150, 700]);
                self.note(("for", span));
                self.scene.radio.borrow_mut().tunnels.insert(host, (Tunnel::Dark, now + span));
                if self.rng.random() {
                    self.pause(host, span);
                }
            }
            (Fault::Suspend, _) => self.pause(host, span),
            (Fault::Rebind, _) => self.scene.site.world[host].rebind(now),
            (Fault::Nap, Some(stay)) => self.scene.record().stays[stay].naps_until = now + span,
            (Fault::Burst, Some(stay)) => (0..self.rng.random_range(2..200)).for_each(|_| self.talk(stay)),
            (Fault::Request, _) if self.is_awake(phone) => {
                let (count, len) = pick(&mut self.rng, &[(1, 0), (1, 0), (1, 50_000), (40, 10)]);
                let waiting = self.scene.record().requests.iter().filter(|it| it.outcome.is_none()).count();
                (0..count).filter(|_| waiting < 200).for_each(|_| self.scene.request(phone, len));
            }
            (Fault::Echo, _) if self.is_awake(phone) => (0..3).for_each(|_| self.scene.echo(phone)),
            (Fault::Rejoin, Some(stay)) => self.rejoin(stay),
            (Fault::SecondDevice, Some(stay)) if self.scene.phones.len() < PHONES_MAX => {
                let (room, player) = (self.scene.rooms[stay].number(), self.scene.record().stays[stay].player.clone());
                let phone = self.add_phone(&String::from_utf8_lossy(&player));
                self.scene.record().doubled.push(player);
                self.join(phone, room, Start::Now);
            }
            (Fault::Kick, Some(stay)) if self.is_running(machines[gateway]) => self.scene.kick(gateway, stay),
            (Fault::Dismiss, _) => {
                self.scene.connections().choose(&mut self.rng).into_iter().for_each(|it| _ = it.abort(0, ""));
            }
            (Fault::Pause, _) => self.pause(machines[gateway], span),
            (Fault::TakeOver, _) if self.is_running(machines[0]) => {
                self.scene.take_over(self.rng.random_range(0..60 * MS), self.rng.random_ratio(3, 4))?;
                self.scene.record().reach("a take-over");
            }
            (Fault::KillAll, _) if self.rng.random_ratio(1, 3) => {
                self.note("every log is lost");
                self.scene.record().log_losses.push(now);
                machines.iter().for_each(|&machine| self.kill(machine));
                self.chat_for(span)?;
                self.mend_gateways();
            }
            (Fault::Kill, _) if self.scene.is_whole() => {
                let mut victims = machines.clone();
                victims.shuffle(&mut self.rng);
                victims.truncate(self.rng.random_range(1..machines.len().min(3)));
                self.note(("killed", &victims));
                self.scene.record().reach(if victims.len() == 1 { "a kill" } else { "two kills at once" });
                victims.into_iter().for_each(|machine| self.kill(machine));
            }
            (Fault::Drain | Fault::Evacuate, _) if self.scene.is_whole() => {
                let endpoint = self.scene.site.world[machines[gateway]].endpoint.clone();
                match fault {
                    Fault::Drain => endpoint.drain(1000, Duration::from_secs(2), 0),
                    _ => endpoint.evacuate(1000, Duration::from_secs(4), 0),
                }
                self.scene.record().reach("a gateway was emptied");
                self.chat_for(span.min(5 * SECOND))?;
                if self.has_only_copies_behind_a_cut(machines[gateway]) {
                    self.note("it has the only copy of some logs");
                    self.scene.record().log_losses.push(self.scene.now());
                }
                self.kill(machines[gateway]);
                self.scene.restart(gateway);
            }
            (Fault::Cut, _) => {
                let (mut sides, mut wires) = (machines.clone(), self.scene.site.wires.borrow_mut());
                sides.shuffle(&mut self.rng);
                let (one, other) = sides.split_at(self.rng.random_range(1..sides.len()));
                wires.faults.clear();
                match self.rng.random_range(0..4) {
                    0 => wires.cut_one_way(one, other),
                    1 => wires.cut(&one[..1], &other[..1]),
                    _ => wires.cut(one, other),
                }
                let cuts = Vec::from_iter(wires.faults.keys().map(|(from, to)| (from.0, to.0)));
                drop(wires);
                self.note(cuts);
            }
            (Fault::LossyWires, _) => self.scene.site.wires.borrow_mut().loss = pick(&mut self.rng, &[0.02, 0.2]),
            (Fault::Moves, _) => {
                for connection in self.scene.connections() {
                    let number = self.scene.site.machine(pick(&mut self.rng, &machines)).number;
                    _ = connection.run(move |turn| turn.move_to_gateway(number));
                }
            }
            (Fault::Depose, _) => self.scene.site.raft_mut().depose(),
            (Fault::Mend, _) => self.mend_gateways(),
            _ => {}
        }
        Ok(())
    }

    fn draw_span(&mut self) -> Micros {
        let span = pick(&mut self.rng, &[300 * MS, 2 * SECOND, 8 * SECOND]);
        self.rng.random_range(span / 4..span)
    }

    /// A cluster that is cut in two goes on with the copies of one side, which may be a single gateway.
    fn has_only_copies_behind_a_cut(&self, machine: HostId) -> bool {
        let (site, number) = (&self.scene.site, self.scene.site.machine(machine).number);
        let is_alone = |row: &moorline_log::Row| row.copies.iter().all(|copy| copy.number == number);
        !site.wires.borrow().faults.is_empty() && site.raft().plan().rows.iter().any(is_alone)
    }

    fn is_running(&self, machine: HostId) -> bool {
        self.scene.site.machine(machine).is_alive && !self.pauses.contains_key(&machine)
    }

    fn pause(&mut self, host: HostId, span: Micros) {
        self.scene.site.world[host].paused = true;
        self.pauses.insert(host, self.scene.now() + span);
    }

    fn kill(&mut self, machine: HostId) {
        self.pauses.remove(&machine);
        self.scene.site.kill(machine);
    }

    pub(super) fn mend_gateways(&mut self) {
        let mut wires = self.scene.site.wires.borrow_mut();
        (wires.faults, wires.loss) = Default::default();
        drop(wires);
        for (gateway, machine) in self.scene.machines().into_iter().enumerate() {
            if !self.scene.site.machine(machine).is_alive {
                self.pauses.remove(&machine);
                self.scene.restart(gateway);
            }
        }
    }

    fn rejoin(&mut self, stay: usize) {
        let (phone, room) = (self.scene.record().stays[stay].phone, self.scene.rooms[stay].number());
        let snapshot = self.snapshot_of(room);
        self.scene.leave(stay);
        self.active.retain(|&other| other != stay);
        match (self.rng.random_range(0..3), snapshot) {
            (0, Some((start, follows))) => {
                let stay = self.join(phone, room, start);
                self.scene.record().stays[stay].follows = Some(follows);
                self.scene.record().reach("a join from another's position");
            }
            (1, _) => _ = self.join(phone, room, Start::Oldest),
            _ => _ = self.join(phone, room, Start::Now),
        }
    }

    /// The position of a member whose last event was a message, and that message.
    fn snapshot_of(&self, room: u64) -> Option<(Start, super::MessageId)> {
        let record = self.scene.record();
        self.active.iter().filter(|&&stay| record.stays[stay].room == room).find_map(|&stay| {
            let Some((_, Event::Message { message, .. })) = record.stays[stay].events.last() else { return None };
            Some((Start::At(self.scene.rooms[stay].position()?), Said::id(message)?))
        })
    }
}
