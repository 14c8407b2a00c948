//! Which sessions a server takes.

use crate::messages;
use crate::session::Session;
use http::{Request, StatusCode};
use moorline_core::{ConfigError, Handler, Layer, Service, TransportConfig, Turn};
use std::sync::Arc;

/// A control stream and QPACK's two (RFC 9114 6.2).
const UNIDIRECTIONAL_STREAMS_MIN: u32 = 3;

type Hook = dyn Fn(&Request<()>) -> Result<(), StatusCode> + Send + Sync;

/// Serves browsers with a server's own application. Give it to `ServerBuilder::layer`.
#[derive(Clone)]
#[must_use]
pub struct WebTransport {
    /// `None` takes any.
    paths: Option<Arc<[Box<str>]>>,
    hook: Option<Arc<Hook>>,
}

impl WebTransport {
    /// Takes sessions whose URL has one of these paths, such as `/game`, with any query. Others get status 404.
    pub fn at(paths: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self { paths: Some(paths.into_iter().map(|path| path.as_ref().into()).collect()), hook: None }
    }

    /// Leaves the choice of paths to [`Self::admit`].
    pub fn at_any_path() -> Self {
        Self { paths: None, hook: None }
    }

    /// Decides on each request for one of those paths, from its URL and its headers, `origin` among them. An error refuses
    /// it with that status, or with 403 if the status is under 300. It runs on a worker's own thread, so it must be quick.
    ///
    /// Without it a page of any origin may connect, as any native client may. Browsers send no cookies with a session.
    pub fn admit(self, hook: impl Fn(&Request<()>) -> Result<(), StatusCode> + Send + Sync + 'static) -> Self {
        Self { hook: Some(Arc::new(hook)), ..self }
    }

    pub(crate) fn judge(&self, request: &Request<()>) -> StatusCode {
        if self.paths.as_ref().is_some_and(|paths| paths.iter().all(|path| **path != *request.uri().path())) {
            return StatusCode::NOT_FOUND;
        }
        match self.hook.as_ref().map_or(Ok(()), |hook| hook(request)) {
            Ok(()) => StatusCode::OK,
            Err(status) if status.as_u16() < 300 => StatusCode::FORBIDDEN,
            Err(status) => status,
        }
    }
}

impl Layer for WebTransport {
    fn alpn(&self) -> &'static [u8] {
        crate::ALPN.as_bytes()
    }

    fn check(&self, config: &TransportConfig) -> Result<(), ConfigError> {
        let mut paths = self.paths.iter().flat_map(|paths| paths.iter());
        let fault = match paths.find(|path| !path.starts_with('/') || path.contains(['?', '#'])) {
            Some(path) => &format!("paths that begin with / and have no query, unlike {path:?}"),
            None if config.unidirectional_streams < UNIDIRECTIONAL_STREAMS_MIN => "unidirectional_streams of 3 or more",
            None if config.bidirectional_streams == 0 => "bidirectional_streams of 1 or more",
            None if !config.accept_datagrams => "accept_datagrams",
            None => return Ok(()),
        };
        Err(ConfigError(format!("WebTransport needs {fault}").into()))
    }

    fn accept(&self, turn: &mut Turn<'_>, service: &Arc<dyn Service>) -> Box<dyn Handler> {
        let expected = service.expect_connection();
        if expected.is_none() {
            turn.abort(crate::codes::NO_ERROR, "the listener was stopped");
        }
        Box::new(Session::of_server(self, service, expected))
    }

    fn restore(&self, turn: &mut Turn<'_>, service: &Arc<dyn Service>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Session::of_server(self, service, service.expect_connection()).restore(turn, &**service, saved)?))
    }
}

/// Gives a handler's `Turn` and a `Connection` their session's request.
pub trait SessionRequest {
    /// The request with which a browser opened its session, or `None` for a native connection. It is decoded on each call.
    fn request(&self) -> Option<Request<()>>;
}

impl SessionRequest for Turn<'_> {
    fn request(&self) -> Option<Request<()>> {
        messages::decode_request(self.layers_request()?).ok()?
    }
}

impl SessionRequest for moorline::Connection {
    fn request(&self) -> Option<Request<()>> {
        messages::decode_request(self.layers_request()?).ok()?
    }
}
