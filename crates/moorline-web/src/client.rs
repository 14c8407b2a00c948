//! A browser's end of a session, for tests and load generators.

use crate::messages;
use crate::session::Session;
use http::Request;
use moorline_core::{ConfigError, Handler};

/// Wraps a client's handler, so that its connection carries a session for the URL and the headers of `request`. Dial with
/// [`ALPN`](crate::ALPN).
///
/// The handler hears `on_established` once the server has accepted the session, and can open streams from then on.
/// A refusal ends the connection with `CONNECTION_REFUSED`, and the status in its reason.
pub fn session<H: Handler>(request: Request<()>, handler: H) -> Result<impl Handler + use<H>, ConfigError> {
    Ok(Session::of_client(messages::encode_request(request)?, Box::new(handler)))
}
