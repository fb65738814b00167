# F411. A restart before the state disk is mounted jams the state, and loses a pin
Status: fixed

**Found by** a separate test by a model. The one state bred it.

**How it showed.** An agent confirmed a pin before its state disk was mounted, and was restarted. Once the disk was there, `pin` failed as if the state were missing, and the next restart lost that pin.

**Cause.** The memory tier bore the stamp of the list from meanwhile, which the true list could not explain.

**Fix.** The true list is given that list's folders with its pins.

**Test.** `a_restart_before_a_late_mount_loses_no_pin_and_fails_no_command`.
