//! An etcd that is full, or answers only in part, drops no member.

use super::*;

#[test]
fn a_full_etcd_drops_nobody_and_is_reported() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[3]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    cluster.start_agents([1])?;
    await_keys(&cluster, "members", 1)?;
    let _heir = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
    await_keys(&cluster, "members", 2)?;
    let alarm = |action| {
        etcd(&cluster, "maintenance/alarm", &json!({"action": action, "alarm": "NOSPACE", "memberID": 1}))
    };
    alarm("ACTIVATE")?;
    // Its connection is new, and the seat is refused to it. The other's lease runs out after its own would have.
    // A cut before its streams have begun goes unnoticed, and is repeated.
    let mut next_cut = std::time::Instant::now();
    wait_until("it has tried again", || {
        if next_cut <= std::time::Instant::now() {
            gate.hang_up();
            next_cut += std::time::Duration::from_secs(20);
        }
        gate.count("/chainload/seats/rack-0") > 1
    })?;
    cluster.nodes[1].kill_agent();
    await_keys(&cluster, "seats", 0)?;
    wait_until("it is still a member", || is_connected(&cluster, 0))?;
    await_keys(&cluster, "members", 1)?;
    for args in
        [&["status"][..], &["doctor"], &["unpin", &format!("m@{}", "0".repeat(64)), "--nodes=node-0-0"]]
    {
        let (code, said) = outcome(&cluster, 0, args)?;
        let (sign, expected) = if args[0] == "unpin" { ("space exceeded", 74) } else { ("NOSPACE", 1) };
        assert!(said.contains(sign) && code == expected, "{said}");
    }
    alarm("DEACTIVATE")?;
    await_keys(&cluster, "seats", 1)
}

#[test]
fn an_etcd_member_that_renews_leases_but_answers_nothing_else_is_left_for_a_better_one() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    // Its port is closed for now.
    let other = SocketAddr::from(([127, 0, 0, 9], etcd_addr(&cluster).port()));
    let _agent = start_with(&cluster, 0, &[("--etcd", &format!("{},http://{other}", gate.url))])?;
    wait_until("it has joined", || is_connected(&cluster, 0))?;
    // Long enough, as a rule, for its streams to begin. If not, they stall too.
    std::thread::sleep(std::time::Duration::from_secs(1));
    gate.state().is_stalled = true;
    wait_until("it notices", || !is_connected(&cluster, 0))?;
    let _sound = Gate::open_at(other, etcd_addr(&cluster))?;
    wait_until("it moves", || is_connected(&cluster, 0))
}
