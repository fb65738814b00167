//! The machine's network interfaces: which address peers are told, and the cards that `--interfaces` names.

use std::{
    fs,
    net::{IpAddr, SocketAddr},
    path::Path,
    sync::atomic::Ordering::Relaxed,
};

use anyhow::ensure;
use chainload_client::status::LinkStatus;
use chainload_wire::{Card, Cards, Endpoint, Listener, MAX_CARDS};
use if_addrs::{IfAddr, Interface};
use tracing::warn;

/// How the interfaces of containers and virtual machines begin. Every host has the same addresses there.
const HOST_ONLY: [&str; 11] = [
    "docker",
    "br-",
    "virbr",
    "cni",
    "podman",
    "lxcbr",
    "lxdbr",
    "incusbr",
    "cilium_",
    "kube-",
    "nodelocaldns",
];

pub fn all() -> Vec<Interface> {
    if_addrs::get_if_addrs().unwrap_or_default()
}

/// Whether other machines can be expected to reach it.
pub fn leads_out(interface: &Interface) -> bool {
    !interface.is_loopback()
        && !interface.is_link_local()
        && !HOST_ONLY.iter().any(|start| interface.name.starts_with(start))
}

/// Each with its interface's name. Those that are down come last.
pub fn addresses_that_lead_out() -> Vec<(IpAddr, String)> {
    let mut found = Vec::from_iter(all().into_iter().filter(leads_out));
    found.sort_by_key(|it| !it.is_oper_up());
    found.into_iter().map(|it| (it.ip(), it.name)).collect()
}

/// The name of the interface that has this address, unless that is loopback, which every agent of the machine shares.
pub fn card_with(ip: IpAddr) -> Option<String> {
    let label = all().into_iter().find(|it| it.ip() == ip)?.name;
    // An alias, such as `eth0:1`, has no counters of its own.
    label.split(':').next().filter(|&name| name != "lo").map(str::to_owned)
}

/// One of the machine's addresses.
#[derive(Clone, Copy)]
pub struct Own {
    ip: IpAddr,
    prefix: u8,
    leads_out: bool,
}

impl Own {
    pub fn of(interface: &Interface) -> Self {
        Self { ip: interface.ip(), prefix: prefix_of(interface), leads_out: leads_out(interface) }
    }

    fn shares_subnet_with(&self, other: IpAddr) -> bool {
        let alike = match (self.ip, other) {
            (IpAddr::V4(own), IpAddr::V4(other)) => (own.to_bits() ^ other.to_bits()).leading_zeros(),
            (IpAddr::V6(own), IpAddr::V6(other)) => (own.to_bits() ^ other.to_bits()).leading_zeros(),
            _ => return false,
        };
        alike >= self.prefix.into()
    }
}

fn prefix_of(interface: &Interface) -> u8 {
    match &interface.addr {
        IfAddr::V4(it) => it.prefixlen,
        IfAddr::V6(it) => it.prefixlen,
    }
}

/// Which address to advertise for a name that has these, and why peers may not reach it.
///
/// One that is not ours is stale if it lies in a subnet of ours. Elsewhere it may be a NAT's, or have yet to be assigned.
pub fn choose(named: &[IpAddr], own: &[Own]) -> Option<(IpAddr, Option<&'static str>)> {
    let having = |leads_out: Option<bool>| {
        named
            .iter()
            .copied()
            .filter(move |&ip| own.iter().find(|it| it.ip == ip).map(|it| it.leads_out) == leads_out)
    };
    if let Some(ip) = having(Some(true)).next() {
        return Some((
            ip,
            having(Some(true)).any(|it| it != ip).then_some("this node's name has other addresses too"),
        ));
    }
    let renewed = own.iter().find(|it| it.leads_out && having(None).any(|ip| it.shares_subnet_with(ip)));
    let (ip, doubt) = match (renewed, having(None).next()) {
        (Some(own), _) => (own.ip, "this node's name has another address of that subnet"),
        (None, Some(ip)) => (ip, "this machine does not have that address"),
        (None, None) => (*named.first()?, "it belongs to an interface that leads only to this machine"),
    };
    Some((ip, Some(doubt)))
}

/// Listens on the named cards. One that is missing or has no address is left out, since it may have died.
pub fn open(names: &[String], listener: &mut Listener, node: SocketAddr) -> anyhow::Result<Cards> {
    let (all, mut cards) = (all(), Vec::<Card>::new());
    ensure!(names.len() <= MAX_CARDS, "--interfaces takes at most {MAX_CARDS} names");
    ensure!(
        names.is_empty() || !listener.local_addr().ip().is_loopback(),
        "--interfaces needs a --listen that other machines can reach"
    );
    let exists = |name: &String| nix::net::if_::if_nametoindex(name.as_str()).is_ok();
    ensure!(
        names.is_empty() || names.iter().any(exists),
        "this machine has none of the --interfaces ({})",
        names.join(", ")
    );
    for name in names {
        let usable =
            |it: &&Interface| it.name == *name && it.ip().is_ipv4() == node.is_ipv4() && !it.is_link_local();
        let Some(interface) = all.iter().filter(usable).min_by_key(|it| it.ip() != node.ip()) else {
            warn!(%name, "one of the --interfaces is missing or has no address, and is left out until a restart");
            continue;
        };
        let addr = SocketAddr::new(interface.ip(), listener.local_addr().port());
        let prefix = prefix_of(interface);
        let card = Card::new(name.clone(), Endpoint { addr, numa_node: numa_node(name) }, prefix);
        if cards.iter().all(|it| it.name != *name) {
            match listener.listen_on(&card, node) {
                Ok(()) => cards.push(card),
                Err(error) => {
                    warn!(%name, %error, "cannot listen on one of the --interfaces, so it is left out")
                }
            }
        }
    }
    let cards = Cards::new(node, cards);
    if let Some((found, advice)) = crosstalk(&cards) {
        warn!("{found}; {advice}");
    }
    Ok(cards)
}

/// On a shared subnet, Linux by default answers for any card's address on all of them, and may drop what comes by the second.
pub fn crosstalk(cards: &Cards) -> Option<(String, &'static str)> {
    let setting = |card: &Card, key: &str| {
        ["all", &card.name]
            .map(|it| number(format!("/proc/sys/net/ipv4/conf/{it}/{key}")))
            .into_iter()
            .max()?
    };
    let is_shared = |card: &Card| {
        cards.own().iter().filter(|it| card.shares_subnet_with(it.endpoint.addr.ip())).count() > 1
    };
    let card = cards.own().iter().filter(|it| it.endpoint.addr.is_ipv4() && is_shared(it)).find(|card| {
        [setting(card, "arp_ignore"), setting(card, "arp_filter")] == [Some(0); 2]
            || setting(card, "rp_filter") == Some(1)
    })?;
    Some((
        format!("{} shares its subnet with another card, and may not get its own packets", card.name),
        "set net.ipv4.conf.all.arp_ignore=1, arp_announce=2 and rp_filter=2",
    ))
}

pub fn status(names: &[String], cards: &Cards) -> Vec<LinkStatus> {
    let all = if names.is_empty() { Vec::new() } else { all() };
    let describe = |name: &String| {
        let mut status = LinkStatus { name: name.clone(), ..LinkStatus::default() };
        if let Some(card) = cards.own().iter().find(|card| card.name == *name) {
            let Endpoint { addr, numa_node } = card.endpoint;
            (status.addr, status.numa_node) = (Some(addr), numa_node);
            status.is_up = all.iter().any(|it| it.ip() == addr.ip() && it.is_oper_up());
            [status.received_bytes, status.sent_bytes, status.losses] =
                [&card.received_bytes, &card.sent_bytes, &card.losses].map(|count| count.load(Relaxed));
        }
        status
    };
    names.iter().map(describe).collect()
}

/// In bytes a second.
pub fn speed(name: &str) -> Option<u64> {
    number(format!("/sys/class/net/{name}/speed")).map(|megabits| megabits * 125_000).filter(|&it| it > 0)
}

/// A virtual card has that of the device that it hangs from.
fn numa_node(name: &str) -> Option<u16> {
    let online = fs::read_to_string("/sys/devices/system/node/online").ok()?;
    let device =
        fs::canonicalize(format!("/sys/class/net/{name}")).ok().filter(|_| online.contains(['-', ',']))?;
    device.ancestors().find_map(|it| number(it.join("numa_node")))?.try_into().ok()
}

fn number(path: impl AsRef<Path>) -> Option<u64> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

#[test]
fn a_container_bridge_is_advertised_only_for_want_of_another_address_and_never_in_silence() {
    let [bridge, card, other] = [1, 2, 3].map(|it| IpAddr::from([192, 0, 2, it]));
    let own = [(bridge, false), (card, true)].map(|(ip, leads_out)| Own { ip, prefix: 32, leads_out });
    let choose = |named| choose(named, &own).map(|(ip, doubt)| (ip, doubt.is_some()));
    let named = [&[bridge, card, card][..], &[bridge], &[other, card], &[]];
    assert_eq!(named.map(choose), [Some((card, false)), Some((bridge, true)), Some((card, false)), None]);
}

#[test]
fn a_stale_address_gives_way_to_ours_of_that_subnet_and_any_other_stands_with_a_warning() {
    let [stale, card, nat] = [[192, 0, 2, 1], [192, 0, 2, 2], [198, 51, 100, 1]].map(IpAddr::from);
    let own = [Own { ip: card, prefix: 24, leads_out: true }];
    let choose = |ip, own| choose(&[ip], own).map(|(ip, doubt)| (ip, doubt.is_some()));
    assert_eq!(choose(stale, &own), Some((card, true)));
    assert_eq!(choose(nat, &own), Some((nat, true)));
    assert_eq!(choose(stale, &[]), Some((stale, true)), "an agent with no network must serve its cache");
}

#[test]
fn a_stale_address_of_another_subnet_gives_way_to_ours() {
    let [stale, card] = [[198, 51, 100, 1], [192, 0, 2, 2]].map(IpAddr::from);
    let (chosen, _) = choose(&[stale], &[Own { ip: card, prefix: 24, leads_out: true }]).unwrap();
    chainload_abilities::known_bug("S400", "is advertised", || {
        assert!(chosen == card, "{chosen} is advertised")
    });
}
