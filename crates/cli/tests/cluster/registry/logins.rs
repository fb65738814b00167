//! Each login costs etcd a password hash.

use std::{fs, time::Duration};

use chainload_lab::Cluster;

use super::{gate::Gate, *};

const PASSWORD: &str = "open-sesame";

fn guarded() -> Result<(Cluster, Gate)> {
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    etcd(&cluster, "auth/user/add", &json!({"name": "root", "password": PASSWORD}))?;
    etcd(&cluster, "auth/user/grant", &json!({"user": "root", "role": "root"}))?;
    etcd(&cluster, "auth/enable", &json!({}))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    Ok((cluster, gate))
}

fn start_as_root(cluster: &Cluster, gate: &Gate, password: &str) -> Result<Background> {
    let file = cluster.log_dir.join("password");
    fs::write(&file, password)?;
    let file = file.to_str().unwrap();
    start_with(cluster, 0, &[("--etcd", &gate.url), ("--etcd-user", "root"), ("--etcd-password-file", file)])
}

#[test]
fn one_login_serves_every_connection_however_slow_it_is() -> Result<()> {
    let (cluster, gate) = guarded()?;
    gate.state().delay = Some((PASSWORD, Duration::from_secs(6)));
    let _agent = start_as_root(&cluster, &gate, PASSWORD)?;
    wait_until("it has joined", || is_connected(&cluster, 0))?;
    assert_eq!(gate.count(PASSWORD), 1, "it gave up on a login");
    gate.hang_up();
    wait_until("it registers again", || gate.count("/chainload/seats/rack-0") > 1)?;
    wait_until("it answers", || {
        crate::cli::json(&cluster, 0, "status").unwrap()["registry_error"].is_null()
    })?;
    assert_eq!(gate.count(PASSWORD), 1);
    Ok(())
}

#[test]
fn no_login_is_added_to_those_of_an_etcd_that_answers_late() -> Result<()> {
    let (cluster, gate) = guarded()?;
    gate.state().delay = Some(("/chainload/nothing/", Duration::from_secs(1)));
    let _agent = start_as_root(&cluster, &gate, PASSWORD)?;
    let reads =
        || String::from_utf8_lossy(&gate.state().sent.concat()).matches("/chainload/nothing/").count();
    // Each read names it twice.
    wait_until("it has tried four reads", || reads() >= 8)?;
    assert_eq!(gate.count(PASSWORD), 0);
    gate.state().delay = None;
    wait_until("it has joined", || is_connected(&cluster, 0))
}

#[test]
fn a_wrong_password_is_tried_ever_more_rarely() -> Result<()> {
    let (cluster, gate) = guarded()?;
    let _agent = start_as_root(&cluster, &gate, "wrong-sesame")?;
    for _ in 0..20 {
        wait_until("it names the cause", || {
            outcome(&cluster, 0, &["status"]).unwrap().1.contains("password")
        })?;
    }
    // Nine would take over four minutes.
    assert!(gate.count("wrong-sesame") < 9, "{} logins", gate.count("wrong-sesame"));
    Ok(())
}

#[test]
fn an_agent_logs_in_again_when_etcd_has_forgotten_its_token() -> Result<()> {
    let (cluster, gate) = guarded()?;
    let _agent = start_as_root(&cluster, &gate, PASSWORD)?;
    wait_until("it has joined", || is_connected(&cluster, 0))?;
    cluster.strike(chainload_lab::Fault::NoEtcd, &[])?.heal()?;
    gate.hang_up();
    wait_until("it answers", || crate::cli::json(&cluster, 0, "status").unwrap()["registry_error"].is_null())
}
