//! `moorline phones`, `fleet` and `demo`, as real processes over loopback.

mod checker;
mod faulty_gateway;
mod output;
mod populations;
mod processes;
mod program;
