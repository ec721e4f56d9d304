# The journal

Each entry has a decision's problem, the options with their numbers, and what failed. It is true of the day it was written: the [manual](../README.md#documentation) describes the relay as it is.
[bugs/](bugs/README.md) has a note on each bug.

## Read these first

| Entry | Why |
|---|---|
| [job-and-target](job-and-target.md) | What the relay is for, and the load that it is built for |
| [whole-frame-log](whole-frame-log.md) | Raft orders short claims, and not whole frames |
| [consensus](consensus.md) | What surrounds etcd's Raft |
| [seq-jumps](seq-jumps.md) | How no seq is used twice after a disk goes back |
| [a-restart-is-a-pause](a-restart-is-a-pause.md) | When a start need not wait |
| [account-state](account-state.md) | Where the accounts' heads are kept |
| [only-heads-count](only-heads-count.md), [a-doubt-ends](a-doubt-ends.md) | Which commits go out after a move |
| [histories-that-look-alike](histories-that-look-alike.md) | What no relay can decide, and the order of harms |
| [one-rule-for-deletion](one-rule-for-deletion.md) | When a file may go |
| [one-window](one-window.md) | How consumers set the pace of hosts that catch up |
| [load-or-fault](load-or-fault.md) | When work moves off a slow node |
| [shares](shares.md) | How much of the work each node carries |
| [version-9](version-9.md) | How a stored format changes |

## All entries

| Area | Entries |
|---|---|
| The whole | [leaders-jobs](leaders-jobs.md), [job-and-target](job-and-target.md), [shape](shape.md), [whole-frame-log](whole-frame-log.md), [hundredfold](hundredfold.md), [first-working](first-working.md), [manual](manual.md) |
| Verifying | [verifier](verifier.md), [signatures](signatures.md), [vector-signatures](vector-signatures.md), [vector-signatures-review](vector-signatures-review.md) |
| Reading hosts | [hosts-from-a-list](hosts-from-a-list.md), [resuming-a-stream](resuming-a-stream.md), [the-shelf](the-shelf.md), [ingest](ingest.md), [dormant-hosts](dormant-hosts.md), [positions-are-seqs](positions-are-seqs.md), [quiet-hosts](quiet-hosts.md), [quiet-hosts-in-the-soak](quiet-hosts-in-the-soak.md), [mover](mover.md), [switching](switching.md) |
| Accounts and repair | [ceilings-by-date](ceilings-by-date.md), [only-heads-count](only-heads-count.md), [bounds-on-excuses](bounds-on-excuses.md), [histories-that-look-alike](histories-that-look-alike.md), [stranded-commits](stranded-commits.md), [what-no-event-shows](what-no-event-shows.md), [dates-only-ask](dates-only-ask.md), [told-and-seen](told-and-seen.md), [the-tied-millisecond](the-tied-millisecond.md), [unseen-moves](unseen-moves.md), [first-lookups](first-lookups.md), [repair](repair.md), [held-commits](held-commits.md), [sweeps](sweeps.md), [pacing-large-exports](pacing-large-exports.md), [what-consumers-are-owed](what-consumers-are-owed.md), [account-state](account-state.md), [state-parts](state-parts.md), [account-table](account-table.md) |
| The directory | [identity-files](identity-files.md), [one-poll](one-poll.md), [directory-budget](directory-budget.md), [calm-beat](calm-beat.md), [long-pages](long-pages.md), [directory-feed](directory-feed.md), [directory-limits](directory-limits.md), [fence-without-pongs](fence-without-pongs.md), [set-aside](set-aside.md), [waiting-for-audit-logs](waiting-for-audit-logs.md), [doubting-the-directory](doubting-the-directory.md) |
| Consensus and failures | [three-regions](three-regions.md), [load-or-fault](load-or-fault.md), [shares](shares.md), [a-restart-is-a-pause](a-restart-is-a-pause.md), [waits-of-a-cold-start](waits-of-a-cold-start.md), [version-8](version-8.md), [version-9](version-9.md), [version-7](version-7.md), [consensus](consensus.md), [snapshots](snapshots.md), [catching-up](catching-up.md), [liveness](liveness.md), [failover](failover.md), [partial-failures](partial-failures.md), [degraded-machines](degraded-machines.md), [starved-machines](starved-machines.md), [slow-survivors](slow-survivors.md), [zones](zones.md), [recorded-succession](recorded-succession.md), [proved-time](proved-time.md), [seq-jumps](seq-jumps.md), [transport](transport.md), [own-frames](own-frames.md) |
| The window | [backups-in-the-bucket](backups-in-the-bucket.md), [one-rule-for-deletion](one-rule-for-deletion.md), [whole-copies](whole-copies.md), [rulings-as-objects](rulings-as-objects.md), [extents](extents.md), [replication-cost](replication-cost.md), [window](window.md), [full-window](full-window.md), [three-sizes](three-sizes.md), [window-in-a-bucket](window-in-a-bucket.md), [segment-format](segment-format.md), [window-index](window-index.md), [small-pages](small-pages.md), [amended-copies](amended-copies.md), [buckets](buckets.md), [bad-disks](bad-disks.md), [disk-shares](disk-shares.md), [room](room.md), [plans-by-changes](plans-by-changes.md), [backups-and-losses](backups-and-losses.md), [histories-and-erasure](histories-and-erasure.md) |
| Consumers | [shared-reads](shared-reads.md), [slow-readers](slow-readers.md), [records-by-account](records-by-account.md), [pages-as-stored](pages-as-stored.md), [oldest-first](oldest-first.md), [turns-for-writes](turns-for-writes.md), [fresh-plans](fresh-plans.md), [kept-records-budget](kept-records-budget.md), [lost-kept-files](lost-kept-files.md), [edge](edge.md), [renderings](renderings.md), [render-once](render-once.md), [shared-forms](shared-forms.md), [ten-thousand-consumers](ten-thousand-consumers.md), [crowds-in-turn](crowds-in-turn.md), [cold-edges](cold-edges.md), [spare-edges](spare-edges.md), [what-a-spare-holds](what-a-spare-holds.md), [only-the-proofs-wanted](only-the-proofs-wanted.md), [parked-consumers](parked-consumers.md), [jetstream-v2](jetstream-v2.md), [stock-cursors](stock-cursors.md), [record-formats](record-formats.md), [repository-entries](repository-entries.md), [large-entries](large-entries.md), [kept-records](kept-records.md), [kept-records-review](kept-records-review.md), [kept-records-at-scale](kept-records-at-scale.md), [deaths-on-disk](deaths-on-disk.md), [kept-records-last-gaps](kept-records-last-gaps.md) |
| Load and abuse | [full-links](full-links.md), [what-the-feed-leaves](what-the-feed-leaves.md), [three-failures](three-failures.md), [one-admission](one-admission.md), [limits-on-strangers](limits-on-strangers.md), [one-window](one-window.md), [starved-drains](starved-drains.md), [what-holds-a-drain](what-holds-a-drain.md), [drains-on-full-links](drains-on-full-links.md), [stalling-cores](stalling-cores.md), [load-control](load-control.md), [governor](governor.md), [after-a-loss](after-a-loss.md), [paced-backlogs](paced-backlogs.md), [leeway](leeway.md), [drain](drain.md), [herds](herds.md), [strangers](strangers.md), [abuse](abuse.md) |
| Cost | [cost-of-edges-and-stores](cost-of-edges-and-stores.md), [where-the-time-goes](where-the-time-goes.md), [roofline](roofline.md), [one-beat](one-beat.md), [one-node-drain](one-node-drain.md), [cost-of-a-commit](cost-of-a-commit.md), [cost-by-parts](cost-by-parts.md), [rides](rides.md), [fewer-wake-ups](fewer-wake-ups.md), [healthy-tail](healthy-tail.md), [ordinary-rate](ordinary-rate.md), [hot-path](hot-path.md), [single-machine](single-machine.md), [small-machines](small-machines.md), [full-load](full-load.md) |
| Operating | [followers](followers.md), [named-operators](named-operators.md), [outages-that-page](outages-that-page.md), [honest-commands](honest-commands.md), [deployment](deployment.md), [explain](explain.md), [api-errors](api-errors.md) |
| Testing | [judging-every-consumer](judging-every-consumer.md), [simulator](simulator.md), [realistic-simulator](realistic-simulator.md), [checker](checker.md), [checker-and-resyncs](checker-and-resyncs.md), [true-copy](true-copy.md), [simulated-accounts](simulated-accounts.md), [whole-nodes](whole-nodes.md), [flaky-tests](flaky-tests.md), [independent-check](independent-check.md), [replaced-tests](replaced-tests.md), [known-bugs-verdicts](known-bugs-verdicts.md), [attempts-K26-K54-K76](attempts-K26-K54-K76.md), [last-review](last-review.md) |
| Runs | [eighth-release-last-checks](eighth-release-last-checks.md), [eighth-release-runs](eighth-release-runs.md), [eighth-release-seeds](eighth-release-seeds.md), [eighth-release-record](eighth-release-record.md), [eighth-release-checks-of-accounts](eighth-release-checks-of-accounts.md), [eighth-release-checks-of-storage](eighth-release-checks-of-storage.md), [eighth-release-checks-of-the-upgrade](eighth-release-checks-of-the-upgrade.md), [seventh-release-checks](seventh-release-checks.md), [seventh-release-runs](seventh-release-runs.md), [first-release-runs](first-release-runs.md), [second-release-runs](second-release-runs.md), [third-release-runs](third-release-runs.md), [final-runs](final-runs.md), [earlier-figures](earlier-figures.md), [last-round-runs](last-round-runs.md), [crowds](crowds.md), [separate-machines](separate-machines.md), [bad-day](bad-day.md), [soak-and-bad-day](soak-and-bad-day.md), [target](target.md), [fault-tests](fault-tests.md), [release-figures](release-figures.md), [refetch-and-strangers](refetch-and-strangers.md) |
