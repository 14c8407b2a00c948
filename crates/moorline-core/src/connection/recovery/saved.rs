//! Loss recovery in the record.

use super::{Congestion, Recovery, Space};
use crate::snapshot::{Loading, Saved, Saving, saved, schema};

impl Saved<'_, schema::Recovery> for Recovery {
    fn save(&self, cx: &mut Saving<'_>) -> schema::Recovery {
        let Self {
            rtt,
            in_flight,
            congestion,
            mtu,
            ack_frequency,
            ecn,
            packets_lost,
            recent_loss: _,
            pto_count,
            peer_ack_delay_exponent,
            lateness,
            unacknowledged_ms: _,
        } = self;
        schema::Recovery {
            rtt: rtt.save(cx),
            congestion: congestion.save(),
            mtu: mtu.save(cx),
            ack_frequency: ack_frequency.save(cx),
            ecn: ecn.save(cx),
            bytes_in_flight: *in_flight,
            packets_lost: *packets_lost,
            pto_count: *pto_count,
            peer_ack_delay_exponent: *peer_ack_delay_exponent,
            lateness_us: *lateness,
        }
    }

    fn load(form: schema::Recovery, cx: &Loading<'_>) -> Option<Self> {
        let rtt = Saved::load(form.rtt, cx)?;
        Some(Self {
            rtt,
            in_flight: form.bytes_in_flight,
            congestion: Congestion::load(form.congestion, cx, &rtt),
            mtu: Saved::load(form.mtu, cx)?,
            ack_frequency: Saved::load(form.ack_frequency, cx)?,
            ecn: Saved::load(form.ecn, cx)?,
            packets_lost: form.packets_lost,
            recent_loss: Default::default(),
            pto_count: form.pto_count,
            peer_ack_delay_exponent: form.peer_ack_delay_exponent,
            lateness: form.lateness_us,
            unacknowledged_ms: None,
        })
    }
}

saved!(Space => Space { sent, received });
