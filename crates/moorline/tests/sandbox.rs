//! An endpoint in a sandbox that refuses socket options.

#![cfg(target_os = "linux")]

mod support;

use seccompiler::{SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule};
use support::{Ends, check_echo, echo};

/// This holds for the calling thread, and for those that it starts.
fn refuse_option(level: libc::c_int, name: libc::c_int) {
    let is = |place, value| SeccompCondition::new(place, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, value as u64);
    let rule = SeccompRule::new(vec![is(1, level).unwrap(), is(2, name).unwrap()]).unwrap();
    let (refusal, machine) =
        (SeccompAction::Errno(libc::EOPNOTSUPP as u32), std::env::consts::ARCH.try_into().unwrap());
    let rules = [(libc::SYS_setsockopt as _, vec![rule])].into();
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, refusal, machine).unwrap();
    seccompiler::apply_filter(&seccompiler::BpfProgram::try_from(filter).unwrap()).unwrap();
}

#[tokio::main(flavor = "current_thread")]
async fn datagram_sizes_after_a_transfer() -> [u64; 2] {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server.clone()));
    check_echo(&client, 2_000_000).await;
    [client.stats().await.unwrap().datagram_size, server.stats().await.unwrap().datagram_size]
}

#[test]
fn no_larger_datagram_size_is_sought_where_probes_could_pass_as_fragments() {
    assert!(datagram_sizes_after_a_transfer().iter().all(|&size| size > 1200));
    let sandboxed = std::thread::spawn(|| {
        refuse_option(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER);
        datagram_sizes_after_a_transfer()
    });
    assert_eq!(sandboxed.join().unwrap(), [1200; 2]);
}
