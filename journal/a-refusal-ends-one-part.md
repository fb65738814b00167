# A refusal ends one part

**The problem.** A node fetches one set of chunks for all who wait on a version, and had one blame for them all. So a bad file stopped a sound part on the same node ([N8k](bugs/N8k-sound-part-waits-for-a-lost-supplier.md)),
and the inquiry into it ended a sound part on another ([N8m](bugs/N8m-mates-hopeless-part-fails-a-sound-one.md)).

**The rule.** A refusal counts only against the parts that contain its chunk.

- The node is told each waiter's part, and its blame lists the refused chunks. With no lender, it reads the other parts from its own storage, and asks for grants only in those. A request for a grant could already name a part, so no message changed.
- Those reads renew neither the blame nor the canvass, or the hopeless part would wait for the sound one to end.
- A part outlasts the inquiry into another's chunk for its first 20 s without one of its own. This replaces the rule that it must have been fed in the last 3 s.

| option | result |
| --- | --- |
| Keep refusals by file, and read all other files | Not built. A whole load would go on reading a mirror that is wrong throughout, a window for each file on each head, and nobody would gain. By part, a lone load behaves exactly as before. |
| Let the refused waiter stand aside, as one whose reads fail does (`relay/src/session/turns.rs`) | Not built. Its 30 s wait for a lost supplier would begin again with each turn. |
| Every part waits for its own inquiry | It cures N8m, but 40 hopeless parts passed their minute in 6 runs of 6. |
| **The same for 20 s** | It cures N8m, and all 40 fail in time. They read up to 1.8 times as much before they fail. |

**What it does not cure.** [N5c](bugs/N5c-hung-files-hold-up-their-version.md) is about one whole load, whose files hang and are not refused.
