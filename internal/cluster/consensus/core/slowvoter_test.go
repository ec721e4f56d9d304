package core

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/test/testkit"
)

// Its disk keeps up, so a leader that has lost other voters could commit with it.
func TestAVoterThatAppliesSlowlyGoesOnAppending(t *testing.T) {
	three := voters(1, 2, 3)
	b := start(t, three)
	b.answer(2, 2, Position{2, 2}, three)
	b.answer(3, 2, Position{2, 2}, three)
	b.Retention.Memory = 1 << 20
	const entries, size = 40, 100 << 10
	for index := uint64(2); index < 2+entries; index++ {
		e := message(pb.MsgApp, 2, 2, Position{2, index})
		e.Raft.Entries, e.Raft.Commit = []*pb.Entry{{Term: new(uint64(2)), Index: new(index + 1), Data: make([]byte, size)}}, new(index)
		e.From, e.To, e.Group, e.Fit = member(2), b.Self, testGroup, true
		b.Receive(e)
		b.Written(len(b.Output().Write))
	}
	require.Greater(t, b.last.Index, uint64(b.Retention.Memory/size), "it appends at first")
	var broken error
	if b.last.Index < 2+entries {
		broken = errors.New("it refuses entries until it has applied the earlier ones")
	}
	testkit.OpenBug(t, "slow voter", broken)
}
