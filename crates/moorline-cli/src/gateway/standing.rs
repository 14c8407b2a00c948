//! Where this process stands in a take-over, for its threads to ask and to await.

use tokio::sync::watch;

#[derive(Clone, Default)]
pub struct Standing(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// From before a take-over's commit until that has failed.
    is_paused: bool,
    is_replaced: bool,
    successor: Option<u32>,
    is_free_to_exit: bool,
    is_complete: bool,
}

impl Standing {
    pub fn set_paused(&self, is_paused: bool) {
        self.0.send_modify(|state| state.is_paused = is_paused);
    }

    pub fn set_replaced(&self, successor: Option<u32>) {
        self.0.send_modify(|state| (state.is_replaced, state.successor) = (true, successor));
    }

    pub fn set_free_to_exit(&self, is_complete: bool) {
        self.0.send_modify(|state| (state.is_free_to_exit, state.is_complete) = (true, is_complete));
    }

    /// Whether it has handed over, and all that it still had to send has arrived.
    pub fn is_complete(&self) -> bool {
        self.0.borrow().is_complete
    }

    /// Its process ID, unless it is in another PID namespace.
    pub fn successor(&self) -> Option<u32> {
        self.0.borrow().successor
    }

    /// In a freeze it waits for the outcome.
    pub async fn is_replaced(&self) -> bool {
        self.until(|state| state.is_replaced || !state.is_paused).await;
        self.0.borrow().is_replaced
    }

    pub async fn replaced(&self) {
        self.until(|state| state.is_replaced).await;
    }

    pub async fn free_to_exit(&self) {
        self.until(|state| state.is_free_to_exit).await;
    }

    async fn until(&self, holds: impl FnMut(&State) -> bool) {
        _ = self.0.subscribe().wait_for(holds).await;
    }
}
