package rulings

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func numbered(numbers ...uint64) (rulings []model.Ruling) {
	for _, n := range numbers {
		rulings = append(rulings, model.Ruling{Stamp: model.RulingStamp{Head: 9, Number: n}, Kind: model.RuledTakedown, Subjects: []string{"did:web:a.test"}})
	}
	return rulings
}

func TestAFileKeepsWhatItHadBeforeAWriteThatWasTornAnywhere(t *testing.T) {
	whole := appendRulings(slices.Clone(header), numbered(3, 1))
	for length := range whole {
		files := vfs.NewCrashableMem()
		torn, err := files.Create("rulings", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = torn.Write(slices.Clone(whole[:length]))
		require.NoError(t, err)
		f, err := Open(files, "rulings")
		require.NoError(t, err)
		require.NoError(t, f.Add(0, numbered(2, 4, 2)))
		want := numbered(2, 4)
		if length >= len(appendRulings(slices.Clone(header), numbered(3))) {
			want = numbered(2, 3, 4)
		}
		again, err := Open(files.CrashClone(vfs.CrashCloneCfg{}), "rulings")
		require.NoError(t, err)
		all, set := again.Line(0)
		_, before := f.Line(0)
		require.Equal(t, want, all)
		require.Equal(t, before, set)
	}
}

func TestANewerFormatIsRefused(t *testing.T) {
	_, _, err := decode(append([]byte(magic), formatVersion+1))
	require.ErrorContains(t, err, "newer driftwood")
}

func FuzzDecode(f *testing.F) {
	f.Add(appendRulings(slices.Clone(header), numbered(1, 2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if rulings, end, _ := decode(data); end > 0 {
			again, _, err := decode(data[:end])
			require.NoError(t, err)
			require.Equal(t, rulings, again)
		}
	})
}

func TestAFileKeepsEachBranchApart(t *testing.T) {
	files := vfs.NewMem()
	f, err := Open(files, "rulings")
	require.NoError(t, err)
	require.NoError(t, f.Add(0, numbered(1, 4)))
	require.NoError(t, f.Add(7, numbered(1, 2, 3)))
	require.NoError(t, f.Add(8, numbered(5)))
	require.NoError(t, f.Add(0, numbered(2)))
	again, err := Open(files, "rulings")
	require.NoError(t, err)
	for _, f := range []*File{f, again} {
		for branch, want := range map[uint64][]model.Ruling{0: numbered(1, 2, 4), 7: numbered(1, 2, 3, 4), 8: numbered(1, 2, 4, 5), 9: numbered(1, 2, 4)} {
			all, set := f.Line(branch)
			require.Equal(t, want, all)
			require.EqualValues(t, len(want), set.Count)
		}
	}
}
