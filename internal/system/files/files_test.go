package files

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/memory"
)

func TestSocketsLeaveTheNodeItsOwnFiles(t *testing.T) {
	for limit := 256; limit <= 1<<20; limit += limit / 5 {
		b := Divide(limit, memory.GiB)
		require.GreaterOrEqual(t, limit-b.Requests-2*b.Calls-b.Streams-b.Database-(b.Bucket-LeastBucket), min(limit/8, 512), limit)
		require.LessOrEqual(t, (b.Streams+b.Requests)*SocketBytes, memory.GiB)
	}
	require.Greater(t, Divide(65536, memory.Divide(4*memory.GiB/5*4).Sockets).Hosts, 30_000, "a machine of 4 GiB reads the whole network")
	require.Greater(t, Divide(20_000, memory.GiB).Hosts, 16_000, "two nodes with 20,000 files do")
}

func TestHostsAndConsumersLeaveEachOtherRoom(t *testing.T) {
	hosts, consumers := Budget{Streams: 8, Hosts: 7, Consumers: 6}.NewSlots()
	takeAll := func(s *Slots) (n int) {
		for s.TryTake() {
			n++
		}
		return n
	}
	require.Equal(t, 7, takeAll(hosts))
	require.Equal(t, 1, takeAll(consumers))
	for range 7 {
		hosts.Release()
	}
	require.Equal(t, 5, takeAll(consumers))
	require.Equal(t, 2, takeAll(hosts))
}
