package core

import (
	"math"
	"testing"
	"time"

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

func TestANewLeaderSendsDistantVotersWhatTheyMayLackAtOnce(t *testing.T) {
	for trip, want := range map[time.Duration]uint64{0: 3, 140 * time.Millisecond: 2} {
		b := start(t, voters(1, 2, 3))
		b.SkipRecovery()
		b.SetTurns(nil, trip)
		last := message(pb.MsgApp, 2, 3, Position{2, 2})
		last.Raft.Entries, last.Raft.Commit = []*pb.Entry{{Term: new(uint64(3)), Index: new(uint64(3))}}, new(uint64(2))
		b.hear(2, last)
		b.hear(2, message(pb.MsgTimeoutNow, 2, 3, Position{}))
		from := uint64(math.MaxUint64)
		for _, e := range b.hear(3, message(pb.MsgVoteResp, 3, 4, Position{})) {
			if e.To.ID == 3 && e.Raft.GetType() == pb.MsgApp {
				from = min(from, e.Raft.GetIndex())
			}
		}
		require.Equal(t, want, from)
	}
}

func TestOfTwoRequestsThatCrossOnlyTheEarlierTurnsIsBacked(t *testing.T) {
	b := start(t, voters(1, 2, 3, 4, 5))
	b.SkipRecovery()
	b.SetTurns([]model.NodeID{3, 1, 4, 5, 2}, 7*TickInterval)
	b.follow(2, 3, 5)
	for !includes(b.wait(1), pb.MsgPreVote) {
	}
	backs := func(id model.NodeID) bool {
		return includes(b.hear(id, message(pb.MsgPreVote, id, 4, Position{2, 2})), pb.MsgPreVoteResp)
	}
	require.False(t, backs(4))
	require.True(t, backs(3))
	b.wait(pledgeTicks + 7)
	require.True(t, backs(4), "it may be the only one that reaches a majority")
}
