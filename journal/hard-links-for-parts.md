# A part's folder has hard links

**The problem.** It had symbolic links, so a copy of it had no weights ([C1](bugs/C1-copy-of-a-part-lacks-its-weights.md)).
A pod got binds over stand-ins instead, which a `subPath` showed as empty files ([V1](bugs/V1-subpath-of-a-part-has-empty-files.md)).

Only the last option was built. Nothing was timed.

| option | verdict |
| --- | --- |
| A gate for every part | A node with no gate stays wrong, and every reader of a part would die with its gate. |
| Stand-ins that cannot be opened | A `subPath` would fail where it should work, and a copy under `run` stays wrong. |
| Hard links | Every view is right, with no mount and no privilege. |

[They were once dropped on paper](parts-on-a-node.md), for three reasons, which was a wrong guess.

| objection | answer |
| --- | --- |
| A second name is a sign of tampering. | The count of names must equal those that the agent finds in its parts' folders. The inode is watched, which hears a write by any name. |
| An immutable file takes no link. | Its flag is lifted for that one call. A write in that moment is still heard. |
| A withdrawn file would stay in reach. | Withdrawal first puts symbolic links in the place of its other names. The part's next seal links it again. |

No hard link leads into another tier. So a spread part needs a gate, and a gate steps aside only for a folder of plain files.
Each linked file takes an inotify watch. Without one, it is hashed for each reader.
