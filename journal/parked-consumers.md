# Parked consumers, and filing every form again

**The problem.** [cold-edges.md](cold-edges.md) left a regression and five missed goals. Compressed laggards took 31 s to catch up where 83d8e9e took 10, and an idle consumer took 53 KB.

All runs had TLS, frames of about 5.5 KB, and every message checked. The scenarios were shortened to 28 to 100 s and at most 1 M accounts.
**[q]** is a quiet machine of 32 cores, **[a]** a run ahead of other work on a shared one, and **[b]** a busy one. Every run is given. **None is a series of three against the old program.**

## What changed

| Change | By itself | Cost |
|---|---|---|
| Every form that is made of the live feed is filed, as with 83d8e9e. To deflate a frame takes 58 µs, and to send it from a file 6.6 | The slowest of forty laggards took 11.2 s, and 11.8 with 83d8e9e [q] | [3.4% of a core](ten-thousand-consumers.md#wide-consumers-and-the-kept-files) for records. By arithmetic, deflated frames add 22 MB/s at 6,000 commits/s while anyone takes them. A shared disk still gets 48 MB/s at most |
| A consumer that the couriers serve is *parked*: its stream has no goroutine until its seat's alarm rings. Only its listener keeps one. Parking also frees the lists of a large batch, which were 100 MB after a return | 37 KB resident for each of 10,000 idle ones, where there were 48 [b]. Stacks fell from 13 KB each to 4.4 | A new goroutine for each progress notice. The edge's CPU time did not rise |
| `skim` has a sieve before its map, and allocates nothing for a pass. A filter of accounts looks only at the topics of its own messages | Not timed apart. They had been 8, 3 and up to 6% of a return's profile | 16 KB for each 64 blocks |
| A replay's system call is part of its turn | Not timed apart | |

Wide consumers keep their goroutines, since a new stack would have to grow at every beat.

## The goals

| | Result | Goal |
|---|---|---|
| Forty laggards, up to 45 s behind: the live p99 by 5 s [q] | From 43 to 47 ms. 83d8e9e went from 58 to 62. One run [a] went from 42 to 50 | 20 more |
| The same with no compressed form filed for the first 38 s, so that they fill the edge [a] | From 41 to 52 ms. The slowest was still behind when the load ended, after 20 s | 20 more |
| 3,000 replays that connect together: worst 10 s of the worst live class [q] | 95 ms. The slowest replay's first event came after 20 s | 250 |
| An idle consumer [b] | 37 KB | 40 |
| 10,000 return; those who stayed [q] | 8.5 and 9.6 s; 218 and 234 ms. Before the changes, one run [a] beside the whole CI took 18.8 s | 10; 500 |
| 10,000 narrow ones, the worst class [q] | **104** and 89 ms | 100 |
| `crowds/cold` on 4 cores that also read hosts | 1.6 s [q] and 1.4 s [a]. The cause of the gain was not traced | 2 |
| The same on 2 cores [q] | **8.5 s**, and growing. It had been 7.4 | 2 |

## Wrong guesses

- **That the relay made the laggards' 70 ms.** These runs have the laggards `apart`, and then 83d8e9e shows no such rise either. Before, they inflated and checked
  their replays in the process that also timed the live consumers. But apart they have fewer cores, and their edge peaked at 2.3 of its 3. So only the run with unfiled forms shows a full edge,
  and the clients probably bound both times of catching up. The program without the filing was not run this way.
- That only a poller would reach 40 KB. The stream's stack was the larger of the two.
- That the sleep in `cache.Reader.trail` bounds a return. Handshakes fill the first 3.5 s, and then `rejoin` holds 2.3 to 2.7 of the 3 cores that it may have. It was not timed without the sleep.

## What is left

- **On 2 cores the cold edge leaves half a core idle.** Once all its consumers are behind there is next to no live work (0.04 cores), and the gate still keeps one core for it:
  `rejoin` got 0.85. [It now takes that core](slow-survivors.md#on-one-machine). Live, that crowd needs 1.6 cores, so 2 s would still be hard.
- The narrow crowd still misses in some runs. A collection marks for 100 to 200 ms with 10,000 consumers, which is the first suspect. Each census also takes about 12 ms.
- Forty laggards that are hours behind, and the cost of filing to a store on the same disk at 20,000 commits/s.
