# A18. A publisher's slow clock made `gc` delete the newest checkpoint
Status: fixed

**Found by** a separate test of upgrades and operators' tools, by a model.

**How it showed.** The last of four, from a machine two minutes slow, went first.

**Cause.** Versions were ordered by their publishers' clocks alone.

**Fix.** A publisher dates its version after any later date that the listing shows for that name.

**Test.** `the_last_version_is_the_newest_though_an_earlier_publishers_clock_was_ahead`.

**Cost.** One clock that is far ahead makes later dates of that name wrong too, though in the right order. Earlier builds' dates are not in the listing.
