package state

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sequencer/kv"
)

// generationBytes bounds each half of the account cache.
const generationBytes = 64 << 20

// cachedAccountBytes is an account's share of the cache, beside its DID.
const cachedAccountBytes = 480

// accountCache holds the accounts in use, unknown ones included. When the
// young generation is full the old one is dropped, and that happens only
// between writes, so no change is lost.
type accountCache struct {
	young, old map[string]*account
	youngBytes int
}

func newAccountCache() accountCache { return accountCache{young: map[string]*account{}} }

// slot returns the account, and whether it still has to be read.
func (c *accountCache) slot(did string) (a *account, empty bool) {
	if a = c.young[did]; a != nil {
		return a, false
	}
	if a = c.old[did]; a == nil {
		a, empty = new(account), true
	}
	c.young[did] = a
	c.youngBytes += cachedAccountBytes + len(did)
	return a, empty
}

// prefetch reads, on all cores, the accounts that the commands will need.
func (c *accountCache) prefetch(db kv.Reader, commands []*Command) error {
	if c.youngBytes > generationBytes {
		c.young, c.old, c.youngBytes = make(map[string]*account, len(c.young)), c.young, 0
	}
	var dids []string
	var slots []*account
	for _, command := range commands {
		if command == nil {
			continue
		}
		command.eachDID(func(did string) {
			if a, empty := c.slot(did); empty {
				dids, slots = append(dids, did), append(slots, a)
			}
		})
	}
	return inParallel(len(dids), 16, func(i int) error { return readAccount(db, dids[i], slots[i]) })
}

func readAccount(db kv.Reader, did string, a *account) error {
	return db.Get(accountTable.byName(did), into(a))
}

// inParallel does n jobs, with at least grain of them for each goroutine.
func inParallel(n, grain int, job func(i int) error) error {
	workers := max(1, min(n/grain, 2*runtime.GOMAXPROCS(0)))
	share := func(worker int) error {
		for i := worker; i < n; i += workers {
			if err := job(i); err != nil {
				return err
			}
		}
		return nil
	}
	if workers == 1 {
		return share(0)
	}
	var group errgroup.Group
	for worker := range workers {
		group.Go(func() error { return share(worker) })
	}
	return group.Wait()
}
