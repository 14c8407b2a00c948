//! A server's handshake in the record. What starts afresh is a client's.

use super::{Deferred, EarlyLevel, Handshake};
use crate::snapshot::{Loading, Saved, Saving, saved, schema};

impl<'a> Saved<'a, schema::Handshake<'a>> for Handshake {
    fn save(&'a self, cx: &mut Saving<'_>) -> schema::Handshake<'a> {
        let Self {
            levels: [initial, handshake],
            tls,
            ids,
            early_packets,
            deferred: Deferred { key_update, migration: _, preferred_address: _ },
            client_tls: _,
            start: _,
            deadline,
            last_sent,
            early_repeats,
            peer_has_validated_us,
            peer_id_limit,
            forgeries,
            read_by_tls: _,
        } = self;
        schema::Handshake {
            initial: initial.save(cx),
            handshake: handshake.save(cx),
            tls: tls.save(cx),
            ids: ids.save(cx),
            early_packets: early_packets.save(cx),
            defers_key_update: *key_update,
            deadline: deadline.save(cx),
            last_sent: last_sent.save(cx),
            early_repeats: *early_repeats,
            peer_has_validated_us: *peer_has_validated_us,
            peer_id_limit: *peer_id_limit,
            forgeries: *forgeries,
        }
    }

    fn load(form: schema::Handshake<'a>, cx: &Loading<'_>) -> Option<Self> {
        Some(Self {
            levels: [Saved::load(form.initial, cx)?, Saved::load(form.handshake, cx)?],
            tls: Saved::load(form.tls, cx)?,
            ids: Saved::load(form.ids, cx)?,
            early_packets: Saved::load(form.early_packets, cx)?,
            deferred: Deferred { key_update: form.defers_key_update, ..Deferred::default() },
            client_tls: None,
            start: Default::default(),
            deadline: Saved::load(form.deadline, cx)?,
            last_sent: Saved::load(form.last_sent, cx)?,
            early_repeats: form.early_repeats,
            peer_has_validated_us: form.peer_has_validated_us,
            peer_id_limit: form.peer_id_limit,
            forgeries: form.forgeries,
            read_by_tls: 0,
        })
    }
}

saved!(EarlyLevel => Level<'a> { keys, space, crypto });
