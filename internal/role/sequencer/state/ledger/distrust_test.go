package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestADoubtCoversWhatWasResolvedFromTheLossUntilCachesHaveExpired(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	l := &Ledger{Totals: Totals{ClusterVersion: model.Version5}}
	goBack := func(at time.Time) {
		before := l.Totals.Watermark()
		l.At, l.Totals.DirectoryKept = at, at.Add(-time.Hour).Unix()
		l.DateDistrust()
		require.NotEqual(t, before, l.Totals.Watermark())
	}
	inDoubt := func(hours ...float64) (all []bool) {
		for _, h := range hours {
			all = append(all, l.Totals.Distrusts(start.Add(time.Duration(h*float64(time.Hour)))))
		}
		return all
	}
	goBack(start)
	require.Equal(t, []bool{false, true, true}, inDoubt(-2, 0, 24), "before Version6 it has no end")
	l.Totals.ClusterVersion = model.Version6
	l.DateDistrust()
	goBack(start)
	goBack(start.Add(48 * time.Hour))
	require.Equal(t, []bool{false, true, true, false, false, true, false}, inDoubt(-2, -1, 0.9, 1.1, 24, 48, 50))

	for n := range 3 * maxDistrusted {
		goBack(start.Add(time.Duration(60+5*n) * time.Hour))
		require.Equal(t, []bool{true, true, false}, inDoubt(0, float64(60+5*n), 24))
	}
	require.Len(t, l.Totals.Distrusted, maxDistrusted)
	goBack(start.Add(3 * model.IdentityLifetime))
	require.Len(t, l.Totals.Distrusted, 1)
}
