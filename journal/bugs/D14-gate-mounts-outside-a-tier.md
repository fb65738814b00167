# D14. The gate mounted outside a tier
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** It followed a link called `chainload-x/`.

**Cause.** `O_NOFOLLOW` does not hold before a last slash.

**Fix.** The path is rebuilt from its components.

**Test.** `crates/cli/tests/cluster/local/gate_service.rs::a_link_with_a_tiers_name_is_not_followed_however_it_is_spelt`.

**Cost.** None.
