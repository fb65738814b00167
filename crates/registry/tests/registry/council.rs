//! What agents know of the seats in etcd.

use chainload_chain::council::SIZE;

use crate::{
    server::{Etcd, backend},
    *,
};

const DOMAINS: usize = 3 * SIZE;

fn seats(agent: &Registry) -> Vec<Peer> {
    agent.view().borrow().clone().unwrap_or_default().seats
}

/// The agents must know one council, which is of all ages, and only its members may know more.
/// `holders` are oldest first.
async fn settled_council(agents: &[Registry], holders: &[Peer]) -> Vec<Peer> {
    let mut council = Vec::new();
    until("one council", || {
        let views: Vec<_> = agents.iter().map(seats).collect();
        council = views[0].iter().take(SIZE).cloned().collect();
        let knowing = |count| views.iter().filter(|view| view.len() == count).count();
        council.iter().all(|councillor| holders.contains(councillor))
            && views.iter().all(|view| view.starts_with(&council))
            && (knowing(holders.len()), knowing(SIZE)) == (SIZE, agents.len() - SIZE)
            && holders.windows(holders.len() / 8 + 1).all(|run| run.iter().any(|seat| council.contains(seat)))
    })
    .await;
    council
}

#[tokio::test]
async fn only_the_council_knows_every_seat_even_after_all_its_members_have_left() {
    let etcd = Etcd::start().await;
    let backend = backend([&etcd]);
    let mut holders: Vec<_> = (0..DOMAINS).map(|domain| peer(&format!("d{domain}a"))).collect();
    let mut agents = Vec::new();
    for holder in &holders {
        agents.push(join(&backend, &holder.node).await);
    }
    let deputy = join(&backend, &format!("d{}b", DOMAINS - 1)).await;
    assert_eq!(first_view(&deputy).await.seats.len(), SIZE);
    let council = settled_council(&agents, &holders).await;
    assert_eq!(council[0], holders[0]);

    deputy.leave().await;
    for councillor in &council {
        let at = holders.iter().position(|holder| holder == councillor).unwrap();
        holders.remove(at);
        agents.remove(at).leave().await;
    }
    settled_council(&agents, &holders).await;
}

#[tokio::test]
async fn in_a_small_fleet_everyone_knows_every_seat() {
    let etcd = Etcd::start().await;
    let backend = backend([&etcd]);
    let (members, mut holders) = (["a1", "a2", "a3", "a4"], vec!["a1".to_owned()]);
    holders.extend((1..SIZE).map(|domain| format!("d{domain}a")));
    let holders: Vec<_> = holders.iter().map(String::as_str).collect();
    let mut agents = Vec::new();
    for node in members.iter().chain(&holders[1..]) {
        agents.push(join(&backend, node).await);
    }
    for agent in &agents[..members.len()] {
        sees(agent, &members, &holders).await;
    }
}

#[tokio::test]
async fn the_domains_of_a_site_know_each_other_though_none_is_on_the_fleets_council() {
    let etcd = Etcd::start().await;
    let backend = backend([&etcd]);
    let elders: Vec<_> = (0..SIZE).map(|domain| format!("zone/d{domain}a")).collect();
    // Too few for the council to be spread over them.
    let (first, second) = ("zone-b/pod.1/d0a", "zone-b/pod.2/d0a");
    let mut agents = Vec::new();
    for node in elders.iter().map(String::as_str).chain([first, second]) {
        agents.push(join(&backend, node).await);
    }
    let deputy = join(&backend, "zone-b/pod.2/d0b").await;
    let known: Vec<_> = elders.iter().map(String::as_str).chain([first, second]).collect();
    sees(&deputy, &[second, "zone-b/pod.2/d0b"], &known).await;
    sees(&agents[SIZE], &[first], &known).await;
}

#[tokio::test]
async fn a_sites_council_knows_every_seat_of_that_site_and_no_others() {
    let etcd = Etcd::start().await;
    let backend = backend([&etcd]);
    let mut agents = Vec::new();
    for (site, domains) in [("zone", DOMAINS), ("zone-b", DOMAINS)] {
        for domain in 0..domains {
            agents.push(join(&backend, &format!("{site}/d{domain}a")).await);
        }
    }
    until("a council in each site", || {
        let knowing_all = |agents: &[Registry], site: &str| {
            let known = |agent| seats(agent).iter().filter(|seat| seat.site() == [site]).count();
            agents.iter().filter(|agent| known(agent) == DOMAINS).count()
        };
        let (zone, other) = agents.split_at(DOMAINS);
        knowing_all(zone, "zone") >= SIZE
            && knowing_all(other, "zone-b") >= SIZE
            && knowing_all(zone, "zone-b") + knowing_all(other, "zone") == SIZE
    })
    .await;
}
