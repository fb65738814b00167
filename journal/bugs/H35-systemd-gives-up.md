# H35. systemd gave up on the agent after five quick failures
Status: fixed

**How it showed.** By reading the unit. An agent whose name does not resolve yet at boot would stay down.

**Found by** the first reviews, of fe1f93d.

**Cause.** `RestartSec=1` is within the default limit of five starts in 10 s.

**Fix.** `StartLimitIntervalSec=0`.

**Test.** `python/tests/test_systemd.py::test_systemd_never_gives_up_on_an_agent_that_fails_at_boot`, which fails without the fix.

**Cost.** An agent with a wrong setting now fails once a second until it is mended.

**Review.** Under systemd 252, an agent whose name did not resolve was started again and again, and came up once `advertise` was set. Editing the tiers gave H35a.
