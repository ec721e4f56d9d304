package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// goBack loses the events after a seq, as a restore does.
func (l *fakeLog) goBack(after, next model.Seq) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.records[len(l.records)-1].First > after {
		l.records = l.records[:len(l.records)-1]
	}
	l.events = l.events[:after]
	l.bounds = control.Bounds{Head: next - 1, Jumps: []model.Jump{{After: after, Next: next}}}
}

func TestAnEdgeJoinsNoRestoredLogToTheLostEvents(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	c := e.connect(t, "", 0)
	e.log.add(8, 1, 100)
	c.expectAll()
	require.Eventually(t, func() bool { return e.Newest() == 8 }, deadline, poll)
	e.log.goBack(4, 1000)
	e.log.add(1, 1, 100)
	require.Never(t, func() bool { return e.Newest() != 8 }, time.Second, poll)
}

// The child has yet to hear from the restored leader, as when it wakes from a pause.
func TestAChildJoinsNoRestoredParentsEventsToTheLostOnes(t *testing.T) {
	t.Parallel()
	parent, network, lostLeader := startTree(t, 4, deadline)[1], loopback(t), loopback(t)
	restored, lost := parent.log, newFakeLog(lostLeader)
	restored.add(4, 1, 100)
	lost.add(8, 1, 100)
	parent.connect(t, "", 4)
	require.Eventually(t, func() bool { return parent.Newest() == 4 }, deadline, poll)
	restored.join(model.Node{ID: 5, Addr: network.Addr(), Roles: model.Edge})
	restored.mu.Lock()
	lost.view = restored.view
	restored.mu.Unlock()
	child := startEdge(t, lost, 5, network, lostLeader.Addr(), func(s *setup) { s.maxStuck, s.sourcePatience = deadline, deadline })
	child.connect(t, "", 8)
	require.Eventually(t, func() bool { return parent.children.Load() == 1 && child.follows(parent) }, deadline, poll)

	restored.goBack(4, 1000)
	restored.add(1, 1, 100)
	require.Eventually(t, func() bool { return !child.follows(parent) || child.Newest() != 8 }, deadline, poll)
	require.EqualValues(t, 8, child.Newest())
}
