//! `moorline keys`: creates a fleet's keyring, and replaces its secret in three steps.

use crate::output::print;
use anyhow::{Context, Result, bail};
use moorline::files::{self, FileError};
use moorline::{Keyring, Secret, Stage};
use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write a new keyring with one random secret
    Create {
        /// Where to write it, if no file is there
        file: PathBuf,
    },
    /// Write a new key for ferries, by which they prove players' addresses to gateways
    Ferry {
        /// Where to write it, if no file is there
        file: PathBuf,
    },
    /// List a keyring's secrets by stage and fingerprint
    Show {
        /// A keyring, or 64 hex digits
        file: PathBuf,
    },
    /// Print the keys with which a QUIC-LB balancer reads gateways' numbers from connection IDs
    QuicLb {
        /// A keyring, or 64 hex digits
        file: PathBuf,
    },
    /// Take the next of the three steps that replace the secret
    Roll {
        /// The keyring, which is rewritten
        file: PathBuf,
        /// Refuse unless this is the next step, so that a script run twice cannot skip one
        #[arg(long)]
        step: Option<Step>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Step {
    /// Add a new secret, which gateways accept but do not use yet
    Add,
    /// Mint with the new secret, and still accept the old one
    Switch,
    /// Retire the old secret
    Retire,
}

impl Step {
    fn next_for(keyring: &Keyring) -> Self {
        let accepted = || keyring.secrets().iter().filter(|secret| secret.stage == Stage::Accepted);
        if accepted().any(|secret| secret.config_id == successor_id(keyring)) {
            Self::Switch
        } else if accepted().next().is_some() {
            Self::Retire
        } else {
            Self::Add
        }
    }

    fn describe(self) -> &'static str {
        match self {
            Self::Add => "step 1 of 3 (add): a new secret is accepted",
            Self::Switch => "step 2 of 3 (switch): the new secret mints",
            Self::Retire => "step 3 of 3 (retire): the old secret is retired",
        }
    }

    fn take(self, keyring: &Keyring) -> Result<Keyring> {
        let successor = successor_id(keyring);
        let mut secrets = keyring.secrets().to_vec();
        if self == Self::Add {
            secrets.retain(|secret| secret.stage != Stage::Retired);
            let bytes = Keyring::random().minting().bytes;
            secrets.push(Secret { config_id: successor, stage: Stage::Accepted, bytes });
        }
        for secret in &mut secrets {
            secret.stage = match (self, secret.stage) {
                (Self::Switch, Stage::Minting) => Stage::Accepted,
                (Self::Switch, _) if secret.config_id == successor => Stage::Minting,
                (Self::Retire, Stage::Accepted) => Stage::Retired,
                (_, unchanged) => unchanged,
            };
        }
        Ok(Keyring::new(secrets)?)
    }
}

/// Secrets take the config IDs in turn.
fn successor_id(keyring: &Keyring) -> u8 {
    (keyring.minting().config_id + 1) % (Keyring::CONFIG_ID_MAX + 1)
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments {
        Arguments::Create { file } => {
            let keyring = Keyring::random();
            match files::create_keyring(&file, &keyring) {
                Err(FileError::Write { cause, .. }) if cause.kind() == io::ErrorKind::AlreadyExists => {
                    bail!("{} already exists: `moorline keys roll` replaces a secret", file.display())
                }
                result => result?,
            }
            print(&list(&keyring)).with_context(|| format!("{} has been created, but is not shown", file.display()))?;
        }
        Arguments::Ferry { file } => files::create_ferry_key(file)?,
        Arguments::Show { file } => {
            let keyring = files::read_keyring(&file)?;
            print(&format!("{}The next roll is {}.\n", list(&keyring), Step::next_for(&keyring).describe()))?;
        }
        Arguments::QuicLb { file } => {
            let mut table = String::from("config  server-id-length  nonce-length  key\n");
            for secret in files::read_keyring(&file)?.secrets() {
                let key = u128::from_be_bytes(secret.quic_lb_key());
                table += &format!("{:<6}  {:<16}  {:<12}  {key:032x}\n", secret.config_id, 2, 14);
            }
            print(&table)?;
        }
        Arguments::Roll { file, step } => {
            let _lock = lock(&file).with_context(|| format!("cannot roll {}", file.display()))?;
            let keyring = files::read_keyring(&file)?;
            let next = Step::next_for(&keyring);
            if step.is_some_and(|step| step != next) {
                bail!("{} is unchanged, because its next roll is {}", file.display(), next.describe());
            }
            let keyring = next.take(&keyring)?;
            files::write_keyring(&file, &keyring)?;
            let advice = "Copy the file to every gateway and send each SIGHUP before the next roll.";
            print(&format!("{}Took {}.\n{advice}\n", list(&keyring), next.describe()))
                .with_context(|| format!("{} has been rolled, but is not shown", file.display()))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Keeps other rolls out. One that has just ended has put another file in the place of the one that it locked.
fn lock(path: &Path) -> Result<File> {
    // NFS locks only what is open for writing, and a keyring may be read-only.
    let file = File::options().read(true).write(true).open(path).or_else(|_| File::open(path))?;
    match file.try_lock() {
        Ok(()) if file.metadata()?.ino() == path.metadata()?.ino() => Ok(file),
        Err(TryLockError::Error(error)) => Err(error).context("cannot lock it"),
        _ => bail!("another roll of it is under way"),
    }
}

fn list(keyring: &Keyring) -> String {
    let row = |secret: &Secret| {
        format!("{:<6}  {:<8}  {}\n", secret.config_id, files::stage_name(secret.stage), files::fingerprint(secret))
    };
    format!("config  stage     fingerprint\n{}", String::from_iter(keyring.secrets().iter().map(row)))
}
