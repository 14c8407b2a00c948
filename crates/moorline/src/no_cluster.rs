//! What stands for `cluster` in a build without that feature.

use crate::{BindError, ServerBuilder};
use moorline_core::driver::EndpointSetup;
use moorline_core::{ConfigError, Endpoint};
use moorline_io::ControlSockets;
use std::net::SocketAddr;

pub(crate) enum Join {}

pub(crate) enum Control {}

#[derive(Clone, Default)]
pub(crate) struct Readiness(());

impl Join {
    pub fn check(&self, _: &ServerBuilder) -> Result<(), ConfigError> {
        match *self {}
    }
}

impl Control {
    pub fn start(_: &mut ServerBuilder, _: ControlSockets, _: SocketAddr) -> Result<Self, BindError> {
        unreachable!("no builder has a `Join`")
    }

    pub fn adjust(&mut self, _: &mut EndpointSetup) {}

    pub fn follow(&self, _: &Endpoint) {}

    pub fn readiness(&self) -> Readiness {
        match *self {}
    }
}

impl Readiness {
    pub fn is_ready(&self) -> bool {
        true
    }
}
