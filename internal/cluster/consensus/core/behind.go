package core

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// A member that lacks farBehind committed entries has been away, or is slow. A busy log gains so many in a second or so.
	farBehind = 64
	// A probe of up to smallProbe bytes is cheaper to repeat than the round trip that it may save.
	smallProbe = 16 << 10
)

// isFarBehind goes by the leader's guess for a member that has confirmed nothing in this term.
func (c *Core) isFarBehind(p tracker.Progress) bool {
	if p.Match == 0 {
		return p.Next+farBehind <= c.state.Commit
	}
	return p.Match+farBehind <= c.state.Commit
}

// spareRepeatedProbe takes the entries out of a probe that has been sent before. Raft repeats one at each heartbeat until it
// is answered, which is 25 MB/s for a link that is too full to bring the answer. An empty one is answered just the same.
func (c *Core) spareRepeatedProbe(m *pb.Message) {
	to, probed := model.NodeID(m.GetTo()), c.leadership.probed
	if m.GetType() != pb.MsgApp || probed == nil || sizeOf(m.GetEntries()) <= smallProbe {
		return
	}
	if at, before := probed[to]; before && at == m.GetIndex() && c.progress()[to].State == tracker.StateProbe {
		m.Entries = nil
	}
	probed[to] = m.GetIndex()
}
