package disk_test

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// generation is a segment's file, and how it came from the one before.
type generation struct {
	id           model.ExtentID
	file, erased []byte
	edits        model.Edits
}

func generations(seed uint64, count int) []generation {
	source := rand.NewChaCha8([32]byte{byte(seed)})
	random := rand.New(source)
	noise := func(size int) []byte {
		data := make([]byte, size)
		_, _ = source.Read(data)
		return data
	}
	all := []generation{{id: 1, file: noise(9*model.PageSize + random.IntN(3)*5000)}}
	for len(all) < count {
		base := all[len(all)-1]
		at := 1000 + random.Uint32N(4*model.PageSize)
		next := generation{id: base.id + 1, erased: base.file[at:][:8], edits: model.Edits{
			{Offset: at, Data: noise(8 + random.IntN(2*model.PageSize))},
			{Offset: uint32(len(base.file) - 100), Data: noise(100 + random.IntN(2)*20_000)},
		}}
		next.file = make([]byte, next.edits.Size(uint32(len(base.file))))
		copy(next.file, base.file)
		next.edits.Apply(next.file, 0)
		all = append(all, next)
	}
	return all
}

func (g generation) amend(d *disk.Disk, base generation) error {
	return d.Amend(g.id, base.id, uint32(len(base.file)), g.edits)
}

// isIn requires that the disk gives the file's very bytes, or an error.
func (g generation) isIn(t *testing.T, d *disk.Disk) bool {
	read, err := extent.ReadPages(0, uint32(len(g.file)), func(offset, limit uint32) ([]byte, error) { return d.Read(g.id, offset, limit, disk.Uncached) })
	require.True(t, err != nil || bytes.Equal(g.file, read), "extent %d has other bytes", g.id)
	return err == nil
}

func allBytes(t *testing.T, files vfs.FS, folder string) (all []byte) {
	names, err := files.List(folder)
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "0") }) {
		file, err := files.Open(files.PathJoin(folder, name))
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		all = append(all, data...)
	}
	return all
}

func TestAnHeirTakesOverItsBasesFileAndLeavesNoneOfTheOldBytes(t *testing.T) {
	folder, line := t.TempDir(), generations(1, 4)
	d, err := disk.Open(vfs.Default, folder, 64<<20)
	require.NoError(t, err)
	require.NoError(t, d.Keep(1, line[0].file, false))
	for i, g := range line[1:] {
		require.NoError(t, g.amend(d, line[i]))
		require.True(t, g.isIn(t, d) && line[i].isIn(t, d))
		require.Len(t, allBytes(t, vfs.Default, folder), int(d.Usage().Stored))
		require.Less(t, int(d.Usage().Stored), len(g.file)+7*model.PageSize)

		require.NoError(t, d.Remove(line[i].id))
		require.Empty(t, d.Recount())
		require.True(t, g.isIn(t, d) && !line[i].isIn(t, d))
		left := allBytes(t, vfs.Default, folder)
		require.False(t, bytes.Contains(left, g.erased))
		require.EqualValues(t, []int{len(left), len(left)}, []int{int(d.Usage().Stored), int(model.PagedLength(uint32(len(g.file))))})
	}
}

func TestAnHeirSurvivesAPowerCutOrAFaultAtEveryStep(t *testing.T) {
	for failing, steps := 0, 1; failing <= steps; failing++ {
		seed := uint64(failing)
		memory, line, random := vfs.NewCrashableMem(), generations(seed, 3), rand.New(rand.NewPCG(seed, 0))
		step, armed, newest := 0, false, 0
		files := errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if !armed {
				return nil
			}
			if step++; failing == 0 || step >= failing && step < failing+5 {
				crashed := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
				after := open(t, crashed, 0)
				require.True(t, line[newest].isIn(t, after), "step %d", step)
				for _, g := range line {
					g.isIn(t, after)
				}
				for _, g := range line[:newest] {
					if _, listed := after.Copies()[g.id]; listed {
						require.NoError(t, after.Remove(g.id))
					}
				}
				require.True(t, line[newest].isIn(t, after), "step %d", step)
				require.True(t, newest == 0 || !bytes.Contains(allBytes(t, crashed, dir), line[newest].erased), "step %d", step)
			}
			if step == failing {
				return errorfs.ErrInjected
			}
			return nil
		}))
		d := open(t, files, 0)
		require.NoError(t, d.Keep(1, line[0].file, false))
		armed = true
		for i, g := range line[1:] {
			if g.amend(d, line[i]) != nil {
				require.NoError(t, d.Keep(g.id, g.file, true))
			}
			if newest++; d.Remove(line[i].id) != nil {
				require.NoError(t, d.Remove(line[i].id))
			}
		}
		armed, steps = false, max(steps, step)
		require.True(t, line[2].isIn(t, d))
	}
}

func TestAnHeirOfAHalfCompletedCopyGetsNoErasedPageBack(t *testing.T) {
	for failing, failed := 1, true; failed; failing++ {
		memory, line, step := vfs.NewMem(), generations(3, 3), math.MinInt
		d := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if step++; step == failing {
				return errorfs.ErrInjected
			}
			return nil
		})), 0)
		require.NoError(t, d.Keep(1, line[0].file, false))
		require.NoError(t, line[1].amend(d, line[0]))
		require.NoError(t, line[2].amend(d, line[1]))
		step = 0
		_ = d.Remove(1) // it may fail
		failed, step = step >= failing, math.MinInt

		require.NoError(t, d.Remove(2))
		require.NoError(t, d.Remove(1))
		require.False(t, bytes.Contains(allBytes(t, memory, dir), line[1].erased), "step %d", failing)
		require.True(t, line[2].isIn(t, d), "step %d", failing)
	}
}

func TestHeirsOfOneBaseAndOfEachOtherOutliveItAndCanBeMended(t *testing.T) {
	for seed := range uint64(40) {
		files, line, random := vfs.NewMem(), generations(seed, 3), rand.New(rand.NewPCG(seed, 0))
		d, twin := open(t, files, 0), line[1]
		twin.id = 9
		require.NoError(t, d.Keep(1, line[0].file, false))
		require.NoError(t, line[1].amend(d, line[0]))
		require.NoError(t, line[2].amend(d, line[1]))
		require.NoError(t, twin.amend(d, line[0]))
		for left := append(line, twin); len(left) > 0; left = left[1:] {
			if names, _ := files.List(dir); random.IntN(2) == 0 {
				slices.Sort(names)
				file, err := files.OpenReadWrite(dir+"/"+names[0], vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("damage"), []int64{2, 9000}[random.IntN(2)])
				require.NoError(t, err)
				d = open(t, files, 0)
				for _, g := range left {
					for whole := false; !whole; {
						whole, err = d.Mend(model.Extent{ID: g.id, Length: model.PagedLength(uint32(len(g.file)))}, true, func(offset, limit uint32) ([]byte, error) {
							return extent.Pages(nil, g.id, g.file, offset, limit), nil
						})
						require.NoError(t, err)
					}
				}
			}
			for _, g := range left {
				require.True(t, g.isIn(t, d), "seed %d, extent %d", seed, g.id)
			}
			random.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
			require.NoError(t, d.Remove(left[0].id))
		}
		require.Empty(t, allBytes(t, files, dir))
		require.Zero(t, d.Usage().Stored)
	}
}

func FuzzAmendment(f *testing.F) {
	f.Add([]byte("\x14\x00\x00\x00\x01\x00\x00\x00\x00\x80\x00\x00\x01\x00\x00\x00"))
	base := generations(0, 1)[0]
	f.Fuzz(func(t *testing.T, head []byte) {
		files := vfs.NewMem()
		require.NoError(t, open(t, files, 0).Keep(base.id, base.file, false))
		put(t, files, dir+"/000000000002-1.pages", codec.AppendChecksum(head, 0))
		if records, err := open(t, files, 0).Read(2, 0, 1, disk.Once); err == nil {
			require.Equal(t, base.file[:model.PageSize], records[extent.HeaderSize:])
		}
	})
}
