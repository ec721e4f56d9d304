package stream

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/cluster/model"
)

// probeTakes is ProbeTimeout in looks.
const probeTakes = 5

// watch shows a Reach ten seconds, and returns its probes of a link and the first look that found a problem, or 0.
func watch(r *Reach, link *Link, reachable bool, at func(i int) Look) (probes, strandedAt int) {
	for i, ends := 1, 0; i <= 2*probeLooks; i++ {
		if r.Observe(at(i)); link.BeginProbe() {
			probes, ends = probes+1, i+probeTakes
		}
		if i == ends {
			link.Probed(reachable)
		}
		if strandedAt == 0 && r.Problem() != "" {
			strandedAt = i
		}
	}
	return probes, strandedAt
}

func always(l Look) func(int) Look { return func(int) Look { return l } }

func TestSilenceStrandsOnlyANodeThatCannotDialOut(t *testing.T) {
	var r Reach
	probes, _ := watch(&r, &r.Outside, false, always(Look{HasHosts: true, Frames: 1}))
	assert.Zero(t, probes, "the directory alone is down")
	probes, _ = watch(&r, &r.Outside, false, always(Look{}))
	assert.Zero(t, probes, "there is nothing to hear")
	probes, _ = watch(&r, &r.Outside, true, always(Look{HasHosts: true}))
	assert.Equal(t, 2, probes)
	assert.Empty(t, r.Problem())

	watch(&r, &r.Outside, false, always(Look{HasHosts: true}))
	assert.Contains(t, r.Problem(), "dialled")
	watch(&r, &r.Outside, false, always(Look{}))
	assert.NotEmpty(t, r.Problem(), "losing its hosts mends nothing")
	watch(&r, &r.Outside, true, always(Look{}))
	assert.Empty(t, r.Problem())
}

func TestATrickleCountsAsSilence(t *testing.T) {
	var r Reach
	watch(&r, &r.Outside, true, always(Look{HasHosts: true, Frames: 200}))
	_, strandedAt := watch(&r, &r.Outside, false, always(Look{HasHosts: true, Frames: 5}))
	assert.Equal(t, suspectLooks+probeTakes, strandedAt)
	assert.Empty(t, r.Problem(), "a trickle that lasts is the usual rate")
}

func TestOnlyABusyLinkIsProbedOften(t *testing.T) {
	for frames, want := range map[int64]int{1: 2, busyFrames: 8} {
		var r Reach
		probes, _ := watch(&r, &r.Outside, true, func(i int) Look {
			if i%10 == 0 {
				return Look{HasHosts: true, Frames: frames}
			}
			return Look{HasHosts: true}
		})
		assert.Equal(t, want, probes)
	}
}

func TestTrafficDuringAProbeOverrulesIt(t *testing.T) {
	var r Reach
	probes, strandedAt := watch(&r, &r.Outside, false, func(i int) Look {
		if i%probeLooks == suspectLooks+1 {
			return Look{HasHosts: true, Frames: 1}
		}
		return Look{HasHosts: true}
	})
	assert.Equal(t, 2, probes)
	assert.Zero(t, strandedAt)
}

func TestAWaitingBatchStrandsOnlyIfTheFaultIsThisNodes(t *testing.T) {
	var r Reach
	_, strandedAt := watch(&r, &r.Stores, true, always(Look{Storing: 7}))
	assert.Zero(t, strandedAt, "no node can store")
	_, strandedAt = watch(&r, &r.Stores, true, func(i int) Look { return Look{Storing: uint64(8 + i/8), Head: model.Seq(i)} })
	assert.Zero(t, strandedAt, "it is slow, but moves")
	watch(&r, &r.Stores, true, func(i int) Look { return Look{Storing: 99, Head: model.Seq(100 + i)} })
	assert.Contains(t, r.Problem(), "other nodes' batches")
	r.Observe(Look{Head: 200})
	assert.Empty(t, r.Problem())
}

func TestANodeWithEveryHostLearnsThatItHasLostTheStores(t *testing.T) {
	var r Reach
	_, strandedAt := watch(&r, &r.Stores, false, always(Look{Storing: 7}))
	assert.Equal(t, 1+suspectLooks+probeTakes, strandedAt, "though the head stands still")
	r.Observe(Look{})
	assert.Empty(t, r.Problem())
}
