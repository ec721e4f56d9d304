package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// elect makes node 1 the leader of term 3, with entry 3 as its first, which node 2 has yet to acknowledge.
func elect(t *testing.T, m Membership) *bench {
	b := start(t, m)
	b.SkipRecovery()
	for !includes(b.wait(1), pb.MsgPreVote) {
	}
	for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		for _, voter := range m.Voters[1 : len(m.Voters)/2+1] {
			b.hear(voter.ID, message(kind, voter.ID, 3, Position{}))
		}
	}
	return b
}

func (b *bench) acknowledge(from model.NodeID, index uint64, said Testimony) {
	e := message(pb.MsgAppResp, from, 3, Position{Index: index})
	e.Testimony = said
	b.hear(from, e)
}

func TestWhoVouchesForALeadersLog(t *testing.T) {
	for name, c := range map[string]struct {
		index   uint64
		said    Testimony
		vouches bool
	}{
		"a sure voter":                           {3, Testimony{Sure: true, Held: Position{2, 2}}, true},
		"one that has just started":              {3, Testimony{Sure: false, Held: Position{2, 2}}, false},
		"one that has had what the leader lacks": {3, Testimony{Sure: true, Held: Position{2, 9}}, false},
		"one that lacks the first entry":         {2, Testimony{Sure: true, Held: Position{2, 2}}, false},
	} {
		b := elect(t, voters(1, 2, 3))
		b.BeginsTheLog()
		b.acknowledge(2, 3, Testimony{})
		b.acknowledge(3, c.index, c.said)
		roll, err := b.Roll(3)
		require.NoError(t, err)
		require.Equal(t, c.vouches, roll.Vouched(), name)
	}
}

func TestAFollowerIsSureOnceItHoldsWhatASettledLeaderCountsOn(t *testing.T) {
	three := voters(1, 2, 3)
	leader := elect(t, three)
	leader.acknowledge(2, 3, Testimony{})
	settles := func(to model.NodeID) bool {
		for _, e := range leader.wait(heartbeatTicks) {
			if e.To.ID == to && e.Settled {
				return true
			}
		}
		return false
	}
	require.False(t, settles(2))
	leader.Settle(3)
	require.True(t, settles(2))
	require.False(t, settles(3), "it has acknowledged nothing")

	follower := start(t, three)
	follower.SkipRecovery()
	told := func(confirmed Position) Testimony {
		e := message(pb.MsgHeartbeat, 2, 3, Position{})
		e.Confirmed, e.Settled = confirmed, true
		follower.hear(2, e)
		return follower.hear(2, message(pb.MsgApp, 2, 3, Position{2, 2}))[0].Testimony
	}
	require.Equal(t, Testimony{Sure: false, Held: Position{2, 2}}, told(Position{3, 7}), "its disk is old")
	require.Equal(t, Testimony{Sure: true, Held: Position{2, 2}}, told(Position{2, 2}))
}
