# F101. `pin` is confirmed on a root in memory
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** On an overlay over a tmpfs, `pin` exited with 0, and a reboot lost it.

**Cause.** `is_lost_in_a_reboot` trusted an overlay, and followed no link to `/tmp`.

**Fix.** No overlay counts as lasting, and links are followed.

**Test.** `pin_is_refused_on_an_overlay_and_through_a_link_to_tmp`.

**Cost.** A container must mount a state directory in order to pin.
