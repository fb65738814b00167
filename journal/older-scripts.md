# The older scripts, run again for 0.5.0

Each bug that a separate test found came with a script that shows it on real processes. Those scripts are not in this repository, whose own tests guard the same bugs.
They were run to see whether a later fix had brought one back. **None showed a fixed bug again.**

497 ran on 2815433b, on a crowded machine. Any that lacked a tool was run again with it.

| verdict | scripts | which |
| --- | --: | --- |
| The bug is gone | 482 | |
| It is gone, on a mended copy | 5 | Three need `--manifests-guarded` for their bucket now. Two expect a process with no lease to enter an early start's mount, and have [a patch](bugs/C8f-outsider-after-run-has-gone.patch). |
| An open bug | 8 | K4 twice, B27, C9a, C112, D403, E161 and V100. |
| No verdict | 2 | One needs PyTorch, which that machine lacked. The other is below. |

224 of them ran again on 849f003d, after most of the last fixes: those for stores, the hub, the fleet's record and one node. They gave the same verdicts, but for one.

That one pauses a node just after its load, and then evicts the version from the fleet. The node kept its copy, and `status` said that neither act had seen the other.
It did so in 8 runs of 12, and in 1 of 9 on 2815433b. With 2 s between the load and the pause it obeyed in all 8. That was [F509](bugs/F509-first-load-is-settled-late.md), which is fixed.

**Not shown.**

- The cold start of 1,000 agents beside a Kubernetes API failed its own control: at a load average of 750 it read 375 copies. [A quiet machine](late-registries.md#on-a-quiet-machine) had read one, on an earlier build.
- The 19 scripts for engines were left out, since most need vLLM.
- Two other controls failed once on the crowded machine, and passed when run again.
