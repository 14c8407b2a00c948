//! The gateway and the operators' tools, run as processes on loopback.

mod connect;
mod input;
mod keys;
mod lifecycle;
mod protocol;
mod site;
mod supervision;
mod top;
