package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestADistantVoterLeavesACandidateTheTimeToAskForItsVote(t *testing.T) {
	const trip = 7
	for backs := range 2 {
		b := start(t, voters(1, 2, 3, 4, 5))
		b.SkipRecovery()
		b.SetTurns([]model.NodeID{3, 1, 4, 5, 2}, trip*TickInterval)
		b.follow(2, 3, 5)
		require.False(t, includes(b.wait(electionTicks+turnTicks+trip/2-1), pb.MsgPreVote), "it has the second turn")
		if backs == 1 {
			b.hear(3, message(pb.MsgPreVote, 3, 4, Position{2, 2}))
		}
		require.Equal(t, backs == 0, includes(b.wait(trip), pb.MsgPreVote))
		require.Equal(t, backs == 1, includes(b.wait(pledgeTicks+1), pb.MsgPreVote))
	}
}

func TestALeaderThatWasLostMakesNoVoterWary(t *testing.T) {
	for _, lost := range []bool{false, true} {
		b := start(t, voters(1, 2, 3))
		b.SkipRecovery()
		b.follow(2, 3, 5)
		b.wait(hiccupTicks)
		if b.follow(3, 4, 1); lost {
			b.NoteLost()
		}
		b.follow(3, 4, 1)
		require.Equal(t, lost, includes(b.wait(electionTicks+2), pb.MsgPreVote))
	}
}
