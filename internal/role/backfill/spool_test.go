package backfill

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpoolGivesTheLastOfEachPathWhateverItsMemory(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "spool"))
	require.NoError(t, err)
	defer file.Close()
	s, last, chance := newSpool(file), map[string]spooled{}, rand.New(rand.NewPCG(1, 0))
	for seq := range int64(500) {
		p := spooled{Path: fmt.Sprint("a.b.c/", chance.IntN(300)), Seq: seq}
		s.add(p)
		last[p.Path] = p
	}
	var want []spooled
	for _, path := range slices.Sorted(maps.Keys(last)) {
		want = append(want, last[path])
	}
	for _, most := range []int{1, 7, 100, 1000} {
		var got []spooled
		require.NoError(t, s.eachSorted(most, func(p spooled) { got = append(got, p) }))
		require.Equal(t, want, got, "with room for %d", most)
	}
}
