package sorted

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestASetAnswersAsAListDoes(t *testing.T) {
	for seed := range uint64(30) {
		chance := rand.New(rand.NewPCG(seed, 0))
		s, groups := &Set{Dir: t.TempDir(), RunBytes: []int64{0, 5000, 1 << 30}[seed%3]}, 1+chance.Uint64N(1<<(seed%12))
		draw := func() Item {
			return Item{-chance.Uint64N(groups) * (1 + seed%2*0x9e3779b97f4a7c14), chance.Uint64N(4), chance.Uint64N(1000)}
		}
		var all []Item
		for range 40 {
			items := make([]Item, chance.IntN(1<<chance.IntN(9)))
			for i := range items {
				items[i] = draw()
			}
			all = append(all, items...)
			require.NoError(t, s.Add(items))
			r := s.Reader()
			for range 20 {
				from, known, want := draw(), false, []uint64{}
				for _, item := range all {
					if known = known || item.Group == from.Group; item.Group == from.Group && item.Key == from.Key && item.Value >= from.Value {
						want = append(want, item.Value)
					}
				}
				require.Equal(t, known, r.Open(from.Group), "seed %d", seed)
				value, found := r.Least(from)
				require.True(t, found == (len(want) > 0) && (!found || value == slices.Min(want)), "seed %d", seed)
			}
			require.NoError(t, r.Err())
		}
		require.Equal(t, seed%3 < 2, s.OnDisk())
		require.LessOrEqual(t, len(s.runs), 4)
		s.Close()
	}
}

func TestABadDiskGivesErrorsAndLosesNothing(t *testing.T) {
	s := &Set{Dir: t.TempDir()}
	defer s.Close()
	require.NoError(t, s.Add([]Item{{Group: 1}}))
	require.NoError(t, s.Add([]Item{{Group: 2}}))
	require.NoError(t, os.Remove(s.Dir), "no file has a name")
	require.Error(t, s.Add([]Item{{Group: 3}}))
	r := s.Reader()
	require.Equal(t, []bool{true, true, false}, []bool{r.Open(1), r.Open(2), r.Open(3)})

	_, err := s.runs[0].file.WriteAt([]byte{9}, 0)
	require.NoError(t, err)
	r = s.Reader()
	r.Open(1)
	require.ErrorIs(t, r.Err(), ErrUnreadable)
}

func TestAFileThatWouldCrowdTheDiskIsNotBegun(t *testing.T) {
	dir := t.TempDir()
	usage, err := vfs.Default.GetDiskUsage(dir)
	require.NoError(t, err)
	large := &run{count: int(usage.AvailBytes / 4 * 3 / ItemBytes)}
	defer large.close()
	require.ErrorIs(t, large.write(dir, func([]Item) error { return errors.New("begun") }), syscall.ENOSPC)
}
