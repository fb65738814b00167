//! Where TCP's defaults do not suit chunks.

use std::time::Duration;

use chainload_wire::{Connection, Listener};
use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};

use crate::socket_option::set_least_timeout;

const PACED: &str = "bbr";
/// In order of preference. Linux allows the last to every user.
const UNPACED: [&str; 2] = ["cubic", "reno"];
/// Two ticks of the slowest kernel clock, which is the least that Linux then allows.
const LEAST_TIMEOUT: Duration = Duration::from_millis(20);

/// BBR sets a timer for every burst that it sends, which is costly on a fast link. And where acknowledgements wait
/// behind other chunks, as in any ring with plain queues, it sends far less than the link can carry. Our own windows
/// keep the queues short instead. A connection that began with BBR stays paced, so the listener is what changes.
pub fn avoid_bbr(listener: &Listener) {
    if tcp_congestion(listener.tcp()).is_ok_and(|name| name == PACED) {
        _ = UNPACED.iter().any(|name| set_tcp_congestion(listener.tcp(), name).is_ok());
    }
}

/// For both ends of a bulk stream. TCP would wait 200 ms to recover a lost tail, which is several windows of
/// chunks, and an early reader or the next node waits with it. An older kernel refuses, and keeps its default.
pub fn recover_quickly(connection: &Connection) {
    _ = set_least_timeout(connection.tcp(), LEAST_TIMEOUT);
}

#[cfg(test)]
mod tests {
    use chainload_wire::{Dialer, Security};

    use super::*;

    #[tokio::test]
    async fn an_accepted_connection_does_not_use_bbr() {
        let security = Security::new(None, None).unwrap();
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), security.clone()).unwrap();
        // Where the kernel has no BBR, there is nothing to avoid.
        _ = set_tcp_congestion(listener.tcp(), PACED);
        avoid_bbr(&listener);
        let (dialer, addr) = (Dialer::new(security, None), listener.local_addr());
        let (_dialed, accepted) = tokio::join!(dialer.dial(addr), listener.accept());
        assert_ne!(tcp_congestion(accepted.tcp()).unwrap(), PACED);
    }
}
