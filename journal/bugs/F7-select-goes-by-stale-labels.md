# F7. `--select` goes by stale labels
Status: fixed

**Found by** a separate check of a record of requests, by a model.

**How it showed.** An agent restarted with new labels and could not register. A command for its new pool missed it, and one for its old pool unpinned it.

**Cause.** Only etcd was asked for labels.

**Fix.** The asked agent calls those that are not registered, and for a command also those that it would leave out. Each target checks the selector too.

**Test.** `a_selector_goes_by_the_labels_that_an_agent_could_not_register`.

**Cost.** A selected command calls every node in its domains, and waits up to 3 s for a silent one.
