//! Clients: their settings, their socket and their events.

use crate::connection::ConnectionEntry;
use crate::edge;
use crate::events::{Event, Woken};
use crate::failover::FailoverEntry;
use crate::registry::{self, Client, Object, Registry, call};
use crate::session::SessionEntry;
use crate::stack::SpareStack;
use crate::status::{Result, Status, WOULD_BLOCK};
use moorline::{ClientBuilder, ClientTls, ClientTlsBuilder, Driver, EndpointConfig, FailoverConfig, Next};
use std::ffi::c_char;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::time::Duration;

/// So that a poll returns even while datagrams never stop arriving.
const STEPS_PER_POLL: usize = 64;

/// Start from zeros, which are the defaults, and set `size` to its sizeof. Later releases only add fields at the end.
#[repr(C)]
pub struct Config {
    pub size: u32,
    /// 1 to do all work inside `moorline_client_poll`, the system's check of a certificate too. Only names and TCP then
    /// take threads.
    pub host_thread: u32,
    /// 0 for 30 s. Keep-alives start at a third of it.
    pub idle_timeout_ms: u32,
    /// 1 to use `socket`.
    pub has_socket: u32,
    /// A bound UDP socket of the host's, as Android needs to choose a network. It is duplicated, so close yours.
    pub socket: u64,
    /// Otherwise the address to bind. Null for any port, on IPv4 and IPv6.
    pub bind_address: *const c_char,
    /// The application protocol, such as "harbor/1". Null for "moorline/1".
    pub alpn: *const c_char,
    /// The certificate authorities to trust, as PEM text. Null for the system's.
    pub trust_pem: *const c_char,
    /// In their place, the one certificate that the server must show, as PEM text.
    pub pinned_pem: *const c_char,
    /// How long a dial may take. 0 for 10 s.
    pub handshake_timeout_ms: u64,
    /// The TCP port of the ferry at each server's address, for networks that block UDP. 0 for none.
    pub tcp_port: u32,
    /// 1 to use only that.
    pub tcp_only: u32,
    /// How long an answer may be missing before SILENT, at which a failover dials the next server. 0 for 1 s.
    pub silence_threshold_ms: u32,
    /// How long a failover gives each dial, and as much again for each round that has failed. 0 for 2 s.
    pub failover_dial_timeout_ms: u32,
    /// The longest random wait before a failover's first dial after a loss. 0 for 500 ms.
    pub failover_backoff_min_ms: u32,
    /// What that wait may double to. 0 for 8 s.
    pub failover_backoff_max_ms: u32,
    /// The code with which a failover closes the connection that it gives up.
    pub failover_replaced_code: u64,
    /// 1 if a garbage collector scans the calling threads, as Unity's does. A call then stays on its thread's stack if
    /// 192 KiB of that are left, so no fiber's stack may lie within it. Otherwise deep work has a stack of its own.
    pub has_collector: u64,
}

impl Config {
    /// cbindgen:ignore
    pub(crate) const SIZE_MIN: usize = size_of::<Self>();

    fn failover_waits(&self) -> FailoverWaits {
        FailoverWaits {
            dial_timeout: edge::span(self.failover_dial_timeout_ms),
            backoff_min: edge::span(self.failover_backoff_min_ms),
            backoff_max: edge::span(self.failover_backoff_max_ms),
        }
    }

    fn failover(&self) -> Result<FailoverConfig> {
        let mut config = FailoverConfig::default();
        self.failover_waits().apply(&mut config);
        config.replaced_code = self.failover_replaced_code;
        config.validate()?;
        Ok(config)
    }

    fn add_tcp(&self, builder: ClientBuilder) -> Result<ClientBuilder> {
        match (u16::try_from(self.tcp_port), self.tcp_only) {
            (Ok(0), 0) => Ok(builder),
            #[cfg(feature = "tcp")]
            (Ok(port), only) => Ok(builder.tcp_port(Some(port)).udp(only == 0)),
            #[cfg(not(feature = "tcp"))]
            (Ok(_), _) => Err(Status::BadArgument.because("tcp_port needs a build with the feature `tcp`")),
            (Err(_), _) => Err(Status::BadArgument.because("tcp_port must be at most 65535")),
        }
    }
}

/// Those that the host has set. A session has other defaults than a failover.
pub struct FailoverWaits {
    dial_timeout: Option<Duration>,
    backoff_min: Option<Duration>,
    backoff_max: Option<Duration>,
}

impl FailoverWaits {
    pub fn apply(&self, config: &mut FailoverConfig) {
        config.dial_timeout = self.dial_timeout.unwrap_or(config.dial_timeout);
        config.backoff_min = self.backoff_min.unwrap_or(config.backoff_min);
        config.backoff_max = self.backoff_max.unwrap_or(config.backoff_max);
    }
}

pub struct ClientEntry {
    pub client: moorline::Client,
    pub woken: Woken,
    pub failover_config: FailoverConfig,
    pub failover_waits: FailoverWaits,
    /// Empty if the client has its own thread.
    drivers: Vec<Driver>,
    stack: SpareStack,
}

fn trust(authorities: Option<&str>, pinned: Option<&str>) -> Result<ClientTlsBuilder> {
    match (authorities, pinned) {
        (Some(text), None) | (None, Some(text)) if !text.contains("-----BEGIN") => {
            Err(Status::BadArgument.because("trust_pem and pinned_pem take a certificate's PEM text, not a path"))
        }
        (Some(_), Some(_)) => Err(Status::BadArgument.because("set trust_pem or pinned_pem, and not both")),
        (Some(pem), None) => Ok(ClientTls::trusting_pem(pem.as_bytes())?),
        (None, Some(pem)) => Ok(ClientTls::pinned(moorline::tls::certificates_from_pem(pem.as_bytes())?.remove(0))),
        // Android's store needs a Java context, without which a later handshake would panic.
        #[cfg(all(feature = "platform-trust", not(target_os = "android")))]
        (None, None) => Ok(moorline::platform_trust()?),
        #[cfg(not(all(feature = "platform-trust", not(target_os = "android"))))]
        (None, None) => Err(Status::BadArgument.because("set trust_pem: this build cannot use the system's store")),
    }
}

/// # Safety
/// The header's rule for pointers.
unsafe fn start(config: &Config) -> Result<(moorline::Client, Vec<Driver>)> {
    let texts = [config.bind_address, config.alpn, config.trust_pem, config.pinned_pem];
    // SAFETY: as the caller promises.
    let [address, alpn, authorities, pinned] = texts.map(|text| unsafe { edge::text(text) });
    let tls = alpn?.into_iter().fold(trust(authorities?, pinned?)?, |tls, alpn| tls.alpn([alpn])).build()?;
    let mut settings = EndpointConfig::default();
    if config.idle_timeout_ms != 0 {
        let idle_timeout = Duration::from_millis(config.idle_timeout_ms.into());
        (settings.transport.idle_timeout, settings.transport.keep_alive) = (idle_timeout, Some(idle_timeout / 3));
    }
    if config.handshake_timeout_ms != 0 {
        settings.transport.handshake_timeout = Duration::from_millis(config.handshake_timeout_ms);
    }
    if let Some(threshold) = edge::span(config.silence_threshold_ms) {
        settings.transport.silence_threshold = threshold;
    }
    let (is_hosted, threaded) = (config.host_thread != 0, |client| (client, Vec::new()));
    let builder =
        || config.add_tcp(moorline::Client::builder(tls.clone()).config(settings.clone()).tls_threads(!is_hosted));
    let bind = |address| -> Result<_> {
        Ok(if is_hosted { builder()?.bind_hosted(address) } else { builder()?.bind(address).map(threaded) }?)
    };
    match address? {
        _ if config.has_socket != 0 => {
            // SAFETY: as the caller promises.
            let socket = unsafe { edge::socket(config.socket) }?;
            Ok(if is_hosted { builder()?.adopt_hosted(socket) } else { builder()?.adopt(socket).map(threaded) }?)
        }
        Some(address) => bind(edge::address(address)?),
        None => bind((Ipv6Addr::UNSPECIFIED, 0).into()).or_else(|_| bind((Ipv4Addr::UNSPECIFIED, 0).into())),
    }
}

/// Makes a client. Its later connections to a server resume the session of its earlier ones.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_client_new(config: *const Config, client: *mut Client) -> Status {
    edge::call(|| {
        // SAFETY: the header's rule for pointers, and a `Config` has only integers and pointers.
        let (handle, config) = unsafe { (edge::out(client)?, edge::read_sized(config, Config::SIZE_MIN)?) };
        let mut stack = SpareStack::new(config.has_collector != 0);
        // SAFETY: the header's rule for pointers.
        let (failover_config, (client, drivers)) = (config.failover()?, stack.run(|| unsafe { start(&config) })?);
        let (woken, failover_waits) = (Woken::default(), config.failover_waits());
        let entry = Box::new(ClientEntry { client, woken, failover_config, failover_waits, drivers, stack });
        handle.write(registry::lock().insert(0, |_| Object::Client(entry)));
        Ok(())
    })
}

/// Gives the next event, or WOULD_BLOCK. With `host_thread` it also sends and receives, so call it until WOULD_BLOCK
/// at the start of each frame, and again after the frame's sends.
///
/// `size` is the event's sizeof. The macro `moorline_client_poll` gives it for you.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_client_poll_sized(client: Client, event: *mut Event, size: usize) -> Status {
    call(|registry| {
        if size < Event::SIZE_MIN {
            return Err(Status::BadArgument.because("`size` must be the event's sizeof"));
        }
        // SAFETY: the header's rule for pointers.
        let room = unsafe { edge::room(event.cast(), size.min(size_of::<Event>())) }?;
        let woken = registry.client(client)?.woken.clone();
        let next = next_event(registry, &woken).or_else(|| {
            let ClientEntry { drivers, stack, .. } = registry.client(client).ok()?;
            for driver in drivers {
                stack.run(|| (0..STEPS_PER_POLL).all(|_| driver.step() == Next::Again));
            }
            next_event(registry, &woken)
        });
        let next = next.ok_or(WOULD_BLOCK)?;
        // SAFETY: `room` is the host's, and no longer than an event.
        unsafe { room.as_mut_ptr().copy_from_nonoverlapping((&raw const next).cast(), room.len()) };
        Ok(())
    })
}

fn next_event(registry: &mut Registry, woken: &Woken) -> Option<Event> {
    std::iter::from_fn(|| woken.pop()).find_map(|handle| match registry.get(handle)? {
        Object::Stream(stream) => stream.next_event(handle),
        Object::Failover(_) => FailoverEntry::next_event(registry, handle),
        Object::Session(_) => SessionEntry::next_event(registry, handle),
        Object::Room(room) => room.next_event(handle),
        Object::Request(request) => request.next_event(handle),
        _ => ConnectionEntry::next_event(registry, handle),
    })
}

/// What the last release's header has in place of the macro.
///
/// cbindgen:ignore
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_client_poll(client: Client, event: *mut Event) -> Status {
    // SAFETY: the header's rule for pointers, and that header's event has this size.
    unsafe { moorline_client_poll_sized(client, event, Event::SIZE_MIN) }
}

/// Moves every connection to a new socket, as after a change of network. `address` is an IP address and a port, such
/// as "192.0.2.7:0", or null for any. PATH_CHANGED follows for each connection that moves. One that may not, as for want
/// of an unused ID, stays on the old socket until it may. On failure the old socket stays in use.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_client_rebind(client: Client, address: *const c_char) -> Status {
    call(|registry| {
        let client = &registry.client(client)?.client;
        // SAFETY: the header's rule for pointers.
        match unsafe { edge::text(address) }? {
            Some(address) => (client.rebind(edge::address(address)?))
                .map_err(|error| Status::System.of(format!("cannot rebind to {address}: {error}"))),
            None => Ok(client.rebind_any()?),
        }
    })
}

/// The same, with a bound UDP socket of the host's. It is duplicated, so close yours.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_client_rebind_socket(client: Client, socket: u64) -> Status {
    // SAFETY: the host keeps the socket open during the call.
    call(|registry| Ok(registry.client(client)?.client.rebind_to(unsafe { edge::socket(socket) }?)?))
}

/// Ends its connections and sessions at once, and frees all below it. It returns when the closes have been sent and the
/// client's thread has ended: at once, or within 250 ms if the socket is blocked.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_client_free(client: Client) -> Status {
    edge::call(|| {
        let mut registry = registry::lock();
        registry.client(client)?;
        let removed = registry.remove(client);
        drop(registry);
        if let Some(Object::Client(mut entry)) = removed {
            drop(entry.client);
            entry.drivers.iter_mut().for_each(|driver| entry.stack.run(|| driver.run()));
        }
        Ok(())
    })
}

/// Frees every client, and waits for every thread to end, as before a game reloads its scripts. The library can be used
/// again afterwards. This is the one call that may wait for the network: a name's look-up cannot be cancelled.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_shutdown() {
    let clients = registry::lock().children(0);
    clients.into_iter().for_each(|client| _ = moorline_client_free(client));
    moorline::join_tls_threads();
}
