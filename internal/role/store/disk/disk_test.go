package disk_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
)

const (
	dir  = "/extents"
	id   = model.ExtentID(7)
	path = dir + "/000000000007.v1"
)

// sample is an extent's records, and the file that they make.
type sample struct {
	locs []model.Location
	file []byte
}

func newSample(sizes ...int) sample {
	var s sample
	for i, size := range sizes {
		payload := bytes.Repeat([]byte{byte(i + 1)}, size)
		at := model.Location{Extent: id, Offset: s.length(), Length: uint32(extent.HeaderSize + size), Checksum: extent.Checksum(payload)}
		header := extent.Header(at)
		s.locs, s.file = append(s.locs, at), slices.Concat(s.file, header[:], payload)
	}
	return s
}

func (s sample) length() uint32 { return uint32(len(s.file)) }

func (s sample) append(a *disk.Appender, i int) error {
	return a.Append(s.locs[i], s.file[s.locs[i].Offset+extent.HeaderSize:s.locs[i].End()])
}

// fetch gives one record at a time.
func (s sample) fetch(offset, _ uint32) ([]byte, error) {
	i := slices.IndexFunc(s.locs, func(at model.Location) bool { return at.Offset == offset })
	return s.file[offset:s.locs[i].End()], nil
}

func open(t testing.TB, files vfs.FS, maxBytes int64) *disk.Disk {
	d, err := disk.Open(files, dir, maxBytes)
	require.NoError(t, err)
	return d
}

func create(t *testing.T, d *disk.Disk) *disk.Appender {
	a, err := d.Create(id)
	require.NoError(t, err)
	t.Cleanup(func() { a.Close() })
	return a
}

func put(t testing.TB, files vfs.FS, name string, content []byte) {
	require.NoError(t, files.MkdirAll(dir, 0o755))
	file, err := files.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content)) // Write may modify its argument
	require.NoError(t, errors.Join(err, file.Close()))
}

func mend(d *disk.Disk, length uint32, fetch disk.Fetch) error {
	for {
		if whole, err := d.Mend(model.Extent{ID: id, Length: length}, false, fetch); whole || err != nil {
			return err
		}
	}
}

// served returns all that a disk gives of the extent, from its start.
func served(d *disk.Disk) []byte {
	all := []byte{}
	for {
		records, err := d.Read(id, uint32(len(all)), 5000, disk.Cached)
		if err != nil {
			return all
		}
		all = append(all, records...)
	}
}

func TestFormatIsStable(t *testing.T) {
	files := vfs.NewMem()
	s := newSample(2)
	require.NoError(t, s.append(create(t, open(t, files, 0)), 0))
	file, err := files.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, "02000000a66ca810fa35c3f30101", fmt.Sprintf("%x", content))
}

func TestNewerFormatIsRefusedAndOtherFilesAreLeftAlone(t *testing.T) {
	files := vfs.NewMem()
	put(t, files, dir+"/notes.txt", []byte("x"))
	put(t, files, dir+"/7.v1", []byte("x"))
	require.Empty(t, open(t, files, 0).Copies())
	put(t, files, dir+"/000000000008.v2", nil)
	_, err := disk.Open(files, dir, 0)
	require.ErrorContains(t, err, "has format 2")
}

func TestPowerLossKeepsWhatWasSyncedAndTheRestMends(t *testing.T) {
	s := newSample(1, 9000, 300, 4084, 20_000, 5, 7000, 4096)
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		files := vfs.NewCrashableMem()
		crash := func() *disk.Disk {
			files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(3) * 40, RNG: rng})
			return open(t, files, 0)
		}
		a := create(t, open(t, files, 0))
		var synced uint32
		for i := range 1 + rng.IntN(len(s.locs)) {
			require.NoError(t, s.append(a, i))
			if rng.IntN(3) == 0 {
				var err error
				synced, err = a.Sync()
				require.NoError(t, err)
				require.Equal(t, s.locs[i].End(), synced)
			}
		}
		d := crash()
		for whole := false; !whole; {
			got := served(d)
			require.GreaterOrEqual(t, len(got), int(synced), "seed %d", seed)
			require.Equal(t, s.file[:len(got)], got, "seed %d", seed)
			var err error
			whole, err = d.Mend(model.Extent{ID: id, Length: s.length()}, false, s.fetch)
			require.NoError(t, err)
			synced = max(synced, d.Copies()[id].Sound)
			if rng.IntN(4) == 0 {
				d = crash()
			}
		}
		require.Equal(t, s.file, served(crash()), "seed %d", seed)
	}
}

func TestEveryFlippedByteIsFoundNeverServedAndMended(t *testing.T) {
	s := newSample(3, 40, 1, 9)
	for i := range s.file {
		files, damaged := vfs.NewMem(), slices.Clone(s.file)
		damaged[i] ^= 1 << (i % 8)
		put(t, files, path, damaged)
		d := open(t, files, 0)
		got := served(d)
		require.LessOrEqual(t, len(got), i)
		require.Equal(t, s.file[:len(got)], got)
		require.True(t, d.Copies()[id].Damaged)

		fetches := 0
		require.NoError(t, mend(d, s.length(), func(offset, limit uint32) ([]byte, error) { fetches++; return s.fetch(offset, limit) }))
		require.Equal(t, 1, fetches)
		require.Equal(t, s.file, served(d))
		require.Equal(t, disk.Copy{Size: s.length(), Sound: s.length()}, d.Copies()[id])
	}
}

func TestFileChangedUnderARunningStoreIsMended(t *testing.T) {
	s := newSample(100, 200, 300)
	for name, spoil := range map[string]func(vfs.FS){
		"deleted":   func(files vfs.FS) { require.NoError(t, files.Remove(path)) },
		"truncated": func(files vfs.FS) { put(t, files, path, s.file[:s.locs[1].End()]) },
		"zeroed":    func(files vfs.FS) { put(t, files, path, make([]byte, s.length())) },
		"shifted":   func(files vfs.FS) { put(t, files, path, s.file[s.locs[1].Offset:]) },
	} {
		files := vfs.NewMem()
		d := open(t, files, 0)
		require.NoError(t, mend(d, s.length(), s.fetch))
		spoil(files)
		require.Less(t, len(served(d)), len(s.file), name)
		require.True(t, d.Copies()[id].Damaged, name)
		require.NoError(t, mend(d, s.length(), s.fetch))
		require.Equal(t, s.file, served(d), name)
		require.EqualValues(t, s.length(), d.Usage().Stored, name)
	}
}

func TestRecountFindsFilesThatShrankOrVanishedWithoutARead(t *testing.T) {
	s := newSample(10, 20)
	for name, harm := range map[string]func(vfs.FS){
		"shrank":   func(files vfs.FS) { put(t, files, path, s.file[:5]) },
		"vanished": func(files vfs.FS) { require.NoError(t, files.Remove(path)) },
	} {
		files := vfs.NewMem()
		put(t, files, path, slices.Concat(s.file, []byte("past the seal")))
		d := open(t, files, 0)
		d.Recount()
		require.False(t, d.Copies()[id].Damaged, name)
		harm(files)
		d.Recount()
		require.True(t, d.Copies()[id].Damaged, name)
		require.NoError(t, mend(d, s.length(), s.fetch))
		d.Recount()
		require.Equal(t, disk.Copy{Size: s.length(), Sound: s.length()}, d.Copies()[id], name)
	}
}

func TestAFileThatIsPutBackIsTakenUpEvenUnderAWriter(t *testing.T) {
	s, files := newSample(10, 20), vfs.NewMem()
	d := open(t, files, 0)
	a := create(t, d)
	require.NoError(t, errors.Join(s.append(a, 0), s.append(a, 1), files.Rename(path, "/aside")))
	d.Recount()
	_, err := d.Read(id, 0, 100, disk.Cached)
	require.ErrorIs(t, err, extent.ErrNoRecord)

	require.NoError(t, files.Rename("/aside", path))
	_, err = d.Read(id, 0, 100, disk.Cached)
	require.NotErrorIs(t, err, extent.ErrNoRecord)
	d.Recount()
	require.Equal(t, s.file, served(d))
}

func TestTheNextSoundRecordIsFoundBehindAnyFlippedByte(t *testing.T) {
	s := newSample(3, 40, 1, 9)
	for bad, at := range s.locs {
		for i := at.Offset; i < at.End(); i++ {
			files, damaged, want := vfs.NewMem(), slices.Clone(s.file), at.End()
			if damaged[i] ^= 1; bad == len(s.locs)-1 {
				want = extent.NoOffset
			}
			put(t, files, path, damaged)
			next, err := open(t, files, 0).NextSound(id, at.Offset)
			require.NoError(t, err)
			require.Equal(t, want, next)
		}
	}
}

func TestMendRefusesBadRecords(t *testing.T) {
	s := newSample(100, 200)
	d := open(t, vfs.NewMem(), 0)
	require.ErrorIs(t, mend(d, s.length(), func(uint32, uint32) ([]byte, error) { return s.file[s.locs[1].Offset:], nil }), extent.ErrCorrupt)
	require.Error(t, mend(d, s.length(), func(uint32, uint32) ([]byte, error) { return nil, nil }))
	require.Zero(t, d.Usage().Stored)
}

func TestAppendRefusesWhatWouldSpoilACopy(t *testing.T) {
	s := newSample(10, 20)
	d := open(t, vfs.NewMem(), 0)
	a := create(t, d)
	require.ErrorContains(t, s.append(a, 1), "does not follow")
	require.ErrorIs(t, a.Append(s.locs[0], make([]byte, 10)), extent.ErrCorrupt)
	require.ErrorContains(t, a.Append(s.locs[0], make([]byte, 11)), "cannot have")
	require.NoError(t, s.append(a, 0))
	require.ErrorContains(t, s.append(a, 0), "does not follow")
	_, err := d.Create(id)
	require.ErrorContains(t, err, "begun already")

	require.NoError(t, d.Remove(id))
	_, err = a.Sync()
	require.ErrorContains(t, err, "deleted")
	require.Zero(t, d.Usage().Stored)
}

func TestEachSyncCoversTheRecordsThatWereLeftToIt(t *testing.T) {
	s := newSample(slices.Repeat([]int{100, 600_000, 7, 3 << 20, 1 << 20}, 5)...)
	folder := t.TempDir()
	d, err := disk.Open(vfs.Default, folder, 0)
	require.NoError(t, err)
	a, ends := create(t, d), make(chan uint32, len(s.locs))
	go func() {
		defer close(ends)
		for _, at := range s.locs {
			if a.AppendBySync(at, s.file[at.Offset+extent.HeaderSize:at.End()]) == nil {
				ends <- at.End()
			}
		}
	}()
	for end := range ends {
		synced, err := a.Sync()
		require.NoError(t, err)
		require.GreaterOrEqual(t, synced, end)
	}
	require.True(t, bytes.Equal(s.file, served(d)))
}

func TestFailedWriteOrSyncPoisonsTheCopyUntilItIsRewritten(t *testing.T) {
	s := newSample(100, 200, 300)
	for _, failing := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData, errorfs.OpFileSync} {
		armed, firstWrites := false, 0
		d := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && op.Offset == 0 {
				firstWrites++
			}
			if armed && op.Kind == failing {
				armed = false
				return syscall.EIO
			}
			return nil
		})), 0)
		a := create(t, d)
		require.NoError(t, s.append(a, 0))
		armed = true
		appendErr := s.append(a, 1)
		_, syncErr := a.Sync()
		require.ErrorIs(t, errors.Join(appendErr, syncErr), syscall.EIO)

		_, err := a.Sync()
		require.Error(t, err, "a second sync would succeed, and prove nothing")
		require.Error(t, s.append(a, 2))
		require.Zero(t, d.Copies()[id].Sound)
		require.NoError(t, mend(d, s.length(), s.fetch))
		require.Equal(t, 2, firstWrites)
		require.Equal(t, s.file, served(d))
	}
}

func TestShortageOfDescriptorsIsNotDamage(t *testing.T) {
	files := vfs.NewMem()
	put(t, files, path, newSample(10).file)
	d := open(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			return syscall.EMFILE
		}
		return nil
	})), 0)
	require.Empty(t, served(d))
	require.False(t, d.Copies()[id].Damaged)
}

func TestFullDiskKeepsItsReserveAndRecoversWithAMargin(t *testing.T) {
	const reserve, margin = 256<<20 + 1<<30, 64 << 20
	s := newSample(600, 600)
	files := vfs.NewMem()
	d := open(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate { // the figures below would not show a ballast
			return syscall.ENOTSUP
		}
		return nil
	})), 0)
	setFree := func(n uint64) {
		files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: n, TotalBytes: 100 << 30})
		require.NoError(t, d.Measure())
	}
	setFree(reserve + 1000)
	a := create(t, d)
	require.NoError(t, s.append(a, 0))
	require.ErrorIs(t, mend(d, s.length(), s.fetch), extent.ErrFull)
	require.False(t, d.Usage().Full, "repair must not stop live writes")
	require.ErrorIs(t, s.append(a, 1), extent.ErrFull)
	setFree(reserve + margin - 1)
	require.ErrorIs(t, s.append(a, 1), extent.ErrFull)
	setFree(reserve + margin)
	require.NoError(t, s.append(a, 1))
	setFree(reserve - 1)
	require.True(t, d.Usage().Full, "something else filled the disk")
	require.True(t, d.Fits(128<<20, true), "rewriting is what frees a full store")
	require.False(t, d.Fits(1, false), "the workspace is for the draft whose turn it is")
	setFree(128<<20 + 1000)
	require.True(t, d.Fits(500, true), "even if the sequencer's state has taken the workspace")
	require.False(t, d.Fits(501, true), "it leaves room for a smaller segment")
}

func FuzzReadServesOnlySoundRecords(f *testing.F) {
	f.Add(newSample(1, 50, 7).file, uint32(13), uint32(20))
	f.Fuzz(func(t *testing.T, content []byte, offset, limit uint32) {
		files := vfs.NewMem()
		put(t, files, path, content)
		records, err := open(t, files, 0).Read(id, offset, limit, disk.Cached)
		if err != nil {
			require.ErrorIs(t, err, extent.ErrNoRecord)
			return
		}
		require.Equal(t, content[offset:][:len(records)], records)
		for at := (model.Location{Offset: offset}); len(records) > 0; records = records[at.Length:] {
			at, err = extent.ParseHeader(id, at.End(), [extent.HeaderSize]byte(records))
			require.NoError(t, err)
			require.Equal(t, at.Checksum, extent.Checksum(records[extent.HeaderSize:at.Length]))
		}
	})
}

func BenchmarkOpen64000(b *testing.B) {
	folder := b.TempDir()
	for i := range 64_000 {
		file, err := vfs.Default.Create(fmt.Sprintf("%s/%012d.v1", folder, i+1), vfs.WriteCategoryUnspecified)
		require.NoError(b, err)
		require.NoError(b, file.Close())
	}
	for b.Loop() {
		d, err := disk.Open(vfs.Default, folder, 0)
		require.NoError(b, err)
		require.Len(b, d.Copies(), 64_000)
	}
}

func TestAFullStoreKnowsWhetherExpiryWouldHelp(t *testing.T) {
	s, files := newSample(600), vfs.NewMem()
	put(t, files, path, s.file)
	measure := func(maxBytes int64, free uint64) disk.Usage {
		files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: 1600})
		usage := open(t, files, maxBytes).Usage()
		require.True(t, usage.Full)
		return usage
	}
	const needed = 1600/4 + 1600/8 + 1600/16 // the reserve, the workspace and the margin
	stored := uint64(s.length())
	require.Zero(t, measure(0, needed-stored).Lacks)
	others := measure(0, needed-stored-10)
	require.True(t, others.Lacks == 10 && !others.Limited)
	require.Zero(t, measure(int64(stored), 900).Lacks, "its own events fill the limit")

	d := open(t, vfs.NewMem(), 500)
	require.ErrorIs(t, s.append(create(t, d), 0), extent.ErrFull)
	require.True(t, d.Usage().Lacks > 0 && d.Usage().Limited, "one record is above the limit")
}

func TestARecordThatACopyNeverHadIsMissingAndNotDamaged(t *testing.T) {
	s, d := newSample(3, 40, 9), open(t, vfs.NewMem(), 0)
	_, err := d.MendAt(model.Extent{ID: id, Length: s.length()}, s.locs[2].Offset, false, s.fetch)
	require.NoError(t, err)
	for _, at := range s.locs[:2] {
		_, err = d.Read(id, at.Offset, at.Length, disk.Once)
		require.ErrorIs(t, err, extent.ErrNoRecord)
		require.NotErrorIs(t, err, extent.ErrCorrupt)
	}
	require.NoError(t, mend(d, s.length(), s.fetch))
	require.Equal(t, s.file, served(d))
}

func TestASegmentOfOneLargeBatchFitsMostOfTheWorkspace(t *testing.T) {
	files := vfs.NewMem()
	put(t, files, path, make([]byte, 21_000))
	d := open(t, files, 24_000)
	require.True(t, d.Fits(2000, true))
	require.False(t, d.Fits(2001, true))
}

func TestASmallStoreKeepsRoomToRewriteItsLargestRecord(t *testing.T) {
	const capacity, workspace, large = 24_000, 3000, 5000
	for _, restart := range []bool{false, true} {
		for before := 0; before < capacity; before += 1500 {
			files := vfs.NewMem()
			put(t, files, dir+"/000000000001.v1", make([]byte, before))
			d, s := open(t, files, capacity), newSample(100, large)
			a := create(t, d)
			if err := errors.Join(s.append(a, 0), s.append(a, 1)); err != nil {
				require.ErrorIs(t, err, extent.ErrFull)
				require.Greater(t, before, capacity/3)
				require.Zero(t, d.Usage().Lacks, "it fits once the others are gone")
				continue
			}
			if restart {
				d = open(t, files, capacity)
			}
			put(t, files, dir+"/000000000002.v1", make([]byte, d.Usage().Room))
			d.Recount()
			require.True(t, d.Fits(workspace/4+large, true), "after %d bytes", before)
			require.NoError(t, d.Remove(id))
			require.Equal(t, capacity-workspace-d.Usage().Stored, d.Usage().Room)
		}
	}
}

func TestAStoreThatIsTooSmallToRewriteARecordSaysSo(t *testing.T) {
	d := open(t, vfs.NewMem(), 24_000)
	require.NoError(t, newSample(13_000).append(create(t, d), 0))
	require.NoError(t, d.Measure())
	require.True(t, d.Usage().Full && d.Usage().Outgrown)
}

func TestAStoreOfAFewMegabytesCanRewriteAnyRecordThatItTakes(t *testing.T) {
	const capacity, batch = 7_500_000, 3_800_000 // two commits of 1.9 MB
	d := open(t, vfs.NewMem(), capacity)
	require.NoError(t, newSample(batch).append(create(t, d), 0))
	require.NoError(t, d.Measure())
	require.NoError(t, d.Keep(id+1, make([]byte, batch), true))
	require.NoError(t, d.Measure())
	require.False(t, d.Fits(batch, true), "it passes its limit no further")
}

func TestScatteredReadsGiveASegmentsBytesWithoutItsHeaders(t *testing.T) {
	d, file, random := open(t, vfs.NewMem(), 0), make([]byte, 3<<20+17), rand.New(rand.NewPCG(1, 2))
	_, _ = rand.NewChaCha8([32]byte{}).Read(file)
	require.NoError(t, d.Keep(id, file, false))
	ranges, want := [][2]uint32{{uint32(len(file)) - 1, 1}}, slices.Clone(file[len(file)-1:])
	for range 100 {
		at := [2]uint32{random.Uint32N(2 << 20), random.Uint32N(40_000)}
		ranges, want = append(ranges, at), append(want, file[at[0]:][:at[1]]...)
	}
	got, err := d.ReadUnchecked(id, ranges, uint32(len(want)))
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got))
	_, err = d.ReadUnchecked(id, slices.Repeat(ranges, 3), 3*uint32(len(want)))
	require.ErrorContains(t, err, "have over 4194304 bytes")
	_, err = d.ReadUnchecked(id, [][2]uint32{{uint32(len(file)) - 1, 2}}, 2)
	require.ErrorIs(t, err, io.EOF)
}
