//! Whether the named cards work, and which others could help.

use std::net::IpAddr;

use chainload_client::doctor::Finding;
use chainload_wire::Cards;

use super::size;
use crate::interfaces;

/// What the named cards carry together, if each says.
pub fn speed(cards: &Cards) -> Option<u64> {
    cards.own().iter().map(|card| interfaces::speed(&card.name)).sum::<Option<u64>>().filter(|&sum| sum > 0)
}

/// `own` is the address that carries everything if no card is named.
pub fn examine(names: &[String], cards: &Cards, own: IpAddr) -> Vec<Finding> {
    let (check, all) = ("cards", interfaces::all());
    let mut findings =
        Vec::from_iter(interfaces::crosstalk(cards).map(|it| Finding::warn(check, it.0, it.1)));
    for link in interfaces::status(names, cards).into_iter().filter(|link| !link.is_up) {
        findings.push(match link.addr {
            Some(_) => Finding::warn(
                check,
                format!("{} is down", link.name),
                "repair it; it is used again once it is up",
            ),
            None => Finding::warn(
                check,
                format!("{} was left out", link.name),
                "give it an address, and restart the agent",
            ),
        });
    }
    let mut used = names.to_vec();
    used.extend(all.iter().find(|it| names.is_empty() && it.ip() == own).map(|it| it.name.clone()));
    // One that adds less than a tenth is most likely there for management.
    let least = used.iter().filter_map(|name| interfaces::speed(name)).sum::<u64>() / 10;
    let mut idle = Vec::from_iter(all.iter().filter_map(|it| {
        let is_free = it.is_oper_up() && interfaces::leads_out(it) && !used.contains(&it.name);
        let speed = interfaces::speed(&it.name).filter(|&speed| speed >= least)?;
        (is_free && it.ip().is_ipv4() == own.is_ipv4() && !own.is_loopback())
            .then_some((it.name.clone(), speed))
    }));
    idle.sort();
    idle.dedup();
    if !idle.is_empty() {
        let (idle, speeds): (Vec<_>, Vec<u64>) = idle.into_iter().unzip();
        let found = format!("{} could add {}/s", idle.join(", "), size(speeds.iter().sum()));
        let advice = format!(
            "if models may use those networks, give every agent --interfaces {}",
            [used, idle].concat().join(",")
        );
        findings.push(Finding::warn(check, found, advice));
    } else if findings.is_empty() && !names.is_empty() {
        findings.push(Finding::ok(check, format!("chunks are spread over {}", names.join(", "))));
    }
    findings
}
