//! qlog: a file of events for each connection, in the JSON-SEQ form (0.3) that qvis reads.

use hex::encode as hex;
use moorline_core::wire::{Frame, Level, Reader};
use moorline_core::{ConfigError, Direction, Instant, Side, Stats, Tap, TapEvent, TapFactory, TapPacket};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// RFC 7464: each record starts with this byte.
const RECORD_SEPARATOR: char = '\x1e';
/// So that a process that is killed loses little of a busy connection's trace.
const FLUSH_EVERY_US: u64 = 200_000;

/// Traces into `directory`, which is made if need be.
pub(crate) fn taps(directory: &Path) -> Result<Arc<dyn TapFactory>, ConfigError> {
    fs::create_dir_all(directory).map_err(|error| {
        ConfigError(format!("cannot create the qlog directory {}: {error}", directory.display()).into())
    })?;
    Ok(Arc::new(Directory(directory.into())))
}

/// The directory that the environment asks for.
pub(crate) fn default_directory() -> Option<PathBuf> {
    std::env::var_os("QLOGDIR").filter(|name| !name.is_empty()).map(PathBuf::from)
}

struct Directory(PathBuf);

impl Directory {
    fn start_trace(&self, side: Side, original_id: &[u8]) -> io::Result<Trace> {
        let (id, side) = (hex(original_id), if side == Side::Client { "client" } else { "server" });
        // The peer chose the name, so it may not replace an earlier trace.
        let file = File::create_new(self.0.join(format!("{id}_{side}.sqlog")))?;
        let mut trace = Trace { file: BufWriter::new(file), start: None, flushed: Instant(0), failed: false };
        trace.write(&json!({
            "qlog_version": "0.3",
            "qlog_format": "JSON-SEQ",
            "title": "moorline",
            "trace": {
                "vantage_point": { "type": side },
                "common_fields": { "ODCID": id, "group_id": id, "time_format": "relative" },
            },
        }))?;
        Ok(trace)
    }
}

impl TapFactory for Directory {
    fn open(&self, side: Side, original_id: &[u8]) -> Option<Box<dyn Tap>> {
        let trace = self.start_trace(side, original_id);
        Some(Box::new(trace.inspect_err(|error| tracing::warn!(%error, "cannot start a qlog trace")).ok()?))
    }
}

struct Trace {
    file: BufWriter<File>,
    start: Option<Instant>,
    flushed: Instant,
    failed: bool,
}

impl Trace {
    fn write(&mut self, record: &Value) -> io::Result<()> {
        writeln!(self.file, "{RECORD_SEPARATOR}{record}")
    }

    fn record(&mut self, now: Instant, event: &TapEvent<'_>) -> io::Result<()> {
        let (name, data) = match event {
            TapEvent::Sent(packet) => ("transport:packet_sent", describe_packet(packet)),
            TapEvent::Received(packet) => ("transport:packet_received", describe_packet(packet)),
            TapEvent::Lost { level, number } => ("recovery:packet_lost", json!({ "header": header(*level, *number) })),
            TapEvent::Recovery(stats) => ("recovery:metrics_updated", describe_recovery(stats)),
            TapEvent::Closed(error) => ("connectivity:connection_closed", json!({ "reason": error.to_string() })),
        };
        let time_ms = (now - *self.start.get_or_insert(now)) as f64 / 1e3;
        self.write(&json!({ "time": time_ms, "name": name, "data": data }))?;
        if matches!(event, TapEvent::Closed(_)) || now - self.flushed >= FLUSH_EVERY_US {
            self.flushed = now;
            self.file.flush()?;
        }
        Ok(())
    }
}

impl Tap for Trace {
    fn on_event(&mut self, now: Instant, event: TapEvent<'_>) {
        if !self.failed
            && let Err(error) = self.record(now, &event)
        {
            tracing::warn!(%error, "a qlog trace ends early");
            self.failed = true;
        }
    }
}

fn header(level: Level, number: u64) -> Value {
    json!({ "packet_type": (["initial", "handshake", "1RTT"][level as usize]), "packet_number": number })
}

fn describe_packet(packet: &TapPacket<'_>) -> Value {
    let mut reader = Reader::new(packet.frames);
    let frames = std::iter::from_fn(|| if reader.is_empty() { None } else { Frame::parse(&mut reader).ok() });
    let frames: Vec<_> = frames.map(describe_frame).collect();
    json!({ "header": header(packet.level, packet.number), "raw": { "length": packet.size }, "frames": frames })
}

fn describe_recovery(stats: &Stats) -> Value {
    json!({
        "smoothed_rtt": stats.rtt.as_micros() as f64 / 1e3,
        "min_rtt": stats.rtt_min.as_micros() as f64 / 1e3,
        "congestion_window": stats.congestion_window,
        "bytes_in_flight": stats.bytes_in_flight,
    })
}

/// Leaves out payloads and tokens, so that a trace can be shared.
fn describe_frame(frame: Frame<'_>) -> Value {
    let kind = |direction| if direction == Direction::Bidirectional { "bidirectional" } else { "unidirectional" };
    let close = |space, code: u64, reason| json!({ "error_space": space, "error_code": code, "reason": String::from_utf8_lossy(reason) });
    let (name, mut fields) = match frame {
        Frame::Padding => ("padding", json!({})),
        Frame::Ping => ("ping", json!({})),
        Frame::Ack(ack) => {
            let ranges: Vec<_> = ack.ranges().map(|range| [range.start, range.end - 1]).collect();
            ("ack", json!({ "acked_ranges": ranges }))
        }
        Frame::ResetStream { stream, code, final_size } => {
            ("reset_stream", json!({ "stream_id": stream.0, "error_code": code, "final_size": final_size }))
        }
        Frame::StopSending { stream, code } => ("stop_sending", json!({ "stream_id": stream.0, "error_code": code })),
        Frame::Crypto { offset, data } => ("crypto", json!({ "offset": offset, "length": data.len() })),
        Frame::NewToken(token) => ("new_token", json!({ "token": { "length": token.len() } })),
        Frame::Stream { stream, offset, data, fin } => {
            ("stream", json!({ "stream_id": stream.0, "offset": offset, "length": data.len(), "fin": fin }))
        }
        Frame::MaxData(limit) => ("max_data", json!({ "maximum": limit })),
        Frame::MaxStreamData { stream, limit } => {
            ("max_stream_data", json!({ "stream_id": stream.0, "maximum": limit }))
        }
        Frame::MaxStreams { direction, limit } => {
            ("max_streams", json!({ "stream_type": kind(direction), "maximum": limit }))
        }
        Frame::DataBlocked(limit) => ("data_blocked", json!({ "limit": limit })),
        Frame::StreamDataBlocked { stream, limit } => {
            ("stream_data_blocked", json!({ "stream_id": stream.0, "limit": limit }))
        }
        Frame::StreamsBlocked { direction, limit } => {
            ("streams_blocked", json!({ "stream_type": kind(direction), "limit": limit }))
        }
        Frame::NewConnectionId { sequence, retire_prior_to, id, .. } => (
            "new_connection_id",
            json!({ "sequence_number": sequence, "retire_prior_to": retire_prior_to, "connection_id": hex(&*id) }),
        ),
        Frame::RetireConnectionId(sequence) => ("retire_connection_id", json!({ "sequence_number": sequence })),
        Frame::PathChallenge(data) => ("path_challenge", json!({ "data": hex(data.to_be_bytes()) })),
        Frame::PathResponse(data) => ("path_response", json!({ "data": hex(data.to_be_bytes()) })),
        Frame::TransportClose { code, reason, .. } => ("connection_close", close("transport", code, reason)),
        Frame::ApplicationClose { code, reason } => ("connection_close", close("application", code, reason)),
        Frame::HandshakeDone => ("handshake_done", json!({})),
        Frame::Datagram(data) => ("datagram", json!({ "length": data.len() })),
        // qlog 0.3 has no names for the ACK-frequency extension.
        Frame::AckFrequency { .. } => ("unknown", json!({ "raw_frame_type": 0xaf })),
        Frame::ImmediateAck => ("unknown", json!({ "raw_frame_type": 0x1f })),
    };
    fields["frame_type"] = name.into();
    fields
}
