# What is live

**Problem.** Four finds had a plan refuse a consumer that had missed nothing, or next to nothing: edge/02 and 06, and t-feeds/03 and 05. A cursor was compared with a floor, which was found by searching the log for a time. The search could need the bucket, the floor could lie past seqs that are no messages, and a cursor's age says little when the feed or the filter is quiet.

**The rule** (`edge/stream/reach.go`). Whatever a consumer can lack after a break of 10 s is live: every event above the head at its admission, those of the 10 s before, and with a filter 20 s more, since its last progress can be that old. A cursor is judged by the first message beyond it, which the edge finds by reading what the stream would read first anyway.

Only the last option was built.

| Option | Why not |
|---|---|
| No search for a recent time cursor | Leaves seqs, jumps and still feeds |
| 30 s for everyone | Leaves still feeds |
| Count back from the feed's newest event | Fails at the first event after a halt, which is when consumers return |
| The first message that the filter wants | A consumer can widen its filter once it is in, and then has any history free |
| **The first message of its feed and shard** | Chosen |

**Cost.** A cursor on a plan with `--replay` or a spent `--history` costs one block before the upgrade, also if it is refused. Reads of the bucket for that are charged.

**Left.** A stream with `kinds` gets no progress, so with no history left it resumes only if its last message is under 30 s old. A filtered consumer is refused if the relay was down for over 10 s without a goodbye, and has new events by the time that it returns.
