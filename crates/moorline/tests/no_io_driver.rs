//! A program whose only tokio runtime has no I/O driver. It needs a process in which no other test has a runtime.

use moorline::{Client, ClientTls, Server, ServerTls};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

static ALONE: std::sync::Mutex<()> = std::sync::Mutex::new(());
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

#[test]
fn requests_are_answered_and_nothing_panics() -> anyhow::Result<()> {
    let _alone = ALONE.lock();
    assert!(!panics_in_a_runtime_without_io()?);
    Ok(())
}

#[cfg(target_os = "linux")]
#[test]
#[should_panic(expected = "tokio has panicked")]
fn nor_does_anything_panic_beside_a_runtime_that_has_one() {
    let _alone = ALONE.lock();
    let _other = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    assert!(!(0..50).any(|_| panics_in_a_runtime_without_io().unwrap()), "tokio has panicked");
}

fn panics_in_a_runtime_without_io() -> anyhow::Result<bool> {
    HAS_PANICKED.store(false, SeqCst);
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, SeqCst);
        report(panic);
    }));
    let made = rcgen::generate_simple_self_signed(["localhost".into()])?;
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes())?.build()?;
    let listener = Server::builder(tls).workers(1).listen("127.0.0.1:0".parse()?)?;
    let client = Client::new(ClientTls::pinned(made.cert.der().clone()).build()?)?;
    tokio::runtime::Builder::new_current_thread().build()?.block_on(async {
        let (asking, answering) = (client.connect(listener.local_addr(), "localhost").await?, listener.accept().await?);
        for _ in 0..200 {
            asking.open_uni().await?.send_last(&b"ahoy"[..]).await?;
            assert_eq!(answering.accept_uni().await?.recv_to_end(4).await?, b"ahoy");
        }
        anyhow::Ok(())
    })?;
    Ok(HAS_PANICKED.load(SeqCst))
}
