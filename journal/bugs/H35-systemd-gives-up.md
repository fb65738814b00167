# H35. systemd gave up on the agent after five quick failures
Status: fixed

**How it showed.** By reading the unit. An agent whose name does not resolve yet at boot would stay down.

**Cause.** `RestartSec=1` is within the default limit of five starts in 10 s.

**Fix.** `StartLimitIntervalSec=0`. `systemd-analyze verify` accepts it, but no running systemd has tried it.

**Test.** `python/tests/test_systemd.py::test_systemd_never_gives_up_on_an_agent_that_fails_at_boot`, which fails without the fix.

**Cost.** An agent with a wrong setting now fails once a second until it is mended.

**Review.** Only read, and its test rerun.
