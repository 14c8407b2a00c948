//! The core's [`Claims`], on a file that passes from each server at an address to the next.

use moorline_core::take_over::Claims;
use moorline_core::{Endpoint, Instant};
use moorline_io::ClaimFile;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;
use std::{io, thread};

/// Nothing tells of a claim's end. Most last for about this long.
const LOOK_EVERY: Duration = Duration::from_micros(500);

pub(super) struct SharedClaims {
    pub file: ClaimFile,
    reviews: Sender<Endpoint>,
}

impl SharedClaims {
    /// Its thread ends with the endpoint.
    pub fn attach(file: io::Result<ClaimFile>, endpoint: &Endpoint) -> io::Result<Arc<Self>> {
        let file = file.and_then(|file| file.is_claimed(0).map(|_| file));
        let file = file.map_err(|error| io::Error::other(format!("a take-over needs a memfd with locks: {error}")))?;
        let (reviews, asked) = channel::<Endpoint>();
        thread::Builder::new().name("fence".into()).spawn(move || {
            for endpoint in asked {
                while endpoint.review_fence() {
                    thread::sleep(LOOK_EVERY);
                }
            }
        })?;
        let claims = Arc::new(Self { file, reviews });
        endpoint.set_claims(claims.clone());
        Ok(claims)
    }
}

impl Claims for SharedClaims {
    fn now(&self) -> Instant {
        moorline_io::now()
    }

    fn set_own(&self, since: Option<Instant>) {
        if let Err(error) = self.file.claim_from(since.map(|it| it.0)) {
            tracing::error!("the successor cannot be told what this process still owes it: {error}");
        }
    }

    fn has_others(&self, at: Instant) -> bool {
        self.file.is_claimed(at.0).unwrap_or(true)
    }

    fn review(&self, endpoint: &Endpoint) {
        _ = self.reviews.send(endpoint.clone());
    }
}
