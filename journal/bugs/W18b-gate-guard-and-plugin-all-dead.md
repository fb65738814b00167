# W18b. A container finds no files if its gate, its guard and the plug-in are all killed
Status: fixed

**Cause.** Only those had the gate's device, and a container can inherit none.

**Fix.** A volume [waits for the whole version](../volumes-wait.md), unless it has `early: "true"`.

**Test.** `a_container_finds_every_file_though_all_our_processes_are_killed_as_soon_as_it_starts`, which fails without the fix.

**Cost.** By default a pod's engine no longer boots during the load, and a spread version is refused.
