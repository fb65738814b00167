//! Where a job's other nodes reach this one.

use std::{
    fs,
    net::{IpAddr, ToSocketAddrs},
};

/// The address of its host name. Debian gives that a loopback one, so failing that, the address of its default route,
/// or else of any interface that leads to other machines.
pub fn for_peers() -> Option<IpAddr> {
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let named = Vec::from_iter((host, 0).to_socket_addrs().into_iter().flatten().map(|it| it.ip()));
    choose(
        &chainload_agent::addresses_that_lead_out(),
        &named,
        &fs::read_to_string("/proc/net/route").unwrap_or_default(),
    )
}

fn choose(own: &[(IpAddr, String)], named: &[IpAddr], routes: &str) -> Option<IpAddr> {
    let default = routes
        .lines()
        .find_map(|line| line.split_once("\t00000000\t").map(|it| it.0).filter(|it| !it.contains('\t')));
    own.iter()
        .min_by_key(|(ip, card)| (!named.contains(ip), Some(&**card) != default, ip.is_ipv6()))
        .map(|it| it.0)
}

#[test]
fn the_host_names_address_comes_first_and_then_the_default_routes() {
    let ip = |text: &str| text.parse::<IpAddr>().unwrap();
    let own = [("10.1.0.5", "eth1"), ("10.0.0.5", "eth0"), ("10.9.0.5", "ib0")];
    let own = own.map(|(address, card)| (ip(address), card.to_owned()));
    let routes = "eth1\t0000010A\t00000000\t0001\neth0\t00000000\t0100000A\t0003\n";
    assert_eq!(choose(&own, &[ip("10.9.0.5")], routes), Some(ip("10.9.0.5")));
    assert_eq!(choose(&own, &[ip("127.0.1.1")], routes), Some(ip("10.0.0.5")));
    assert_eq!(choose(&[], &[], ""), None);
}
