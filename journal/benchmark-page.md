# A page of figures that a reader can repeat

The benchmarks page mixed nine commits, and its main table came from a judge that is not in this repository. It was written by hand, so
nothing stopped a bad run from being left out. It is now written by `scripts/reproduce`, and a test fails if it differs from the saved runs.

| question | options | choice, and why |
| --- | --- | --- |
| What is saved? | Every record and log; a line of figures for each phase | The line. 400 nodes leave 400 logs. Each line carries its own limits and description, so editing a scenario cannot change an old verdict. |
| What is one commit? | `HEAD`; the last commit that changed the binary's sources | The second. Saving runs is itself a commit, and runs could otherwise never be added. |
| What of other commits' runs? | Refuse to save; delete them; show only the last commit's | The last. A slip then costs nothing, and the page lists each scenario that the commit lacks. |
| What of runs with extra flags? | Save them; do not | Not saved, since the row would not be what its name says. |
| How is libtorrent set up? | As on the Internet, with a tracker; with each node's rack and a few outsiders as its peers | The second, with TCP only and no limit on uploads. Random peers would put most bytes on the uplinks, and a yardstick should be the rival at its best. We have not tuned it further. |
| Who is killed on the bad night? | The heads; four agents at random | At random. Separate machines draw the plan from the seed alone, and cannot know who will be reading storage. That is the easier case. |

**Verdicts were counted about twice.** The agents count each change of opinion, and so also the `healthy` that lifts one.

**Machines are checked first** because two sick ones once [spoilt four runs of 400](real-machines.md#what-went-wrong). Each calls two
others, since calling all would take 160,000 connections, and a machine that cannot be dialled would pass a check against storage alone.

**Memory is touched first** because a virtual machine can fill pages that it has not used lately at under 1 GB/s in all, and 400 scaled nodes
need about that. A real server would have no such cost, so leaving it in would measure the host. The yardsticks get the same.
