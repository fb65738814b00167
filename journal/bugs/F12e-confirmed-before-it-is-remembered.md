# F12e. A rollout is confirmed before any agent remembers it
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** The agents were killed just after a `prefetch --detach`, etcd came back empty, and the rollout was gone.

**Cause.** Agents saved what their watch had brought, half a second later.

**Fix.** The asked agent saves a start, a cancellation or a `forget` before it answers. It waits for at most 5 s, since etcd has the change by then.

**Test.** `a_change_is_remembered_before_it_is_confirmed`.

**Cost.** Each of those commands waits for one synced file.
