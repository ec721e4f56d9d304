package wait

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSparingStepsTakeAFifthOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := NewSparing(1), time.Now()
		var steps sync.WaitGroup
		for range 11 {
			steps.Go(func() {
				assert.NoError(t, s.Do(t.Context(), func() error { time.Sleep(10 * time.Millisecond); return nil }))
			})
		}
		steps.Wait()
		assert.Equal(t, 510*time.Millisecond, time.Since(began))
	})
}
