//! Which sessions a server takes.

use crate::messages;
use crate::session::Session;
use http::header::{HeaderValue, ORIGIN};
use http::{Request, StatusCode, Uri};
use moorline_core::{ConfigError, Handler, Layer, Service, TransportConfig, Turn};
use std::sync::Arc;

/// A control stream and QPACK's two (RFC 9114 6.2).
const UNIDIRECTIONAL_STREAMS_MIN: u32 = 3;

type Hook = dyn Fn(&Request<()>) -> Result<(), StatusCode> + Send + Sync;

#[derive(Clone)]
enum Origins {
    Unchosen,
    Any,
    Only(Arc<[Box<str>]>),
}

/// Serves browsers with a server's own application. Choose its [`origins`](Self::origins), and give it to
/// `ServerBuilder::layer`.
#[derive(Clone)]
#[must_use]
pub struct WebTransport {
    /// `None` takes any.
    paths: Option<Arc<[Box<str>]>>,
    origins: Origins,
    hook: Option<Arc<Hook>>,
}

impl WebTransport {
    /// Takes sessions whose URL has one of these paths, such as `/game`, with any query. Others get status 404.
    pub fn at(paths: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self { paths: Some(paths.into_iter().map(|path| path.as_ref().into()).collect()), ..Self::at_any_path() }
    }

    /// Leaves the choice of paths to [`Self::admit`].
    pub fn at_any_path() -> Self {
        Self { paths: None, origins: Origins::Unchosen, hook: None }
    }

    /// Takes sessions only from pages of these origins, such as `https://game.example` or `http://localhost:8080`. Others
    /// get status 403. A request that names no origin is no page's, and passes as any native client does.
    ///
    /// A server does not start without this or [`Self::any_origin`].
    pub fn origins(self, origins: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self { origins: Origins::Only(origins.into_iter().map(|origin| origin.as_ref().into()).collect()), ..self }
    }

    /// Lets any site's page connect from its visitors' browsers, and so from inside their networks, unless
    /// [`Self::admit`] refuses it.
    pub fn any_origin(self) -> Self {
        Self { origins: Origins::Any, ..self }
    }

    /// Decides on each request for one of those paths and origins, from its URL and its headers. An error refuses
    /// it with that status, or with 403 if the status is under 300. It runs on a worker's own thread, so it must be quick.
    ///
    /// Browsers send no cookies with a session.
    pub fn admit(self, hook: impl Fn(&Request<()>) -> Result<(), StatusCode> + Send + Sync + 'static) -> Self {
        Self { hook: Some(Arc::new(hook)), ..self }
    }

    pub(crate) fn judge(&self, request: &Request<()>) -> StatusCode {
        if self.paths.as_ref().is_some_and(|paths| paths.iter().all(|path| **path != *request.uri().path())) {
            return StatusCode::NOT_FOUND;
        }
        if let Origins::Only(origins) = &self.origins {
            let is_listed =
                |named: &HeaderValue| origins.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(named.as_bytes()));
            if !request.headers().get_all(ORIGIN).iter().all(is_listed) {
                return StatusCode::FORBIDDEN;
            }
        }
        match self.hook.as_ref().map_or(Ok(()), |hook| hook(request)) {
            Ok(()) => StatusCode::OK,
            Err(status) if status.as_u16() < 300 => StatusCode::FORBIDDEN,
            Err(status) => status,
        }
    }
}

/// Whether a browser writes an origin so (RFC 6454 6.2). No other form would ever match.
fn is_origin(text: &str) -> bool {
    text.parse::<Uri>().is_ok_and(|uri| match (uri.scheme_str(), uri.host(), uri.port_u16()) {
        (Some("https"), _, Some(443)) | (Some("http"), _, Some(80)) => false,
        (Some(scheme), Some(host), port) => {
            let port = port.map_or(String::new(), |port| format!(":{port}"));
            !host.contains('*') && text.eq_ignore_ascii_case(&format!("{scheme}://{host}{port}"))
        }
        _ => false,
    })
}

impl Origins {
    /// What is needed in their place.
    fn fault(&self) -> Option<String> {
        match self {
            Self::Any => None,
            Self::Only(origins) if !origins.is_empty() => origins.iter().find(|it| !is_origin(it)).map(|origin| {
                format!(
                    "origins like \"https://game.example\", with no path, wildcard or default port, unlike {origin:?}"
                )
            }),
            _ => Some("the origins whose pages may connect: call origins, or any_origin".into()),
        }
    }
}

impl Layer for WebTransport {
    fn alpn(&self) -> &'static [u8] {
        crate::ALPN.as_bytes()
    }

    fn check(&self, config: &TransportConfig) -> Result<(), ConfigError> {
        let mut paths = self.paths.iter().flat_map(|paths| paths.iter());
        let origins = self.origins.fault();
        let fault = match paths.find(|path| !path.starts_with('/') || path.contains(['?', '#'])) {
            Some(path) => &format!("paths that begin with / and have no query, unlike {path:?}"),
            None if config.unidirectional_streams < UNIDIRECTIONAL_STREAMS_MIN => "unidirectional_streams of 3 or more",
            None if config.bidirectional_streams == 0 => "bidirectional_streams of 1 or more",
            None if !config.accept_datagrams => "accept_datagrams",
            None => match &origins {
                Some(fault) => fault,
                None => return Ok(()),
            },
        };
        Err(ConfigError(format!("WebTransport needs {fault}").into()))
    }

    fn accept(&self, turn: &mut Turn<'_>, service: &Arc<dyn Service>) -> Box<dyn Handler> {
        let expected = service.expect_connection();
        if expected.is_none() {
            let reason = turn.drain_code().map_or("the listener was stopped", |_| moorline_core::DRAIN_REASON);
            turn.abort(crate::codes::NO_ERROR, reason);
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
