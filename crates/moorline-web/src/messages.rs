//! The extended CONNECT request (RFC 9220) and its response, by h3's codecs.

use crate::codes::{self, Violation};
use crate::records::{HEADERS, record};
use h3::ext::Protocol;
use h3::proto::headers::Header;
use h3::qpack::{self, DecoderError, HeaderField};
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode};
use moorline_core::ConfigError;

/// The most that a request's or a response's headers may take, encoded or decoded (RFC 9114 4.2.2).
pub const SECTION_LEN_MAX: usize = 16 << 10;

const MALFORMED: Violation = Violation(codes::MESSAGE_ERROR, "malformed headers");

fn decode(mut section: &[u8]) -> Result<Header, Violation> {
    match qpack::decode_stateless(&mut section, SECTION_LEN_MAX as u64) {
        Ok(decoded) => {
            Vec::from_iter(decoded.fields.into_iter().map(with_first_token)).try_into().map_err(|_| MALFORMED)
        }
        Err(DecoderError::HeaderTooLong(_)) => Err(Violation(codes::EXCESSIVE_LOAD, "the headers are too long")),
        Err(_) => Err(Violation(codes::QPACK_DECOMPRESSION_FAILED, "the headers cannot be decoded")),
    }
}

/// Draft 15 renamed the protocol, and h3 refuses a name that it does not know.
fn with_first_token(field: HeaderField) -> HeaderField {
    match (&*field.name, &*field.value) {
        (b":protocol", b"webtransport-h3") => field.with_value(Protocol::WEB_TRANSPORT.as_str()),
        _ => field,
    }
}

fn encode(header: Header) -> Vec<u8> {
    let mut section = Vec::new();
    qpack::encode_stateless(&mut section, header).expect("any bytes can be encoded");
    record(HEADERS, &section)
}

/// `None` for a request that asks for no session.
pub fn decode_request(section: &[u8]) -> Result<Option<Request<()>>, Violation> {
    let (method, uri, protocol, headers) = decode(section)?.into_request_parts().map_err(|_| MALFORMED)?;
    let is_session =
        method == Method::CONNECT && protocol == Some(Protocol::WEB_TRANSPORT) && uri.scheme_str() == Some("https");
    let mut request = Request::new(());
    (*request.method_mut(), *request.uri_mut(), *request.headers_mut()) = (method, uri, headers);
    *request.version_mut() = http::Version::HTTP_3;
    Ok(is_session.then_some(request))
}

pub fn encode_request(request: Request<()>) -> Result<Vec<u8>, ConfigError> {
    let (mut parts, ()) = request.into_parts();
    if parts.uri.scheme_str() != Some("https") {
        return Err(ConfigError(
            format!("a session's URL must begin with https://, and {} does not", parts.uri).into(),
        ));
    }
    parts.extensions.insert(Protocol::WEB_TRANSPORT);
    let header = Header::request(Method::CONNECT, parts.uri, parts.headers, parts.extensions);
    header.map(encode).map_err(|cause| ConfigError(format!("cannot make the session's request: {cause:?}").into()))
}

pub fn decode_response(section: &[u8]) -> Result<StatusCode, Violation> {
    Ok(decode(section)?.into_response_parts().map_err(|_| MALFORMED)?.0)
}

/// A client of draft 02 says so in its request, and may insist on the same in the response.
pub fn encode_response(status: StatusCode, request: Option<&Request<()>>) -> Vec<u8> {
    let mut headers = HeaderMap::new();
    if request.is_some_and(|request| request.headers().contains_key("sec-webtransport-http3-draft02")) {
        headers.insert("sec-webtransport-http3-draft", HeaderValue::from_static("draft02"));
    }
    encode(Header::response(status, headers))
}
