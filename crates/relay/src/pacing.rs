//! Sparing bulk streams inside a domain the cost of BBR, which sets a timer for every burst it sends.
//!
//! A connection that began with BBR stays paced whatever it changes to. So the listener starts them
//! all without it, and the others get it back. On a host that does not use BBR this does nothing.

use chainload_wire::{Connection, Listener};
use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};

const PACED: &str = "bbr";
/// In order of preference. Linux allows the last to every user.
const UNPACED: [&str; 2] = ["cubic", "reno"];

#[derive(Clone, Copy)]
pub struct Pacing {
    is_suspended: bool,
}

impl Pacing {
    pub fn suspend(listener: &Listener) -> Self {
        let is_suspended = tcp_congestion(listener.tcp()).is_ok_and(|name| name == PACED)
            && UNPACED.iter().any(|name| set_tcp_congestion(listener.tcp(), name).is_ok());
        Self { is_suspended }
    }

    pub fn resume(self, connection: &Connection) {
        if self.is_suspended {
            _ = set_tcp_congestion(connection.tcp(), PACED);
        }
    }
}

#[cfg(test)]
mod tests {
    use chainload_wire::{Dialer, Security};

    use super::*;

    #[tokio::test]
    async fn a_connection_starts_unpaced_and_can_have_the_hosts_choice_back() {
        let security = Security::new(None, None).unwrap();
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), security.clone()).unwrap();
        let hosts_choice = tcp_congestion(listener.tcp()).unwrap();
        let pacing = Pacing::suspend(&listener);
        let (dialer, addr) = (Dialer::new(security, None), listener.local_addr());
        let (_dialed, accepted) = tokio::join!(dialer.dial(addr), listener.accept());
        assert_ne!(tcp_congestion(accepted.tcp()).unwrap(), PACED);
        pacing.resume(&accepted);
        assert_eq!(tcp_congestion(accepted.tcp()).unwrap(), hosts_choice);
    }
}
