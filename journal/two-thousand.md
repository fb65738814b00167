# 2,000 cold servers in half a minute

## The question for many machines

Do 2,000 real, encrypted agents in 300 racks serve within 27.5 s, and 31 s with faults, when each has processor time to spare? Does one planner keep up with 300 racks on half a core?

One machine cannot say. It holds a tenth of the fleet, [which meets the target](schedule.md), and [1,000 agents already fill its 32 cores](region.md#the-question-for-many-machines).
The region's 2,400 agents kept 32 machines of 8 cores half busy at the same number of chunks a second, so we take 28 of those, and two small ones for storage and etcd.
