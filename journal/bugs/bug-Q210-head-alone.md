# Q210: a sweep called an account active that its host had taken down

**Found by** a model-run check of the fix for [K79](bug-K79-host-that-cannot-list.md), which caused it.

**How it showed.** A host had neither `listRepos` nor `getRepoStatus`, and named a head for every account that it stored.

**Cause.** A head with no status read as active.

**Fix.** In a sweep such an answer leaves the host's last word standing. It still shows that an absent account is back.

A second check found the same after `hosts restore` (Q65). So a check leaves it standing too, unless a parked commit, the host's list or a move speaks against it (`TestAHeadAloneTakesBackNoStatusInACheck`).

**Cost.** At such a host a lost reactivation is found only at the account's next commit.

**Tests.** `TestAHeadAloneTakesBackNoStatusInASweep`.
