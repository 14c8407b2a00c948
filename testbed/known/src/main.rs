//! Shows those known issues that take real processes and real clocks. `run` builds and starts it.

mod bad_paths;
mod gateway;
mod overload;
mod proxy;

use anyhow::{Result, ensure};
use bad_paths::Scene;
use clap::Parser;
use std::time::Duration;

/// Each case is expected to show its bug, and may miss it by luck. So it fails only if it cannot judge.
#[derive(Parser)]
struct Arguments {
    #[arg(required = true)]
    cases: Vec<Case>,
    /// Leave the trigger out, and fail if the bug shows even so
    #[arg(long)]
    control: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Case {
    /// A cut of 1 to 4 s takes a phone's first data
    FirstDataCut,
    /// The network holds a phone's Finished for 2 s, and then loses a tenth
    HeldFinished,
    /// Three packets in ten are lost
    HeavyLoss,
    /// Beside loud rooms, a phone's port changes every second
    Hopping,
    /// A gateway has a quarter of the CPU that it needs
    Quota,
    /// Of 125,000 phones, all that one worker admits change network at once
    AllMove,
    /// One worker has large, loud halls
    Halls,
    /// A third of the phones read nothing
    Memory,
    /// A gateway is taken over beside four busy loops for each CPU
    StarvedDeploy,
    /// Ordinary players share a worker with a live quiz
    Bystanders,
    /// A gateway with 50,000 phones is taken over
    Deploy,
    /// One gateway of eight is killed under its matches
    PartedMatches,
}

struct Finding {
    shows: bool,
    figures: String,
}

impl Case {
    async fn play(self, is_control: bool) -> Result<Finding> {
        let phones = |count| if is_control { 100 } else { count };
        let path = |scene: fn() -> Scene| bad_paths::judge(if is_control { Scene::calm } else { scene });
        match self {
            Self::FirstDataCut => path(Scene::first_data_cut).await,
            Self::HeldFinished => path(Scene::held_finished).await,
            Self::HeavyLoss => path(Scene::heavy_loss).await,
            Self::Hopping => overload::hopping(phones(12_000)).await,
            Self::Quota => overload::quota(Duration::from_millis(if is_control { 1 } else { 84 })).await,
            Self::AllMove => overload::on_one_worker("all-move", phones(125_000)).await,
            Self::Halls => overload::on_one_worker("beside-raids", phones(12_000)).await,
            Self::Memory => overload::memory(phones(5_000)).await,
            Self::StarvedDeploy => overload::starved_deploy(if is_control { 0 } else { 4 }).await,
            Self::Bystanders => overload::bystanders(phones(12_000)).await,
            Self::Deploy => overload::deploy(phones(50_000)).await,
            Self::PartedMatches => overload::parted_matches(phones(5_000)).await,
        }
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { cases, control } = Arguments::parse();
    for case in cases {
        let Finding { shows, figures } = case.play(control).await?;
        println!("{case:?} {}: {figures}", if shows { "shows" } else { "did not show" });
        ensure!(!(control && shows), "the control shows it too");
    }
    Ok(())
}
