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
		entries := func(address string) (count int) {
			for range 16 {
				ctx, cancel := context.WithTimeout(t.Context(), maxWait)
				if leave, err := g.enter(ctx, netip.MustParseAddr(address)); err == nil {
					count, leaves = count+1, append(leaves, leave)
				}
				cancel()
			}
			return count
		}
		require.Equal(t, 1, entries("192.0.2.1"))
		require.Equal(t, 1, entries("192.0.2.2"))
		require.Equal(t, 2, entries("127.0.0.1"))
		for _, leave := range leaves {
			leave()
		}
		require.Empty(t, g.shares)
	})
}
