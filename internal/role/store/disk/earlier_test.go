package disk_test

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"math/rand/v2"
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

// testdata/amended.zip has every folder that ee316e5b passes through as it amends extent 1 to 2 and that to 3, and removes
// the bases, in three orders. Each folder's name ends in the extents that ee316e5b reads from it.

// amendedFile is what one of those extents holds.
func amendedFile(id model.ExtentID) []byte {
	const page = model.PageSize
	file := bytes.Repeat([]byte{'1'}, 3*page+100)
	if id >= 2 {
		copy(file[page+5:], "2222222222")
	}
	if id == 3 {
		copy(file[5:], "3333333333")
		file = append(file[:3*page], bytes.Repeat([]byte{'3'}, page+7)...)
	}
	return file
}

// eachAmendedFolder gives a function that makes the folder anew.
func eachAmendedFolder(t *testing.T, check func(t *testing.T, load func() *vfs.MemFS, whole []model.ExtentID)) {
	archive, err := zip.OpenReader("testdata/amended.zip")
	require.NoError(t, err)
	defer archive.Close()
	folders, err := fs.ReadDir(archive, ".")
	require.NoError(t, err)
	require.Len(t, folders, 25)
	for _, folder := range folders {
		t.Run(folder.Name(), func(t *testing.T) {
			var whole []model.ExtentID
			_, digits, _ := strings.Cut(folder.Name(), "whole-")
			for _, digit := range digits {
				whole = append(whole, model.ExtentID(digit-'0'))
			}
			check(t, func() *vfs.MemFS { return loadFolder(t, archive, folder.Name()) }, whole)
		})
	}
}

func loadFolder(t *testing.T, archive fs.FS, folder string) *vfs.MemFS {
	files := vfs.NewCrashableMem()
	entries, err := fs.ReadDir(archive, folder)
	require.NoError(t, err)
	for _, entry := range entries {
		content, err := fs.ReadFile(archive, folder+"/"+entry.Name())
		require.NoError(t, err)
		put(t, files, dir+"/"+entry.Name(), content)
	}
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func requireAmended(t *testing.T, d *disk.Disk, whole []model.ExtentID) {
	require.Len(t, d.Copies(), len(whole))
	for _, id := range whole {
		want := amendedFile(id)
		read, err := extent.ReadPages(0, uint32(len(want)), func(offset, limit uint32) ([]byte, error) {
			return d.Read(id, offset, limit, disk.Uncached)
		})
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, read), "extent %d has other bytes", id)
	}
}

func TestAmendedCopiesOpenWholeAndOutliveTheirBases(t *testing.T) {
	eachAmendedFolder(t, func(t *testing.T, load func() *vfs.MemFS, whole []model.ExtentID) {
		files := load()
		d := open(t, files, 0)
		for ; len(whole) > 0; whole = whole[1:] {
			requireAmended(t, d, whole)
			require.NoError(t, d.Remove(whole[0]))
		}
		names, err := files.List(dir)
		require.NoError(t, err)
		require.NotRegexp(t, "000000", names)
		require.Zero(t, d.Usage().Stored)
	})
}

func TestAmendedCopiesSurviveAPowerCutOrAFaultAtEveryStepOfOpening(t *testing.T) {
	eachAmendedFolder(t, func(t *testing.T, load func() *vfs.MemFS, whole []model.ExtentID) {
		for failing, steps := 1, 1; failing <= steps; failing++ {
			files, step, random := load(), 0, rand.New(rand.NewPCG(uint64(failing), 0))
			_, _ = disk.Open(errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error { // it may fail
				step++
				if step != failing {
					return nil
				}
				crashed := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
				requireAmended(t, open(t, crashed, 0), whole)
				return errorfs.ErrInjected
			})), dir, 0)
			steps = max(steps, step+1)
			requireAmended(t, open(t, files, 0), whole)
		}
	})
}

func TestAnInheritedFileIsMended(t *testing.T) {
	eachAmendedFolder(t, func(t *testing.T, load func() *vfs.MemFS, whole []model.ExtentID) {
		files := load()
		open(t, files, 0)
		names, err := files.List(dir)
		require.NoError(t, err)
		for _, name := range names {
			file, err := files.OpenReadWrite(dir+"/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), model.PageSize+9000)
			require.NoError(t, err)
		}
		d := open(t, files, 0)
		for _, id := range whole {
			want := amendedFile(id)
			fetch := func(offset, limit uint32) ([]byte, error) { return extent.Pages(nil, id, want, offset, limit), nil }
			for mended := false; !mended; {
				mended, err = d.Mend(model.Extent{ID: id, Length: model.PagedLength(uint32(len(want)))}, true, fetch)
				require.NoError(t, err)
			}
		}
		requireAmended(t, open(t, files, 0), whole)
	})
}

func FuzzAmendment(f *testing.F) {
	f.Add([]byte("\x14\x00\x00\x00\x01\x00\x00\x00\x00\x80\x00\x00\x01\x00\x00\x00"))
	base := amendedFile(1)
	f.Fuzz(func(t *testing.T, head []byte) {
		files := vfs.NewMem()
		require.NoError(t, open(t, files, 0).Keep(1, base, false))
		put(t, files, dir+"/000000000002-1.pages", codec.AppendChecksum(head, 0))
		if records, err := open(t, files, 0).Read(2, 0, 1, disk.Once); err == nil {
			require.Equal(t, base[:model.PageSize], records[extent.HeaderSize:])
		}
	})
}
