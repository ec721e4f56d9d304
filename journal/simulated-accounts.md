# Simulating accounts and the leader's planning

## The problem

The deterministic simulation had hosts without faults and a leader that chose at random. Its coverage showed the gap: 42% of the rules
for accounts, 36% of parking, 13% of planning, and none of triage or of repair's policy.

## Options

1. Give the cluster's simulation faulty hosts. A run takes 0.3 s or so for 20 s of simulated time, and repair's waits need minutes of it.
2. Run the real roles under `synctest`. That would cover the code that carries decisions out, but a seed would not repeat. It was not tried.
3. A second simulation with the log as a plain list: the real state machine, triage, stream tracker and repair policy, and coroutines for the rest.

The third was chosen, as `test/dst/accounts`. It runs about 60 seeds a second on four cores, each of at least two simulated minutes. Its price is
that `repair_test.go` there repeats the order of package `repair`'s steps by hand, and must follow when that changes.

Half of the runs have no sweeps. A sweep mends nearly everything in the end, and so hides a mark that was dropped.

The planning needs elections and heartbeats, so it went into the cluster's simulation, as further runs. The random leader stays, since it reaches placements that a sensible one avoids.

## What it found

No seed broke P2 or P3. About one in a hundred left an account behind its host. Each cause is a story in `stories_test.go` that fails without its fix.

| Cause | Rule now |
|---|---|
| Nothing is checked during a takedown, and lists are compared without the account (four stories) | Reversing a takedown marks it, and a list is compared for one that was never looked up |
| An inactive account's head cannot be compared, and the check was not always kept for its return (two) | Every return of an account with a head is checked, and of one that was checked without a head |
| A check was dropped when an account without a head had no host for a while, or moved with its first commit in flight (two) | The check follows the account |
| An old status, or a commit that a resync had overtaken, contradicted the stored status in silence (two) | Either marks the account |
| One cached answer cleared the mark of a refused commit | The answer must be repeated after 2 s |
| A probe saw an event that the host then lost, and every check and sweep of that host waited for its seq | An idle stream is probed again |

All but the last would have been mended by the next sweep.

## What was left

- A commit that comes out of order, while the stream stalls or the feed waits for the directory, can cost a `#sync`: an idle socket counts as proof that the gap is real.
- Only a sweep finds an account with nothing on the feed whose events were lost while it was inactive, or before the directory named its host.
- Only a sweep, or the host's next event, shows a reset of a stream whose cursor is below 2.

## Wrong guesses

Triage looked deterministic, but visited waiting hosts in a map's order. And the cluster's simulation took any mark for a fault, which held only while a first commit lost in a move went unnoticed.
