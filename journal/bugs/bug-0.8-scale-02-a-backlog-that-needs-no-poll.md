# A node with many hosts stays at the trickle

Found by a model-run check: [the hour's backlog](../three-failures.md), on fifteen machines with default flags.

## How it showed

For twelve minutes nine nodes read their backlogs at 1.0 to 1.5 MB/s each, while one or two others read at 20 to 50. When one of those had finished, another that had few hosts took its place.

## The cause

The window tells the gap between polls by its own trips to a seq. A node with 2,000 hosts behind holds an event of each, so at a low rate every event waits there for 3 s. A poll has begun by then, so it gets its seq at once.
A trace showed trips of 60 to 160 ms. The window thus took the polls for quick ones, and other nodes' bursts for a queue of its own making. That kept its rate low, and its events waiting.

It takes a node with no live events, since one of those makes its whole batch wait.

## The fix

Under paced polls, a backlog or a flood waits for a poll from when it passes the window. That is what the window's models assume. It costs such events up to 0.74 s, and cannot admit one sooner.

Half of the nodes were restarted with the fix, and half without, in the same drain. Those with over 1,000 hosts then read at 5.3 to 7.2 MB/s with it, and at 1.1 without. The whole drain gained nothing by this alone, since an edge held it.

| Not chosen | Why |
|---|---|
| The leader tells the polls' gap | A node whose events flow evenly would read a short delay as room for three times its rate. By reading |
| All bulk waits out a poll before the window, so that nothing comes in bursts | Each host would need 0.8 s of its rate in memory, where it has 512 KB. It would let edges work all the time, and is worth a trial |

## The test

`TestUnderPacedPollsANodeThatWasHeldTakesWhatOthersBurstsLeave` gets 1.0 MB/s without the fix, and 40 with it. The flow's model had made every event wait for a poll, and now goes by the same moment as the leader.
Its first three forms passed without the fix. Their hosts had lost enough ground to keep their own pace, which makes some events fresh.
