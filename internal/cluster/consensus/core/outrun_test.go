package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestALogThatOutgrowsItsMemoryOutrunsNoSnapshot(t *testing.T) {
	const entry, share = 10 << 10, 20
	b := elect(t, voters(1, 2, 3))
	b.Retention = DefaultRetention.Within(share * entry)
	b.acknowledge(2, 3, Testimony{})
	write := func(entries int) {
		for range entries {
			b.Propose(3, &Proposal{Data: make([]byte, entry-entryOverhead), Done: func(error) {}})
			b.settle()
			b.acknowledge(2, b.last.Index, Testimony{})
			b.hear(3, message(pb.MsgHeartbeatResp, 3, 3, Position{}))
			b.Synced(b.applied)
		}
	}
	// transfer reports whether the log still reaches back to a snapshot when that arrives.
	transfer := func() bool {
		index := b.applied
		write(3 * share)
		b.SnapshotSent(3, true)
		b.acknowledge(3, index, Testimony{})
		return index >= b.log.baseIndex()
	}
	write(2 * share)
	require.True(t, transfer())

	b.acknowledge(3, b.last.Index, Testimony{})
	write(3 * share)
	entries, err := b.log.Entries(b.log.baseIndex()+1, b.last.Index+1, AmpleRoom)
	require.NoError(t, err)
	require.LessOrEqual(t, sizeOf(slices.DeleteFunc(entries, IsHollow)), share*entry, "the share of memory holds")
}
