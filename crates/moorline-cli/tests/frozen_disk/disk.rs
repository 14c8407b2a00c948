//! A filesystem of the test's own, which is thawed however the test ends.

use crate::site::Gateway;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

pub struct Disk {
    path: PathBuf,
    /// Thaws the disk when its input ends.
    freezer: Option<Child>,
    /// They can be reaped only after the thaw.
    gateways: Vec<Gateway>,
}

fn shell(script: &str, path: &Path) -> Command {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).arg(path);
    command
}

impl Disk {
    pub fn mount(path: PathBuf) -> Self {
        let script = r#"mkfs.ext4 -q "$0.img" 16M >/dev/null; mkdir "$0"; mount -o loop "$0.img" "$0""#;
        assert!(patience::status(&mut shell(script, &path)).success(), "these tests need root");
        Self { path, freezer: None, gateways: Vec::new() }
    }

    pub fn freeze(&mut self) {
        let mut command = shell(r#"fsfreeze --freeze "$0"; echo; cat; fsfreeze --unfreeze "$0""#, &self.path);
        let freezer = command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0).spawn().unwrap();
        patience::Lines::of(self.freezer.insert(freezer).stdout.take().unwrap()).until("the freeze").next().unwrap();
    }

    pub fn thaw(&mut self) {
        if let Some(mut freezer) = self.freezer.take() {
            drop(freezer.stdin.take());
            patience::exit(&mut freezer, patience::LIMIT, "the thaw");
        }
    }

    /// Waits until it serves.
    pub fn start(&mut self, command: Command) -> &Gateway {
        self.gateways.push(Gateway::spawn(command));
        let gateway = self.gateways.last_mut().unwrap();
        gateway.await_serving();
        gateway
    }

    pub fn latest(&self) -> &Gateway {
        self.gateways.last().unwrap()
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.thaw();
        self.gateways.clear();
        patience::status(&mut shell(r#"umount --lazy "$0""#, &self.path));
    }
}
