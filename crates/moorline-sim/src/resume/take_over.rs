//! A lone gateway's take-over, while its phones go on sending.

use super::Scene;
use moorline_core::driver::{Clock, Datapath, Worker};
use moorline_core::take_over::{Sorter, Terms};
use moorline_core::{Instant, Micros};
use moorline_sim::kit::Verdict;
use moorline_sim::world::{HostId, MS};

impl Scene {
    /// Starts the lone gateway's successor, which takes over after a `freeze` so long, or else dies just before the commit.
    pub fn take_over(&mut self, freeze: Micros, commits: bool) -> Verdict {
        let old = self.machines()[0];
        let new = HostId(1 - old.0);
        let heritage = self.site.world[old].endpoint.heritage();
        self.start_process(new, |setup| heritage.pass_to(setup, None).expect("it can follow"));
        let endpoint = self.site.world[new].endpoint.clone();
        let (mut sorter, terms) = (Sorter::new(endpoint.clone()), Terms::new(endpoint.steering()));
        self.on_workers(new, |worker, _, clock| worker.await_commit(clock.now(), sorter.writer()));
        self.on_workers(old, |worker, _, _| worker.begin_copying(terms.clone()));
        self.copy_round([old, new], &mut sorter, Worker::begin_round);
        self.run_for(5 * MS)?;

        let frozen_at = Instant(self.now().0 - self.site.world[new].clock_lag);
        self.on_workers(old, |worker, io, clock| worker.freeze(io, clock));
        while self.on_workers(old, |worker, _, clock| worker.apply_queues(clock.now())).contains(&true) {}
        self.copy_round([old, new], &mut sorter, Worker::begin_last_round);
        sorter.finish().expect("the records are whole");
        self.run_for(freeze)?;
        if !commits {
            self.on_workers(new, |worker, _, _| worker.leave());
            self.site.kill(new);
            terms.abandon(&self.site.world[old].endpoint);
            self.on_workers(old, |worker, _, clock| worker.resume(clock.now()));
            return Ok(());
        }
        let declined = self.on_workers(new, |worker, _, _| worker.declined()).concat();
        self.on_workers(old, |worker, _, clock| worker.hand_over(clock.now(), &declined));
        self.site.kill(old);
        endpoint.begin_accepting();
        self.radio.borrow_mut().machines[0] = new;
        self.on_workers(new, |worker, io, clock| worker.commit(io, clock, frozen_at));
        Ok(())
    }

    fn copy_round<R>(
        &mut self,
        [old, new]: [HostId; 2],
        sorter: &mut Sorter,
        begin: fn(&mut Worker, &mut Vec<u8>) -> R,
    ) {
        let (mut records, mut shares) = (Vec::new(), vec![Vec::new(); self.site.workers]);
        self.on_workers(old, |worker, _, _| begin(worker, &mut records));
        self.on_workers(old, |worker, _, _| while worker.copy(usize::MAX, &mut records) {});
        sorter.sort(&records, &mut shares).and_then(|()| sorter.release(&mut shares)).expect("the records are sound");
        let mut shares = shares.iter();
        self.on_workers(new, |worker, _, clock| {
            worker.import(clock.now(), shares.next().expect("each has a share")).expect("the records load");
        });
    }

    fn on_workers<R>(
        &mut self,
        host: HostId,
        mut job: impl FnMut(&mut Worker, &mut dyn Datapath, &mut dyn Clock) -> R,
    ) -> Vec<R> {
        let (mut network, mut results) = (self.radio.clone(), Vec::new());
        for index in 0..self.site.workers {
            let mut job = |worker: &mut Worker, io: &mut dyn Datapath, clock: &mut dyn Clock| {
                results.push(job(worker, io, clock));
            };
            self.site.world.step(host, index, &mut network, Some(&mut job));
        }
        results
    }
}
