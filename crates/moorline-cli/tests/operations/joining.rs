//! How gateways enter and leave a cluster, and `moorline cluster`.

use crate::cluster_site::{Cluster, assert_heard, await_ready, probe, until};
use crate::protocol::join;
use crate::site::{Gateway, PATIENCE, Site, assert_echoes, block_on};
use rustix::process::Signal;

#[test]
fn a_gateway_without_a_number_is_live_but_not_ready_until_its_cluster_is_founded() {
    let (cluster, metrics) = (Cluster::new(2), patience::free_address());
    let mut gateways = [cluster.spawn(0, &format!("--metrics {metrics}")), cluster.spawn(1, "")];
    gateways[0].await_log("moorline cluster init");
    assert_eq!((probe(metrics, "healthz"), probe(metrics, "readyz")), (Some(200), Some(503)));
    assert!(cluster.site.fail(&cluster.order("status", 0)).contains("has no cluster"));

    assert!(cluster.site.succeed(&cluster.order("init --first-number 500", 0)).starts_with("founded cluster"));
    gateways.iter_mut().for_each(Gateway::await_serving);
    gateways.iter().for_each(await_ready);
    assert!(gateways[1].page().contains("moorline_gateway_info{id=\"501\""));
    assert!(cluster.site.fail(&cluster.order("init", 1)).contains("founded only once"));
    let status = cluster.site.succeed(&cluster.order("status", 1));
    let line = format!("501 {} z1 up no", cluster.addresses[1]);
    assert!(status.split_whitespace().collect::<Vec<_>>().join(" ").contains(&line), "{status}");
}

#[test]
fn a_probe_that_keeps_its_connection_sees_the_gateway_become_ready() {
    let (cluster, metrics) = (Cluster::new(1), patience::free_address());
    let mut gateway = cluster.spawn(0, &format!("--metrics {metrics}"));
    gateway.await_log("moorline cluster init");
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).timeout_global(Some(PATIENCE));
    let agent: ureq::Agent = config.build().into();
    // A connection is used again only once its answer has been read.
    let ask = || agent.get(format!("http://{metrics}/readyz")).call().unwrap().body_mut().read_to_string().unwrap();
    assert_eq!(ask(), "joining the cluster\n");
    cluster.site.succeed(&cluster.order("init", 0));
    gateway.await_serving();
    await_ready(&gateway);
    assert_eq!(ask(), "ok\n");
}

#[test]
fn a_gateway_that_waits_for_its_number_can_be_stopped() {
    let cluster = Cluster::new(1);
    let mut gateway = cluster.spawn(0, "");
    gateway.await_log("moorline cluster init");
    gateway.signal(Signal::TERM);
    assert!(gateway.await_exit().code().is_some());
}

#[test]
fn a_room_outlasts_rafts_leader_and_the_loss_of_the_majority_takes_nobody_off_the_balancer() {
    let (cluster, gateways) = Cluster::founded::<3>();
    let (mut gateways, client) = (Vec::from(gateways), cluster.site.client());
    until("one leads", || gateways.iter().any(|it| it.metric("cluster_is_leader") == 1));
    gateways.sort_by_cached_key(|it| it.metric("cluster_is_leader"));
    block_on(async {
        let connections = [gateways[0].connect(&client).await, gateways[1].connect(&client).await];
        let (mut one, mut other) = (join(&connections[0], 7).await, join(&connections[1], 7).await);
        assert_heard(&mut one.0, &mut other.1).await;
        drop(gateways.pop());
        assert_heard(&mut other.0, &mut one.1).await;

        drop(gateways.pop());
        until("it misses its leader", || gateways[0].metric("cluster_has_leader") == 0);
        assert_eq!(probe(gateways[0].metrics, "readyz"), Some(200));
        let screen = cluster.site.succeed(&format!("top --once {}", gateways[0].metrics));
        assert!(screen.contains("of 3 voters heard, 1 of these with no leader"), "{screen}");
        assert_echoes(&connections[0]).await;
    });
}

#[test]
fn gateways_that_stop_cleanly_leave_and_the_last_goes_on() {
    let (cluster, mut gateways) = Cluster::founded::<3>();
    for gateway in &mut gateways[..2] {
        gateway.signal(Signal::TERM);
        assert_eq!(gateway.await_exit().code(), Some(0));
    }
    cluster.await_status(2, |it| it["gateways"].as_array().unwrap().len() == 1 && it["shards_by_copies_up"][1] == 64);
    gateways[2].signal(Signal::TERM);
    assert_eq!(gateways[2].await_exit().code(), Some(0));
}

#[test]
fn a_removed_gateway_and_one_with_anothers_number_exit_with_the_reason() {
    let (mut cluster, [_first, _second, mut third]) = Cluster::founded::<3>();
    cluster.addresses.push(patience::free_address());
    let mut twin = cluster.spawn(3, "--id 1");
    twin.await_log("error: a running gateway of the cluster already has this one's number");
    assert_eq!(twin.await_exit().code(), Some(1));

    let remove = cluster.named_order("remove", 0) + " 2";
    assert!(cluster.site.fail(&remove).contains("gateway 2 is running"));
    third.signal(Signal::STOP);
    cluster.await_status(0, |it| it["gateways"][2]["state"] == "silent");
    assert!(cluster.site.fail(&(cluster.order("remove", 0) + " 2 --cluster 1f")).contains("not of the cluster"));
    cluster.site.succeed(&remove);
    third.signal(Signal::CONT);
    third.await_log("error: an operator has removed this gateway");
    assert_eq!(third.await_exit().code(), Some(1));
}

#[test]
fn after_a_power_cut_rooms_wait_for_a_gateway_that_stays_away_until_it_is_removed() {
    let (cluster, gateways) = Cluster::founded::<3>();
    gateways.iter().for_each(|it| it.signal(Signal::STOP));
    drop(gateways);
    let gateways = [0, 1].map(|place| cluster.spawn(place, ""));
    gateways[0].await_log("wait for the silent gateways [2]");
    assert!(cluster.site.succeed(&cluster.order("status", 0)).contains("waiting  for gateways 2:"));
    cluster.site.succeed(&(cluster.named_order("remove", 0) + " 2"));
    cluster.await_status(1, |it| it["shards_by_copies_up"][2] == 64);
}

#[test]
fn a_recovery_names_the_lost_voters_first_and_rooms_work_after_it() {
    let (cluster, [survivor, second, third]) = Cluster::founded::<3>();
    assert!(cluster.site.fail(&cluster.named_order("recover", 0)).contains("has had a leader"));
    drop((second, third));
    until("it lists them", || cluster.site.fail(&cluster.named_order("recover", 0)).contains("add --lost 1,2"));
    assert!(cluster.site.fail(&cluster.order("status", 0)).contains("hears no leader"));
    cluster.site.succeed(&cluster.named_order("recover --lost 2,1", 0));
    cluster.await_status(0, |it| it["recoveries"] == 1 && it["shards_by_copies_up"][1] == 64);
    let client = cluster.site.client();
    block_on(async {
        let connection = survivor.connect(&client).await;
        let (mut one, mut other) = (join(&connection, 7).await, join(&connection, 7).await);
        assert_heard(&mut one.0, &mut other.1).await;
    });
}

#[test]
fn the_operators_commands_follow_the_keyring_through_its_rotation() {
    let (cluster, [gateway]) = Cluster::founded::<1>();
    for _ in 0..3 {
        cluster.site.succeed("keys roll keyring");
        gateway.signal(Signal::HUP);
        gateway.await_log("reloaded");
        cluster.await_status(0, |it| it["leader"] == 0);
    }
}

#[test]
fn a_cluster_is_refused_without_a_state_directory_of_its_own_or_a_keyring() {
    let (cluster, _gateway) = Cluster::founded::<1>();
    let refusal =
        |flags: &str| cluster.site.fail(&format!("gateway --listen 127.0.0.1:0 --cluster --join localhost:1 {flags}"));
    let error = refusal("--secret-file keyring");
    assert!(error.contains("--cluster needs --state-dir") && error.contains("start a second cluster"), "{error}");
    assert!(refusal("--state-dir other").contains("--cluster needs --secret-file"));
    assert!(refusal("--secret-file keyring --state-dir state-0").contains("another gateway uses it"));
}

#[test]
fn a_gateway_that_has_not_joined_leaves_an_operator_with_the_step_to_take() {
    let site = Site::new();
    let gateway = site.gateway("");
    let error = site.fail(&format!("cluster init {} --secret-file keyring", gateway.address));
    assert!(error.contains("start a second cluster"), "{error}");
}
