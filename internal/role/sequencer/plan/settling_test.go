package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// settle has node 2 say that it is dialling many hosts, and node 3 fall silent.
func (c *court) settle(left, silence time.Duration) {
	c.report = func(id model.NodeID, contact *Contact) {
		switch id {
		case 2:
			contact.Vitals.Progress.Settling = left
		case 3:
			contact.Silence = silence
		}
	}
	c.step()
}

func TestNoShortSilenceIsAFailureWhileManyHostsAreDialled(t *testing.T) {
	c := newCourt(3, 1)
	c.settle(time.Second, 4*time.Second)
	require.False(t, c.view.Nodes[2].Down)
	c.settle(time.Second, 6*time.Second)
	require.True(t, c.view.Nodes[2].Down, "a long one is")
	c.settle(time.Second, time.Second)
	require.True(t, c.view.Nodes[2].Down, "only a fresh heartbeat brings a node back")
	c.settle(0, 0)
	require.False(t, c.view.Nodes[2].Down)
	c.settle(0, 700*ms)
	require.True(t, c.view.Nodes[2].Down, "the patience ends with the dialling")
}

func TestALostNodeDoesNotStayUnsettled(t *testing.T) {
	contact := Contact{Silence: 9 * time.Second}
	contact.Vitals.Progress.Settling = 10 * time.Second
	require.True(t, settling(map[model.NodeID]Contact{1: contact}))
	contact.Silence = 11 * time.Second
	require.False(t, settling(map[model.NodeID]Contact{1: contact}))
}

func TestNobodyIsDemotedWhileManyHostsAreDialled(t *testing.T) {
	c := newCourt(3, 1)
	c.slowLinks(3, 2*time.Second)
	c.settle(time.Second, 0)
	c.run(10 * time.Second)
	require.Empty(t, c.demoted())
	c.settle(0, 0)
	c.until(t, 2*time.Second, 3)
}
