# N17: the right password was locked out

**Found by** a model-run check of the stores and the operator's commands.

**How it showed.** With a cluster secret in the shell, the tenth `cluster status` at a lone node failed with "too many wrong passwords".

**Cause.** The command sends the cluster token first. A lone node accepts none, and counted each as a guess.

**Fix.** A token where none opens anything is no guess. In the same place, a guess is now checked and charged in one step, and loopback counts as any other address if its request shows a proxy (K54). Otherwise loopback is still never locked out, but its tries take turns, and a wrong one holds up the next for 25 ms.

**Cost.** Through a proxy on loopback that is not declared and sets no header, a stranger's guesses can delay the operator.

**Tests.** `TestATokenThatCanOpenNothingIsNoGuess` and `TestGuessesThroughAnUndeclaredProxyAreLimited` (api).
