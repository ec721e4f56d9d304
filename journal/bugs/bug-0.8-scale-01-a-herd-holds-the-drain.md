# A herd stays on one edge, and holds the drain

Found by a model-run check: [the hour's backlog](../three-failures.md), on fifteen machines with default flags.

## How it showed

After a kill of all nodes, 145 of 300 consumers came back to one edge. That edge's link was full at 360 MB/s, ten edges were nearly idle, and the drain ran at 5,000 to 8,000 commits/s. The herd moved on by one edge a minute.

## The causes

1. **Most looks saw no delay.** Under paced polls a consumer's delay shows once in each burst, which is one look in seven. The window goes by the longest delay of two bursts, and held that at 600 ms. The shedder summed each look's delay less 100 ms, which stayed below nothing.
2. **A herd counted as having just come back.** A consumer may be closed only once it has stayed for half of the overload. An overload lasted while the edge was late at all, which in a drain is always. So a herd that came in the tenth minute had to stay for ten more.

The second showed once the first was fixed: an edge kept 73 consumers for 25 s at median delays of up to 660 ms, and had closed those that it had before.

## The fix

After a burst that took 300 ms, an edge counts as 200 ms late until two more have come. An overload lasts only while the edge is over its share too.

With default flags an edge that is a tenth over its share, and takes 300 ms over most bursts, now closes its surplus after about 3 s. Nothing changes for the first cause with `--plc-unlimited`.

## The tests

`TestACrowdThatHoldsADrainIsShedThoughEventsComeInBursts` and `TestAHerdIsPassedOnThoughTheEdgeWasLateLongBeforeItCame`. On the same machines, the fullest edge 30 s after a third kill of all had 70 consumers, at half of its link.

A test of whole nodes on virtual time passed without the fix, and was not kept. Its narrow link makes the delay rise through several looks.
