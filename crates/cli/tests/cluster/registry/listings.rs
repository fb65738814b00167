//! `ls` and `status` print what they have, and exit with 0 only if that is all.

use chainload_lab::{Fault, Shape};

use super::*;
use crate::rollouts::start_joined;

/// `ls` and `status` must agree, and print a listing whatever their code.
fn code_of_listings(cluster: &Cluster, scope: &[&str]) -> Result<i32> {
    let ls_scope = if scope.is_empty() { &["--fleet"] } else { scope };
    let mut codes = Vec::new();
    for args in [[&["ls", "--json"], ls_scope].concat(), [&["status", "--json"], scope].concat()] {
        let output = cluster.cli(0, &args)?;
        ensure!(serde_json::from_slice::<Value>(&output.stdout)?["silent"].is_array());
        codes.extend(output.status.code());
    }
    ensure!(codes[0] == codes[1], "they exit with {codes:?}");
    Ok(codes[0])
}

#[test]
fn a_listing_fails_if_a_node_that_it_is_meant_to_have_is_silent_or_unknown() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[1, 1]))?;
    let pause = cluster.strike(Fault::Freeze, &[1])?;
    assert_eq!(code_of_listings(&cluster, &[])?, 1);
    assert_eq!(code_of_listings(&cluster, &["--domains=rack-0"])?, 0);
    assert_eq!(code_of_listings(&cluster, &["--domains=rak-0"])?, 1);
    pause.heal()?;
    wait_until("it is whole", || code_of_listings(&cluster, &[]).is_ok_and(|code| code == 0))
}

#[test]
fn a_listing_has_the_juniors_of_a_domain_whose_seniors_are_dead_or_frozen() -> Result<()> {
    for fault in [Fault::Crash, Fault::Freeze] {
        let cluster = Cluster::without_agents(with_etcd(&[1, 6]))?;
        for node in cluster.all() {
            cluster.start_agents([node])?;
            await_keys(&cluster, "members", node + 1)?;
        }
        let _down = cluster.strike(fault, &[1, 2, 3, 4])?;
        let status = crate::cli::json(&cluster, 0, "status")?;
        assert_eq!(status["silent"].as_array().unwrap().len(), 4, "{fault:?}: {}", status["silent"]);
    }
    Ok(())
}

#[test]
fn without_etcd_a_listing_fails_unless_it_is_of_this_node_alone() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let _outage = cluster.strike(Fault::NoEtcd, &[])?;
    assert_eq!(code_of_listings(&cluster, &[])?, 1);
    assert_eq!(code_of_listings(&cluster, &["--nodes=node-0-0"])?, 0);
    assert_eq!(outcome(&cluster, 0, &["ls"])?.0, 0);
    Ok(())
}

#[test]
fn a_name_in_etcd_cannot_command_the_operators_terminal() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let entry = ["/chainload/members/rack-0/\x1b[2J\u{9b}", "127.0.0.1:1"].map(|it| STANDARD.encode(it));
    etcd(&cluster, "kv/put", &json!({"key": entry[0], "value": entry[1]}))?;
    wait_until("it is listed", || outcome(&cluster, 0, &["status"]).is_ok_and(|it| it.1.contains("[2J")))?;
    for args in [&["status"][..], &["status", "--json"], &["ls", "--fleet"]] {
        let (_, said) = outcome(&cluster, 0, args)?;
        assert!(said.contains("[2J") && !said.contains(['\x1b', '\u{9b}']), "{said:?}");
    }
    Ok(())
}

#[test]
fn a_rollout_in_etcd_cannot_command_a_terminal_that_shows_the_log() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let (model, id) = (cluster.publish("m", Shape::of(1000))?, "\x1b[2J\u{9b}");
    let rollout = json!({"id": id, "model": model.reference, "tier": null, "targets": {}, "expires_unix_seconds": u32::MAX});
    record_by_hand(&cluster, [rollout])?;
    wait_until("it is logged", || cluster.nodes[0].log().contains("[2J"))?;
    let log = cluster.nodes[0].log();
    assert!(!log.contains(['\x1b', '\u{9b}']), "{log:?}");
    Ok(())
}

#[test]
fn a_listing_has_the_junior_of_silent_seniors_beside_hundreds_of_other_silent_nodes() -> Result<()> {
    let (cluster, silent) =
        (Cluster::without_agents(with_etcd(&[1, 1]))?, std::net::TcpListener::bind("0.0.0.0:0")?);
    let port = silent.local_addr()?.port();
    // Half of the other domains are asked before the junior's, and half after.
    let others =
        ["a", "z"].into_iter().flat_map(|it| (0..8).map(move |number| (format!("{it}{number}"), 64)));
    for (number, (domain, count)) in others.chain([("rack-1".into(), 3)]).enumerate() {
        let entry = |it| {
            (
                format!("/chainload/members/{domain}/ghost-{number}-{it}"),
                format!("127.1.{number}.{it}:{port}"),
            )
        };
        super::floods::put_all(&cluster, (1..=count).map(entry))?;
    }
    cluster.start_agents(cluster.all())?;
    await_keys(&cluster, "members", 16 * 64 + 3 + 2)?;
    let is_silent =
        || crate::cli::json(&cluster, 0, "status").unwrap()["silent"].to_string().contains("node-1-0");
    // By luck, its call may get a turn as the others end.
    assert!(!(0..5).any(|_| is_silent()), "it is called silent");
    Ok(())
}
