package core

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// runStuck plays a leader whose log is written while its state machine finishes nothing, and returns what it sends.
func (b *bench) runStuck(ticks int, othersFit bool) (sent []Envelope) {
	for range ticks {
		e := message(pb.MsgAppResp, 2, 3, Position{Index: b.last.Index})
		e.From, e.To, e.Group, e.Fit = member(2), b.Self, testGroup, othersFit
		b.Receive(e)
		b.Tick()
		out := b.Output()
		b.Written(len(out.Write))
		sent = append(sent, out.Send...)
	}
	return sent
}

func TestALeaderWhoseStateTakesNoEntriesHandsOver(t *testing.T) {
	for _, othersFit := range []bool{true, false} {
		b := elect(t, voters(1, 2, 3))
		b.acknowledge(2, 3, Testimony{})
		require.False(t, includes(b.runStuck(stuckTicks, othersFit), pb.MsgTimeoutNow), "it has nothing to apply")
		require.Empty(t, b.Status().Stuck)
		b.Propose(3, &Proposal{Data: []byte("a"), Done: func(error) {}})
		require.False(t, includes(b.runStuck(stallTicks, othersFit), pb.MsgTimeoutNow), "the others may be as slow")
		require.Equal(t, othersFit, includes(b.runStuck(stuckTicks, othersFit), pb.MsgTimeoutNow))
		require.Equal(t, "its disk does not take the state", b.Status().Stuck)
	}
}

func TestTheLogThatIsKeptForOthersFitsMemoryAndDisk(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		present                  bool
		memory, room, state, log int
	}{
		"both are ample":              {false, 1 << 30, AmpleRoom, 0, 30},
		"the state is large":          {false, 1 << 30, AmpleRoom, 140 * mib, 35},
		"memory is short":             {true, 20 * mib, AmpleRoom, 0, 40},
		"even for the marks":          {true, 20 * markBytes, AmpleRoom, 0, 10},
		"the disk is at its reserve":  {false, 1 << 30, 0, 1 << 40, 20},
		"it is far beyond that":       {false, 1 << 30, -100 * mib, 0, 0},
		"but the voter is still here": {true, 1 << 30, -100 * mib, 0, 16},
	} {
		b := elect(t, voters(1, 2, 3))
		b.Retention = DefaultRetention.Within(c.memory)
		b.Retention.ForAbsent = 30 * mib
		b.acknowledge(2, 3, Testimony{})
		for range 40 {
			b.Propose(3, &Proposal{Data: make([]byte, mib), Done: func(error) {}})
			b.settle()
			b.acknowledge(2, b.last.Index, Testimony{})
		}
		if c.present {
			b.hear(3, message(pb.MsgHeartbeatResp, 3, 3, Position{}))
		}
		b.SetDisk(Disk{c.room, c.state})
		b.Synced(b.applied)
		entries, err := b.log.Entries(b.log.baseIndex()+1, b.last.Index+1, AmpleRoom)
		require.NoError(t, err)
		require.InDelta(t, c.log*mib, sizeOf(entries), mib, name)
		require.LessOrEqual(t, sizeOf(slices.DeleteFunc(entries, IsHollow)), c.memory/8, name)
	}
}

func TestALeaderThatGivesUpTellsASilentVoterToStand(t *testing.T) {
	b := elect(t, voters(1, 2, 3))
	b.acknowledge(2, 3, Testimony{})
	var told []model.NodeID
	for _, e := range b.wait(3 * quorumTicks) {
		if e.Raft.GetType() == pb.MsgTimeoutNow {
			told = append(told, e.To.ID)
		}
	}
	require.Equal(t, []model.NodeID{2}, told)
}

func TestTheLogIsKeptForALearnerThatRestarts(t *testing.T) {
	m := voters(1, 2)
	m.Learners = []Member{member(3)}
	b := elect(t, m)
	b.acknowledge(2, 3, Testimony{})
	b.acknowledge(3, 3, Testimony{})
	b.Synced(b.applied)
	run := func(ticks int) {
		for range ticks {
			b.acknowledge(2, b.last.Index, Testimony{})
			b.wait(1)
		}
		b.Synced(b.applied)
	}
	run(quorumTicks)
	_, err := b.Reconfigure(3, m.Voters)
	require.NoError(t, err)
	run(quorumTicks)
	require.Empty(t, b.membership.Learners)
	require.EqualValues(t, 3, b.log.baseIndex())
	run(returnTicks)
	require.Equal(t, b.last.Index, b.log.baseIndex())
}

func TestOneLearnerUnseatsOneSilentVoterWhoseLogIsKept(t *testing.T) {
	b := elect(t, voters(1, 2, 3, 4, 5))
	for range quorumTicks {
		for _, id := range []model.NodeID{2, 3, 6} {
			b.acknowledge(id, b.last.Index, Testimony{})
		}
		_, err := b.Reconfigure(3, voters(1, 2, 3, 6, 7).Voters)
		require.NoError(t, err)
		b.wait(1)
	}
	require.Equal(t, voters(1, 2, 3, 5, 6).Voters, b.membership.Voters, "node 7 has not caught up")
	sent := b.last.Index
	_, wanted := b.Describe(member(7), sent)
	require.True(t, wanted)

	b.Synced(b.applied)
	base := b.log.baseIndex()
	for range quorumTicks {
		for _, id := range []model.NodeID{2, 3, 6} {
			b.acknowledge(id, b.last.Index, Testimony{})
		}
		_, err := b.Reconfigure(3, voters(1, 2, 3, 6).Voters)
		require.NoError(t, err)
		b.wait(1)
	}
	require.Len(t, b.membership.all(), 4)
	b.Synced(b.applied)
	require.Equal(t, base, b.log.baseIndex())
	_, wanted = b.Describe(member(7), sent)
	require.False(t, wanted, "it has left the group")
}

// Raft does not stand while a change of the group waits to be applied, as it may for seconds on a voter that has been away.
func TestAVoterThatSaysItIsFitStandsWhenItIsHandedTheLead(t *testing.T) {
	stands := func(last *pb.Entry) error {
		b := start(t, voters(1, 2, 3))
		b.SkipRecovery()
		b.follow(2, 3, 5)
		missed := message(pb.MsgApp, 2, 3, Position{2, 2})
		last.Term, last.Index = new(uint64(3)), new(uint64(3))
		missed.Raft.Entries, missed.Raft.Commit = []*pb.Entry{last}, last.Index
		var sent []Envelope
		for _, e := range []Envelope{missed, message(pb.MsgTimeoutNow, 2, 3, Position{})} {
			e.From, e.To, e.Group = member(2), b.Self, testGroup
			b.Receive(e)
			for range 3 { // its state has yet to come to the entry
				out := b.Output()
				b.Written(len(out.Write))
				sent = append(sent, out.Send...)
			}
		}
		require.True(t, includes(sent, pb.MsgAppResp))
		if sent[len(sent)-1].Fit && !includes(sent, pb.MsgVote) {
			return errors.New("it is chosen as the heir, and does not stand")
		}
		return nil
	}
	require.NoError(t, stands(&pb.Entry{Data: []byte("a")}))
	changed := voters(1, 2, 3)
	changed.Learners = []Member{member(4)}
	require.NoError(t, stands(changed.entry()))
}
