# F19. Three small wrong answers of `prefetch`
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** A rollout to `z` did not replace one to `z/`. `--cancel --tier disk` ended the rollout to memory too. A replacement whose file had gone exited with 1, and not 65.

**Cause.** The key was of the names as typed. The check of `--cancel` left `--tier` out. The refusal had the wrong kind.

**Fix.** The key leaves the slash out, the flag `--tier` is refused, and the code is 65.
A separate test found two faults in the first try. It dropped the slash only from new rollouts, which then did not replace an earlier build's. And it refused an exported `CHAINLOAD_TIER` too.

**Test.** The last two in `python/tests/test_fleet_commands.py`.

**Cost.** None.
