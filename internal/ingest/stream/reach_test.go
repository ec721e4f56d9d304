package stream

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/model"
)

// look shows a Reach ten seconds, and counts its dials.
func look(r *Reach, reachable bool, at func(i int) Look) (dials int) {
	for i := range 80 {
		if r.Observe(at(i)) {
			dials++
			r.Dialled(reachable)
		}
	}
	return dials
}

func TestSilenceStrandsOnlyANodeThatCannotDialOut(t *testing.T) {
	var r Reach
	always := func(l Look) func(int) Look { return func(int) Look { return l } }
	assert.Zero(t, look(&r, false, always(Look{HasHosts: true, Heard: true})), "the directory alone is down")
	assert.Zero(t, look(&r, false, always(Look{})), "there is nothing to hear")
	assert.Equal(t, 2, look(&r, true, always(Look{HasHosts: true})))
	assert.Empty(t, r.Problem())

	look(&r, false, always(Look{HasHosts: true}))
	assert.Contains(t, r.Problem(), "cannot be dialled")
	look(&r, false, always(Look{}))
	assert.NotEmpty(t, r.Problem(), "losing its hosts mends nothing")
	look(&r, true, always(Look{}))
	assert.Empty(t, r.Problem())
}

func TestAWaitingBatchStrandsOnlyWhileOthersGetThrough(t *testing.T) {
	var r Reach
	look(&r, true, func(int) Look { return Look{Storing: 7} })
	assert.Empty(t, r.Problem(), "no node can store")
	look(&r, true, func(i int) Look { return Look{Storing: uint64(8 + i/8), Head: model.Seq(i)} })
	assert.Empty(t, r.Problem(), "it is slow, but moves")
	look(&r, true, func(i int) Look { return Look{Storing: 99, Head: model.Seq(100 + i)} })
	assert.Contains(t, r.Problem(), "stores")
	r.Observe(Look{Head: 200})
	assert.Empty(t, r.Problem())
}
