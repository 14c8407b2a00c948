//! The transcript's hash, by the same code as the key schedule, so that a handshake warms only one SHA-2.

use crate::keys::kdf::Hash;
use rustls::crypto::hash::{self, Context, HashAlgorithm, Output};
use sha2::{Digest, Sha256, Sha384};

impl hash::Hash for Hash {
    fn start(&self) -> Box<dyn Context> {
        match self {
            Self::Sha256 => Box::new(Running(Sha256::new())),
            Self::Sha384 => Box::new(Running(Sha384::new())),
        }
    }

    fn hash(&self, data: &[u8]) -> Output {
        match self {
            Self::Sha256 => Output::new(&Sha256::digest(data)),
            Self::Sha384 => Output::new(&Sha384::digest(data)),
        }
    }

    fn output_len(&self) -> usize {
        self.len()
    }

    fn algorithm(&self) -> HashAlgorithm {
        match self {
            Self::Sha256 => HashAlgorithm::SHA256,
            Self::Sha384 => HashAlgorithm::SHA384,
        }
    }
}

struct Running<D>(D);

impl<D: Digest + Clone + Send + Sync + 'static> Context for Running<D> {
    fn fork_finish(&self) -> Output {
        Output::new(&self.0.clone().finalize())
    }

    fn fork(&self) -> Box<dyn Context> {
        Box::new(Self(self.0.clone()))
    }

    fn finish(self: Box<Self>) -> Output {
        Output::new(&self.0.finalize())
    }

    fn update(&mut self, data: &[u8]) {
        self.0.update(data);
    }
}
