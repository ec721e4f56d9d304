package state

import (
	"bytes"
	"context"
	"hash/crc32"
	"runtime"
	"slices"
	"strings"
)

// plcAlphabet is in key order.
const plcAlphabet = "234567abcdefghijklmnopqrstuvwxyz"

var plcPrefix = accountTable.byName("did:plc:")

// placeOf keeps the order of did:plc keys, which are hashes already. A crowded place costs only cache misses.
func placeOf(key []byte) (place uint32) {
	id, ok := bytes.CutPrefix(key, plcPrefix)
	if !ok || len(id) < 6 {
		return crc32.ChecksumIEEE(key)
	}
	for _, digit := range id[:6] {
		place = place<<5 | uint32(strings.IndexByte(plcAlphabet, digit)&31)
	}
	return place << 2
}

// preloading fills the cache in the background. A backlog follows each start, and
// reading every account in order costs about as much as reading a tenth of them at random.
type preloading struct {
	stop context.CancelFunc
	done chan struct{}
}

func (m *Machine) preload() preloading {
	ctx, stop := context.WithCancel(context.Background())
	p := preloading{stop, make(chan struct{})}
	go func() {
		defer close(p.done)
		// A read that fails here fails again, and is reported, when its account is needed.
		_ = inParallel(len(plcAlphabet), 1, runtime.GOMAXPROCS(0), func(from, to int) (err error) {
			for ; from < to && err == nil; from++ {
				err = m.preloadPart(ctx, append(slices.Clip(plcPrefix), plcAlphabet[from]))
			}
			return err
		})
	}()
	return p
}

// preloadPart gives up when the part's share of the cache is full, as more would only evict.
func (m *Machine) preloadPart(ctx context.Context, prefix []byte) error {
	key, moment, room := slices.Clone(prefix), m.cache.Moment(), m.cache.Capacity()/len(plcAlphabet)
	return m.db.Scan(prefix, nil, func(rest, row []byte) (bool, error) {
		key, room = append(key[:len(prefix)], rest...), room-1
		m.cache.Offer(key, row, moment)
		return room > 0, ctx.Err()
	})
}

func (p preloading) end() {
	if p.stop != nil {
		p.stop()
		<-p.done
	}
}
