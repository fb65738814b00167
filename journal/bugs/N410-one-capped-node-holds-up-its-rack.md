# N410. One node with a low `--max-send-rate` holds up its rack
Status: open

**Found by** a separate test of the core, by a model.

**How it shows.** One of five nodes on links of 10 MB/s may send 200 kB/s. It loads 80 MB in 11 s, and its mates need about 120. With no cap they need 12, and 0.4.0 took 59 to 74.

**Cause.** It reads its share of storage, 13 MB, which takes it 65 s to pass on. Promise 5 forbids its rack a second read. The rest of the time was not traced.
In the simulator it is taken for fallen after 100 s, and a chunk is then read twice.

**Not tried.** A leader now hears its members' caps, and could give no permit to one whose cap is far below another loader's.
But on a first load nobody knows yet what a link with no cap carries, and one chunk of the first grant already takes 20 s to pass on.

**Test.** `one_node_with_a_low_cap_on_sending_holds_up_no_mate`, in `testing/sim/tests/sim/budget.rs`, is expected to fail.
