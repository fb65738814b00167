# P4a. A prefetch that a `run` has joined stays at full speed after that `run` is cancelled
Status: fixed

**How it showed.** Found when pacing was built: serving nodes then use their whole link until that version has landed.

**Cause.** A node inherits urgency from those that fetch from it, and round a ring that sustains itself.

**Fix.** Each request says how old its word of a reader is, in eight bits that were unused. The age counts in eighths of a second, and
grows by at least one with each hop, so round any ring it runs out. That takes 32 s, and more by the time that requests spend on their way.

**Test.** `crates/relay/src/background/foreground.rs::a_ring_returns_to_the_background_once_its_only_reader_has_gone`, which failed before the fix.

**Cost.** A change to requests, in protocol 8.
A reader's urgency now reaches 255 hops upstream, at one hop for each domain, and fewer where requests are more than an eighth of a second apart:
32 where they are a second apart. A serving node beyond that uses half of its link.

**Review.** Only read. Its test now waits a minute for the ring to calm down, where the one that was expected to fail waited 40 s. Word of a reader lasts 32 s.
