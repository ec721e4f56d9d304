# Herds, and who a drain waits for

## The problem

On separate machines the bad day failed in three ways that all ended with a few edges crowded and the rest idle.

- A lost edge's consumers all go to the next in their list. Its link filled, which fails the largest streams first. They are a tenth of the consumers, so "most are falling behind" never held, and nobody was closed.
- The queue in that link had the edge demoted, which sent both crowds to a third. Five edges fell in 16 s.
- After a power cut all 300 consumers went to the three edges that answered first. The drain slowed to what those could bear, 6,000 to 7,300 commits/s. So nobody was late, and nobody moved.

Before that, consumers of deflated frames had slipped by up to 80 s in drains. They are a twentieth of the crowd, and no percentile that the budget followed could see them.

## The rule

Consumers are weighed by their bytes: one of the whole feed counts as 18 of records, or 12 if it is deflated.

| Who is delayed | What follows |
|---|---|
| Any live consumer that loses ground while it waits for the edge and not for its socket | The drain slows, at about half a second |
| Two or more with a tenth of any edge's bytes | The same |
| Two or more with a fifth of them, by 75 ms of lost ground | An edge above its share of the weight closes them, the heaviest first. That is sooner than the drain slows, so it cannot hide a crowd |

An edge that sends consumers over 100 MB/s is demoted for its link only at a second, and the budget keeps that link's queue near 90 ms. A lossy link carries next to nothing, so it is not excused.
The first rule excused only an edge with half again the mean weight, and only up to 250 ms. Four evenly loaded nodes were then demoted within 8 s.

## Options

One machine, five edges whose links `tc` limited to 105 MB/s, 156 mixed consumers at 3,000 commits/s, and one node killed. One run each, on a busy machine.

| | Worst-10-s p99 |
|---|---|
| As it was | 17 s |
| Close those that are half a second late, once they have a fifth of the bytes. Shares by number | 9 s: the heavy ones moved as a gang, to an edge that had its share by number |
| Shares by weight, from 75 ms (chosen) | 0.22 s, with four consumers closed |
| Shares by the bytes really sent | Not run. A full link sends no less for closing someone, and catching up would make the next edge look crowded |
| A random order of edges for each simulated consumer | Refused. It [once hid](drain.md) this very fault |

A consumer that knows only one edge must not be closed for ever. It used to be spared if it came during the overload, which spared the whole herd. Now it must have stayed for half of the overload, which closes it eleven times in an hour.

## After a restart

The same edges, at 130 MB/s, were all killed for 15 s. The crowd needs half of their links at the live rate, which is more than the bad day's does. These are the worst lags behind the first consumer:

| | Lag |
|---|---|
| One consumer closed every 100 ms | 5.8 s |
| The whole surplus at once | 7.4 and 16 s |
| The same, and the first backlog waits 1.5 s at the lowest floor | 2.2 and 7.9 s |
| The same, heeding the worst edge too | 4.3, 4.9 and 8.6 s, and falling. One run of the three kept P4 |
| One every 100 ms, with those two and a smaller first burst (chosen) | 1.5, 1.8 and 2.3 s. All three kept P4, and closed about 22 consumers |

The budget had started at 10 MB/s a node, and quadrupled each second while no consumer was back to object. That put 5 s of feed into the log before the first report.
**Sending the whole surplus was wrong.** On separate machines, when the drain had filled three links, seven edges closed 197 consumers in 10 s. Each landed behind its new edge's memory and became a replay, and 200 were 15 to 26 s behind for 40 s.
The bad day failed, with 14.6 s for hosts that had caught up. The second row had already shown the instability, and the next two changes had hidden it.

What remains is the case in which one edge answers first and gets everybody. The surplus then walks round the ring. Refusing newcomers for an edge's first seconds would cure that in the simulator,
whose consumers dial every 50 ms, but not where machines boot half a minute apart. It was not built.

## A live host among many that catch up

`drain-crowd` broke P4 by up to 9.9 s, and the guess had been slow consumers. It was the fair queue. With the window full, 300 lanes each got 30 frames a second, and a live host that writes 60 fell behind.
A turn now holds sixteen times more of a host's new events. Charging a backlog sixteen times more was the same in theory, but gave a flood of large frames 70% of a scarce budget.

## The end of an outage

When the directory came back after 20 s, whole-feed consumers on separate machines fell 8 s behind at once. Two things went out before the budget had a say: every node's window, which earlier floods had left
as wide as 25 MB, and the 2 s that each host may make up. An unused window now shrinks, as TCP's does, and a host that has lost over 5 s makes up nothing. In the model the burst fell from 2.4 s of the links to under 0.6 s.

## The lump

Three bad days in a row failed after the first had passed, and the shedding and then the demotions were blamed. Both were symptoms. In every stall the first consumer got 2 to 17 commits a second, whose ages dated them to a flood of 1 MB records.
The failed runs had 260 MB more in their feed. The greedy host had overrun its own window, so its later commits were read within the budget and parked. Its resync then released them, 32 every 20 ms, for 230 consumers each.

| Option | Verdict |
|---|---|
| Pause longer between steps | One step is already 1.4 s of all the links |
| Give up the export once many bytes are parked | The resync begins only when the host's backlog is read, and all is parked by then |
| Put each event's size in the claims | Exact, but more bytes in every entry for a rare case |
| End the step at a commit from a batch of over 512 KB, and pause by that size and the consumers (chosen) | It changes what a command does, so it is version 4 |

Small commits that were parked in a drain's large batches go out slowly too, about seven a second under 300 consumers. A release that a late commit or a new identity sets off is still made at once.

## One rule

At ee316e5b the rule above hardly fired. With 624 of weight against a share of 303, a fifth of the bytes had lost ground in 9 censuses of 34, and it had to hold for 300 ms without a gap.
Lost ground was measured in log time, which moves in whole seconds. After one restart an edge kept 159 of 194 consumers for a minute.

Now an edge that is 100 ms late, and a tenth above its share, gives up its surplus at a rate that would clear it in a second. Time late counts up and time prompt counts down, so a gap forgives only its own length.
That is quicker than what proved unstable above. The window on backlogs is why it is safe: those who move are well under a second behind, and find their events in the next edge's memory.

| Who goes | Outcome |
|---|---|
| The heaviest that are strained, and some of the lightest | The old rule. It needed three measures of strain, and left the edges with different mixes, so every error in a weight counted |
| Drawn at random (chosen) | In the model, 200 herds on rings of two to six edges were within a tenth of even after 15 s, and nobody came round again |
| Refusing newcomers | Not built. It would lock out a consumer that knows one edge |

**The first version took any consumer's delay for the edge's.** A model-run check showed that two slow strangers then had twelve prompt consumers closed about 30 times in 96 s.
An edge is now late only if a consumer waits for it or its link, or if even its quickest wide consumer is late.

A quiet consumer's cursor is up to 10 s old, so it came to its next edge as a replay. It is now told its progress just before the close.

After the loss of a region, an edge shed its newcomers 1.2 s after the election, and each paid two more round trips to a far leader. The worst 10 s were 2.6 to 3.0 s, against 2.0 to 2.3 s at ee316e5b.
That cause is inferred from one log. Now nobody is closed for 3 s after an election. The regions were not run again with that.

Outside tests, this rule added 90 lines and deleted 85.
