//! `moorline keys`: creates a fleet's keyring, and replaces its secret in three steps.

use anyhow::{Result, bail, ensure};
use moorline::{Keyring, Secret, Stage, files};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write a new keyring with one random secret
    Create {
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
            ensure!(!file.exists(), "{} already exists: `moorline keys roll` replaces a secret", file.display());
            let keyring = Keyring::random();
            files::write_keyring(&file, &keyring)?;
            list(&keyring);
        }
        Arguments::Show { file } => {
            let keyring = files::read_keyring(&file)?;
            list(&keyring);
            println!("The next roll is {}.", Step::next_for(&keyring).describe());
        }
        Arguments::QuicLb { file } => {
            let keyring = files::read_keyring(&file)?;
            println!("config  server-id-length  nonce-length  key");
            for secret in keyring.secrets() {
                println!(
                    "{:<6}  {:<16}  {:<12}  {:032x}",
                    secret.config_id,
                    2,
                    14,
                    u128::from_be_bytes(secret.quic_lb_key())
                );
            }
        }
        Arguments::Roll { file, step } => {
            let keyring = files::read_keyring(&file)?;
            let next = Step::next_for(&keyring);
            if step.is_some_and(|step| step != next) {
                bail!("{} is unchanged, because its next roll is {}", file.display(), next.describe());
            }
            let keyring = next.take(&keyring)?;
            files::write_keyring(&file, &keyring)?;
            list(&keyring);
            println!("Took {}.", next.describe());
            println!("Copy the file to every gateway and send each SIGHUP before the next roll.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn list(keyring: &Keyring) {
    println!("config  stage     fingerprint");
    for secret in keyring.secrets() {
        println!("{:<6}  {:<8}  {}", secret.config_id, files::stage_name(secret.stage), files::fingerprint(secret));
    }
}
