package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The live hosts send 22 MB/s, so the narrower links cannot carry even those.
func TestTheSlackForASlowQuorumLetsNoBulkInAtTheConsumersCost(t *testing.T) {
	t.Parallel()
	const span = 10 * time.Second
	for name, c := range map[string]struct {
		add     func(*world) []*host
		assured float64 // what passes a shut window beside a quick quorum too
	}{
		"backlog": {func(w *world) []*host { return behind(time.Hour, w.add(20, 2, usualSize)) }, trickle},
		"flood":   {func(w *world) []*host { return w.add(1, 50_000, usualSize) }, 2 * assuredRate},
	} {
		seeded(t, func(w *world, healthy []*host) {
			w.consumers = 300
			w.add(20, 97, usualSize)
			w.run(5 * time.Second)
			w.quorum = 500 * time.Millisecond
			w.run(4 * time.Second)
			w.links = 40 * megabyte
			bulk := c.add(w)
			w.run(5 * time.Second)
			w.run(span)
			require.Less(t, w.p99(healthy), w.quorum+400*time.Millisecond, name)

			w.links = 15 * megabyte
			w.run(3 * time.Second)
			w.run(span / 2)
			require.Less(t, sent(bulk)/(span/2).Seconds(), 1.1*c.assured, name)
		})
	}
}
