//! Phones of two stacks connect and echo while their networks fail.

use crate::Finding;
use crate::gateway::Gateway;
use crate::proxy::{DOWN, Faults, Trap, UP, proxy};
use anyhow::Result;
use futures_util::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const PHONES: usize = 150;
const WAIT_MAX: Duration = Duration::from_secs(5);
const DELAY: Duration = Duration::from_millis(10);

pub struct Scene {
    faults: Faults,
    /// The loss once the phone has connected, if that differs.
    later_loss: Option<f64>,
    echo_len: usize,
}

impl Scene {
    pub fn calm() -> Self {
        Self { faults: Faults::default(), later_loss: None, echo_len: 3_000 }
    }

    pub fn first_data_cut() -> Self {
        let trap = Some(Trap::Cut(&[UP, DOWN], Duration::from_millis(fastrand::u64(1000..4000))));
        Self { faults: Faults { trap, ..Faults::default() }, echo_len: 30_000, ..Self::calm() }
    }

    pub fn held_finished() -> Self {
        let faults = Faults { trap: Some(Trap::Hold(Duration::from_secs(2))), delay: DELAY, ..Faults::default() };
        Self { faults, later_loss: Some(0.1), ..Self::calm() }
    }

    pub fn heavy_loss() -> Self {
        Self { faults: Faults { loss: 0.3, delay: DELAY, ..Faults::default() }, ..Self::calm() }
    }

    /// The longest wait for the handshake or for more of the echo, not counting the cut or the hold.
    async fn play(self, gateway: &Gateway, is_quinn: bool) -> Result<Duration> {
        sleep(Duration::from_millis(fastrand::u64(0..2000))).await;
        let ((address, faults), message) = (proxy(gateway.address, self.faults).await?, vec![b'E'; self.echo_len]);
        let start_losing = || self.later_loss.inspect(|&loss| faults.lock().unwrap().loss = loss);
        let mut times = vec![Instant::now()];
        if is_quinn {
            let connection = gateway.quinn_client()?.connect(address, "localhost")?.await?;
            times.push(Instant::now());
            let (mut send, mut recv) = connection.open_bi().await?;
            send.write_all(&message).await?;
            send.finish()?;
            start_losing();
            while recv.read_chunk(usize::MAX, true).await?.is_some() {
                times.push(Instant::now());
            }
        } else {
            let client = gateway.moorline_client()?;
            let connection = client.connect(address, "localhost").await?;
            times.push(Instant::now());
            let (mut send, mut recv) = connection.open_bi().await?;
            send.post(message.into())?;
            send.finish()?;
            start_losing();
            while recv.recv().await?.is_some() {
                times.push(Instant::now());
            }
        }
        let from = faults.lock().unwrap().cut_until[UP].unwrap_or(times[0]);
        Ok(times.windows(2).map(|pair| pair[1].saturating_duration_since(pair[0].max(from))).max().unwrap_or_default())
    }
}

pub async fn judge(scene: fn() -> Scene) -> Result<Finding> {
    let gateway = Gateway::start(2).await?;
    let stack = async |name, is_quinn| {
        let phone = async |_| timeout(Duration::from_secs(50), scene().play(&gateway, is_quinn)).await?;
        let waits = Vec::from_iter(join_all((0..PHONES).map(phone)).await.into_iter().flatten());
        let (lost, late) = (PHONES - waits.len(), waits.iter().filter(|&&wait| wait > WAIT_MAX).count());
        anyhow::ensure!(lost < PHONES, "no {name} phone was served");
        Ok((lost + late, format!("of {PHONES} {name} phones, {lost} were lost and {late} waited over {WAIT_MAX:?}")))
    };
    let (ours, quinns) = tokio::try_join!(stack("Moorline", false), stack("quinn", true))?;
    Ok(Finding { shows: ours.0 + quinns.0 > 0, figures: format!("{}; {}", ours.1, quinns.1) })
}
