package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestALateEdgeKeepsItsShareUnlessThatIsItsOwnDoingAndOthersHaveRoom(t *testing.T) {
	for name, c := range map[string]struct {
		weight        int
		others, lasts time.Duration
		loss, falls   bool
	}{
		"it alone is late":                {weight: 100, lasts: time.Second, falls: true},
		"the others are short of cores":   {weight: 100, others: 150 * ms, lasts: 20 * time.Second},
		"it has a crowd to shed":          {weight: 200, lasts: 20 * time.Second},
		"a lost zone's consumers come in": {weight: 100, lasts: crowdSettles, loss: true},
	} {
		court := newCourt(9, 1)
		court.run(5 * time.Second)
		court.report = func(id model.NodeID, contact *Contact) {
			contact.Vitals.Audience = control.Audience{Reading: 100, Weight: 100, Delay: c.others}
			if id == 2 {
				contact.Vitals.Weight, contact.Vitals.Delay = c.weight, 900*ms
			} else if id > 6 && c.loss {
				contact.Silence = time.Minute
			}
		}
		court.run(c.lasts)
		require.Equal(t, c.falls, len(court.judge.Shares()) > 0, name)
	}
}
