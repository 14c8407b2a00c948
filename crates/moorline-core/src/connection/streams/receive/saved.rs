//! A receiving half in the record.

use super::{CompactReceive, Rare, Reader, ReceiveHalf};
use crate::snapshot::schema::{ReaderState, Receiving};
use crate::snapshot::{Loading, Saved, Saving, saved};
use crate::wire::VARINT_MAX;

static NOTHING_RARE: Rare =
    Rare { assembler: None, reset_code: 0, reliable_size: 0, stop_code: 0, unannounced_overflow: false };

impl<'a> Saved<'a, Receiving<'a>> for ReceiveHalf {
    fn save(&'a self, cx: &mut Saving<'_>) -> Receiving<'a> {
        let Self {
            consumed,
            highest,
            limit,
            ref rare,
            window,
            withheld,
            raised_at,
            progressed_at,
            probation,
            reader,
            size_is_final,
            owes_limit,
            owes_stop,
            stop,
            lift,
            defers_credit,
        } = *self;
        let Rare { assembler, reset_code, reliable_size, stop_code, unannounced_overflow } =
            rare.as_deref().unwrap_or(&NOTHING_RARE);
        Receiving {
            reader: reader.save(cx),
            consumed,
            ahead: highest - consumed,
            size_is_final,
            unread: assembler.save(cx),
            limit,
            owes_limit,
            window,
            defers_credit,
            withheld,
            raised_at: raised_at.save(cx),
            progressed_at: progressed_at.save(cx),
            probation,
            reset_code: *reset_code,
            reliable_size: *reliable_size,
            stop: stop.save(cx),
            lift: lift.save(cx),
            stop_code: *stop_code,
            owes_stop,
            unannounced_overflow: *unannounced_overflow,
        }
    }

    fn load(form: Receiving<'a>, cx: &Loading<'_>) -> Option<Self> {
        let Receiving { reset_code, reliable_size, stop_code, unannounced_overflow, .. } = form;
        let is_rare = form.unread.is_some() || [reset_code, reliable_size, stop_code] != [0; 3] || unannounced_overflow;
        let assembler = Saved::load(form.unread, cx)?;
        let half = Self {
            consumed: form.consumed,
            highest: form.consumed.checked_add(form.ahead)?,
            limit: form.limit,
            rare: is_rare
                .then(|| Box::new(Rare { assembler, reset_code, reliable_size, stop_code, unannounced_overflow })),
            window: form.window,
            withheld: form.withheld,
            raised_at: Saved::load(form.raised_at, cx)?,
            progressed_at: Saved::load(form.progressed_at, cx)?,
            probation: form.probation,
            reader: Saved::load(form.reader, cx)?,
            size_is_final: form.size_is_final,
            owes_limit: form.owes_limit,
            owes_stop: form.owes_stop,
            stop: Saved::load(form.stop, cx)?,
            lift: Saved::load(form.lift, cx)?,
            defers_credit: form.defers_credit,
        };
        [half.withheld(), half.consumed, half.highest, half.limit, VARINT_MAX].is_sorted().then_some(half)
    }
}

impl CompactReceive {
    pub fn save<'a>(&self) -> Receiving<'a> {
        let Self { consumed, limit, window, probation, is_open, defers_credit } = *self;
        Receiving {
            reader: if is_open { ReaderState::Current } else { ReaderState::Gone },
            size_is_final: !is_open,
            consumed: consumed.into(),
            limit: limit.into(),
            window,
            probation,
            defers_credit,
            ..Receiving::default()
        }
    }
}

saved!(enum Reader => ReaderState { Current, Reading, Behind, Reset, Overflowed, Lingering, Gone });
