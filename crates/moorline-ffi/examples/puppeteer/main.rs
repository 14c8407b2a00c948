//! Plays `checks/puppet.c` and `checks/Puppet.cs`, and judges them only by what they print. `check` runs it.
//!
//! ```sh
//! puppeteer cases PUPPET                 # the shared cases, against a scripted gateway
//! puppeteer cluster MOORLINE PUPPET...   # one room on three gateways, of which one is killed
//! ```
//!
//! Each `PUPPET` is a command line. The folder must have the `cert.pem` and `key.pem` of `moorline cert`.

mod cases;
mod cluster;
mod puppet;

fn main() -> anyhow::Result<()> {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [scene, puppet] if scene == "cases" => cases::play(puppet),
        [scene, moorline, puppets @ ..] if scene == "cluster" => cluster::play(moorline, puppets),
        _ => anyhow::bail!("give `cases PUPPET` or `cluster MOORLINE PUPPET...`"),
    }
}
