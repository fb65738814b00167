# N402. A refused load failed while a holder whose link had fallen was feeding it
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Storage refused everyone, and the only holder's link fell to 1 MB/s. In about a third of a rack's loads, one node exited with 77 after 20 to 28 s, against promise 12.

**Cause.** What a fallen member holds is written off, so that storage may be read for it. The coordinator then took those chunks for missing, and gave the loads up.
The canvass found the holder, but each new plan aborted what was borrowed from a fallen lender, and that counted as its refusal. Other racks cannot ask a junior at all.

**Fix.** While a fallen member holds the chunk under inquiry, its domain says that a slow read is under way, as it does for a slow lender. And a node that cannot read for itself keeps what it borrows from a fallen lender.

In the simulator, with the holder at a 330th and two racks, 1.5 of five loads failed on average, and none does now. Keeping the borrowed reads alone left 1.2 failing, but took one rack's loads from 68 s to 55.

On real agents, both runs without the fix soon had a failure, and twelve loads of the rack with it had none.

**Cost.** A load that is hopeless for another chunk may fail later, once that holder has delivered the one in question.

**Test.** `no_load_fails_while_a_holder_whose_link_has_fallen_feeds_it`, in `testing/sim/tests/sim/denied.rs`.
