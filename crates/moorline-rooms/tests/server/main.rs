//! The gateway's side, on real sockets: by our own client, and by a phone that writes its frames itself.

mod beside;
mod browsers;
#[cfg(target_os = "linux")]
mod cluster;
mod deploys;
mod game_server;
mod guide;
mod limits;
mod rules;
mod scene;
mod seats;
