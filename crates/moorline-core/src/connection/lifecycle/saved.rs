//! A close in the record.

use super::{Ended, Flushing, Lifecycle, Manner, Phase, Repeats};
use crate::Instant;
use crate::snapshot::schema::{Closing, WindingDown};
use crate::snapshot::{Loading, Saved, Saving, saved};

impl<'a> Saved<'a, Option<Closing<'a>>> for Lifecycle {
    fn save(&'a self, cx: &mut Saving<'_>) -> Option<Closing<'a>> {
        let none = Closing::default;
        Some(match self.phase() {
            Phase::Open => return None,
            Phase::WindingDown(winding) => Closing {
                winding_down: Some(WindingDown { drain: winding.0.save(cx), frame: winding.1.save(cx) }),
                ..none()
            },
            Phase::Flushing(flushing) => Closing { flushing: Some(flushing.save(cx)), ..none() },
            Phase::Ended(ended) => Closing { ended: Some(ended.save(cx)), ..none() },
        })
    }

    fn load(form: Option<Closing<'a>>, cx: &Loading<'_>) -> Option<Self> {
        let mut lifecycle = Self::of(match form.map(|it| (it.winding_down, it.flushing, it.ended)) {
            None => Phase::Open,
            Some((Some(WindingDown { drain, frame }), None, None)) => {
                Phase::WindingDown(Box::new((Saved::load(drain, cx)?, Saved::load(frame, cx)?)))
            }
            Some((None, Some(flushing), None)) => Phase::Flushing(Saved::load(flushing, cx)?),
            Some((None, None, Some(ended))) => Phase::Ended(Saved::load(ended, cx)?),
            Some(_) => return None,
        });
        lifecycle.repeat_farewell();
        Some(lifecycle)
    }
}

saved!(enum Manner => Manner { Graceful, Drain, Abort, Stop });
saved!(Flushing => Flushing<'a> { frame, manner, deadline });
saved!(Repeats => Repeats { patience: patience_us, copies, first_at, next_at });
saved!(Ended => Ended<'a> {
    error, frame, owes_close, has_sent_ahead, until, is_until_final, datagrams_received, is_application_told, farewell,
    repeats,
} afresh { tells_from: Instant::default() });
