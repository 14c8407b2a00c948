//! The Harbor gateway on MsQuic. The protocol runs in callbacks on MsQuic's own workers.
//!
//! This uses the C function table, because the crate's wrappers cannot turn send buffering off
//! or close a handle from its own callback.

mod host;
mod stream;

use harbor_common::flags::Flags;
use harbor_common::{self as common, Error};
use msquic::ffi::*;
use msquic::{Addr, Status};
use std::ffi::{CString, c_void};
use std::ptr::null_mut;

/// Calls an entry of MsQuic's function table.
macro_rules! call {
    ($function:ident($($argument:expr),* $(,)?)) => {
        msquic::Api::get_ffi().$function.unwrap()($($argument),*)
    };
}
pub(crate) use call;

const SUCCESS: u32 = 0;

fn check(status: u32) -> Result<(), Status> {
    Status::ok_from_raw(status as QUIC_STATUS)
}

/// # Safety
/// `handle` must be null or open, and `T` must be the type that `param` takes.
unsafe fn set_param<T: ?Sized>(handle: HQUIC, param: u32, value: &T) -> Result<(), Status> {
    let len = size_of_val(value) as u32;
    // SAFETY: the caller vouches for the handle and the type.
    check(unsafe { call!(SetParam(handle, param, len, std::ptr::from_ref(value).cast())) })
}

fn main() -> Result<(), Error> {
    let flags = Flags::from_args();
    harbor_common::heap::ALLOCATOR.start()?;
    let cpus = harbor_common::cpus::allowed_cpus()?;
    stream::start_gateway();
    configure_workers(&cpus, flags.workers)?;
    listen(&flags)?;
    if cpus.len() > flags.workers {
        harbor_common::cpus::unpin_threads()?;
    }
    loop {
        std::thread::park();
    }
}

/// Asks for pinned workers, because MsQuic gives unpinned ones a whole NUMA node, whatever CPUs
/// the process was allowed.
fn configure_workers(cpus: &[u16], workers: usize) -> Result<(), Status> {
    #[repr(C)]
    struct ExecutionConfig {
        flags: QUIC_GLOBAL_EXECUTION_CONFIG_FLAGS,
        polling_idle_timeout_us: u32,
        count: u32,
        cpus: [u16; 128],
    }
    let config = ExecutionConfig {
        flags: QUIC_GLOBAL_EXECUTION_CONFIG_FLAGS_QUIC_GLOBAL_EXECUTION_CONFIG_FLAG_AFFINITIZE,
        polling_idle_timeout_us: 0,
        count: workers as u32,
        cpus: std::array::from_fn(|i| cpus[i % cpus.len()]),
    };
    // SAFETY: this is `QUIC_GLOBAL_EXECUTION_CONFIG` with room for a longer list.
    unsafe { set_param(null_mut(), QUIC_PARAM_GLOBAL_EXECUTION_CONFIG, &config) }
}

fn connection_settings() -> QUIC_SETTINGS {
    let idle_ms = common::IDLE_TIMEOUT.as_millis() as u32;
    let mut settings = *msquic::Settings::new()
        .set_IdleTimeoutMs(idle_ms.into())
        .set_DisconnectTimeoutMs(idle_ms)
        .set_PeerBidiStreamCount(common::MAX_STREAMS)
        .set_StreamRecvWindowDefault(common::STREAM_WINDOW)
        .set_ConnFlowControlWindow(common::CONNECTION_WINDOW)
        .set_MigrationEnabled()
        .set_SendBufferingEnabled()
        .as_ffi_ref();
    // Unbuffered sends are not copied, and run inline when made on the connection's worker.
    settings.set_SendBufferingEnabled(0);
    settings
}

fn listen(flags: &Flags) -> Result<(), Error> {
    let alpn = QUIC_BUFFER { Length: common::ALPN.len() as u32, Buffer: common::ALPN.as_ptr().cast_mut() };
    let settings = connection_settings();
    // The defaults allow 1,000 stateless resets a second, too few after a restart.
    let limits = msquic::Settings::new().set_MaxStatelessOperations(4096).set_MaxBindingStatelessOperations(u16::MAX);
    let (cert, key) = (CString::new(&*flags.cert)?, CString::new(&*flags.key)?);
    let mut files = QUIC_CERTIFICATE_FILE { PrivateKeyFile: key.as_ptr(), CertificateFile: cert.as_ptr() };
    let address = Addr::from(flags.listen);
    let (mut registration, mut configuration, mut listener) = (null_mut(), null_mut(), null_mut());
    // SAFETY: every argument outlives the call that reads it, and the handles are never closed.
    unsafe {
        set_param(null_mut(), QUIC_PARAM_GLOBAL_SETTINGS, limits.as_ffi_ref())?;
        // The default profile, low latency, runs each connection on the thread that reads its socket.
        check(call!(RegistrationOpen(std::ptr::null(), &mut registration)))?;
        set_param(null_mut(), QUIC_PARAM_GLOBAL_STATELESS_RESET_KEY, &flags.secret)?;
        let size = size_of_val(&settings) as u32;
        check(call!(ConfigurationOpen(registration, &alpn, 1, &settings, size, null_mut(), &mut configuration)))?;
        let mut credential: QUIC_CREDENTIAL_CONFIG = std::mem::zeroed();
        credential.Type = QUIC_CREDENTIAL_TYPE_QUIC_CREDENTIAL_TYPE_CERTIFICATE_FILE;
        credential.__bindgen_anon_1.CertificateFile = &mut files;
        check(call!(ConfigurationLoadCredential(configuration, &credential)))?;
        check(call!(ListenerOpen(registration, Some(on_listener), configuration.cast(), &mut listener)))?;
        check(call!(ListenerStart(listener, &alpn, 1, (&raw const address).cast())))?;
    }
    Ok(())
}

unsafe extern "C" fn on_listener(_: HQUIC, configuration: *mut c_void, event: *mut QUIC_LISTENER_EVENT) -> u32 {
    // SAFETY: MsQuic passes a valid event, whose type says which member of the union is set.
    unsafe {
        if (*event).Type != QUIC_LISTENER_EVENT_TYPE_QUIC_LISTENER_EVENT_NEW_CONNECTION {
            return SUCCESS;
        }
        let connection = (*event).__bindgen_anon_1.NEW_CONNECTION.Connection;
        call!(SetCallbackHandler(connection, on_connection as *mut c_void, null_mut()));
        call!(ConnectionSetConfiguration(connection, configuration.cast()))
    }
}

unsafe extern "C" fn on_connection(connection: HQUIC, _: *mut c_void, event: *mut QUIC_CONNECTION_EVENT) -> u32 {
    // SAFETY: as in `on_listener`. No event follows SHUTDOWN_COMPLETE.
    unsafe {
        match (*event).Type {
            QUIC_CONNECTION_EVENT_TYPE_QUIC_CONNECTION_EVENT_CONNECTED => {
                let scheme = QUIC_STREAM_SCHEDULING_SCHEME_QUIC_STREAM_SCHEDULING_SCHEME_ROUND_ROBIN;
                _ = set_param(connection, QUIC_PARAM_CONN_STREAM_SCHEDULING_SCHEME, &scheme);
            }
            QUIC_CONNECTION_EVENT_TYPE_QUIC_CONNECTION_EVENT_PEER_STREAM_STARTED => {
                stream::adopt((*event).__bindgen_anon_1.PEER_STREAM_STARTED.Stream);
            }
            QUIC_CONNECTION_EVENT_TYPE_QUIC_CONNECTION_EVENT_SHUTDOWN_COMPLETE => {
                call!(ConnectionClose(connection));
            }
            _ => {}
        }
    }
    SUCCESS
}
