package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// backlogClaimed counts the claims for a dropped backlog, at a host whose events expire and that then writes while it is not read.
func backlogClaimed(t *testing.T, widened bool) int {
	const dropped = 3
	c := newCluster(t)
	p := c.newPDS()
	a := p.account("alice")
	p.post(a, dropped+1)
	p.change(func(h *model.Host) { h.Position.Cursor = dropped })
	p.assign()
	p.awaitCursor(0, dropped+1)

	p.mu.Lock()
	p.expired = dropped + 1
	p.mu.Unlock()
	p.assign()
	c.await("the host calls the cursor outdated", func() bool { return len(p.dials()) == 2 })

	p.mu.Lock()
	if widened {
		p.expired = 0
	}
	p.frames = append(p.frames, a.Post().Frame(dropped+2)) // for the next connection only
	p.mu.Unlock()
	p.assign()
	var claimed int
	c.await("the new commit is read", func() bool {
		claimed = model.Count(c.claims, func(claim model.Claim) bool { return claim.HostSeq <= dropped })
		return c.hosts[0].Position.Cursor == dropped+2
	})
	return claimed
}

func TestADroppedBacklogStaysDroppedWhenItsHostWidensItsWindow(t *testing.T) {
	t.Parallel()
	require.Zero(t, backlogClaimed(t, false))
	require.Zero(t, backlogClaimed(t, true))
}
