# F506. An ended pin can return after a node has run without its state
Status: open

**Found by** a separate test by a model, in random stories. Each way was seen two or three times, and none was reduced to a script with a control.

**How it shows.** The node runs once with its state away, and no spare lasts. A pin is back afterwards if it was ended meanwhile and then declared; if `unpin --fleet` ended it meanwhile, and the agent was stopped for the mount; or if 0.4.0 had ended it, and this was the upgrade.

**Cause.** A list keeps only the last command for each version, and an unpin counts against another list only if this release noted that it was given on the node.

**Tried.** Counting every unpin by its date, in [F501](F501-backup-from-before-a-rebuild.md). A replayed order then ended a later pin, which is worse than keeping one.

**Test.** `an_unpin_from_before_a_late_mount_stands_though_a_declaration_has_followed`, which is expected to fail.
