# F308. A full record refuses the `unpin` that its error advises
Status: fixed

**Found by** a separate test by a model, at the limits.

**How it showed.** With under 50 bytes left, `unpin --fleet` failed with "no room".

**Cause.** An unpin and its pin's ended entry are a little larger than the pin.

**Fix.** An edit that ends a pin or a rollout may use half of the record's spare bytes. The next edit drops it.

**Test.** `a_record_with_no_byte_to_spare_still_takes_an_unpin`.
