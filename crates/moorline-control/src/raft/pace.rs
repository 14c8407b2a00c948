//! When a voter may begin an election. openraft's timeouts are fixed, so by itself it begins the next election before a
//! slow voter has answered the last (journal/elections.md).

use std::time::Duration;
use tokio::time::Instant;

/// An election takes so many syncs of the slowest voter that it needs.
const QUIET_SYNCS: u32 = 4;
/// After the second election in a row that commits nothing. Each further one doubles it.
const BACKOFF_FIRST: Duration = Duration::from_millis(300);
const QUIET_MAX: Duration = Duration::from_secs(6);
/// One that has passed the lead on keeps quiet so many times as long, or it would win the lead back and pass it on again.
const DEFERENCE: u32 = 4;
/// Time for the others to elect. If they cannot, it leads on.
const STAND_DOWN_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Pace {
    term: u64,
    /// The terms that this voter has seen begin since one committed an entry.
    fruitless_terms: u32,
    writes_in_hand: usize,
    disk_quiet_until: Option<Instant>,
    own_quiet_until: Option<Instant>,
    /// Until when it left the election to the others, if it has ever passed the lead on.
    deferred_until: Option<Instant>,
    /// The term that it has stopped leading, and until when.
    stood_down: Option<(u64, Instant)>,
}

fn is_ahead(time: Option<Instant>) -> bool {
    time.is_some_and(|it| Instant::now() < it)
}

impl Pace {
    pub fn begin_write(&mut self) -> Instant {
        self.writes_in_hand += 1;
        Instant::now()
    }

    /// A leader hears nothing from a follower that syncs, and keeps silent for a while if it hears too few.
    pub fn end_write(&mut self, began: Instant) {
        self.writes_in_hand -= 1;
        let until = Instant::now() + QUIET_MAX.min(began.elapsed() * QUIET_SYNCS);
        self.disk_quiet_until = self.disk_quiet_until.max(Some(until));
    }

    pub fn on_vote_saved(&mut self, term: u64, began: Instant) {
        if std::mem::replace(&mut self.term, term) != term {
            self.fruitless_terms += 1;
        }
        let backoff = self.fruitless_terms.checked_sub(2).map_or(Duration::ZERO, |it| BACKOFF_FIRST * (1 << it.min(5)));
        let backoff = QUIET_MAX.min(backoff).mul_f32(rand::random_range(0.5..1.0));
        let quiet = backoff.max(QUIET_MAX.min(began.elapsed() * QUIET_SYNCS));
        let until = Instant::now() + if self.deferred_until.is_some() { quiet * DEFERENCE } else { quiet };
        self.own_quiet_until = Some(until);
    }

    pub fn on_committed(&mut self, term: u64) {
        if term == self.term && std::mem::take(&mut self.fruitless_terms) > 0 && self.deferred_until.is_none() {
            self.own_quiet_until = None;
        }
    }

    pub fn on_lead_passed(&mut self) {
        self.deferred_until = Some(Instant::now() + STAND_DOWN_FOR);
    }

    pub fn stand_down(&mut self) {
        self.stood_down = Some((self.term, Instant::now() + STAND_DOWN_FOR));
    }

    pub fn is_standing_down(&self) -> bool {
        is_ahead(self.stood_down.filter(|it| it.0 == self.term).map(|it| it.1))
    }

    pub fn is_writing(&self) -> bool {
        self.writes_in_hand > 0
    }

    /// Only this voter knows how slow its disk is, so it holds the others' elections back too.
    pub fn may_grant_pre_vote(&self) -> bool {
        !self.is_writing() && !is_ahead(self.disk_quiet_until)
    }

    pub fn may_campaign(&self) -> bool {
        let waits = [self.own_quiet_until, self.deferred_until, self.stood_down.map(|it| it.1)];
        self.may_grant_pre_vote() && !waits.into_iter().any(is_ahead)
    }
}
