//! Groups in a take-over. Only one that owes a member messages, its end or a turn has a record.

use super::roster::Backlog;
use super::{Group, Scope};
use crate::snapshot::chunks::Exported;
use crate::snapshot::{self, Loading, Value, Writer, schema};
use crate::sync::lock;
use crate::take_over::Unfit;
use crate::take_over::record::{self, Kind};
use crate::{Endpoint, Instant};

impl Group {
    /// It takes no more messages, until [`Self::resume`].
    pub(crate) fn save(&self, chunks: &mut Exported, out: &mut Vec<u8>) {
        let mut roster = lock(&self.0.roster);
        roster.is_saved = true;
        let owes = roster.log.len() > 0 || roster.owes_an_end() || roster.members_in_line().next().is_some();
        // Players join again.
        if owes && self.0.scope != Scope::Players {
            roster.describe(self.0.name, chunks, |group| record::put(out, Kind::Group, 0, |out| group.write(out)));
        }
    }

    /// The same with no record yet.
    pub(crate) fn suspend(&self) {
        lock(&self.0.roster).is_saved = true;
    }

    pub(crate) fn resume(&self) {
        self.change(|roster, effects| {
            if std::mem::take(&mut roster.is_saved) {
                self.wake_publishers(roster, effects);
            }
        });
    }
}

impl Endpoint {
    /// Call it once every connection has been restored.
    pub(crate) fn restore_group(&self, writer: &Writer, saved: &[u8]) -> Result<(), Unfit> {
        let form: schema::Group<'_> = snapshot::decode(saved).ok_or(Unfit::Unreadable)?;
        let (group, cx) = (self.group(form.name), Loading { chunks: Some(&writer.chunks), ..Loading::at(Instant(0)) });
        let backlog = Backlog::load(form, &cx).ok_or(Unfit::Unreadable)?;
        let unclaimed = group.change(|roster, effects| {
            let unclaimed = roster.restore(backlog, effects);
            if roster.log.len() > group.bound() {
                roster.watch(effects);
            }
            unclaimed
        });
        unclaimed.into_iter().for_each(|(connection, stream, index)| group.rejoin_unclaimed(connection, stream, index));
        Ok(())
    }
}
