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
		entries := func(c client) (count int) {
			for range 16 {
				ctx, cancel := context.WithTimeout(t.Context(), maxWait)
				own, leave := g.enter(c)
				if done, err := g.await(ctx, own); err == nil {
					count, leaves = count+1, append(leaves, done)
				}
				leaves = append(leaves, leave)
				cancel()
			}
			return count
		}
		require.Equal(t, 1, entries(client{address: netip.MustParsePrefix("192.0.2.1/32")}))
		require.Equal(t, 1, entries(client{address: netip.MustParsePrefix("192.0.2.2/32")}))
		require.Equal(t, 2, entries(client{}))
		full, _ := g.enter(client{address: netip.MustParsePrefix("192.0.2.1/32")})
		require.Nil(t, full)
		for _, leave := range leaves {
			leave()
		}
		require.Empty(t, g.shares)
	})
}

func TestOneKeyLeavesOthersHalfTheRoom(t *testing.T) {
	g := newGate(0, 0, 64)
	for _, key := range []string{"a", "b"} {
		inside := 0
		for own, _ := g.enter(client{key: key}); own != nil; own, _ = g.enter(client{key: key}) {
			inside++
		}
		require.Equal(t, 32, inside)
	}
}
