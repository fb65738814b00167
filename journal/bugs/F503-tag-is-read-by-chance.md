# F503. A declared tag is followed late if the oldest domains cannot read the store
Status: open

**Found by** a reading of [F113](F113-declared-tag-is-followed-late.md)'s fix, by a model.

**Cause.** In a fleet of 20 domains or more, only the eight oldest always read the tags. Each of the others does so in one round of four, so with 20 domains about one round in twenty has no reader among them. The next round is 7 s later.

**Weighed.** Two readers in every domain would ask a store 600 times for each tag in each round, in a fleet of 300. Most agents do not know the later domains, so they cannot agree on turns.

**Test.** `some_later_domain_reads_the_tags_in_every_round`, which is expected to fail.
