# H4: strangers escaped limits and bans, and a password was logged

**Found by** a model-run review, and model-run checks of the feeds and the hosts, at afaf386. Each test was seen to fail without its fix, unless it says otherwise.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 1,500 idle connections to the cluster port took every file, and stopped the feed | It accepted without a limit | A connection has a place until it has proved the secret, and the oldest gives way after 500 ms | `TestIdleStrangersGiveWayAndPeersStay` (cluster/rpc) |
| A host that repeated one seq was read at the link's speed under `--rate 1` | A frame that gave no event did not pass the queue | Every frame does. Control frames, empty fragments and oversized frames are read at 1 MiB/s, beyond what the host's messages have earned | `TestFramesThatGiveNoEventCountAgainstTheRate` (role/ingest), `TestFramesThatGiveNoMessageAreReadSlowly` (outside/outbound) |
| A consumer that had not sent its hello was not listed, and got an event after its ban | It joined the list after the hello | It joins before, and its ban is checked then | `TestAConsumerThatOwesItsHelloIsListedAndCanBeClosed` (role/edge) |
| A password in `--plc-url` was logged | | That URL's type hides it from any log | `TestAPasswordInTheURLIsNotLogged` (outside/directory) |
| A lead: idle connections could evict a running backup | Every request gave way by age | One that has given the password is spared | `TestASparedRequestOutlastsNewerOnes` (api/port), not run without the fix |

The forged commit that forced a `#sync` is refused by `mayBeFormerHosts` in state/accounts, from format 5 on. An account with no head can still be given one `#sync` (K49): a refused commit may be from the host that it has just left. `TestAStrangerWhoCopiesARevCausesNoSync` (sequencer/state) is expected to fail.

Two ways out were weighed, and not built. The signature proves nothing: the former host's key is unknown, and a stranger can send a true commit. That the change feed has shown no move is only a missing entry, and to believe it would trade a needless `#sync` for a gap that nobody is told of. The directory's audit log names a `did:plc`'s former hosts, and is left to try.

**Cost.** While strangers keep the cluster port's places full, a peer's new connection waits its turn behind theirs. Connections that are open are not affected. With no `--rate`, repeats are still read as fast as any frame that is refused.
