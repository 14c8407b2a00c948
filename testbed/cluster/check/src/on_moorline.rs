//! Moorline as a phone's stack. The phone is a handler, so that it can also be a WebTransport session.

use crate::phone::{Link, PERIOD, Phone};
use crate::record::{Device, End, Way};
use crate::wire::address_near;
use moorline::{ConnectionError, Direction, Handler, ReadError, SendError, StreamId, Turn, Watch};
use std::net::IpAddr;
use std::time::Duration;

/// As docs/phones.md has it for a match.
const WATCH: Watch = Watch { silence: Duration::from_millis(65), keeps_radio_awake: true };

impl Link for Turn<'_> {
    fn open(&mut self) -> Option<StreamId> {
        self.open_stream(Direction::Bidirectional)
    }

    fn send(&mut self, id: StreamId, data: &[u8]) -> usize {
        Turn::send(self, id, data).unwrap_or(0)
    }

    fn finish(&mut self, id: StreamId) {
        _ = Turn::finish(self, id);
    }

    fn reset(&mut self, id: StreamId) {
        Turn::reset(self, id, 0);
    }

    fn migrate(&mut self) {
        if let Some(IpAddr::V4(last)) = self.route().local {
            Turn::migrate(self, Some(address_near(last)));
        }
    }

    fn close(&mut self) {
        Turn::close(self, 0, "");
    }
}

impl Handler for Phone {
    fn is_paused(&self, _: StreamId) -> bool {
        true
    }

    fn on_established(&mut self, connection: &mut Turn<'_>) {
        self.establish();
        // Each stands for a device of its own, so a busy worker must not slow it for the others' sake.
        connection.set_allowance(Some(u16::MAX));
        if self.device() == Device::TwoNetworks {
            connection.allow_metered(true);
            connection.set_watch(fastrand::bool().then_some(WATCH));
        }
        self.on_timer(connection);
    }

    fn on_timer(&mut self, connection: &mut Turn<'_>) {
        self.note_way(match connection.route() {
            route if route.is_tcp() => Way::Tcp,
            route if route.network().is_some_and(|it| it.is_metered()) => Way::Metered,
            _ => Way::Unmetered,
        });
        self.step(connection);
        self.slowly_read().for_each(|id| connection.offer_again(id));
        connection.set_timer(Some(connection.now() + PERIOD));
    }

    fn on_writable(&mut self, connection: &mut Turn<'_>, id: StreamId) {
        self.flush(connection, id);
    }

    fn on_data(&mut self, _: &mut Turn<'_>, id: StreamId, data: &[u8], fin: bool) -> usize {
        self.read(id, data, fin)
    }

    fn on_read_failed(&mut self, connection: &mut Turn<'_>, id: StreamId, error: ReadError) {
        self.hear_reset(connection, id, if let ReadError::Reset(code) = error { code } else { u64::MAX });
    }

    fn on_send_ended(&mut self, _: &mut Turn<'_>, id: StreamId, outcome: Result<(), SendError>) {
        if let Err(SendError::Stopped(code)) = outcome {
            self.hear_stop(id, code);
        }
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.hear_end(match error {
            ConnectionError::Closed { delivered: true } => End::Delivered,
            ConnectionError::Closed { delivered: false } => End::Undelivered,
            ConnectionError::PeerClosed { code: 0, .. } => End::Drained,
            ConnectionError::Reset => End::Reset,
            ConnectionError::TimedOut => End::TimedOut,
            ConnectionError::EndpointStopped => End::Stalled,
            other => End::Other(other.to_string()),
        });
    }
}
