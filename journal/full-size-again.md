# The main job at full size, after the work on the tail

## The questions for many machines

1. With 4 MiB chunks and gigabytes of real bytes on 400 machines, is the slowest healthy server now within 1.11 limits, and 1.2 with faults? With etcd 40 s late, is it within 1.15, on at most 1.5 copies?
2. Do 2,000 agents in 300 racks serve within 27.5 s, and 31 with faults? Does the region of 2,400 finish with faults and one member of etcd, on at most 1.2 copies?

One machine cannot say: 400 copies of 2 GB are six times its memory, and 1,000 agents fill its cores. We take the same machines as [before](where-the-time-goes.md#the-set-up), and [as for the 2,000](two-thousand.md#the-first-runs), so that the runs of 0.4.0 can stand beside these.
