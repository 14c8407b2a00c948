//! Phones that talk in rooms over TCP close one after another, while a gateway is paused or cut off and just afterwards.

use super::app::Journal;
use super::networks::Condition;
use super::{Kind, Run};
use crate::Report;
use crate::check::{Verdict, demand};
use crate::choice::pick;
use crate::world::{HostId, MS, SECOND};
use moorline_core::{ConnectionError, Handler, Member, Service, StreamId, Turn};
use rand::Rng;
use std::fmt::Write;
use std::sync::Arc;

const PHONES: u64 = 24;

/// Runs one seed of such closes. Each must be delivered, and the gateway must have read all that it covers.
pub fn run_ferry_closes(seed: u64) -> Report {
    Run::new(seed).report(Run::close_beside_a_fault)
}

struct Rooms(Journal);

impl Service for Rooms {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Seated(self.0.clone(), None))
    }
}

/// Each phone has a room of its own, so that every gateway leads some.
struct Seated(Journal, Option<(HostId, Member)>);

impl Handler for Seated {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let Some(&first) = data.first() else { return 0 };
        let named = usize::from(self.1.is_none());
        let (phone, member) = self.1.get_or_insert_with(|| {
            let room = turn.cluster_group(first.into());
            (HostId(first), turn.join_with(stream, &room, &[]).expect("the stream is new"))
        });
        let taken = if member.publish(&data[named..]).is_ok() { data.len() - named } else { 0 };
        self.0.open().phones.entry(*phone).or_default().relayed += taken as u64;
        named + taken
    }
}

impl Run {
    fn close_beside_a_fault(&mut self) -> Verdict {
        for host in self.gateways.clone() {
            self.restart_with(host, Arc::new(Rooms(self.journal.clone())));
        }
        self.run_for(3 * SECOND)?;
        self.phones = (0..PHONES).map(|_| self.dial(Kind::TcpOnly, Condition::Good, "moorline/1")).collect();
        self.expect(6 * SECOND, "P5 stall", |_, it| it.relayed > 0)?;

        let (victim, is_cut) = (pick(&mut self.rng, &self.gateways), self.rng.random());
        let others = Vec::from_iter(self.gateways.iter().copied().filter(|&it| it != victim));
        let span = self.rng.random_range(300 * MS..9 * SECOND);
        _ = writeln!(self.trace, "{victim:?} is {} for {span} µs", if is_cut { "cut off" } else { "paused" });
        self.site.world[victim].paused = !is_cut;
        if is_cut {
            self.site.wires.borrow_mut().cut(&others, &[victim]);
        }
        // Two thirds of them close in the fault.
        for (number, (.., connection)) in (0..).zip(self.phones.clone()) {
            if number == PHONES * 2 / 3 {
                self.site.world[victim].paused = false;
                self.site.wires.borrow_mut().faults.clear();
            }
            self.run_for(span / (PHONES * 2 / 3))?;
            _ = connection.close(0, "");
        }
        self.expect(6 * SECOND, "P1 close", |_, it| it.end == Some(ConnectionError::Closed { delivered: true }))?;
        for (host, it) in &self.journal.open().phones {
            demand!(it.relayed == it.sent, "P1 close", "{host:?} sent {}, and {} were relayed", it.sent, it.relayed);
        }
        Ok(())
    }
}
