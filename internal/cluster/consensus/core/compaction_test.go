package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestALongLogGoesInSmallPartsButFasterThanItGrows(t *testing.T) {
	b := start(t, voters(1, 2, 3))
	b.SkipRecovery()
	b.SetDisk(Disk{Room: AmpleRoom, State: 8 << 30})
	mebibyte := make([]byte, 1<<20-entryOverhead)
	droppedAfter := func(entries, leadersBase uint64) uint64 {
		e, before := message(pb.MsgApp, 2, 2, b.last), b.log.baseIndex()
		for i := range entries {
			e.Raft.Entries = append(e.Raft.Entries, &pb.Entry{Term: new(uint64(2)), Index: new(b.last.Index + 1 + i), Data: mebibyte})
		}
		e.Raft.Commit, e.Base = new(b.last.Index+entries), leadersBase
		b.hear(2, e)
		b.Synced(b.last.Index)
		return b.log.baseIndex() - before
	}
	require.EqualValues(t, 1, droppedAfter(1000, 2), "node 3 is away")
	require.EqualValues(t, 32, droppedAfter(16, 1000))
	require.EqualValues(t, 116, droppedAfter(100, 1000))
	b.SetDisk(Disk{Room: -1 << 30})
	require.EqualValues(t, 256, droppedAfter(16, 1000), "the room is needed")
}
