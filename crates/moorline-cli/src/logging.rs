//! What the program logs on standard error, and in which form.

use anyhow::{Context, Result, ensure};
use moorline::rustls::KeyLog;
use parking_lot::Mutex;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::{Layer, layer::SubscriberExt, util::SubscriberInitExt};

/// The name of the thread that writes the queue.
pub const THREAD: &str = "log-writer";
const DEFAULT_FILTER: &str = "info";
/// Past this, queued log lines are dropped.
const UNWRITTEN_LINES_MAX: usize = 8192;

static DROPPED: OnceLock<ErrorCounter> = OnceLock::new();

#[derive(clap::Args)]
#[group(skip)]
pub struct Arguments {
    /// What to log on standard error, such as `warn` or `info,moorline_core=debug`
    #[arg(long, global = true, env = "MOORLINE_LOG", value_name = "FILTER", default_value = DEFAULT_FILTER)]
    #[arg(value_parser = parse_filter, display_order = 998)]
    log: Targets,
    /// The form of a log line
    #[arg(long, global = true, env = "MOORLINE_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    #[arg(display_order = 999)]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Arguments {
    /// With `queued`, no thread waits for the reader, and dropping the result flushes the queue.
    pub fn start(self, queued: bool) -> Option<WorkerGuard> {
        let queue = || {
            NonBlockingBuilder::default()
                .thread_name(THREAD)
                .buffered_lines_limit(UNWRITTEN_LINES_MAX)
                .finish(io::stderr())
        };
        // The queue's thread shares the descriptors of the one that starts it.
        let (queue, flusher) = queued.then(|| without_descriptors(queue).unwrap_or_else(queue)).unzip();
        queue.iter().for_each(|queue| _ = DROPPED.set(queue.error_counter()));
        let writer = queue.map_or_else(|| BoxMakeWriter::new(io::stderr), BoxMakeWriter::new);
        let lines = tracing_subscriber::fmt::layer().with_writer(writer);
        let lines = match self.log_format {
            Format::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
            Format::Json => lines.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(lines).with(self.log).init();
        flusher
    }
}

/// A thread that writes to a frozen disk outlives even SIGKILL, so it must hold no socket. `None` if none can start.
fn without_descriptors<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (done, result) = mpsc::channel();
    moorline_io::spawn_without_descriptors("log", move || _ = done.send(work())).ok()?;
    result.recv().ok()
}

/// How many lines have found the queue full.
pub fn lines_dropped() -> u64 {
    DROPPED.get().map_or(0, |counter| counter.dropped_lines() as u64)
}

/// The file in which the environment asks for TLS secrets. A server does not heed it, since it may have been inherited.
pub fn key_log_of_environment() -> Option<PathBuf> {
    std::env::var_os("SSLKEYLOGFILE").filter(|path| !path.is_empty()).map(PathBuf::from)
}

/// The log of TLS secrets at `path`. A reload goes on with the one in use, and so with its limits.
pub fn key_log(path: Option<&Path>) -> Result<Option<Arc<dyn KeyLog>>> {
    static IN_USE: Mutex<Option<Weak<dyn KeyLog>>> = Mutex::new(None);
    let Some(path) = path else { return Ok(None) };
    let mut in_use = IN_USE.lock();
    let log = in_use.as_ref().and_then(Weak::upgrade).map_or_else(|| moorline::key_log(path), Ok);
    let log = log.with_context(|| format!("cannot write TLS secrets to {path:?}"))?;
    *in_use = Some(Arc::downgrade(&log));
    Ok(Some(log))
}

/// `Targets` takes any unknown word for a module's name, and no word for `error`, so a slip would silence the log.
fn parse_filter(text: &str) -> Result<Targets> {
    let directives = Vec::from_iter(text.split(',').map(str::trim).filter(|directive| !directive.is_empty()));
    for word in &directives {
        ensure!(!word.ends_with('='), "{word:?} has no level");
        let is_known = word.contains('=') || word.parse::<LevelFilter>().is_ok() || word.starts_with("moorline");
        ensure!(is_known, "{word:?} is not a level: write off, error, warn, info, debug or trace, or MODULE=LEVEL");
    }
    let directives = if directives.is_empty() { DEFAULT_FILTER.into() } else { directives.join(",") };
    // Raft logs an error for each heartbeat that a stopped voter misses. A later directive can still ask for that.
    Ok(format!("openraft=off,{directives}").parse()?)
}
