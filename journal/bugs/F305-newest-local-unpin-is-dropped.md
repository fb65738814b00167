# F305. With 512 local pins in the fleet, no local unpin is kept
Status: fixed

**Found by** a separate test by a model, at the limits.

**How it showed.** A restored state directory then brought the pin back.

**Cause.** Pins and unpins shared one limit, and unpins went first, whatever their age.

**Fix.** Each kind has its own.

**Test.** `local_pins_and_unpins_do_not_crowd_each_other_out`.

**Cost.** The record may be 100 kB larger.
