package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestOnlyABusyLeaderLeavesTheCommitToItsNextMessage(t *testing.T) {
	b, index := lead(t), uint64(3)
	for tick := range 2 * steadyTicks {
		b.wait(1)
		b.Propose(3, &Proposal{Data: []byte("x"), Done: func(err error) { require.NoError(t, err) }})
		index++
		told := includes(b.hear(2, message(pb.MsgAppResp, 2, 3, Position{Index: index})), pb.MsgApp)
		require.Equal(t, tick < steadyTicks, told, "at tick %d", tick)
	}
	require.True(t, slices.ContainsFunc(b.wait(heartbeatTicks), func(e Envelope) bool { return e.To.ID == 2 && e.Raft.GetCommit() == index }))
}
