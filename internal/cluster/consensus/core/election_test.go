package core

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// follow plays a leader that is heard at every tick.
func (b *bench) follow(leader model.NodeID, term uint64, ticks int) {
	for range ticks {
		b.wait(1)
		b.hear(leader, message(pb.MsgHeartbeat, leader, term, Position{}))
	}
}

// V1.
func TestALeaderThatLoadHoldsUpIsNotReplacedAgainAndAgain(t *testing.T) {
	const heldUp = 20 // ticks
	follower := func() *bench {
		three := voters(1, 2, 3)
		b := start(t, three)
		b.answer(2, 2, Position{2, 2}, three)
		b.answer(3, 2, Position{2, 2}, three)
		b.follow(2, 3, 5)
		return b
	}
	b := follower()
	require.True(t, includes(b.wait(heldUp), pb.MsgPreVote), "the first silence may be a death")
	for range 10 {
		b.follow(3, 4, 600)
		require.False(t, includes(b.wait(heldUp), pb.MsgPreVote), "the successor has the same load")
	}
	b.follow(3, 4, 1)
	require.True(t, includes(b.wait(30), pb.MsgPreVote), "a death is noticed as soon as any node's is")
	b.follow(3, 4, forgetTicks+2)
	require.True(t, includes(b.wait(heldUp), pb.MsgPreVote), "after a calm minute")

	b = follower()
	b.wait(electionTicks - 2)
	b.follow(2, 3, 600)
	require.False(t, includes(b.wait(heldUp), pb.MsgPreVote), "a shorter silence has given warning")

	b = elect(t, voters(1, 2, 3))
	b.wait(1)
	b.follow(2, 4, 600)
	require.False(t, includes(b.wait(heldUp), pb.MsgPreVote), "a leader that was replaced has not noticed its own silence")
}

// V1.
func TestEachChangeOfLeaderLogsItsCause(t *testing.T) {
	var log strings.Builder
	b := elect(t, voters(1, 2, 3))
	b.Log = slog.New(slog.NewTextHandler(&log, nil))
	b.acknowledge(2, 3, Testimony{})
	for range 2 {
		_, err := b.HandOver("it is tired")
		require.NoError(t, err)
	}
	require.Equal(t, 1, strings.Count(log.String(), "it is tired"))
	b.follow(2, 4, 1)
	b.wait(restTicks)
	require.Equal(t, 1, strings.Count(log.String(), "the leader is silent"))

	b = elect(t, voters(1, 2, 3))
	b.Log = slog.New(slog.NewTextHandler(&log, nil))
	b.wait(2 * quorumTicks)
	require.Contains(t, log.String(), "most voters do not answer")
}

func TestALateMessageOfTheLeaderDoesNotComeBetweenAPreVoteAndTheVote(t *testing.T) {
	last := Position{2, 2}
	late := message(pb.MsgApp, 2, 3, last)
	late.Raft.Entries = []*pb.Entry{{Term: new(uint64(3)), Index: new(uint64(3))}}
	pledged := func() *bench {
		b := start(t, voters(1, 2, 3))
		b.SkipRecovery()
		b.follow(2, 3, 5)
		b.wait(leaseTicks)
		require.True(t, includes(b.hear(3, message(pb.MsgPreVote, 3, 4, last)), pb.MsgPreVoteResp))
		return b
	}
	b := pledged()
	b.hear(2, late)
	require.True(t, b.grants(3, 4, last))
	require.True(t, includes(b.hear(3, message(pb.MsgApp, 3, 4, last)), pb.MsgAppResp), "the winner is heard at once")

	b = pledged()
	b.wait(2 * pledgeTicks) // it stands itself meanwhile
	require.True(t, includes(b.hear(2, late), pb.MsgAppResp), "no vote has followed")
}

func TestALeaderKnowsSinceWhenItHasHadNoQuorum(t *testing.T) {
	b := elect(t, voters(1, 2, 3))
	b.wait(10)
	require.Equal(t, 10*TickInterval, b.Status().Unbacked)
	b.acknowledge(3, 3, Testimony{})
	require.Zero(t, b.Status().Unbacked)
}

func TestACandidateWaitsForSlowDisksButNotAfterARefusal(t *testing.T) {
	for _, refused := range []bool{false, true} {
		b := start(t, voters(1, 2, 3))
		b.SkipRecovery()
		b.follow(2, 3, 5)
		require.True(t, includes(b.hear(2, message(pb.MsgTimeoutNow, 2, 3, Position{})), pb.MsgVote))
		if refused {
			refusal := message(pb.MsgVoteResp, 3, 4, Position{})
			refusal.Raft.Reject = new(true)
			b.hear(3, refusal)
		}
		require.Equal(t, refused, includes(b.wait(electionTicks+2), pb.MsgPreVote))
		require.Equal(t, refused, includes(b.wait(stallTicks-electionTicks), pb.MsgPreVote))
	}
}

func TestAVoterThatWritesItsVoteBacksNoNextCandidate(t *testing.T) {
	b := start(t, voters(1, 2, 3))
	b.SkipRecovery()
	b.settle()
	vote := message(pb.MsgVote, 2, 4, Position{2, 2})
	next := message(pb.MsgPreVote, 3, 5, Position{2, 2})
	for i, e := range []Envelope{vote, next} {
		e.From, e.To, e.Group = member(model.NodeID(2+i)), b.Self, testGroup
		b.Receive(e)
		b.advance()
	}
	b.settle()
	require.True(t, includes(b.sent, pb.MsgVoteResp))
	require.False(t, includes(b.sent, pb.MsgPreVoteResp))
}

func TestALeaderWhosePortRefusesGetsNoMorePatienceThanAtFirst(t *testing.T) {
	for _, refused := range []model.NodeID{2, 3} {
		b := elect(t, voters(1, 2, 3))
		b.wait(1)
		b.follow(2, 4, 5)
		b.wait(3)
		b.Refused(member(refused).Addr)
		require.Equal(t, refused == 2, includes(b.wait(electionTicks), pb.MsgPreVote))
	}
}

func TestAVoterThatRefusesAShorterLogSoonStandsItself(t *testing.T) {
	b := start(t, voters(1, 2, 3))
	b.SkipRecovery()
	b.follow(2, 3, 1)
	b.wait(hiccupTicks)
	b.follow(2, 3, 1)
	b.wait(leaseTicks)
	require.False(t, b.grants(3, 4, Position{1, 1}))
	require.True(t, includes(b.wait(turnTicks+1), pb.MsgPreVote))
}

func TestALeaderThatAFenceDeposesStandsAgainAtOnce(t *testing.T) {
	b := elect(t, voters(1, 2, 3, 4, 5))
	b.wait(1)
	fence := Envelope{Probe: &Probe{Fence: 1003}}
	require.True(t, includes(b.hear(4, fence), pb.MsgVote))
	b.hear(2, message(pb.MsgVoteResp, 2, 1004, Position{}))
	b.hear(3, message(pb.MsgVoteResp, 3, 1004, Position{}))
	b.hear(4, fence)
	require.EqualValues(t, 1004, b.leadership.term)
}

func TestADemotedVoterStandsAfterAllOthersUnlessItsLogIsLonger(t *testing.T) {
	for rivals, hurries := range map[Position]bool{{2, 2}: false, {1, 1}: true} {
		b := start(t, voters(1, 2, 3, 4, 5))
		b.SkipRecovery()
		b.SetDemoted(true)
		b.follow(2, 3, 5)
		require.False(t, includes(b.wait(electionTicks+turnTicks), pb.MsgPreVote), "it has the first turn")
		b.hear(3, message(pb.MsgPreVote, 3, 4, rivals))
		require.Equal(t, hurries, includes(b.wait(3*turnTicks), pb.MsgPreVote))
		require.Equal(t, !hurries, includes(b.wait(2*turnTicks), pb.MsgPreVote))
	}
}
