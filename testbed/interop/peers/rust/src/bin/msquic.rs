//! The echo peer on MsQuic. Its handles are never closed: the process is short-lived.

use anyhow::Result;
use echo_peers::{
    ALPN, Event, Events, IDLE_TIMEOUT, Options, RESET_SECRET, SERVER_NAME, STREAMS_MAX, Stack, loopback_for,
};
use msquic::{
    Addr, AllowedCipherSuiteFlags, Api, BufferRef, CertificateFile, Configuration, Connection, ConnectionEvent,
    ConnectionRef, ConnectionShutdownFlags, Credential, CredentialConfig, CredentialFlags, Listener, ListenerEvent,
    Registration, RegistrationConfig, SendFlags, ServerResumptionLevel, Settings, Status, StatusCode, Stream,
    StreamEvent, StreamOpenFlags, StreamRef, StreamStartFlags, ffi,
};
use std::net::SocketAddr;
use std::ptr::{null, null_mut};
use std::sync::Mutex;

/// Parameters from `msquicp.h`, the header that MsQuic's own interop client uses.
const FORCE_KEY_UPDATE: u32 = 0x8500_0000;
const FORCE_ID_UPDATE: u32 = 0x8500_0001;

static TICKET: Mutex<Option<Vec<u8>>> = Mutex::new(None);

fn main() {
    unsafe extern "C" {
        safe fn _exit(status: i32) -> !;
    }
    let outcome = echo_peers::main::<MsQuic>().inspect_err(|error| eprintln!("{error:#}"));
    // An ordinary exit runs MsQuic's destructor, which waits for the open handles.
    _exit(outcome.is_err().into())
}

fn leak<T>(value: T) -> &'static T {
    Box::leak(Box::new(value))
}

/// MsQuic borrows what it sends until some later event.
fn lend(data: &[u8]) -> &'static [BufferRef] {
    leak([BufferRef::from(&*data.to_vec().leak())])
}

fn set<T: ?Sized>(connection: Option<&Connection>, parameter: u32, value: &T) -> Result<(), Status> {
    // SAFETY: the handle is open, and MsQuic checks the value's length against the parameter.
    unsafe {
        let handle = connection.map_or(null_mut(), |connection| connection.as_raw());
        Api::set_param(handle, parameter, size_of_val(value) as u32, std::ptr::from_ref(value).cast())
    }
}

fn send(stream: &Stream, data: &[u8], flags: SendFlags) -> Result<(), Status> {
    // SAFETY: the buffer is never freed.
    unsafe { stream.send(lend(data), flags, null()) }
}

fn send_datagram(connection: &Connection, data: &[u8]) -> Result<(), Status> {
    // SAFETY: the buffer is never freed.
    unsafe { connection.datagram_send(lend(data), SendFlags::NONE, null()) }
}

#[derive(Clone, Copy)]
struct Setup {
    registration: &'static Registration,
    configuration: &'static Configuration,
    update_keys: bool,
}

fn set_up(options: &Options, credential: CredentialConfig, flags: CredentialFlags) -> Result<Setup> {
    let registration = leak(Registration::new(&RegistrationConfig::new())?);
    let settings = Settings::new()
        .set_IdleTimeoutMs(IDLE_TIMEOUT.as_millis() as u64)
        .set_PeerBidiStreamCount(STREAMS_MAX)
        .set_DatagramReceiveEnabled()
        .set_ServerResumptionLevel(ServerResumptionLevel::ResumeOnly);
    let configuration = leak(Configuration::open(registration, lend(ALPN), Some(&settings))?);
    let suites = AllowedCipherSuiteFlags::all();
    let flags = flags | CredentialFlags::SET_ALLOWED_CIPHER_SUITES;
    configuration.load_credential(&credential.set_credential_flags(flags).set_allowed_cipher_suites(suites))?;
    Ok(Setup { registration, configuration, update_keys: options.update_keys })
}

fn answer(connection: &Connection, event: ConnectionEvent, update_keys: bool) -> Result<(), Status> {
    match event {
        ConnectionEvent::Connected { .. } => {
            let send_ticket = Api::get_ffi().ConnectionSendResumptionTicket.expect("the table is full");
            // SAFETY: the handle is open, and the ticket carries no application data.
            Status::ok_from_raw(unsafe { send_ticket(connection.as_raw(), 0, 0, null()) } as _)?;
        }
        ConnectionEvent::DatagramReceived { buffer, .. } => send_datagram(connection, buffer.as_bytes())?,
        ConnectionEvent::PeerStreamStarted { stream, .. } => {
            if update_keys {
                // Refused while an earlier update is unconfirmed.
                _ = set(Some(connection), FORCE_KEY_UPDATE, &());
            }
            stream.set_callback_handler(|stream: StreamRef, event: StreamEvent| match event {
                StreamEvent::Receive { buffers, .. } => {
                    buffers.iter().try_for_each(|buffer| send(&stream, buffer.as_bytes(), SendFlags::NONE))
                }
                StreamEvent::PeerSendShutdown => send(&stream, &[], SendFlags::FIN),
                _ => Ok(()),
            });
        }
        _ => {}
    }
    Ok(())
}

fn report(event: ConnectionEvent, events: &Events) {
    match event {
        ConnectionEvent::Connected { .. } => events.send(Event::Connected),
        ConnectionEvent::DatagramReceived { buffer, .. } => events.send(Event::Datagram(buffer.as_bytes().into())),
        ConnectionEvent::ResumptionTicketReceived { resumption_ticket } => {
            *TICKET.lock().unwrap() = Some(resumption_ticket.into());
        }
        // MsQuic reports a stateless reset as a plain abort.
        ConnectionEvent::ShutdownInitiatedByTransport { status, .. }
            if status.try_as_status_code().is_ok_and(|code| code == StatusCode::QUIC_STATUS_ABORTED) =>
        {
            events.send(Event::Reset);
        }
        ConnectionEvent::ShutdownInitiatedByTransport { .. } | ConnectionEvent::ShutdownInitiatedByPeer { .. } => {
            events.send(Event::Closed(format!("{event:?}")));
        }
        _ => {}
    }
}

struct MsQuic {
    connection: &'static Connection,
    server: SocketAddr,
    events: Events,
    update_keys: bool,
}

impl Stack for MsQuic {
    type Client = Setup;

    fn serve(options: &Options) -> Result<impl Sized> {
        let files = Credential::CertificateFile(CertificateFile::new(options.key.clone(), options.cert.clone()));
        let setup = set_up(options, CredentialConfig::new().set_credential(files), CredentialFlags::NONE)?;
        set(None, ffi::QUIC_PARAM_GLOBAL_STATELESS_RESET_KEY, &RESET_SECRET)?;
        if options.retry {
            set(None, ffi::QUIC_PARAM_GLOBAL_RETRY_MEMORY_PERCENT, &0u16)?;
        }
        let listener = leak(Listener::open(setup.registration, move |_, event| {
            let ListenerEvent::NewConnection { connection, .. } = event else { return Ok(()) };
            connection.set_callback_handler(move |connection: ConnectionRef, event: ConnectionEvent| {
                answer(&connection, event, setup.update_keys)
            });
            connection.set_configuration(setup.configuration)
        })?);
        Ok(listener.start(lend(ALPN), Some(&Addr::from(options.listen)))?)
    }

    fn client(options: &Options) -> Result<Setup> {
        let flags = CredentialFlags::CLIENT
            | CredentialFlags::SET_CA_CERTIFICATE_FILE
            | CredentialFlags::USE_TLS_BUILTIN_CERTIFICATE_VALIDATION;
        set_up(options, CredentialConfig::new().set_ca_certificate_file(options.cert.clone()), flags)
    }

    fn connect(setup: &Setup, server: SocketAddr, events: Events) -> Result<Self> {
        let reports = events.clone();
        let connection = leak(Connection::open(setup.registration, move |_, event| {
            report(event, &reports);
            Ok(())
        })?);
        set(Some(connection), ffi::QUIC_PARAM_CONN_REMOTE_ADDRESS, &Addr::from(server))?;
        if let Some(ticket) = TICKET.lock().unwrap().take() {
            set(Some(connection), ffi::QUIC_PARAM_CONN_RESUMPTION_TICKET, &ticket[..])?;
        }
        connection.start(setup.configuration, SERVER_NAME, server.port())?;
        Ok(Self { connection, server, events, update_keys: setup.update_keys })
    }

    fn echo(&mut self, sent: Vec<u8>) -> Result<()> {
        if self.update_keys {
            // Refused until the handshake, or an earlier update, is confirmed.
            _ = set(Some(self.connection), FORCE_KEY_UPDATE, &());
        }
        let (events, data, received) = (self.events.clone(), sent.clone(), Mutex::new(Vec::new()));
        let stream = leak(Stream::open(self.connection, StreamOpenFlags::NONE, move |_, event| {
            let mut received = received.lock().unwrap();
            match event {
                StreamEvent::Receive { buffers, .. } => received.extend(buffers.iter().flat_map(BufferRef::as_bytes)),
                StreamEvent::PeerSendShutdown => {
                    events.send(Event::Echoed { sent: sent.clone(), received: received.clone() });
                }
                _ => {}
            }
            Ok(())
        })?);
        stream.start(StreamStartFlags::NONE)?;
        Ok(send(stream, &data, SendFlags::FIN)?)
    }

    fn send_datagram(&mut self, data: Vec<u8>) -> Result<()> {
        Ok(send_datagram(self.connection, &data)?)
    }

    fn migrate(&mut self) -> Result<()> {
        set(Some(self.connection), ffi::QUIC_PARAM_CONN_LOCAL_ADDRESS, &Addr::from(loopback_for(self.server)))?;
        Ok(set(Some(self.connection), FORCE_ID_UPDATE, &())?)
    }

    fn close(&mut self) -> Result<()> {
        self.connection.shutdown(ConnectionShutdownFlags::NONE, 0);
        Ok(())
    }
}
