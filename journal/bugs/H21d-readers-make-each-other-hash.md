# H21d. Readers of a set make each other hash again, if its files cannot be watched
Status: fixed

**How it showed.** Without inotify, two of eight readers once waited 4 s for what takes 0.2 s.

**Cause.** Such files are hashed for each reader. While that lasted, another reader's last look took them for changed, and so had them hashed again, which spoilt the first one's look.

**Fix.** The last look waits for any hashing, of all the set's versions, and then looks at them together.

**Test.** `crates/cache/src/tests/last_look.rs::another_readers_hashing_is_not_taken_for_a_change`, which fails without the fix.

**Cost.** The last looks at one version take turns. Only readers of a set, and early ones, have one.

**Review.** With no inotify, three times twelve readers of a set, in both orders, all got the right bytes, also after a file was overwritten. All twelve took 1.3 s at most, on a busy machine.
