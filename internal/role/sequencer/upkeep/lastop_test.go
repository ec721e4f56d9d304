package upkeep

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A consumer resumes at the time of its last op, or at that plus one. Ops from before the upgrade are a microsecond apart.
func TestTheLowestValidTimeSkipsNoOpOnEitherSideOfTheUpgrade(t *testing.T) {
	const events = 20
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		dating := model.Dating{SpacedFrom: model.SpacedFrom(1 + random.IntN(events))}
		var expired logPoint
		var previous, last int64
		var paused bool // since the upgrade, as between any two commands
		for seq := model.Seq(1); seq <= events; seq++ {
			step := dating.SpacedFrom.Step(seq)
			r := model.OrderRecord{First: seq, Count: 1, Micros: last + step + random.Int64N(3)}
			paused = paused || step == model.OpSpacing && r.Micros > last+step
			previous, last = last, r.Micros
			if ops := 1 + random.Int64N(3); ops > 1 {
				r.Widths, previous, last = []byte{byte(ops)}, last+step*(ops-2), last+step*(ops-1)
			}
			expired = expired.then(seq, r.EndMicros(dating), r.EndsAlone(dating))
			require.Greater(t, expired.micros, previous+1, "seed %d: one that lacks the last op goes on", seed)
			require.LessOrEqual(t, expired.micros, last+1, "seed %d", seed)
			if paused {
				require.Equal(t, last, expired.micros, "seed %d: one that has it is refused", seed)
			}
		}
	}
}
