# A region comes back

## The question for many machines

Do 2,400 agents with 520 versions load within 1.15 floors when each has processor time to spare, and does one planner keep up with 218 racks?

One machine cannot say. With 1,000 agents and 208 adapters, at two fifths of the bytes, all 32 cores were busy for five minutes and no run ended.
145 agents use 4.3 cores even with few bytes, so 2,400 need 70 before they relay anything, and about 180 with the largest model whole.
To stay under 70% busy takes 32 machines of 8 cores, and four small ones for storage and etcd.

Further questions for those machines: which of the mends ends the collapse, and where does the planner's time go while servers arrive over 50 s?
