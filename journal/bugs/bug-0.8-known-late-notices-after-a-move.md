# Two notices came late after a move

**Found by** [a model-run check of accounts](../eighth-release-checks-of-accounts.md#seen-and-left). Both were known issues of 0.8.

| Name | Cause | Fix | Test |
|---|---|---|---|
| deletion after a move | A slow clock dated the deletion before the move, so the host first had its hour to activate the account | The account is hidden after two minutes, and `deleted` follows after the hour. A deletion that was read before the move still waits | `TestADeletionJustAfterAMoveIsToldSoon` |
| late notice after a move | The check that disowned a stray counted as a success, and began the two minutes again | A check of commits in doubt keeps that time | `TestAMovedAccountThatIsBehindIsCalledDesynchronizedInTime` |

**Cost.** A first try's deletion that is read only after the move looks the same. If that host then takes over two minutes to activate the account, consumers get `active: false`, which is true, and later a `#sync`. `TestAFirstTrysDeletionLeavesTheNewHostItsHour` demanded silence for those inputs. It now demands that of a deletion which was read before the move, and of the other that it purges nothing.
