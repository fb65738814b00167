# N408. Storage that is over twenty times quicker than the links makes them look fallen
Status: open

**Found by** a separate test of the core, by a model.

**How it shows.** Four agents had links of 4 MB/s, and storage on a quicker network. Once each had loaded a model alone, the rack read every later version 1.8 to 3.3 times, with no fault. That breaks promises 5 and 15.

**Cause.** A read of storage raises the peak rate of the agent's link (`Meter::end_fetch`), and a twentieth of that peak proves a fall.

**Why the chain cannot tell.** Take an agent that has read storage at 400 MB/s, and now sends 4. If storage came over the same link, that has fallen, and promise 6 demands a second read. If not, promise 5 forbids one. The two give the same bytes at the same times.
To leave storage out of the peak would bring back [P5](P5-collapsed-holder.md) for every holder that loaded alone.

**Not built.** The kernel can tell: the peak could be held to what the interface that peers use has carried, by its counters. That needs a rule for RDMA, for several NICs and for loopback, whose counters mean other things.

**Test.** `storage_on_a_quicker_network_makes_no_link_look_fallen`, in `testing/sim/tests/sim/pasts.rs`, is expected to fail.
