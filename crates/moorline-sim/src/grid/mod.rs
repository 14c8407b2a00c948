//! Real connections through one bottleneck, to judge congestion control. `examples/grid.rs` sweeps paths with it.

mod flow;
mod path;

pub use flow::{Flow, Outcome, Transfer};
pub use path::{Discipline, Path, Rate};

use crate::world::{Credentials, SECOND, World};
use flow::{Receiver, SLOT, Sender, Shared};
use moorline_core::driver::EndpointSetup;
use moorline_core::{Dial, Handler, Micros, Service, Turn};
use path::{Direction, Link};
use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

/// The share of a full packet that is stream data.
const PAYLOAD_SHARE: f64 = 1427.0 / 1500.0;

/// What came of some flows on a path.
#[derive(Debug)]
pub struct Run {
    /// In the order of the flows.
    pub outcomes: Vec<Outcome>,
    /// The stream bytes that the bottleneck could have passed in each 100 ms.
    capacity: Vec<f64>,
}

impl Run {
    /// The part of the bottleneck that a flow used in these seconds.
    pub fn share(&self, flow: usize, seconds: Range<u64>) -> f64 {
        let slots = (seconds.start * SECOND / SLOT) as usize..(seconds.end * SECOND / SLOT) as usize;
        let bytes: u64 = self.outcomes[flow].bytes.iter().take(slots.end).skip(slots.start).sum();
        bytes as f64 / self.capacity[slots].iter().sum::<f64>()
    }

    /// Jain's index of the flows' shares in these seconds.
    pub fn fairness(&self, seconds: Range<u64>) -> f64 {
        let shares = (0..self.outcomes.len()).map(|flow| self.share(flow, seconds.clone()));
        shares.clone().sum::<f64>().powi(2)
            / shares.map(|share| share * share).sum::<f64>()
            / self.outcomes.len() as f64
    }

    /// A quantile of the delay, in milliseconds, of a flow's ticks that were made in these seconds.
    pub fn tick_ms(&self, flow: usize, seconds: Range<u64>, q: f64) -> f64 {
        let ticks = self.outcomes[flow].ticks.iter().filter(|(made, _)| seconds.contains(&(made / SECOND)));
        quantile(ticks.map(|&(_, delay)| delay as f64 / 1e3), q)
    }
}

/// The value that a share `q` of them do not exceed. Not a number if there are none.
pub fn quantile(values: impl IntoIterator<Item = f64>, q: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(((values.len() as f64 - 1.0) * q).round() as usize).copied().unwrap_or(f64::NAN)
}

impl Shared {
    fn handler(&self, sends: bool) -> Box<dyn Handler> {
        if sends { Box::new(Sender::new(self.clone())) } else { Box::new(Receiver(self.clone())) }
    }
}

impl Service for Shared {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        self.handler(!self.flow.is_upload)
    }
}

/// Plays `flows` on `path` for `seconds`. The same seed gives the same run.
///
/// # Panics
/// If a flow has no transfer, or if the flows are not in the order of their starts.
pub fn run(path: Path, flows: &[Flow], seconds: u64, seed: u64) -> Run {
    let (mut world, credentials) = (World::new(seed), Credentials::generate(0));
    let start = world.now();
    let link = Rc::new(RefCell::new(Link::new(path, start, seed)));
    world.set_network(link.clone());
    let mut ends = Vec::new();
    for flow in flows {
        world.run_for((start + flow.transfers[0].span.start.saturating_sub(flow.age)) - world.now());
        let shared = Shared { flow: flow.clone(), start, outcome: Arc::default() };
        let [gateway, phone] = [true, false].map(|is_gateway| {
            let mut setup = EndpointSetup::new(1);
            let transport = &mut setup.config.transport;
            // Flow control is not under test.
            (transport.stream_window, transport.stream_window_max) = (1 << 20, 32 << 20);
            transport.congestion_control = flow.control;
            let tls = credentials.server().build().expect("the certificate is valid");
            setup.server = is_gateway.then(|| (tls, Arc::new(shared.clone()) as Arc<dyn Service>));
            let (host, sends) = (world.add_host(setup), is_gateway != flow.is_upload);
            world[host].clock_lag = if sends { flow.clock_lag } else { 0 };
            link.borrow_mut().directions.push(Direction::new(sends, flow.extra_rtt / 2));
            host
        });
        let tls = credentials.client().post_quantum(false).build().expect("the certificate is valid");
        let dial = Dial::new(tls, gateway.address(), Credentials::NAME);
        world.endpoint(phone).dial(dial, shared.handler(flow.is_upload)).expect("the endpoint runs");
        ends.push((shared, if flow.is_upload { phone } else { gateway }));
    }
    world.run_for(start + seconds * SECOND - world.now());
    let link = link.borrow();
    let outcomes = ends.iter().map(|(shared, sender)| {
        let (mut outcome, direction) = (shared.outcome().clone(), &link.directions[usize::from(sender.0)]);
        let empty_path = |made: Micros| path.one_way(made) + direction.extra_delay;
        outcome.ticks.iter_mut().for_each(|(made, delay)| *delay = delay.saturating_sub(empty_path(*made)));
        Outcome { loss: direction.dropped_by_bottleneck as f64 / direction.offered as f64, ..outcome }
    });
    let capacity = (0..seconds * SECOND / SLOT).map(|slot| PAYLOAD_SHARE * link.capacity(slot * SLOT, SLOT));
    Run { outcomes: outcomes.collect(), capacity: capacity.collect() }
}
