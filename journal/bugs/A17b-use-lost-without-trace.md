# A17b. A load is forgotten if its node loses every trace of it
Status: open

**Found by** a model, while fixing A17.

**How it showed.** A node loses both its `--state-dir` and its copy, or gets back a backup that has an older use of that version. `gc` frees the version, if nothing else has used it within the grace.

**Cause.** Such a node looks just like a new one.

**Tried.** To count a new node as having used everything would stop `gc` for good in a fleet that gains a node each week, and agents cannot write to the store.

So no fix is possible from the nodes. etcd could keep a second record, but a load must work without etcd, and `gc` must free an unused version after etcd is emptied, so that would only add a third loss to the trigger; it was not built.

**Test.** `a_load_counts_though_its_node_has_lost_everything`, which is expected to fail.

**Cost.** None.
