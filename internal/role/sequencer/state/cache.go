package state

import (
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	cacheGrain    = 256
	usualRowBytes = 208
	usualKeyBytes = 33
	warmKeys      = 32
	// readersPerCore is above 1, because a cold read waits for the disk.
	readersPerCore = 8
)

// readAccounts reads from the cache, and the rest from the store. It adds those to
// the cache, since ingest asks for an account just before it claims for it.
// An empty row there means that the store has none.
func (m *Machine) readAccounts(dids []string) ([]account, error) {
	accounts, cached := make([]account, len(dids)), make([]bool, len(dids))
	err := inParallel(len(dids), cacheGrain, runtime.GOMAXPROCS(0), func(from, to int) (err error) {
		var row []byte
		m.eachWarmKey(dids, from, to, func(i int, key []byte) {
			row, cached[i] = m.cache.Get(row[:0], key)
			if len(row) > 0 && err == nil {
				err = accounts[i].decode(row)
			}
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	var missing []int
	for i := range dids {
		if !cached[i] {
			missing = append(missing, i)
		}
	}
	return accounts, inParallel(len(missing), 8, cap(m.readers), func(from, to int) error {
		m.readers <- struct{}{}
		defer func() { <-m.readers }()
		return m.readStored(dids, accounts, missing[from:to])
	})
}

// eachWarmKey visits the keys of a run of DIDs, a few at a time, once the cache has begun to fetch their rows.
func (m *Machine) eachWarmKey(dids []string, from, to int, visit func(i int, key []byte)) {
	keys, memory := make([][]byte, 0, warmKeys), make([]byte, 0, warmKeys*usualKeyBytes)
	for some := range slices.Chunk(dids[from:to], warmKeys) {
		keys, memory = keys[:0], memory[:0]
		for _, did := range some {
			start := len(memory)
			memory = accountTable.appendName(memory, did)
			keys = append(keys, memory[start:])
		}
		m.cache.Warm(keys)
		for _, key := range keys {
			visit(from, key)
			from++
		}
	}
}

// readStored fills in the accounts at the wanted indexes.
func (m *Machine) readStored(dids []string, accounts []account, wanted []int) error {
	var keys [][]byte
	var into []*account
	moment := m.cache.Moment()
	for _, i := range wanted {
		if row := m.unflushed.get(dids[i]); row == nil {
			keys, into = append(keys, accountTable.byName(dids[i])), append(into, &accounts[i])
		} else if err := accounts[i].decode(row); err != nil {
			return err
		}
	}
	found := make([]bool, len(keys))
	err := m.db.GetEach(keys, func(k int, row []byte) error {
		m.cache.Offer(keys[k], row, moment)
		found[k] = true
		return into[k].decode(row)
	})
	for k, key := range keys {
		if err == nil && !found[k] {
			m.cache.Offer(key, nil, moment)
		}
	}
	return err
}

// prefetch opens the accounts that the commands will need, unknown ones included.
func (m *Machine) prefetch(commands []*Command) error {
	var dids []string
	for _, c := range commands {
		if c != nil {
			dids = c.appendDIDs(dids)
		}
	}
	slices.Sort(dids)
	m.opened, m.dirty.accounts = make(map[string]*account, len(dids)), make(map[string]*account, len(dids))
	return m.openAccounts(slices.Compact(dids))
}

func (m *Machine) openAccounts(dids []string) error {
	accounts, err := m.readAccounts(dids)
	for i := range accounts {
		m.opened[dids[i]] = &accounts[i]
	}
	return err
}

func (m *Machine) account(did string) open {
	if m.opened[did] == nil {
		m.opened[did] = new(account)
		m.check(m.openAccounts([]string{did}))
	}
	return open{m.opened[did], did}
}

// shareAccounts encodes the changed accounts for queries, the next Apply and the next flush.
func (m *Machine) shareAccounts() {
	dids := slices.AppendSeq(make([]string, 0, len(m.dirty.accounts)), maps.Keys(m.dirty.accounts))
	rows := make([][]byte, len(dids))
	_ = inParallel(len(dids), cacheGrain, runtime.GOMAXPROCS(0), func(from, to int) error {
		buffer := make([]byte, 0, (to-from)*usualRowBytes)
		m.eachWarmKey(dids, from, to, func(i int, key []byte) {
			buffer = m.dirty.accounts[dids[i]].appendTo(buffer[len(buffer):])
			m.cache.Set(key, buffer)
			rows[i] = buffer
		})
		return nil
	})
	m.unflushed.Lock()
	defer m.unflushed.Unlock()
	for i, did := range dids {
		m.unflushed.rows[did] = rows[i]
	}
}

// inParallel divides n items into at most so many runs, each of at least grain.
func inParallel(n, grain, runs int, run func(from, to int) error) error {
	runs = min(n/grain, runs)
	if runs <= 1 {
		return run(0, n)
	}
	var group errgroup.Group
	for i := range runs {
		group.Go(func() error { return run(n*i/runs, n*(i+1)/runs) })
	}
	return group.Wait()
}
