//! How `moorline gateway --cluster` exits while it is out, with a room's log.

use crate::cluster::{await_members, list, start};
use crate::protocol::{join, read_error};
use crate::site::{Site, block_on};
use moorline::ReadError;
use rustix::process::Signal;
use tokio::io::AsyncReadExt;

#[test]
fn a_keeper_that_is_out_names_its_logs_unless_the_others_were_stopped_first() {
    for is_stopped in [false, true] {
        let site = Site::new();
        let (addresses, client) = (list::<2>(&site), site.client());
        let [mut keeper, mut other] = [0, 1].map(|id| start(&site, &addresses, id, "--cluster --drain-timeout 2s"));
        await_members(&[&keeper, &other], 2);
        block_on(async {
            let connections = [keeper.connect(&client).await, keeper.connect(&client).await];
            let [(mut speaker, _room), (_seat, mut listener)] =
                [join(&connections[0], 7).await, join(&connections[1], 7).await];
            speaker.send_all(b"\0\x02hi").await.unwrap();
            listener.read_u32().await.unwrap();
            other.signal(if is_stopped { Signal::TERM } else { Signal::STOP });
            assert!(!is_stopped || other.await_exit().success());
            assert_eq!(read_error(&mut listener).await, ReadError::Reset(3));
        });
        keeper.signal(Signal::TERM);
        if !is_stopped {
            keeper.await_log("an exit would lose groups' logs");
            keeper.signal(Signal::TERM);
            keeper.await_log("stopped with groups' logs");
        }
        assert_eq!(keeper.await_exit().code(), Some(i32::from(!is_stopped)));
    }
}
