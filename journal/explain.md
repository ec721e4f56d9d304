# Making `explain` and the dashboard tell the truth

With `--max-disk 40MB`, most hosts waited for room, and `explain` said "coming through" and blamed the directory. It had one bit, `Paused`, and guessed the cause from the host's limits.

- **The cause comes from the reader that waits**, as `model.Throttle`. A third verdict, `delayed`, lies between flowing and stopped, since red would be wrong for a host that is only catching up.
- **A host whose every event is refused.** The share of refusals over five minutes is slow to rise and to fall. "The last event was refused" condemns a small host for one bad account. The reader now counts refusals since the last accepted event, and five in a row change the verdict. A quiet host with one account that keeps failing also trips it, and the sentence is then still true.
- **A host's takedown** is not stored on the host. A flag would miss earlier takedowns, so `explain` reads the host's first page of accounts, where every takedown begins.
- **A mistyped ban.** Forgetting any silent host at its unbanning would lose a real one that has yet to write. So the row records that the ban made it.
- **The retention that fits** leaves out the time in which any host waits for room, or the feed is halted. The cost is that one flood over its quota freezes the estimate, or keeps it unknown, until it is dealt with. Health warns of that host meanwhile.
- **Handles** are resolved, by DNS and then HTTPS, only for a name that is no known host, or after `@` or `at://`. The DID's document is not checked for the handle, since the answer is only shown.
