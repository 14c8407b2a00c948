//! Where a session gets its tokens.

use bytes::Bytes;
use moorline_core::ConnectionRef;

/// Gives the token with which a session logs in, anew for each connection.
///
/// Text or bytes are a token that never changes. A closure that takes a [`Login`] can give a fresh one each time.
pub trait Tokens: Send + Sync + 'static {
    /// It runs on the client's worker, and must not block. To fetch a token, move `login` to a task or a thread.
    fn on_login(&self, login: Login);
}

/// A new connection that waits for its token. If none comes within
/// [`SessionConfig::patience`](super::SessionConfig::patience), the session dials and asks again.
#[derive(Debug)]
pub struct Login(pub(super) ConnectionRef);

/// What a [`Login`] tells its connection.
pub(super) struct Token(pub Bytes);

impl Login {
    /// Logs in with this token, from any thread. One that is longer than 64 KiB ends the session.
    pub fn send(self, token: impl Into<Bytes>) {
        // If the connection has ended, the next one asks again.
        _ = self.0.message(Box::new(Token(token.into())));
    }
}

impl<F: Fn(Login) + Send + Sync + 'static> Tokens for F {
    fn on_login(&self, login: Login) {
        self(login);
    }
}

macro_rules! fixed_tokens {
    ($($token:ty),*) => {$(
        impl Tokens for $token {
            fn on_login(&self, login: Login) {
                login.send(Bytes::copy_from_slice(self.as_ref()));
            }
        }
    )*};
}

fixed_tokens!(&'static str, String, Vec<u8>, Bytes);
