package keeping

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestOnlyNodesThatSendShareThePaceOfEntries(t *testing.T) {
	s, now := &senders{heard: map[model.NodeID]time.Time{}}, time.Now()
	ask := func(node model.NodeID, sending bool, after time.Duration) int {
		return s.beside(&control.DebtsRequest{Node: node, Sending: sending}, now.Add(after))
	}
	assert.Equal(t, []int{0, 0, 1, 2}, []int{ask(1, true, 0), ask(1, true, 0), ask(2, true, 0), ask(3, false, 0)})
	assert.Equal(t, []int{1, 0}, []int{ask(2, false, 0), ask(1, true, 0)})
	assert.Zero(t, ask(2, true, senderSilence+1), "the first has died")
}
