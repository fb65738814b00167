# N400. A rack whose storage hung held up a healthy one
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Two racks of two loaded 60 MB, and storage hung for one rack in mid-load. The other took 36 s for 12, in 3 runs of 8. In the simulator, where a read fails after 30 s, it took 42 to 68 s on average.

**Cause.** The healthy rack may read what another is late with, but the budget for such hedges was four chunks. The rest waited for the hung reads to fail, and were then granted to the same rack again.

**Fix.** A hedge costs only what the late read can have brought, which is nothing if storage is failing its reader. See [the decision](../pricing-hedges.md).

**Test.** `a_rack_whose_storage_hangs_holds_up_no_other`, in `testing/sim/tests/sim/slow_readers.rs`. Real agents took 8.5 to 12.7 s in ten runs.
