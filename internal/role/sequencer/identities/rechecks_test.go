package identities

import (
	"fmt"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
)

// recheckTimes runs the rechecks of changes that came at log time 0.
func recheckTimes(t *testing.T, count int, from time.Duration) map[string][]time.Duration {
	var changes []accounts.Amendment
	for i := range count {
		changes = append(changes, accounts.Amendment{DID: fmt.Sprintf("did:plc:%06d", i)})
	}
	after := func(last accounts.Amendment) (*accounts.Amendment, error) {
		if i := sort.Search(count, func(i int) bool { return changes[i].DID > last.DID }); last.At == 0 && i < count {
			return &changes[i], nil
		}
		return nil, nil
	}
	var r rechecks
	times := map[string][]time.Duration{}
	for now := from; now < accounts.AmendmentsKept; now += recheckGap {
		did, err := r.next(now, after)
		if err != nil {
			t.Fatal(err)
		}
		times[did] = append(times[did], now)
	}
	delete(times, "")
	return times
}

func TestAChangeIsRecheckedAtDoublingAgesForThreeDays(t *testing.T) {
	times := recheckTimes(t, 1, 0)["did:plc:000000"]
	require.Len(t, times, 12)
	require.Equal(t, 127*time.Second, times[0])
	require.Equal(t, []time.Duration{18 * time.Hour, 36 * time.Hour, 72 * time.Hour}, times[9:])

	times = recheckTimes(t, 1, 20*time.Hour)["did:plc:000000"]
	require.Equal(t, []time.Duration{20 * time.Hour, 36 * time.Hour, 72 * time.Hour}, times, "by a new leader")
}

func TestEachChangeOfAWaveIsRecheckedInTheLaterRounds(t *testing.T) {
	all := recheckTimes(t, 5000, 0)
	require.Len(t, all, 5000)
	for _, times := range all {
		require.GreaterOrEqual(t, len(times), 6)
		require.Less(t, times[0], 4*time.Hour)
	}
}
