//! Version 2 of the record, which 0.1.0 writes and reads, from and to the schema. It knows nothing of the structs that
//! serve a connection, and goes whole once a release need no longer speak with 0.1.0.
//!
//! Fields have no tags, and come in a fixed order. A *record* is its length and then its fields, and may end with some
//! that later builds appended. A number is the LEB128 of one more than its value, so `u64::MAX`, which stands for "never"
//! and "none", takes one byte. A variant is one byte. Times are those of the boot clock that both processes read.
//!
//! Every field of the schema must be named here. One that 0.1.0 lacks is read as its default, and dropped on the way
//! back. If dropping it would do harm, it needs an [`Extension`] that [`knows`] denies.

use super::encoding::{Value, write_nested};
use super::schema::*;
use super::time::Origin;
use crate::Instant;
use crate::take_over::{put_bytes, take_bytes};
use crate::wire::Reader;
use bytes::{Buf, BufMut};
use std::borrow::Cow;
use std::net::IpAddr;

/// Whether 0.1.0 can carry on a connection that has negotiated this.
pub(super) fn knows(extension: &Extension) -> bool {
    match extension {
        Extension::Datagrams | Extension::AckFrequency | Extension::Warnings => true,
        Extension::Layer | Extension::PendingReset | Extension::Unknown => false,
    }
}

pub(super) fn write_connection(connection: &Connection<'_>, bytes: &mut Vec<u8>) {
    Out { bytes, origin: Origin(Instant(connection.now)), extensions: &connection.extensions }.put(connection);
}

/// The record has no `now` of its own, so any moment will do.
pub(super) fn read_connection(bytes: &[u8], now: Instant) -> Option<Connection<'_>> {
    In::new(bytes, now).get()
}

struct Out<'o> {
    bytes: &'o mut Vec<u8>,
    origin: Origin,
    extensions: &'o [Extension],
}

struct In<'a> {
    bytes: Reader<'a>,
    origin: Origin,
    /// Those that have been met so far.
    extensions: Few<Extension>,
}

/// What has a form in version 2.
trait Old<'a>: Sized {
    fn put(&self, out: &mut Out<'_>);
    fn get(from: &mut In<'a>) -> Option<Self>;
}

impl Out<'_> {
    fn put<'a>(&mut self, value: &impl Old<'a>) -> &mut Self {
        value.put(self);
        self
    }

    fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes.extend_from_slice(bytes);
        self
    }

    fn padded(&mut self, key: &[u8], len: usize) -> &mut Self {
        self.raw(key).raw(&[0; SECRET_LEN][key.len()..len])
    }

    fn record(&mut self, fields: impl FnOnce(&mut Out<'_>)) -> &mut Self {
        let (origin, extensions) = (self.origin, self.extensions);
        // The spare byte makes the length one more, as a number is.
        write_nested(self.bytes, |bytes| {
            fields(&mut Out { bytes, origin, extensions });
            bytes.push(0);
        });
        self.bytes.pop();
        self
    }

    fn list<'a, 'i, T: Old<'a> + 'i>(&mut self, items: impl IntoIterator<Item = &'i T>) -> &mut Self {
        self.record(|out| items.into_iter().for_each(|item| item.put(out)))
    }

    fn flag(&mut self, extension: Extension) -> &mut Self {
        self.put(&self.extensions.contains(&extension))
    }

    fn or_max<T: Copy + Into<u64>>(&mut self, value: &Option<T>) -> &mut Self {
        self.put(&value.map_or(u64::MAX >> (64 - 8 * size_of::<T>()), Into::into))
    }

    fn stamp(&mut self, time: &Time) -> &mut Self {
        self.put(&self.origin.stamp(*time))
    }
}

impl<'a> In<'a> {
    fn new(bytes: &'a [u8], now: Instant) -> Self {
        Self { bytes: Reader::new(bytes), origin: Origin(now), extensions: Few::new() }
    }

    fn get<T: Old<'a>>(&mut self) -> Option<T> {
        T::get(self)
    }

    fn padded(&mut self, len: usize, padded_len: usize) -> Option<&'a [u8]> {
        self.bytes.bytes(padded_len)?.get(..len)
    }

    fn record<T>(&mut self, fields: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let inner = Reader::new(self.get()?);
        let outer = std::mem::replace(&mut self.bytes, inner);
        let value = fields(self);
        self.bytes = outer;
        value
    }

    /// The rest of the record.
    fn rest<T: Old<'a>, List: FromIterator<T>>(&mut self) -> Option<List> {
        std::iter::from_fn(|| (!self.bytes.is_empty()).then(|| self.get())).collect()
    }

    fn appended<T: Old<'a>>(&mut self) -> Option<Option<T>> {
        if self.bytes.is_empty() { Some(None) } else { self.get().map(Some) }
    }

    fn flag(&mut self, extension: Extension) -> Option<()> {
        self.get::<bool>().map(|is_agreed| self.extensions.extend(is_agreed.then_some(extension)))
    }

    fn or_max<T: TryFrom<u64>>(&mut self) -> Option<Option<T>> {
        let value = self.get::<u64>()?;
        if value == u64::MAX >> (64 - 8 * size_of::<T>()) { Some(None) } else { value.try_into().ok().map(Some) }
    }

    fn stamp(&mut self) -> Option<Time> {
        self.get().map(|ms| self.origin.time_of_stamp(ms))
    }
}

/// Gives types their form by an expression each way.
macro_rules! forms {
    ($($type:ty $(where $param:ident)?: |$it:pat_param, $out:ident| $put:expr, |$from:ident| $get:expr;)*) => {$(
        impl<'a $(, $param: Old<'a>)?> Old<'a> for $type {
            #[inline]
            fn put(&self, $out: &mut Out<'_>) {
                let $it = self;
                $put;
            }

            #[inline]
            fn get($from: &mut In<'a>) -> Option<Self> {
                $get
            }
        }
    )*};
}

/// Records that have a message's fields, in this order. `field as how` is for one with a form of its own.
macro_rules! records {
    ($($name:ident $(<$life:lifetime>)? { $($field:ident $(as $how:ident)?),* $(,)? } $(, lacks { $($new:ident),* })?)*) => {$(
        forms! {
            $name $(<$life>)?: |Self { $($field,)* $($($new: _,)*)? }, out| {
                out.record(|out| { $(records!(@put out $field $($how)?);)* })
            }, |from| from.record(|from| Some(Self {
                $($field: records!(@get from $($how)?)?,)*
                $($($new: Default::default(),)*)?
            }));
        }
    )*};
    (@put $out:ident $field:ident) => { $out.put($field) };
    (@put $out:ident $field:ident $how:ident) => { $out.$how($field) };
    (@get $from:ident) => { $from.get() };
    (@get $from:ident $how:ident) => { $from.$how() };
}

/// Enums whose variants had the numbers that they have now, up to the given one.
macro_rules! variants {
    ($($name:ident ..= $last:literal),* $(,)?) => {$(
        forms! {
            $name: |it, out| out.raw(&[*it as u8]), |from| Self::numbered(from.bytes.u8().filter(|&it| it <= $last)?.into());
        }
    )*};
}

/// Choices, with the numbers that their variants had. One that 0.1.0 `lacks` is written as another, or not at all.
macro_rules! choices {
    ($($name:ident $(<$life:lifetime>)? { $($number:literal $variant:ident $({ $($field:ident),* })?),* $(,)? }
        lacks { $($new:ident $(as $other:literal)?),* })*) => {$(
        forms! {
            $name $(<$life>)?: |it, out| match it {
                $(Self::$variant $({ $($field),* })? => _ = out.raw(&[$number]) $($(.put($field))*)?,)*
                $(Self::$new { .. } => _ = out.raw(&[$($other)?]),)*
            }, |from| match from.bytes.u8()? {
                $($number => Some(Self::$variant $({ $($field: from.get()?),* })?),)*
                _ => None,
            };
        }
    )*};
}

// Plain values.
forms! {
    u64: |it, out| Value::write(&it.wrapping_add(1), out.bytes), |from| Some(u64::read(&mut from.bytes)?.wrapping_sub(1));
    u32: |it, out| out.put(&u64::from(*it)), |from| from.get::<u64>()?.try_into().ok();
    u16: |it, out| out.put(&u64::from(*it)), |from| from.get::<u64>()?.try_into().ok();
    u8: |it, out| out.put(&u64::from(*it)), |from| from.get::<u64>()?.try_into().ok();
    i32: |it, out| out.put(&i64::from(*it).cast_unsigned()), |from| from.get::<u64>()?.cast_signed().try_into().ok();
    bool: |it, out| out.put(&u64::from(*it)), |from| from.get::<u64>().filter(|&it| it <= 1).map(|it| it == 1);
    Time: |it, out| out.put(&out.origin.instant(*it).0), |from| from.get().map(|it| from.origin.time(Instant(it)));
    Range: |Self { start, end }, out| out.put(start).put(end), |from| Some(Self { start: from.get()?, end: from.get()? });
    &'a [u8]: |it, out| out.put(&(it.len() as u64)).raw(it), |from| {
        let len = from.get::<u64>()?.try_into().ok()?;
        from.bytes.bytes(len)
    };
    &'a str: |it, out| out.put(&it.as_bytes()), |from| str::from_utf8(from.get()?).ok();
    // These were lists of numbers, which is why they cannot be borrowed.
    Cow<'a, [u8]>: |it, out| out.list(it.iter()), |from| from.record(In::rest::<u8, _>);
    Vec<T> where T: |it, out| out.list(it), |from| from.record(In::rest::<T, _>);
    Few<T> where T: |it, out| out.list(it), |from| from.record(In::rest::<T, _>);
    Box<T> where T: |it, out| out.put(&**it), |from| from.get().map(Self::new);
    Option<T> where T: |it, out| {
        out.put(&it.is_some());
        it.iter().for_each(|value| value.put(out))
    }, |from| if from.get()? { from.get().map(Some) } else { Some(None) };
}

variants!(Delivery..=2, Direction..=1, Ecn..=3, Suite..=3, Caveat..=0, WriteSize..=1, ReaderState..=6, Stop..=4);
variants!(Manner..=3, DatagramOutcome..=4);

// The connection as a whole, and its end.
forms! {
    Connection<'a>: |it, out| {
        let Self {
            extensions: _, now: _, is_established, closing, keys, space, recovery, streams, path, ids, idle, datagrams,
            peer_datagram_frame_max, handshake, confirmation, peer, owes_ping, application_timer, keep_alive_us, is_placed,
            peer_knows_drains: _, receive_rate: _,
        } = it;
        out.record(|out| {
            out.put(keep_alive_us).put(is_placed).put(is_established).put(closing.as_ref().unwrap_or(&Closing::default()));
            out.put(keys).put(space).put(recovery).put(streams).put(path).put(ids).put(idle).flag(Extension::Datagrams);
            out.put(peer_datagram_frame_max).put(owes_ping).put(application_timer);
            out.put(handshake).put(confirmation).put(datagrams).put(peer);
        })
    }, |from| from.record(|from| Some(Self {
        now: from.origin.0.0,
        keep_alive_us: from.get()?,
        is_placed: from.get()?,
        receive_rate: None,
        is_established: from.get()?,
        closing: Some(from.get::<Closing<'_>>()?).filter(|it| !it.is_default()),
        keys: from.get()?,
        space: from.get()?,
        recovery: from.get()?,
        streams: from.get()?,
        path: from.get()?,
        ids: from.get()?,
        idle: from.get()?,
        peer_datagram_frame_max: from.flag(Extension::Datagrams).and_then(|()| from.get())?,
        owes_ping: from.get()?,
        application_timer: from.get()?,
        handshake: from.get()?,
        confirmation: from.get()?,
        datagrams: from.get()?,
        peer: from.get()?,
        peer_knows_drains: false,
        extensions: std::mem::take(&mut from.extensions),
    }));
    Closing<'a>: |it, out| match it {
        Self { winding_down: Some(WindingDown { drain, frame }), .. } => out.raw(&[1]).put(drain).put(frame),
        Self { flushing: Some(flushing), .. } => out.raw(&[2]).put(flushing),
        Self { ended: Some(ended), .. } => out.raw(&[3]).put(ended),
        Self { winding_down: None, flushing: None, ended: None } => out.raw(&[0]),
    }, |from| Some(match from.bytes.u8()? {
        0 => Self::default(),
        1 => Self { winding_down: Some(WindingDown { drain: from.get()?, frame: from.get()? }), ..Self::default() },
        2 => Self { flushing: Some(from.get()?), ..Self::default() },
        3 => Self { ended: Some(from.get()?), ..Self::default() },
        _ => return None,
    });
    // It ends with the time of its next check.
    Drain: |Self { began, promised: _, deadline, notice: _ }, out| out.record(|out| _ = out.put(began).put(deadline).put(began)),
        |from| from.record(|from| {
            let (began, deadline) = (from.get()?, from.get()?);
            Some(Self { began, promised: deadline, deadline, notice: Delivery::Acked })
        });
    // It ends with a time and a list of streams, which 0.1.0 demands and does not use.
    Flushing<'a>: |Self { frame, manner, deadline }, out| {
        out.record(|out| _ = out.put(frame).put(manner).put(deadline).put(deadline).record(|_| {}))
    }, |from| from.record(|from| Some(Self { frame: from.get()?, manner: from.get()?, deadline: from.get()? }));
    DatagramNews: |Self { id, outcome }, out| out.put(id).put(outcome), |from| Some(Self { id: from.get()?, outcome: from.get()? });
}

records! {
    Idle { last_received, restarted, timeout_ms, is_unanswered }
    CloseFrame<'a> { is_applications, code, reason }
    Ended<'a> { error, frame, owes_close, has_sent_ahead, until, is_until_final, datagrams_received, is_application_told },
        lacks { farewell }
    TransportError<'a> { code, reason }
    Datagrams<'a> { queue, expiry, lead, outcomes }
    Datagram<'a> { data, expiry, key, id }
}

choices! {
    ConnectionError<'a> {
        0 Closed { delivered }, 1 PeerClosed { code, reason }, 2 Failed { error }, 3 PeerFailed { error }, 4 Reset,
        5 TimedOut, 6 HandshakeTimedOut, 7 Unreachable { reason }, 8 VersionMismatch, 9 EndpointStopped,
    } lacks { Unknown as 9, Moved as 9, MoveUnanswered as 9 }
    SendError<'a> {
        0 Stopped { code }, 1 Reset { code }, 2 Overflow, 3 NotOpen, 4 ForeignGroup, 5 Connection { error },
    } lacks { Unknown as 3, GroupLost as 3 }
}

// Keys, which were padded with zeros.
const KEY_LEN: usize = 32;
const IV_LEN: usize = 12;
const SECRET_LEN: usize = 48;

impl Out<'_> {
    fn packet_key(&mut self, PacketKey { key, iv }: &PacketKey<'_>) -> &mut Self {
        self.record(|out| _ = out.padded(key, KEY_LEN).raw(iv))
    }

    fn direction_keys(&mut self, DirectionKeys { header, packet }: &DirectionKeys<'_>) -> &mut Self {
        self.record(|out| _ = out.padded(header, KEY_LEN).packet_key(packet))
    }
}

impl<'a> In<'a> {
    fn key(&mut self, suite: Suite) -> Option<&'a [u8]> {
        self.padded(if suite == Suite::Aes128 { 16 } else { 32 }, KEY_LEN)
    }

    fn secret(&mut self, suite: Suite) -> Option<&'a [u8]> {
        self.padded(if suite == Suite::Aes256 { 48 } else { 32 }, SECRET_LEN)
    }

    fn packet_key(&mut self, suite: Suite) -> Option<PacketKey<'a>> {
        self.record(|from| Some(PacketKey { key: from.key(suite)?, iv: from.bytes.bytes(IV_LEN)? }))
    }

    fn level_keys(&mut self, suite: Suite) -> Option<LevelKeys<'a>> {
        let mut keys =
            || self.record(|from| Some(DirectionKeys { header: from.key(suite)?, packet: from.packet_key(suite)? }));
        Some(LevelKeys { suite, sending: keys()?, receiving: keys()? })
    }
}

forms! {
    LevelKeys<'a>: |Self { suite, sending, receiving }, out| {
        out.record(|out| _ = out.put(suite).direction_keys(sending).direction_keys(receiving))
    }, |from| from.record(|from| from.get().and_then(|suite| from.level_keys(suite)));
    Secrets<'a>: |it, out| {
        let Self { current, previous, next, sending_secret, receiving_secret, exporter_secret, failures_left } = it;
        out.record(|out| {
            out.put(&current.suite).record(|out| {
                out.direction_keys(&current.sending).direction_keys(&current.receiving).packet_key(previous).packet_key(next);
                [sending_secret, receiving_secret, exporter_secret].iter().for_each(|it| _ = out.padded(it, SECRET_LEN));
            });
            out.put(failures_left);
        })
    }, |from| from.record(|from| {
        let suite = from.get()?;
        let secrets = from.record(|from| Some(Self {
            current: from.level_keys(suite)?,
            previous: from.packet_key(suite)?,
            next: from.packet_key(suite)?,
            sending_secret: from.secret(suite)?,
            receiving_secret: from.secret(suite)?,
            exporter_secret: from.secret(suite)?,
            failures_left: 0,
        }))?;
        Some(Self { failures_left: from.get()?, ..secrets })
    });
}

records! {
    Keys<'a> {
        secrets, generation, sealed, sealed_max, first_sealed as or_max, update_allowed_at, opened_min as or_max,
        opened_end, older_end, previous_expire_at, update_due, peer_is_behind,
    }
}

// Packet numbers, ACKs and loss recovery.
records! {
    Space { sent, received }
    Sent { in_flight, next, acked_below, skipped as or_max, until_skip, last_eliciting, loss_time, repeat_time, probes }
    Packet { number, time, acknowledged_below, size, repeat_after_ms, ecn_marked, frames }
    WithheldPacket { number, arrived, ecn, policy, streams }
    Stops { stopping, sent }
    StopsSent { packets, spans }
    Rtt { smoothed_us, variance_us, latest_us, min_us as or_max }
    Mtu { size, ceiling, failed, attempts, full_packets, suspicious_rounds, next_probe, suspect_size, full_acked_below }
    AckPolicy { threshold, delay_us, reports_reordering }
    EcnCounts { ect0, ect1, ce }
    EcnValidation { marked, reported, validated, silent_rounds, failed }
}

choices! {
    Frame {
        0 Stream { stream, offset, len, fin }, 1 Crypto { offset, len }, 2 Reset { stream }, 3 Stop { stream }, 4 MaxData,
        5 MaxStreamData { stream }, 6 MaxStreams { direction }, 7 DataBlocked, 8 StreamDataBlocked { stream },
        9 StreamsBlocked { direction }, 10 NewId { sequence }, 11 RetireId { sequence }, 12 HandshakeDone, 13 NewToken,
        14 AckFrequency { sequence }, 15 Datagram { id }, 16 MtuProbe, 17 PathProbe,
    } lacks { Unknown, Draining }
}

forms! {
    Received: |it, out| {
        let Self {
            ranges, floor, largest_time, ack_deadline, is_held, ecn, eliciting_unacked, has_news, withheld, repeat_until: _,
        } = it;
        out.record(|out| {
            out.put(ranges).put(floor).put(largest_time).put(ack_deadline).put(is_held).put(ecn);
            out.put(eliciting_unacked).put(has_news);
            withheld.iter().for_each(|withheld| withheld.put(out));
        })
    }, |from| from.record(|from| Some(Self {
        ranges: from.get()?,
        floor: from.get()?,
        largest_time: from.get()?,
        ack_deadline: from.get()?,
        is_held: from.get()?,
        ecn: from.get()?,
        eliciting_unacked: from.get()?,
        has_news: from.get()?,
        withheld: from.appended()?,
        repeat_until: Time::NEVER,
    }));
    Withheld: |Self { packets, forgotten_below, notices, warned, stops }, out| out.record(|out| {
        out.put(packets).put(forgotten_below).put(notices).put(warned);
        (!stops.is_default()).then(|| out.put(stops));
    }), |from| from.record(|from| Some(Self {
        packets: from.get()?,
        forgotten_below: from.get()?,
        notices: from.get()?,
        warned: from.get()?,
        stops: from.appended()?.unwrap_or_default(),
    }));
    StopSpan: |Self { stream, first, last }, out| out.put(stream).put(first).put(last),
        |from| Some(Self { stream: from.get()?, first: from.get()?, last: from.get()? });
    Recovery: |it, out| {
        let Self {
            rtt, congestion, mtu, ack_frequency, ecn, bytes_in_flight, packets_lost, pto_count, peer_ack_delay_exponent,
            lateness_us,
        } = it;
        out.record(|out| {
            out.put(rtt).put(congestion).put(mtu).put(ack_frequency).put(ecn).put(bytes_in_flight).put(packets_lost);
            out.put(pto_count).put(peer_ack_delay_exponent).put(lateness_us);
        })
    }, |from| from.record(|from| Some(Self {
        rtt: from.get()?,
        congestion: from.get()?,
        mtu: from.get()?,
        ack_frequency: from.get()?,
        ecn: from.get()?,
        bytes_in_flight: from.get()?,
        packets_lost: from.get()?,
        pto_count: from.get()?,
        peer_ack_delay_exponent: from.get()?,
        lateness_us: from.get()?,
    }));
    Congestion: |Self { packets, losses, window, is_slow_start }, out| {
        out.put(packets).put(losses).put(window);
        window.is_some().then(|| out.put(is_slow_start))
    }, |from| {
        let (packets, losses, window): (_, _, Option<_>) = (from.get()?, from.get()?, from.get()?);
        Some(Self { packets, losses, window, is_slow_start: window.is_some() && from.get()? })
    };
    AckFrequency: |it, out| {
        let Self {
            ours, next_peer_sequence, peer_delay_us, peer_default_delay_us, requested: AckRequest { threshold, delay_us },
            sequence, request, unprompted_bytes, is_prompting, probation, has_lost,
        } = it;
        out.record(|out| {
            out.put(ours).put(next_peer_sequence).put(peer_delay_us).put(peer_default_delay_us).put(threshold).put(delay_us);
            out.put(sequence).put(unprompted_bytes).put(is_prompting).put(probation).put(has_lost).put(request);
            out.flag(Extension::AckFrequency);
        })
    }, |from| from.record(|from| {
        let frequency = Self {
            ours: from.get()?,
            next_peer_sequence: from.get()?,
            peer_delay_us: from.get()?,
            peer_default_delay_us: from.get()?,
            requested: AckRequest { threshold: from.get()?, delay_us: from.get()? },
            sequence: from.get()?,
            unprompted_bytes: from.get()?,
            is_prompting: from.get()?,
            probation: from.get()?,
            has_lost: from.get()?,
            request: from.get()?,
        };
        from.flag(Extension::AckFrequency).map(|()| frequency)
    });
}

// Streams. The dormant ones had a list and a form of their own.

/// In place of a priority that takes more than a byte.
const WIDE: i32 = i8::MIN as i32;

fn read_on_dormant(streams: &[Stream<'_>]) -> u64 {
    streams.iter().filter(|it| it.is_dormant).fold(0, |sum, it| sum.wrapping_add(it.receive.consumed))
}

impl Out<'_> {
    fn early_repeat(&mut self, choice: &Option<EarlyRepeat>) -> &mut Self {
        self.put(&choice.map_or(0, |it| it as u8))
    }

    fn dormant(&mut self, Stream { id, send, receive, .. }: &Stream<'_>) {
        self.record(|out| {
            out.put(id).put(&true).record(|out| {
                out.put(&send.sent).put(&send.limit).put(&send.priority).early_repeat(&send.early_repeat);
                out.put(&(send.state == SendState::Open));
            });
            out.record(|out| {
                out.put(&receive.consumed).put(&receive.limit).put(&receive.window).put(&receive.probation);
                out.put(&(receive.reader == ReaderState::Current)).put(&receive.defers_credit);
            });
        });
    }
}

impl<'a> In<'a> {
    fn early_repeat(&mut self) -> Option<Option<EarlyRepeat>> {
        self.get().map(EarlyRepeat::numbered)
    }

    fn dormant(&mut self) -> Option<Stream<'a>> {
        self.record(|from| {
            let (id, _) = (from.get()?, from.get::<bool>().filter(|&is_there| is_there)?);
            let send = from.record(|from| {
                let (sent, limit, priority, early_repeat) =
                    (from.get()?, from.get()?, from.get()?, from.early_repeat()?);
                let (state, outcome_told) =
                    if from.get()? { (SendState::Open, false) } else { (SendState::Done, true) };
                let owed = Owed { start: sent, ..Owed::default() };
                Some(Sending { state, outcome_told, owed, sent, limit, priority, early_repeat, ..Sending::default() })
            })?;
            let receive = from.record(|from| {
                let (consumed, limit, window, probation) = (from.get()?, from.get()?, from.get()?, from.get()?);
                let (reader, size_is_final) =
                    if from.get()? { (ReaderState::Current, false) } else { (ReaderState::Gone, true) };
                let defers_credit = from.get()?;
                Some(Receiving {
                    reader,
                    size_is_final,
                    consumed,
                    limit,
                    window,
                    probation,
                    defers_credit,
                    ..<_>::default()
                })
            })?;
            Some(Stream { id, send, receive, is_dormant: true, ..Stream::default() })
        })
    }
}

records! {
    SendOrder { runs, passers, passing_left }
    OurStreams { opened, limit, live, waits, asks, blocked_frame }
}

forms! {
    Streams<'a>: |it, out| {
        let Self {
            open, send_order, sent, send_limit, blocked_frame, credit_kept_back, credit, our_bidirectional,
            our_unidirectional, their_bidirectional, their_unidirectional, window, learned_window,
            peer_window_bidirectional, peer_window_unidirectional, peer_window_own, read_on_gone, has_discarded, stopped,
            peer_takes_reset_at: _,
            stopped_below,
        } = it;
        out.record(|out| {
            out.list(open.iter().filter(|it| !it.is_dormant));
            out.record(|out| open.iter().filter(|it| it.is_dormant).for_each(|it| out.dormant(it)));
            out.put(send_order).put(sent).put(send_limit).put(credit).put(learned_window).put(credit_kept_back);
            out.put(has_discarded).put(blocked_frame).put(our_bidirectional).put(our_unidirectional);
            out.put(their_bidirectional).put(their_unidirectional).put(window);
            out.put(peer_window_bidirectional).put(peer_window_unidirectional).put(peer_window_own);
            out.put(&read_on_gone.wrapping_add(read_on_dormant(open))).flag(Extension::Warnings);
            let has_stopped = !stopped.is_empty() || *stopped_below > 0;
            out.put(&has_stopped);
            has_stopped.then(|| out.record(|out| _ = out.put(stopped).put(stopped_below)));
        })
    }, |from| from.record(|from| {
        let mut open: Vec<_> = from.get()?;
        from.record(|from| {
            while !from.bytes.is_empty() {
                open.push(from.dormant()?);
            }
            Some(())
        })?;
        let mut streams = Self {
            send_order: from.get()?,
            sent: from.get()?,
            send_limit: from.get()?,
            credit: from.get()?,
            learned_window: from.get()?,
            credit_kept_back: from.get()?,
            has_discarded: from.get()?,
            blocked_frame: from.get()?,
            our_bidirectional: from.get()?,
            our_unidirectional: from.get()?,
            their_bidirectional: from.get()?,
            their_unidirectional: from.get()?,
            window: from.get()?,
            peer_window_bidirectional: from.get()?,
            peer_window_unidirectional: from.get()?,
            peer_window_own: from.get()?,
            read_on_gone: from.get::<u64>()?.checked_sub(read_on_dormant(&open))?,
            open,
            stopped: Vec::new(),
            stopped_below: 0,
            peer_takes_reset_at: false,
        };
        if from.bytes.is_empty() {
            // It came from a release that kept no account of stops, so any stream may have had one.
            streams.stopped_below = u64::MAX;
        } else if from.flag(Extension::Warnings).and_then(|()| from.get())? {
            (streams.stopped, streams.stopped_below) = from.record(|from| Some((from.get()?, from.get()?)))?;
        }
        Some(streams)
    });
    Run: |Self { stream, len }, out| out.put(stream).put(len), |from| Some(Self { stream: from.get()?, len: from.get()? });
    Credit: |Self { received, limit, owes_limit, window, limits_unread, unread }, out| out.record(|out| {
        out.put(received).put(&limit.wrapping_sub(*received)).put(unread).put(window).put(limits_unread).put(owes_limit);
    }), |from| from.record(|from| {
        let received: u64 = from.get()?;
        let limit = received.saturating_add_signed(from.get::<i32>()?.into());
        Some(Self { received, limit, unread: from.get()?, window: from.get()?, limits_unread: from.get()?, owes_limit: from.get()? })
    });
    TheirStreams: |Self { opened, limit, owes_limit, freed, step }, out| {
        out.record(|out| _ = out.put(opened).put(&(limit - opened)).put(freed).put(step).put(owes_limit))
    }, |from| from.record(|from| {
        let opened: u64 = from.get()?;
        Some(Self { opened, limit: opened.checked_add(from.get()?)?, freed: from.get()?, step: from.get()?, owes_limit: from.get()? })
    });
    Stream<'a>: |Self { id, send, receive, waiting_since, is_dormant: _, was_dormant, caveat }, out| out.record(|out| {
        out.put(id).put(send).put(receive).stamp(waiting_since).put(was_dormant);
        caveat.is_some().then(|| out.put(caveat));
    }), |from| from.record(|from| Some(Self {
        id: from.get()?,
        send: from.get()?,
        receive: from.get()?,
        waiting_since: from.stamp()?,
        is_dormant: false,
        was_dormant: from.get()?,
        caveat: from.appended()?.flatten(),
    }));
    StreamReset<'a>: |Self { code, error }, out| out.put(code).put(error), |from| Some(Self { code: from.get()?, error: from.get()? });
    Sending<'a>: |it, out| {
        let Self {
            state, ending, owed, sent, unsent, limit, blocked_frame, reset, outcome_told, awaits, priority, early_repeat,
            is_lasting: _, is_prefixed: _, largest_post, excused,
        } = it;
        let (narrow, wide) = if (WIDE + 1..=i8::MAX.into()).contains(priority) { (*priority, 0) } else { (WIDE, *priority) };
        let has_more = reset.is_some() || wide != 0 || !largest_post.is_default() || *excused != 0;
        out.record(|out| {
            out.put(owed).put(sent).put(&(sent + unsent)).put(limit).put(&has_more);
            has_more.then(|| out.record(|out| _ = out.put(reset).put(&wide).put(largest_post).put(excused)));
            out.raw(&[*state as u8]);
            matches!(state, SendState::Finished | SendState::Reset).then(|| out.put(ending));
            out.put(blocked_frame).put(outcome_told).put(awaits).put(&narrow).early_repeat(early_repeat);
        })
    }, |from| from.record(|from| {
        let mut it = Self { owed: from.get()?, sent: from.get()?, ..Self::default() };
        (it.unsent, it.limit) = (from.get::<u64>()?.checked_sub(it.sent)?, from.get()?);
        if from.get()? {
            (it.reset, it.priority, it.largest_post, it.excused) =
                from.record(|from| Some((from.get()?, from.get()?, from.get()?, from.get()?)))?;
        }
        it.state = SendState::numbered(from.bytes.u8()?.into())?;
        if matches!(it.state, SendState::Finished | SendState::Reset) {
            it.ending = from.get()?;
        }
        (it.blocked_frame, it.outcome_told, it.awaits) = (from.get()?, from.get()?, from.get()?);
        it.priority = Some(from.get()?).filter(|&narrow| narrow != WIDE).unwrap_or(it.priority);
        it.early_repeat = from.early_repeat()?;
        Some(it)
    });
    // One with shared pieces begins as an empty one, which its true start, its pieces and its true sets follow.
    Owed<'a>: |Self { start, pieces, overlap, acked, lost }, out| out.record(|out| {
        let end = start - overlap + len_of(pieces);
        if *overlap == 0 && are_own(pieces) {
            out.put(start).put(&end);
            own_bytes(pieces).for_each(|bytes| _ = out.raw(bytes));
        } else {
            out.put(&end).put(&end).record(|_| {}).record(|_| {}).put(&(start - overlap)).put(start).put(pieces);
        }
        out.put(acked).put(lost);
    }), |from| from.record(|from| {
        let Range { start, end } = from.get()?;
        let pieces = own_pieces(from.bytes.bytes(end.checked_sub(start)?.try_into().ok()?)?);
        let plain = Self { start, pieces, overlap: 0, acked: from.get()?, lost: from.get()? };
        if start < end || from.bytes.is_empty() {
            return Some(plain);
        }
        let (Range { start: first, end: start }, pieces): (_, Vec<_>) = (from.get()?, from.get()?);
        let overlap = start.checked_sub(first).filter(|_| first.checked_add(len_of(&pieces)) == Some(end))?;
        Some(Self { start, pieces, overlap, acked: from.get()?, lost: from.get()? })
    });
    Piece<'a>: |it, out| match it {
        Self::Own { bytes } => bytes.0.iter().for_each(|part| _ = out.raw(&[0]).put(part)),
        Self::Shared { address, chunk_len, offset, len } => _ = out.raw(&[1]).put(address).put(chunk_len).put(offset).put(len),
        Self::Unknown => {}
    }, |from| match from.bytes.u8()? {
        0 => Some(Self::Own { bytes: Gathered([from.get()?].into()) }),
        1 => Some(Self::Shared { address: from.get()?, chunk_len: from.get()?, offset: from.get()?, len: from.get()? }),
        _ => None,
    };
    Receiving<'a>: |it, out| {
        let Self {
            reader, consumed, ahead, size_is_final, unread, limit, owes_limit, window, defers_credit, withheld, raised_at,
            progressed_at, probation, reset_code, stop, stop_code, owes_stop, unannounced_overflow, reliable_size: _,
        } = it;
        let has_more = unread.is_some() || *reset_code != 0 || *stop_code != 0 || *unannounced_overflow;
        out.record(|out| {
            out.put(consumed).put(&(consumed + ahead)).put(limit).put(&has_more);
            has_more.then(|| out.record(|out| _ = out.put(unread).put(reset_code).put(stop_code).put(unannounced_overflow)));
            out.put(window).put(withheld).stamp(raised_at).stamp(progressed_at).put(probation).put(reader);
            out.put(size_is_final).put(owes_limit).put(owes_stop).put(defers_credit);
            // 0.1.0 takes a stream that is discarded for one whose reader was dropped, and confirms nothing on it.
            (!matches!(stop, Stop::Unasked | Stop::Never)).then(|| out.put(stop));
        })
    }, |from| from.record(|from| {
        let mut it = Self { consumed: from.get()?, ..Self::default() };
        (it.ahead, it.limit) = (from.get::<u64>()?.checked_sub(it.consumed)?, from.get()?);
        if from.get()? {
            (it.unread, it.reset_code, it.stop_code, it.unannounced_overflow) =
                from.record(|from| Some((from.get()?, from.get()?, from.get()?, from.get()?)))?;
        }
        (it.window, it.withheld, it.raised_at, it.progressed_at) = (from.get()?, from.get()?, from.stamp()?, from.stamp()?);
        (it.probation, it.reader, it.size_is_final, it.owes_limit) = (from.get()?, from.get()?, from.get()?, from.get()?);
        (it.owes_stop, it.defers_credit, it.stop) = (from.get()?, from.get()?, from.appended()?.unwrap_or_default());
        Some(it)
    });
    // The first fragment is what is in order, even if that is nothing.
    Unread<'a>: |Self { read, fragments }, out| out.record(|out| {
        out.put(read);
        fragments.first().is_none_or(|first| first.offset != *read).then(|| out.put(read).put(&&[][..]));
        fragments.iter().for_each(|fragment| fragment.put(out));
    }), |from| from.record(|from| {
        let (read, mut fragments): (_, Vec<Fragment<'_>>) = (from.get()?, from.rest()?);
        fragments.retain(|fragment| !fragment.bytes.is_empty());
        Some(Self { read, fragments })
    });
    Fragment<'a>: |Self { offset, bytes }, out| out.put(offset).put(bytes), |from| Some(Self { offset: from.get()?, bytes: from.get()? });
}

fn len_of(pieces: &[Piece<'_>]) -> u64 {
    pieces.iter().fold(0, |sum, piece| match piece {
        Piece::Own { bytes } => sum.saturating_add(bytes.len()),
        Piece::Shared { len, .. } => sum.saturating_add(*len),
        Piece::Unknown => sum,
    })
}

fn are_own(pieces: &[Piece<'_>]) -> bool {
    pieces.iter().all(|piece| matches!(piece, Piece::Own { .. }))
}

fn own_bytes<'p>(pieces: &'p [Piece<'_>]) -> impl Iterator<Item = &'p [u8]> {
    pieces.iter().flat_map(|piece| if let Piece::Own { bytes } = piece { &bytes.0[..] } else { &[] }).copied()
}

fn own_pieces(bytes: &[u8]) -> Vec<Piece<'_>> {
    Vec::from_iter((!bytes.is_empty()).then(|| Piece::Own { bytes: Gathered([bytes].into()) }))
}

// Connection IDs and paths.
const TOKEN_LEN: usize = 16;

impl Out<'_> {
    fn ip(&mut self, ip: &Ip) -> &mut Self {
        match ip.0 {
            Some(IpAddr::V4(ip)) => self.raw(&[4]).raw(&ip.octets()),
            Some(IpAddr::V6(ip)) => self.raw(&[6]).raw(&ip.octets()),
            None => self,
        }
    }

    fn token(&mut self, token: &[u8]) -> &mut Self {
        self.raw(token)
    }

    fn optional_token(&mut self, token: &Option<&[u8]>) -> &mut Self {
        self.put(&token.is_some()).raw(token.unwrap_or_default())
    }
}

impl<'a> In<'a> {
    fn ip(&mut self) -> Option<Ip> {
        match self.bytes.u8()? {
            4 => Some(Ip(Some(self.bytes.array::<4>()?.into()))),
            6 => Some(Ip(Some(self.bytes.array::<16>()?.into()))),
            _ => None,
        }
    }

    fn token(&mut self) -> Option<&'a [u8]> {
        self.bytes.bytes(TOKEN_LEN)
    }

    fn optional_token(&mut self) -> Option<Option<&'a [u8]>> {
        if self.get()? { self.token().map(Some) } else { Some(None) }
    }
}

records! {
    Ids<'a> { local, peer, in_use }
    IdInUse { config_id, epoch, counter }
    LocalIds<'a> { unacknowledged, active, next_sequence, retire_prior_to, counter, stamp, stale, wanted }
    Stamp { config_id, epoch, partition }
    NewId<'a> { sequence, retire_prior_to, issued, unsent }
    IssuedId<'a> { id, token as token }
    PeerId<'a> { sequence, id, token as optional_token, is_taken, is_used }
    RetiringId<'a> { sequence, unsent, held }
    PathId { route, sequence }
    PathFrame<'a> { route, id, is_response, token, budget }
    Challenge { route, token, sent, packet_number, padded }
    Validation {
        route, budget, previous, shares_id, challenges, displaced, next_challenge, next_old_challenge, attempts, deadline,
        in_flight_max,
    }
}

forms! {
    PeerIds<'a>: |Self { current, spare, retiring, retire_prior_to, retired }, out| {
        out.record(|out| _ = out.put(current).put(retiring).record(|out| _ = out.put(spare).put(retire_prior_to).put(retired)))
    }, |from| from.record(|from| {
        let (current, retiring) = (from.get()?, from.get()?);
        from.record(|from| Some(Self { current, retiring, spare: from.get()?, retire_prior_to: from.get()?, retired: from.get()? }))
    });
    Route: |Self { remote, port, flow_label, scope, local }, out| out.record(|out| {
        out.ip(remote).put(port);
        matches!(remote.0, Some(IpAddr::V6(_))).then(|| out.put(flow_label).put(scope));
        out.put(&local.0.is_some()).ip(local);
    }), |from| from.record(|from| {
        let (remote, port) = (from.ip()?, from.get()?);
        let (flow_label, scope) = if remote.0?.is_ipv6() { (from.get()?, from.get()?) } else { (0, 0) };
        Some(Self { remote, port, flow_label, scope, local: if from.get()? { from.ip()? } else { Ip(None) } })
    });
    Path<'a>: |Self { route, budget, validation, frames, ids, ids_expire }, out| out.record(|out| {
        let is_changing = validation.is_some() || !frames.is_empty() || !ids.is_empty() || *ids_expire != Time::NEVER;
        out.put(route).put(budget).put(&is_changing);
        is_changing.then(|| out.record(|out| _ = out.put(validation).put(frames).put(ids).put(ids_expire)));
    }), |from| from.record(|from| {
        let mut it = Self { route: from.get()?, budget: from.get()?, ..Self::default() };
        if from.get()? {
            (it.validation, it.frames, it.ids, it.ids_expire) =
                from.record(|from| Some((from.get()?, from.get()?, from.get()?, from.get()?)))?;
        }
        Some(it)
    });
}

// The handshake.
impl Out<'_> {
    /// An option as a list.
    fn at_most_one<'a>(&mut self, value: &Option<impl Old<'a>>) -> &mut Self {
        self.list(value)
    }

    fn alone(&mut self, value: &bool) -> &mut Self {
        self.record(|out| value.put(out))
    }
}

impl<'a> In<'a> {
    fn at_most_one<T: Old<'a>>(&mut self) -> Option<Option<T>> {
        self.record(Self::appended)
    }

    fn alone(&mut self) -> Option<bool> {
        self.record(Self::get)
    }
}

records! {
    Handshake<'a> {
        initial, handshake, tls as at_most_one, ids, early_packets, defers_key_update as alone, deadline, last_sent,
        early_repeats, peer_has_validated_us, peer_id_limit, forgeries,
    }
    Level<'a> { keys, space, crypto }
    CryptoStream<'a> { outgoing, sent, incoming, finished }
    AwaitingFinished<'a> { expected, received, keys, tickets, peer }
    HandshakeIds<'a> { local, peer, original, retry }
    EarlyPackets<'a> { packets, has_new_keys }
    EarlyPacket<'a> { bytes, route, ecn }
    Confirmation<'a> { tickets, done, token, token_state }
    Peer<'a> { alpn, server_name, certificates, resumed }
}

forms! {
    Tls<'a>: |Self { hello, awaiting }, out| out.put(hello).at_most_one(awaiting),
        |from| Some(Self { hello: from.get()?, awaiting: from.at_most_one()? });
    Hello<'a>: |Self { parameters, received }, out| out.put(parameters).put(received),
        |from| Some(Self { parameters: from.get()?, received: from.get()? });
}

// A group had big-endian integers, and lengths of 4 bytes.

/// In place of the log's length.
const IN_PIECES: [u8; 4] = [0xff; 4];
const ENDS: u8 = 1;
const ENDS_WITH_FIN: u8 = 2;
const AWAITS_ROOM: u8 = 4;
/// As all of its flags: it gets no messages.
const ONLY_AWAITS_ROOM: u8 = AWAITS_ROOM | ENDS_WITH_FIN;
/// The other flags are a third of its strikes.
const STRIKES_SHIFT: u8 = 3;

pub(super) fn write_group(Group { name, log, members }: &Group<'_>, out: &mut Vec<u8>) {
    out.put_u64(*name);
    if are_own(log) {
        put_bytes(out, |out| own_bytes(log).for_each(|bytes| out.put_slice(bytes)));
    } else {
        out.put_slice(&IN_PIECES);
        put_bytes(out, |bytes| log.put(&mut Out { bytes, origin: Origin(Instant(0)), extensions: &[] }));
    }
    let head = len_of(log);
    for &Member { slot, tag, stream, cursor, end, ends_with_fin, awaits_room, ref own, strikes, own_lag } in members {
        let flag = |flag, holds| if holds { flag } else { 0 };
        let flags = flag(ENDS, end.is_some()) | flag(ENDS_WITH_FIN, ends_with_fin) | flag(AWAITS_ROOM, awaits_room);
        out.put_u32(slot);
        [tag, stream, cursor.unwrap_or(head)].into_iter().for_each(|it| out.put_u64(it));
        out.put_u8(cursor.map_or(ONLY_AWAITS_ROOM, |_| flags | (strikes / 3).min(31) << STRIKES_SHIFT));
        out.put_u64(end.unwrap_or(head));
        let own = own.iter().flat_map(|own| [own.start, own.end]).chain((own_lag > 0).then_some(own_lag));
        put_bytes(out, |out| own.for_each(|it| out.put_u64(it)));
    }
}

pub(super) fn read_group(mut from: &[u8]) -> Option<Group<'_>> {
    let (name, mut members) = (from.try_get_u64().ok()?, Vec::new());
    let log = match from.strip_prefix(&IN_PIECES) {
        Some(rest) => {
            from = rest;
            In::new(take_bytes(&mut from).ok()?, Instant(0)).get()?
        }
        None => own_pieces(take_bytes(&mut from).ok()?),
    };
    while !from.is_empty() {
        let fixed = &mut Reader::new(from.split_off(..37)?);
        let (slot, tag, stream) = (fixed.u32()?, fixed.u64()?, fixed.u64()?);
        let (cursor, flags, end) = (fixed.u64()?, fixed.u8()?, fixed.u64()?);
        let offsets = Vec::from_iter(take_bytes(&mut from).ok()?.as_chunks().0.iter().copied().map(u64::from_be_bytes));
        let (own, own_lag) = offsets.as_chunks();
        members.push(Member {
            slot,
            tag,
            stream,
            cursor: (flags != ONLY_AWAITS_ROOM).then_some(cursor),
            end: (flags & ENDS != 0).then_some(end),
            ends_with_fin: flags & ENDS != 0 && flags & ENDS_WITH_FIN != 0,
            awaits_room: flags & AWAITS_ROOM != 0,
            own: own.iter().map(|&[start, end]| Range { start, end }).collect(),
            strikes: (flags >> STRIKES_SHIFT) * 3,
            own_lag: own_lag.iter().sum(),
        });
    }
    Some(Group { name, log, members })
}
