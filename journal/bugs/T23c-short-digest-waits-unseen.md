# T23c. Servers waited unseen for a dead store under a short digest
Status: fixed

**How it showed.** `run` by 12 digits waited, as it should. But `status`, the metrics and the agent's log showed nothing, so no alert could fire.
**Found by** a separate review of the operator's tools, on real processes.
**Cause.** Only reads for a known version were noted as storage trouble.
**Fix.** So is a listing that keeps a client waiting, until a listing or a read succeeds.
**Test.** `crates/cli/tests/cluster/storage_trouble.rs::a_store_that_keeps_a_short_digest_waiting_is_reported_until_it_is_back`, which fails without the fix.
**Cost.** None. Until its digits are resolved there is no load, so such a `run` is in neither `load_readers` nor `loads_total`, and the alert is `ChainloadStorageFailing`.
**Review,** by a separate review. On a real agent whose store was first absent and then empty, a `run` by 12 digits waited with `storage_failing` at 1, and the gauge fell when the store came back; before the fix it stayed 0. Wrong digits on a sound store gave 66 and no report.
