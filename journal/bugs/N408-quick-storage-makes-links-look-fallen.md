# N408. Storage that is over twenty times quicker than the links makes them look fallen
Status: fixed

**Found by** a separate test of the core, by a model.

**How it shows.** Four agents had links of 4 MB/s, and storage on a quicker network. Once each had loaded a model alone, the rack read every later version 1.8 to 3.3 times, with no fault. That breaks promises 5 and 15. 0.4.0 read 1.7 to 1.9 copies.

**Cause.** A read of storage raises the peak rate of the agent's link (`Meter::end_fetch`), and a twentieth of that peak proves a fall.

**Why the chain cannot tell.** Take an agent that has read storage at 400 MB/s, and now sends 4. If storage came over the same link, that has fallen, and promise 6 demands a second read. If not, promise 5 forbids one. The two give the same bytes at the same times.
To leave storage out of the peak would bring back [P5](P5-collapsed-holder.md) for every holder that loaded alone.

**Fix.** The kernel can tell. What peers send always counts towards the peak. A read of storage counts only as far as the counter of the card with the agent's address has risen as fast (`health/card.rs`).
So storage on the same card counts as before, and the page cache or another card does not. The same four agents now read 1.00 copies in all three loads, and log no fall.
The peak that 0.4.0 saved is ignored, since it may be such a one.

**Other options.** To leave storage out altogether needs no counter, but takes the evidence from every fleet whose storage does share its link, which is the usual one.
To measure the link with ballast after a lone load needs a mate to be up just then, and shows only some hundreds of MB/s.

**Cost.** `/proc/net/dev` is read up to ten times a second while fetches are in flight. A holder that has read only from storage that is apart has no peak, so if it collapses before it has served anyone, it is waited for, as in P5.
So is one on its first load after the upgrade.

**What it cannot tell.** An agent whose address is on loopback, or is not one of the machine's, takes all storage to cross its link, as before. So does one whose card carries both, while only the way to its peers is narrow.
A driver that updates its counters only every second or two flatters the card. No real card was tried, only `veth`.

**Test.** `storage_on_a_quicker_network_makes_no_link_look_fallen`, in `testing/sim/tests/sim/pasts.rs`, and `storage_sets_a_peak_only_if_it_crosses_the_card_and_peers_always_do`, in `health/meter.rs`.
The simulator gives a card only to hosts whose storage is apart. With one for every host, its named tests passed too, but for two orders of `uneven` 3303, which is [P12](P12-a-minute-without-a-chunk.md).
