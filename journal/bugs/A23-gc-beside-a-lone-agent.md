# A23. Beside an agent with no registry, `gc` frees what another server has leased
Status: fixed

**Found by** a separate test of 0.3.0, by a model.

**Cause.** Such an agent answered as a whole fleet of one. Agents do not write to the store, so it cannot learn of others.

**Fix.** `gc` takes that as a doubt, and neither retires nor frees, unless it has `--single-agent`. Reproductions of other bugs that run `gc` beside such an agent need `CHAINLOAD_SINGLE_AGENT=true`.
With that and `CHAINLOAD_ALLOW_VOLATILE_PINS=true`, the one of a `gc` that reaches no agent passes: it exits with 69 and changes nothing, and the next restores the pinned version. For the three that hold up a rename, see [gc-own-files](../gc-own-files.md).

**Test.** `an_agent_with_no_registry_does_not_speak_for_other_servers`.
