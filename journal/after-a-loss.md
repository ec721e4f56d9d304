# Keeping the rate after a loss

## The problem
[On nine machines](target.md#on-separate-machines), the loss of a zone left a p99 of 25 s, and growing, with half of the cores idle. [The governor](governor.md) had also left `floods`, two of `strangers` and `loss-at-peak` worse than at 83d8e9e.

Each figure is one run. *Quiet* is a machine of 32 cores that ran nothing else, and *shared* one where other work ran at low priority and used the same disk. Latencies are the worst-10-s p99.

## What held healthy hosts back

| Cause | Change | Its own gain |
|---|---|---|
| A reader knew only the accounts that a host had when it last changed, so one of a million accounts could count as 40, and get 1 MiB/s. `surge` had met its goal by luck | The reader hears of each eighth of growth | `surge`: 1.8 s (quiet) to 121 ms (shared, with 12 s of surge) |
| Own paces shared 32 MiB/s by accounts, and the target sends 110 | They share twice what the network has lately sent. Each node estimates that from its smaller hosts, so no flood raises its own | In the model, 90 hosts of 1.65 MB/s make up a pause with no budget. Their pace was 1.4 |
| The least window, over a trip of 400 ms, is 10 MB/s. A survivor needs 18. The window took a slow quorum for its own queue, and then probed with a quarter of itself | 0.6 s of live traffic may wait with the leader beside the window | In the model, with a quorum that becomes 500 ms slow: 2.2 s to under 0.6 |
| One edge's slowest consumers held every budget at its floor | A slip of over 2.5 s does not count on a minority of the edges | Not measured alone |
| Survivors were demoted for links that their crowds had filled with packets, and each passed its crowd on | An edge with a third more than its share of a large crowd is excused up to 1 s. Edges that are away count in the share, so a cascade ends at a third | In the judge's test, three of nine go and the fourth stays |
| The leader, at 165 to 175% of two cores, read a full share of hosts. Its stalls showed on every node in the 0.4 to 0.6 s after a zone's return in `target` | Leading counts as an eighth of the traffic, so busy hosts move away | Not measured alone. Reading was about 15% of a leader's work |

With these and the edges' own changes, the nine machines were back under 0.4 s within 10 s of the loss.

**The window's slack had a cost.** In `overload` (shared) the relay sequenced all 15,000 commits/s, where it had carried 13,000, and the leader's edge fell 12 s behind, for small hosts too. The window had been protecting consumers by accident. The slack now ends once they have been 300 ms behind for 3 s.

## A backlog
Edges delay their consumers by 60 to 160 ms at 70% of their cores, and the governor aimed at 90. While a host that has returned draws on the budget, it now aims at 200. In the model of such edges that uses 100% of the capacity, against 77%.
`drain-crowd` with 40 s away (shared) drained in about 17 s against 20, but the disk slowed the older run. Its best seconds had 41,000 commits/s against 38,000, on about three quarters of the cores. Other hosts had 0.8 s.

## Floods and strangers
The two `strangers` failed because the simulator opened up to 15,000 ports at once, in the process that makes the load. It now opens them before the load. With the same relay on 4 busy cores, that took them from 413 and 363 ms to 125 and 51. Quiet, they have 68 and 25.

A flood's governor now takes the slowest consumers' whole delay: 89 ms against 230 in the model. `floods` still had **300 ms** on the quiet machine, whose host withheld 88 core-seconds of 530, and where the generator was once 279 ms late. Its p50 stayed at 22 ms or less, so these were stalls and no standing queue.

## Taking over 4,650 hosts on two cores
**Roofline.** A dial took 410 µs on an idle machine and 650 on the shared one: 40% certificates, 31% X25519 and 12% the kernel. That is 1.9 to 3 core-seconds for a survivor. For a p99 of 2 s, all must be connected 3.1 s after the kill, and the orders to dial come at 0.6 s. The survivor has 5 core-seconds until then, and the feed itself wants 5 to 6. So the goal needs the feed to fall nearly 2 s behind for the sake of hosts that send next to nothing, or a cheaper commit.

| A copy of `loss-at-peak` with 600,000 accounts, shared | All | Small hosts |
|---|---|---|
| As it was | 1.4 s | 4.7 s |
| Quiet hosts move from the verdict on, and beats of 160 ms while dials wait (`experiments/takeover`) | 2.0 s | 4.0 s |
| That, and dials at four times the weight | 2.4 s | 3.3 s |
| The early moves and that weight | 1.5 s | 3.5 s |

Long beats were expected to save 40% of a commit's cost, and saved nothing: a saturated node already batches. On the quiet machine, whose host withheld 7 to 12%, the early moves gave 2.4 and 8.1 s, and with the weight 8.0 and 4.5. The survivors could carry only 7,000 commits/s there. The pause alone then cost 2.4 s and more, so both were dropped. [Resumption and standby connections](quiet-hosts.md#a-real-loss) had lost before. What stayed is that a dial reuses its buffers, a third of its garbage.

## The last runs
| Scenario | Machine, commit | Result |
|---|---|---|
| `floods` | Shared, 151d3961 | 75 ms |
| `fairness` | 4 busy cores, about 8fb20f25 | 111 ms |
| `strangers` | 4 busy cores, about b7124b64 | Seven pass, and six miss their latency |
| Those six | Shared, 151d3961 | Five pass. **`slow-frames` has 419 ms**; its first 14 s then had 65 on 4 cores |
| `overload`, with shorter calm phases | Shared, 151d3961 | All 15,000/s at 0.75 s. Commits had become cheaper, so this did not try the end of the slack |
| `loss-at-peak`, with its faults at 6 and 21 s | Shared, 151d3961 | **5.2 and 5.0 s.** All hosts were connected about 7 s after the kill |
| `slow-third` | Quiet, before the slack | **2.02 s** for the disks, and 1.4 in the worst 5 s of the lossy links |
| `short-day`, whole | Shared, about 8fb20f25 | **2.2 s**, once, when seven stores on the one disk stalled together. Every other 5 s had under 0.95 |

In that `loss-at-peak` the worst commits all came in one second, as the dials ended. That looks like a busy host which moved during the takeover, perhaps off the new leader, and waited behind the quiet ones. Busy hosts now pass that line. The cause was inferred, and not traced.

## What is left
- **`loss-at-peak` misses 2 s for small hosts.** 6b8f11d5 then ran in turn with 83d8e9e on a quiet machine without AVX-512, ended at 70 s. There was time for only two pairs. All hosts had 0.76 and 1.11 s against 3.46 and 2.14, and small ones 4.3 and 3.8 s against 10.2 and 5.9, at 590 µs a commit against 745. Pings, rounds and repair's scan of every host take 8% of a survivor. A P-256 key share would save about 15% of a dial, but needs a second try for servers that lack it.
- [A later entry](paced-backlogs.md) takes up `floods`, `slow-frames`, `slow-third`, and one late edge that stopped every backlog.
- In an overload, own paces can still bury one edge. Its consumers then count as replays, which get the least of the cores.
- The hour's backlog on 30,000 hosts was not run.
- A demoted node that wins an election hands over at once, even while a voter is cut off. Once, on starved cores, the heir failed, which cost 0.65 s.

## Reads that fill their own link

**The guess** was that moved hosts work off their backlog as bulk. One machine showed otherwise. Six nodes of 4 cores, with the target's load on each survivor, lost a zone at a worst-10-s p99 of 1.04 and 1.24 s, and no byte waited for the window. A second's backlog is within a host's assured burst. So no rule for that was built.

**The cause** that [nine machines](where-the-time-goes.md#what-holds-the-survivors) showed first was at the edge. A live read goes to a second store after at most 250 ms. An edge that is behind has 32 MB under way, which takes longer than that on its own link. It then asks for everything two or three times, and stays behind.

**The rule.** A twentieth of the bytes may be fetched twice, and 8 MB at once. Beyond that a read is repeated only if its store has answered nothing for 250 ms, and nothing is sent ahead. In the model a full link carries under 1.1 times the bytes, where it carried 3.0.

A patience that follows the reads' usual time was weighed. Records that are sent ahead do not feed that mean, so it would be stale just when a store is lost.

These ran in turn on 32 cores that ran nothing else, with frames of 5.6 KB. Figures are worst-10-s p99s in seconds.

| | 6b7cb91f | With the rule |
|---|---|---|
| `full-link`, no TLS | 9.9, 9.5, 9.8, and growing when the load ended | **2.1, 2.6, 2.6**, and live again 8 to 11 s after the stall |
| `target.yaml`, cut to 25 s: all | **35**, 1.08, 1.73 | **3.3**, 1.62, 1.21 |
| Its worst class | **35**, 1.91, 1.98 | **3.6, 2.5**, 1.86 |

`full-link` still misses 2 s. The runs of `target.yaml` show no gain and no sure loss: the host withheld 134 to 515 core-seconds beside 930 to 1,550 that were used. It is not clean three times of three, and was not run whole. Two traced runs of 45 s without the rule had 1.25 s each, and 2.06 and 1.75 for the worst class.

**The rule had a fault,** which only the nine machines' samples led to. Any answer cleared a store's name, since it had beaten its hedge. With no repeats left there is no hedge, so an edge stayed with a store of its own zone that gave three fifths of the feed. In a model of 18 s it fell 6.5 s behind, and 0.25 s without the rule. An answer that takes over 250 ms now clears nothing, which gives 0.42 s. The figures above are from before that, and this fix was not run on the nine machines. On a busy machine `full-link` then had 2.6 s, and at 4,000 commits/s 2.6 and 2.6 against 9.4 and 7.7.

**`loss-at-peak` is unchanged.** One shortened run had 1.24 s, and 4.4 s for small hosts. The survivors' cores were full for 6 s, of which dials had about a third. In another run's profile the new leader spent 0.48 s on restating rulings, which waits only a second and so falls into that rush. That was left.
