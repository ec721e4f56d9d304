# A request keeps its first error

Each route of the API read its input and called the leader in two to four steps, and checked for an error after each. That hid what the routes did.

- **Panic and recover in the handler** is shortest, but hides the control flow.
- **Generic adapters for each shape of route** would fit neither `explain` nor `requestCrawl`.
- **A call that keeps its first error**, as `bufio.Scanner` does, was chosen. After a failure `web.Ask` calls nobody and returns a zero value. With the merging of the API's settings it saved about 250 lines. The cost is that a route runs on with zero values, so one with an effect that is no call to the leader must check `OK` first. Disconnecting consumers, probing a new host, resolving a handle and the log of changes do.

`requestCrawl` no longer joins requests into one call. On a busy machine, a lone node on two cores took 10,240 requests from 128 clients in 1.00, 1.15 and 1.21 s with joining, and 1.15, 1.29 and 1.32 s without, since Raft commits proposals in groups anyway. A cluster was not timed.
