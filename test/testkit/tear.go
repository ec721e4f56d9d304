package testkit

import (
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sectorBytes = 512

// Tear copies a random half of the unsynced sectors of the files in dir from live
// to crashed, its clone with only what was synced. Unlike CrashClone's own
// choice, the result depends on the seed alone.
func Tear(crashed, live *vfs.MemFS, dir string, random *rand.Rand) {
	names, _ := crashed.List(dir)
	slices.Sort(names)
	for _, name := range names {
		path := crashed.PathJoin(dir, name)
		data, err := live.UnsafeGetFileDataBuffer(path)
		if err != nil {
			continue // it was removed or renamed
		}
		file, err := crashed.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			continue // a folder
		}
		for offset := 0; offset < len(data); offset += sectorBytes {
			if random.IntN(2) == 0 {
				_, _ = file.WriteAt(data[offset:min(offset+sectorBytes, len(data))], int64(offset))
			}
		}
		_ = file.Sync()
		_ = file.Close()
	}
}
