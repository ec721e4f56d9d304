package public

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOneAddressLeavesOthersTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(4, 200, 128)
		var leaves []func()
		entries := func(stranger netip.Prefix) (count int) {
			for range 16 {
				ctx, cancel := context.WithTimeout(t.Context(), maxWait)
				own, leave := g.enter(stranger)
				if done, err := g.await(ctx, own); err == nil {
					count, leaves = count+1, append(leaves, done)
				}
				leaves = append(leaves, leave)
				cancel()
			}
			return count
		}
		require.Equal(t, 1, entries(netip.MustParsePrefix("192.0.2.1/32")))
		require.Equal(t, 1, entries(netip.MustParsePrefix("192.0.2.2/32")))
		require.Equal(t, 2, entries(netip.Prefix{}))
		full, _ := g.enter(netip.MustParsePrefix("192.0.2.1/32"))
		require.Nil(t, full)
		for _, leave := range leaves {
			leave()
		}
		require.Empty(t, g.shares)
	})
}
