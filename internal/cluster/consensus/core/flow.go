package core

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"driftwood.example/driftwood/internal/cluster/model"
)

// steadyTicks is how long proposals must have come more often than heartbeats before the next is counted on.
const steadyTicks = 25

// flow is the ticks of the first and the last of a run of proposals.
type flow struct{ first, last int }

func (f *flow) note(now int) {
	if now-f.last > heartbeatTicks {
		f.first = now
	}
	f.last = now
}

func (f flow) steady(now int) bool {
	return now-f.last < heartbeatTicks && f.last-f.first >= steadyTicks
}

// nextEntryTells reports a message that only says what is committed, as the next entry or heartbeat is about to. Nothing waits for
// a follower to apply, and leaving these out halves a busy leader's messages. The next entry also shows whether one was lost.
func (c *Core) nextEntryTells(m *pb.Message) bool {
	if m.GetType() != pb.MsgApp || len(m.GetEntries()) > 0 || !c.leadership.flow.steady(c.now) {
		return false
	}
	follower := c.progress()[model.NodeID(m.GetTo())]
	return follower.State == tracker.StateReplicate && !follower.IsPaused()
}
