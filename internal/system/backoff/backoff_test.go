package backoff

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPausesDoubleUpToTheMost(t *testing.T) {
	d := Doubling{First: time.Second, Most: 5 * time.Second}
	var pause time.Duration
	for i, seconds := range []int{1, 2, 4, 5, 5} {
		pause = d.Next(pause)
		assert.Equal(t, time.Duration(seconds)*time.Second, pause)
		assert.Equal(t, pause, d.After(i+1))
	}
	assert.Equal(t, d.First, d.After(0))
	assert.Equal(t, d.Most, d.After(math.MaxInt), "no count overflows")
}

func TestJitterKeepsTheMean(t *testing.T) {
	assert.Equal(t, 750*time.Millisecond, Jitter(time.Second, 0))
	assert.Equal(t, time.Second, Jitter(time.Second, 0.5))
}
