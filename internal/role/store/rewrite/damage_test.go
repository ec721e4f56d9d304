package rewrite

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestDamageLastsOnlyIfEveryWalkFindsEachEventBad(t *testing.T) {
	var d damage
	now, rotten := time.Unix(1.8e9, 0), model.LostError{Damaged: true}
	first, second := model.SeqRange{After: 1, Last: 2}, model.SeqRange{After: 5, Last: 6}
	walk := func(after time.Duration, err error, lost ...model.SeqRange) bool {
		now = now.Add(after)
		return d.lasts(&model.Segment{Last: 9, Contents: model.Contents{Lost: lost}}, err, now)
	}
	requireFreshStart := func(why string, lost ...model.SeqRange) {
		require.False(t, walk(damageTime, rotten, lost...), why)
		require.False(t, walk(damageTime, rotten, lost...), why)
		require.True(t, walk(0, rotten, lost...), why)
	}
	for range 2 * damageWalks {
		require.False(t, walk(0, rotten, first))
	}
	require.True(t, walk(damageTime, rotten, first))
	requireFreshStart("another event is bad for the first time", first, second)
	require.True(t, walk(0, rotten, first))
	requireFreshStart("it was read in between", first, second)
	for _, err := range []error{model.LostError{}, errors.New("no answer")} {
		require.False(t, walk(0, err, first))
		requireFreshStart(err.Error(), first)
	}
}
