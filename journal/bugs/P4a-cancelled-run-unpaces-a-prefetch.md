# P4a. A prefetch that a `run` has joined stays at full speed after that `run` is cancelled
Status: open

**How it showed.** Found when pacing was built: serving nodes then use their whole link until that version has landed.

**Cause.** A node inherits urgency from those that fetch from it, and round a ring that sustains itself.

**Fix.** None tried. Each request would have to say how long ago a reader last waited, in place of one bit, which changes the protocol.
To cancel the prefetch, wait a few seconds and start it again should restore the pace; that was not run.

**Test.** `crates/relay/src/background/foreground.rs::a_ring_returns_to_the_background_once_its_only_reader_has_gone`, which is expected to fail.

**Cost.** None.
