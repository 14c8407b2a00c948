//! `moorline phones`, `fleet` and `demo`, as real processes over loopback.

mod checker;
mod faulty_gateway;
mod processes;
mod program;
