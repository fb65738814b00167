# The journal

Each entry records one decision: the problem, the options with their figures, and our wrong guesses. An entry describes the
code of its day. [ARCHITECTURE.md](../ARCHITECTURE.md) and [the benchmarks](../docs/benchmarks.md) describe today's.
The code and its reviews were written by language models. A *separate review* is one by a model that did not write the change.

## Moving chunks

- [between-domains](between-domains.md): Domains form a ring, which beat two kinds of tree, and 32 heads read storage.
- [sites](sites.md): Sites are rings within rings, so that one copy enters each.
- [latecomers](latecomers.md): A latecomer first fetches what those ahead of it lack.
- [slow-links](slow-links.md): How slow links are handled: spare upload, verdicts, and a mesh where many are slow.
- [patience](patience.md): Those rules wait until a link has cost real time, so a healthy fleet is left alone.
- [proof-of-failure](proof-of-failure.md): On suspicion another domain reads a chunk, and the same domain only on proof.
- [old-detectors](old-detectors.md): What each of the 38 earlier mechanisms bought, when switched off.
- [bypass](bypass.md) (history): Five earlier ways to go around a slow node.
- [crawling-nodes](crawling-nodes.md) (history): Four bugs by which a crawling node stalled its neighbours.
- [slow-holders](slow-holders.md) (history): The boycott of a node that set everyone's pace.
- [prefetch-pacing](prefetch-pacing.md): A prefetch takes half of a serving node's link.

## Planning and membership

- [planners](planners.md): The planner is the most senior agent that answers, with no lock.
- [control-plane](control-plane.md): What planning costs, and why there is a council.
- [orders](orders.md): Tests of bugs that show in only some orders of messages.
- [rifts](rifts.md): Racks that cannot reach the planner's, dead links in a bundle, and agents that start without etcd.
- [slices](slices.md): Chains for nodes that want different parts of a version.
- [successions](successions.md): Changing planners in mid-load, and racks that are short of CPU.
- [last-mends-of-chains](last-mends-of-chains.md): Fault tests made strict again, few holders, and what still misses.
- [many-disks](many-disks.md): Peers' disks feed a ring together, and a link's peak rate is remembered.
- [one-control-plane](one-control-plane.md): Many versions at once: the design, what is built, and what remains.
- [joining-the-registry](joining-the-registry.md): An agent joins etcd in two round trips.
- [peer-handshake](peer-handshake.md): How agents recognise each other.
- [upgrades](upgrades.md): Protocol versions and secrets change without splitting the fleet.
- [encrypting-by-default](encrypting-by-default.md): TLS bound to the secret, in one round trip; and how protocol 9 refuses 8.
- [who-must-answer](who-must-answer.md): One rule for who a fleet command must reach, and an id for each fleet.
- [large-fleets](large-fleets.md): Shares, labels, and the record of loads that explains a slow restart.
- [canvass](canvass.md): A load asks every agent that it knows before it fails.
- [errands](errands.md): A lender is told only a version and a chunk's number.
- [fleet-commands](fleet-commands.md): `evict` and `pin` go straight to each node, once, and are stored nowhere.
- [rollouts](rollouts.md): A rollout is one key, and a node's plan is a pure function of the keys.

## Speed

- [where-the-time-goes](where-the-time-goes.md): The main job beside its limit. 400 machines wait, and one server at full rate is short of CPU.
- [coding](coding.md): We wrote our own codec for weights.
- [hop-sealed-once](hop-sealed-once.md): A relay sends on the ciphertext that it received.
- [several-links](several-links.md): Chunks spread over several network cards, and two sockets.
- [rdma](rdma.md): The cards copy chunks, and the cores only verify them.
- [last-hop](last-hop.md): From the RAM tier into a GPU; our own loader is kept as a patch.
- [storage-into-the-tier](storage-into-the-tier.md): Storage's bytes reach the tier in the hash's own pass.
- [restarting-without-hashing](restarting-without-hashing.md): A restarted agent skips files that were verified while immutable.
- [line-rate](line-rate.md): What it takes to receive, verify and forward 7.1 GB/s.
- [readying-pages](readying-pages.md): Pages are populated without the file's lock, and small ones are made huge.
- [full-size](full-size.md): A load gets streams by its cores before it gives up coding. 13.8 GB/s is still missed.
- [tls-cost](tls-cost.md): What mutual TLS costs.
- [hop](hop.md): Our own records, and codings that go on as they came. An encrypted hop is 1.5 times as fast, where we aimed at 2.
- [hop-passes](hop-passes.md): Where a hop's CPU goes on Zen 3; AEGIS, a quick coding and a faster restore. Memory is now the limit.
- [hop-fused](hop-fused.md): Pages are zeroed without the address space's lock, and the hash's loop stores each block.
- [early-start](early-start.md): An engine starts on a directory of links, before its weights.
- [reaching-native-engines](reaching-native-engines.md): Why `--early` stayed unsafe outside Python: each attempt, measured.
- [gate](gate.md): A mount replaces those links, and makes any program wait for a late file.
- [real-engines-after-the-fixes](real-engines-after-the-fixes.md): vLLM and transformers under `--early`, in a live swap, and when a load fails.
- [python-without-patches](python-without-patches.md): How `chainload.open(early=True)` stays safe, with a gate and without, now that no Python is patched.
- [following](following.md): A server follows a tag through a middleware, and each worker holds its own leases.
- [live-swap](live-swap.md): A live swap accepts only what a test has compared with a fresh start.
- [weights-last](weights-last.md): vLLM warms up on placeholders, and an audit and a proof guard its answers.
- [ending-a-failed-start](ending-a-failed-start.md): `run --early` stays as its command's parent, to end all of it if the load fails.
- [where-features-meet](where-features-meet.md): Ten hangs and needless failures in the agent, and the principle behind each.
- [compile-caches](compile-caches.md): Today's compile cache serves tomorrow's version.

## The cache

- [tiers-and-leases](tiers-and-leases.md): One mechanism makes every move between tiers, and the kernel holds leases.
- [pins-in-one-file](pins-in-one-file.md): One synced list holds the pins, and knows which tier folders are away.
- [spreading](spreading.md): A version lies in both memory tiers only as a last resort, and only with a gate.
- [copies-never-move](copies-never-move.md): Promotion is a load from a local source.
- [split](split.md): A vLLM rank rehearses its load on zeros, and is given memory in which nothing else is mapped.
- [parts-on-a-node](parts-on-a-node.md): A part is an unfinished replica that is charged only for what was asked of it.
- [fitting-a-set](fitting-a-set.md): One calculation places one version or several, and all are reserved at once.
- [memory-limits](memory-limits.md): The agent keeps to its memory limit, and to a small tmpfs.
- [eviction-policy](eviction-policy.md): Which version to evict, and why not the least recently used.
- [evicting-while-fetching](evicting-while-fetching.md): A load starts on credit, while its victims are still going.
- [restoring-from-peers](restoring-from-peers.md): After a reboot, the disk may race the links.
- [run-and-the-agent](run-and-the-agent.md): How a load is handed over, and why `run` once became its command.
- [staying-run](staying-run.md): The reader's side holds its own lease: `run` stays, and a keeper follows daemons.
- [spoilt-readers](spoilt-readers.md): A shared copy is immutable, and a reader whose files change is ended.
- [noticing-writes](noticing-writes.md): A file is trusted only while it has been watched without a break.
- [local-users](local-users.md): Other users, and memory that changes, are kept from readers.
- [security-review](security-review.md): Each row of the security table about the network, etcd and peers, attacked afresh.
- [greedy-peers](greedy-peers.md): Each address has an allowance of what it may hold of an agent.

## Storage and installing

- [buckets](buckets.md): How many reads to keep in flight, and hedging those that are late.
- [reading-storage](reading-storage.md): Publishing, reading, and when to give up on a read.
- [differences](differences.md): A checkpoint's difference from its base travels as a hidden version.
- [packs](packs.md): A coded copy in the store, which the record names and no load depends on.
- [gc](gc.md): Retiring and freeing versions, beside publishers and with no lock.
- [storage-views](storage-views.md): A load fails only on its own node's evidence.
- [whole-checkpoints](whole-checkpoints.md): `publish` and `tag` refuse only what the files prove to be unfinished.
- [numbered-tags](numbered-tags.md): Each move of a tag has a number of its own.
- [logins](logins.md): A store chooses one login, and never falls back.
- [long-publishes](long-publishes.md): A long `publish` waits out an outage, and stops for what will not pass.
- [sources](sources.md): Models may stay on a hub or in an OCI registry.
- [first-run](first-run.md): From a hub's name to a running command, with no store or agent.
- [installing](installing.md): The wheel, the Helm chart and `doctor`.
- [kubernetes](kubernetes.md): A model as a volume that outlives every pod of ours, and what a real kubelet found in the chart.

## Testing and measuring

- [build-and-test-times](build-and-test-times.md): Fat LTO is kept only for what we ship, and the suite's stages run side by side.
- [size-and-circles](size-and-circles.md): Moves broke the circles of imports, but deletion found only 100 lines of 8,900.
- [runs-on-an-idle-machine](runs-on-an-idle-machine.md): The rules for receivers, before and after, on real agents. Restarts with faults probably became slower.
- [test-rigs](test-rigs.md): The rigs share one judge, one shaper and one name for each fault.
- [combinations](combinations.md): A seeded test that draws features together, and which known bugs it finds.
- [changed-checks](changed-checks.md): A review of six checks that changed along with the code that they judge.
- [the-manual](the-manual.md): The manual keeps what a task needs. This has the rarer details that left it.
- [benchmark-page](benchmark-page.md): The page of figures is written from saved runs of one commit.
- [simulator](simulator.md): What the simulator models, what it found, and its error.
- [fresh-seeds](fresh-seeds.md): How often fresh seeds failed, and which.
- [local-cluster](local-cluster.md): A cluster of real processes that needs no root.
- [independent-check](independent-check.md): What a checker written from the documents alone found.
- [checking-the-fixes](checking-the-fixes.md): The fixes, run against the list of promises and the first reproductions.
- [the-last-check](the-last-check.md): The features of 0.3.0 under load and faults, and why a flood once broke promise 13.
- [reviews-on-real-processes](reviews-on-real-processes.md): What five separate reviews found in a build that had passed its checks, and in the fixes.
- [hostile-review](hostile-review.md): Bugs where the fixes meet.
- [bugs/](bugs/README.md): One file for each bug, fixed or open.
- [the-suite-under-load](the-suite-under-load.md): Which tests failed beside a heavy load or on two cores, and why.
- [cost-of-the-fixes](cost-of-the-fixes.md): The restart of 400 servers, before and after them.
- [cost-of-the-gate-and-encryption](cost-of-the-gate-and-encryption.md): What they cost 400 and 1,008 nodes on one machine.
- [limits-of-0.2.0](limits-of-0.2.0.md): The runs behind the manual's known limits.
- [upgrade-details](upgrade-details.md): Every upgrade step of each release, the rare ones too.
- [fixes-in-0.2.0](fixes-in-0.2.0.md): All that the first release fixed.
- [releases-in-full](releases-in-full.md): Each change in 0.2.0 and 0.3.0, and the upgrade steps from development builds.
- [seen-once](seen-once.md): What became of each fault that was seen once, and each hang that only this journal admitted.
- [own-checker-after-the-fixes](own-checker-after-the-fixes.md): Every stretch of that checker after 130 fixes, and where it had lost its reach.
- [fuzzing](fuzzing.md): Fuzzing the decoders, and what lies behind them.
- [streams-on-a-full-link](streams-on-a-full-link.md): One stream is enough for a link that it fills.
- [serving-at-scale](serving-at-scale.md): Where 400 servers lost their seconds.
- [real-machines](real-machines.md): Runs on up to 400 separate machines.
- [trunks](trunks.md): many versions' lines on one connection.
- [region](region.md): 2,400 agents, twenty models and 500 adapters, on real processes.
- [baseline](baseline.md): The first commit that did the whole job.
- [earlier-benchmarks](earlier-benchmarks.md): The figures of earlier commits.
- [names-and-copies](names-and-copies.md): A name in the path, loads by tag or URL, and copying a source into the store.
- [lost-rack](lost-rack.md): A lost rack costs a little more since the index and the deeper reads.

## Closing losses by design

- [gc-own-files](gc-own-files.md): `gc` deletes only what Chainload wrote, after a final mark.
- [gc-vanished-nodes](gc-vanished-nodes.md): Uses are copied to the registry, so a vanished node holds up nothing.
- [gc-after-a-kill-or-restart](gc-after-a-kill-or-restart.md): What `gc` lists, and what a kill or restart leaves.
- [leases-by-ancestry](leases-by-ancestry.md): A keeper is the command's parent, so no lease rests on a search.
- [holding-the-device](holding-the-device.md): A reader holds the gate's device, so no call fails when that dies.
- [volumes-wait](volumes-wait.md): A container cannot hold that device, so a volume starts early only if it asks to.
- [immutable-from-the-first-reader](immutable-from-the-first-reader.md): A wrong byte is prevented, and not found afterwards.
- [real-room](real-room.md): The disk tier goes by its file system's room.
- [verified-names](verified-names.md): A name is verified once, before its load is admitted.
- [one-writer-of-tags](one-writer-of-tags.md): Numbered moves are a tag's only truth.
- [stamps-and-private-manifests](stamps-and-private-manifests.md): `tag` hashes what has changed, and a manifest is as private as its files.
- [no-downgrades](no-downgrades.md): An older agent refuses our tiers.
- [one-state-folder](one-state-folder.md): A state folder has one owner and one list of pins.
- [the-fleets-record](the-fleets-record.md): One numbered record says what the fleet should hold.
- [which-is-later](which-is-later.md): Which of the fleet's orders a local act overrides.
- [declared-tags-and-pins](declared-tags-and-pins.md): Any node may raise a declared tag, and its pin is part of staging.
- [the-kubernetes-registry](the-kubernetes-registry.md): Members and the record in the Kubernetes API.
- [schedule](schedule.md): One schedule shares storage among versions, and any idle agent may read.
- [overdue-reads](overdue-reads.md): When a late read of storage is a failure, for lenders and for heads.
- [breaches-after-the-schedule](breaches-after-the-schedule.md): Eight breaches that an outside checker saw, and what they were.
- [two-thousand](two-thousand.md): 2,000 real agents play the target of half a minute.
- [receivers](receivers.md): Receivers that choose their own sources lost to the chains twice. Each cause was mended instead.
- [middle-rate](middle-rate.md): Why more cores give a relay nothing, and what ready pages would gain.
- [many-chunks](many-chunks.md): Taking 153,000 chunks off the main thread, and the stalls that the middle's last measurement showed.
- [testing-the-data-path](testing-the-data-path.md): Faults found in several links and lending, and verdicts on changed checks.
- [eight-failures-under-load](eight-failures-under-load.md): Eight tests that failed on a busy machine, and why.

## Mending 0.4.0

- [formats-of-0-4-0](formats-of-0-4-0.md): What a real 0.4.0 stored is opened in CI.
- [testing-0.5.0](testing-0.5.0.md): What separate tests found in the last fixes, and which mechanisms bred it.
- [older-scripts](older-scripts.md): The scripts that first showed each bug, run again for 0.5.0.
- [cost-of-0.5.0](cost-of-0.5.0.md): The restart of 400 servers, and smaller loads, in turn with 0.4.0.
- [testing-the-fixes-at-the-limits](testing-the-fixes-at-the-limits.md): What separate tests found in those changes, and in their mends.
- [slots](slots.md): Keeping both limits on storage true.
- [a-refusal-ends-one-part](a-refusal-ends-one-part.md): Why refusals are kept by part, and not by file.
- [pricing-hedges](pricing-hedges.md): Hung and slow racks no longer use up the budget for second reads.
- [passing](passing.md): Who may pass a load that waits for a lease.
- [receipts](receipts.md): An upload is proven by a receipt.
- [full-size-again](full-size-again.md): 400 machines and 2,000 agents after the work on speed, and what stands in the way.
- [middle-alone](middle-alone.md): A relay between cheap neighbours, its roofline, and why 10 GB/s was missed.
- [the-way-round](the-way-round.md): Chunks that stayed in their racks, twenty models, and the miss behind thin uplinks.
- [evidence-about-a-link](evidence-about-a-link.md): Slow work proves nothing about a link.
- [a-deadline-and-one-way-calls](a-deadline-and-one-way-calls.md): A deadline that needs no verdict, and calls that work in one direction.
- [cancelling-by-rate](cancelling-by-rate.md): Taking back a slow read of storage.
- [one-bucket](one-bucket.md): One bucket pays for all reads of storage.
- [late-registries](late-registries.md): Slow registries, and agents that go alone.
- [testing-at-the-limits](testing-at-the-limits.md): What separate tests found at the limits, and in those changes.
- [testing-the-third-fixes](testing-the-third-fixes.md): What separate tests found in 0.4.0 and in its fixes, and what the fixes cost.
- [who-may-enter-a-gate](who-may-enter-a-gate.md): Why the search for processes inside a mount went, and where an outsider waits.
- [gc-needs-and-gaps](gc-needs-and-gaps.md): Which files may go, where a stopped run leaves a version, and time that nobody accounts for.
- [fenced-moves](fenced-moves.md): A tag's moves fall in one order.
- [loading-by-name](loading-by-name.md): A hook in the hub's client replaces the view of the user's cache.
- [own-agents](own-agents.md): Which agent a `run` shares, and how a job ends.

## Making 55530738 trustworthy

- [answers-apart](answers-apart.md): Every answer is a fresh, lone server's.
- [checking-the-second-fixes](checking-the-second-fixes.md): The promises, checked from outside during the fixes.
- [cost-of-the-second-fixes](cost-of-the-second-fixes.md): What the fixes since 55530738 cost.
- [gc-surveys](gc-surveys.md): `gc` acts only on a fresh and whole survey.
- [hard-links-for-parts](hard-links-for-parts.md): A part's folder has hard links.
- [tag-histories](tag-histories.md): Telling two histories of a tag apart.
- [what-a-node-needs](what-a-node-needs.md): One function says what a node needs.
- [what-etcd-loses](what-etcd-loses.md): Putting back what etcd loses.
