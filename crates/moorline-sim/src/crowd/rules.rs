//! P5's bounds. `docs/promises.md` states them.

use super::record::{Record, Role, quantile, sorted};
use super::scene::{Neighbours, Scene};
use crate::check::{HEAVY_WAIT_MAX, Verdict, demand};
use crate::world::{MS, SECOND};
use moorline_core::{Instant, Micros};
use std::ops::Range;

const QUIET_P99: Micros = 10 * MS;
/// While a surge's phones are being told from the quiet ones.
const QUIET_MAX: Micros = 150 * MS;
const SORTING_TIME: Micros = SECOND;
const RECOVERED_P99: Micros = 50 * MS;
/// Equal downloads get within this factor of each other's bytes, and take within its square of the median time.
const UNFAIRNESS_MAX: u64 = 2;

/// Every stream that is owed something moves, however heavy its phone.
pub(super) fn judge_progress(record: &mut Record, now: Instant) -> Verdict {
    for (number, phone) in record.phones.iter_mut().enumerate() {
        if phone.lines_owed.start < phone.lines_owed.end.min(record.lines) {
            phone.waiting_since.get_or_insert(now);
        }
        let waited = phone.waiting_since.map_or(0, |since| now - since.max(record.stopped_until));
        demand!(
            waited <= HEAVY_WAIT_MAX,
            "P5 starved",
            "phone {number} as {:?} has got nothing for {waited} us",
            phone.role
        );
    }
    record.violation.clone().map_or(Ok(()), Err)
}

/// A gateway whose container fits its steady load survives a mass change of network.
pub(super) fn judge_memory(record: &mut Record, calm: i64, peak: i64) -> Verdict {
    demand!(peak - calm < calm / 4, "P5 memory", "the gateway's heap grew from {calm} to {peak} bytes");
    record.reached.insert("judged: thousandths by which a heap grew", ((peak - calm) * 1000 / calm) as u64);
    Ok(())
}

pub(super) fn judge(scene: &Scene, record: &mut Record, trouble: Range<Instant>, audit_repairs: u64) -> Verdict {
    demand!(audit_repairs == 0, "audit", "the gateway made a repair");
    if let Some(neighbours) = scene.neighbours {
        judge_quiet_phones(record, trouble.clone())?;
        let percent = match neighbours {
            Neighbours::SlowHandshakes => 25,
            // New phones are refused while three quarters of the memory budget are held.
            Neighbours::SlowReaders => 50,
            _ => 90,
        };
        judge_incoming(record, percent)?;
        let (offered, taken) = record.game_bytes;
        demand!(taken * 4 >= offered * 3, "P5 outranked", "a game loop got {taken} of {offered} bytes past a download");
        if neighbours == Neighbours::Downloaders {
            judge_fairness(record)?;
        }
    }
    judge_recovery(record, trouble.end + scene.recovery())
}

fn judge_quiet_phones(record: &mut Record, surge: Range<Instant>) -> Verdict {
    let (all, later) = (
        sorted(&record.quiet_delays, surge.clone()),
        sorted(&record.quiet_delays, surge.start + SORTING_TIME..surge.end),
    );
    let (p99, p999) = (quantile(&later, 990), quantile(&all, 999));
    demand!(p99 <= QUIET_P99 && p999 <= QUIET_MAX, "P5 quiet delay", "p99 was {p99} us, and p99.9 {p999}");
    record.reached.insert("judged: a quiet phone's message beside heavy neighbours", all.len() as u64);
    Ok(())
}

/// Each has been let in or refused by now, and `percent` let in.
fn judge_incoming(record: &Record, percent: usize) -> Verdict {
    let incoming = || record.phones.iter().filter(|phone| phone.role == Role::Incoming);
    let (dialled, admitted) = (incoming().count(), incoming().filter(|phone| phone.is_established).count());
    let waiting = incoming().filter(|phone| !phone.is_established && !phone.is_refused).count();
    demand!(waiting == 0, "P5 locked out", "{waiting} of {dialled} new phones have had no answer");
    demand!(admitted * 100 >= dialled * percent, "P5 locked out", "{admitted} of {dialled} new phones got in");
    Ok(())
}

fn judge_fairness(record: &mut Record) -> Verdict {
    let bytes = || record.phones.iter().filter(|phone| phone.role == Role::Downloader).map(|phone| phone.surge_bytes);
    let (least, most) = (bytes().min().unwrap_or(0), bytes().max().unwrap_or(0));
    demand!(most <= least * UNFAIRNESS_MAX, "P5 unfair", "equal downloaders got from {least} to {most} bytes");
    record.download_times.sort_unstable();
    let [median, longest] = [500, 1000].map(|permille| quantile(&record.download_times, permille));
    demand!(
        longest <= median * UNFAIRNESS_MAX.pow(2),
        "P5 unfair",
        "a download took {longest} us, and the median {median}"
    );
    record.reached.insert("judged: a download beside its equals", record.download_times.len() as u64);
    Ok(())
}

fn judge_recovery(record: &mut Record, due: Instant) -> Verdict {
    let is_owed = |since: Instant| since < due + SECOND;
    let late = record.phones.iter().position(|phone| phone.waiting_since.is_some_and(is_owed));
    demand!(late.is_none(), "P5 recovery", "phone {} still waits", late.unwrap_or(0));
    for (who, delays) in [("quiet", &record.quiet_delays), ("heavy", &record.heavy_delays)] {
        let p99 = quantile(&sorted(delays, due..due + SECOND), 990);
        demand!(p99 <= RECOVERED_P99, "P5 recovery", "the {who} phones' p99 was still {p99} us");
    }
    record.reached.insert("judged: a recovery", 1);
    Ok(())
}
