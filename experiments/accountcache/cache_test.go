//go:build experiment

package accountcache

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestCache(t *testing.T, rows int) *Cache {
	c, err := NewCache(rows*256, crc32.ChecksumIEEE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func TestCacheNeverGivesAnOldValue(t *testing.T) {
	type read struct {
		key, value []byte
		moment     uint64
	}
	c, random := newTestCache(t, 2*shards), rand.New(rand.NewPCG(1, 1))
	stored, uncommitted := map[string][]byte{}, map[string][]byte{}
	reads, hits := make([]read, 200), 0
	for step := range 200_000 {
		n := random.IntN(400)
		key, value := fmt.Appendf(nil, "%0*d", n*5/8, n), fmt.Appendf(nil, "%0*d", random.IntN(100), step)
		switch choice := random.IntN(1000); {
		case choice < 300:
			c.Set(key, value)
			uncommitted[string(key)] = value
		case choice < 350:
			for key, value := range uncommitted {
				stored[key] = value
			}
			clear(uncommitted)
			c.Committed()
		case choice < 650: // a slow reader ends, and another begins
			slow := &reads[random.IntN(len(reads))]
			if slow.value != nil {
				c.Offer(slow.key, slow.value, slow.moment)
			}
			*slow = read{key, stored[string(key)], c.Moment()}
		case choice == 650:
			stored, uncommitted = map[string][]byte{}, map[string][]byte{}
			require.NoError(t, c.Reset())
		default:
			want, pending := uncommitted[string(key)]
			if !pending {
				want = stored[string(key)]
			}
			if got, found := c.Get(nil, key); found {
				require.True(t, bytes.Equal(want, got), "step %d: got %s, want %s", step, got, want)
				hits++
			}
		}
	}
	require.Greater(t, hits, 5000)
}

func TestCacheKeepsABusyRowWhileOthersPassThrough(t *testing.T) {
	c, busy := newTestCache(t, 8*shards), []byte("busy")
	c.Offer(busy, busy, c.Moment())
	for i := range 10_000 {
		_, found := c.Get(nil, busy)
		require.True(t, found, "after %d others", i)
		c.Offer(fmt.Append(nil, i), busy, c.Moment())
	}
	_, found := c.Get(nil, []byte("0"))
	require.False(t, found, "the oldest has made room")
}
