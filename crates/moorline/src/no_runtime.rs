//! Stands in for `runtime.rs` where workers always stay on their threads.

use crate::driver::Driver;
use crate::wake_ups::Courier;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Handover {}

impl Handover {
    pub fn spawn_task(self: &Arc<Self>) {}

    pub fn close(&self) {}

    pub fn run(&self, mut driver: Driver) -> Driver {
        driver.run();
        driver
    }
}

pub(crate) fn is_in_task() -> bool {
    false
}

pub(crate) fn offer_to(_: &Courier) {}

pub(crate) async fn spawned_tasks_have_run() {}

pub(crate) fn let_worker_send() -> bool {
    false
}
