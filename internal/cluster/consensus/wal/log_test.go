package wal

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/test/testkit"
)

const (
	testDir     = "/data/log"
	testSegment = 2000
)

// plain is a log as a value, with no files behind it.
type plain struct {
	State   core.State
	Base    uint64
	Entries []string // their data
}

func plainOf(s core.Stored) plain {
	p := plain{State: s.State, Base: s.Base.Index, Entries: []string{}}
	for _, e := range s.Entries {
		p.Entries = append(p.Entries, string(e.GetData()))
	}
	return p
}

func (p plain) last() uint64 { return p.Base + uint64(len(p.Entries)) }

// next draws a change, and returns the log after it.
func (p plain) next(random *rand.Rand) (core.Change, plain) {
	p.State.Term++
	c := core.Change{State: new(p.State), Sync: true}
	switch kind := random.IntN(20); {
	case kind == 0:
		p.Base, p.Entries = p.Base+1+random.Uint64N(40), []string{}
		c.Base, c.Reset = &core.Base{Position: core.Position{Index: p.Base}}, true
	case kind < 3:
		drop := random.IntN(len(p.Entries) + 1)
		p.Base, p.Entries = p.Base+uint64(drop), p.Entries[drop:]
		c.Base = &core.Base{Position: core.Position{Index: p.Base}}
	default:
		p.Entries = slices.Clip(p.Entries[:len(p.Entries)-min(len(p.Entries), max(0, random.IntN(12)-8))])
		for range 1 + random.IntN(3) {
			data := strings.Repeat(string(rune('a'+random.IntN(26))), 1+random.IntN(400))
			p.Entries = append(p.Entries, data)
			c.Entries = append(c.Entries, &pb.Entry{Index: new(p.last()), Data: []byte(data)})
		}
	}
	return c, p
}

func open(t *testing.T, fs vfs.FS) (*Log, plain) {
	log, stored, err := Open(fs, testDir, testSegment, 0)
	require.NoError(t, err)
	return log, plainOf(stored)
}

func TestAPowerCutAtAnyStepKeepsWhatWasWritten(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs, before := vfs.NewCrashableMem(), plainOf(core.Stored{})
		after := before
		for range 30 {
			var crashed *vfs.MemFS
			fuse := random.IntN(80)
			log, found := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				fuse--
				if fuse < 0 && crashed == nil {
					crashed = fs.CrashClone(vfs.CrashCloneCfg{})
					testkit.Tear(crashed, fs, testDir, random)
				}
				return nil
			})))
			require.Contains(t, []plain{before, after}, found, "seed %d", seed)
			for before, after = found, found; crashed == nil; {
				var change core.Change
				before = after
				change, after = before.next(random)
				require.NoError(t, log.Write([]core.Change{change}))
			}
			fs = crashed
		}
	}
}

// cramped is a disk on which a third of all writes run out of room halfway.
type cramped struct {
	vfs.FS
	random *rand.Rand
}

type crampedFile struct {
	vfs.File
	random *rand.Rand
}

func (fs cramped) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category)
	return crampedFile{file, fs.random}, err
}

func (f crampedFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.random.IntN(3) > 0 {
		return f.File.WriteAt(data, offset)
	}
	n, err := f.File.WriteAt(data[:len(data)/2], offset)
	return n, errors.Join(err, syscall.ENOSPC)
}

// fill writes n changes, and repeats those that find the disk full.
func fill(t *testing.T, fs vfs.FS, n int) (*Log, plain) {
	random := rand.New(rand.NewPCG(1, 0))
	log, want := open(t, fs)
	for range n {
		var change core.Change
		change, want = want.next(random)
		err := log.Write([]core.Change{change})
		for volume.IsFull(err) {
			err = log.Write([]core.Change{change})
		}
		require.NoError(t, err)
	}
	return log, want
}

func TestAFullDiskSpoilsNothingAndSegmentsAreFreed(t *testing.T) {
	fs := vfs.NewCrashableMem()
	_, want := fill(t, cramped{fs, rand.New(rand.NewPCG(2, 0))}, 2000)
	log, got := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, want, got)
	names, err := fs.List(testDir)
	require.NoError(t, err)
	require.Greater(t, log.segments[0].number, uint64(300))
	require.Less(t, len(names), 20)
}

// reservedOnly is a full disk, on which a file has only the room that was set aside for it.
type reservedOnly struct{ vfs.FS }

type reservedFile struct{ vfs.File }

func (fs reservedOnly) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category)
	return reservedFile{file}, err
}

func (f reservedFile) WriteAt(data []byte, offset int64) (int, error) {
	if int(offset)+len(data) > testSegment {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func (reservedFile) Preallocate(offset, length int64) error {
	if offset+length > testSegment {
		return syscall.ENOSPC
	}
	return nil
}

func TestOnAFullDiskTheLogGoesOnInItsSpareFile(t *testing.T) {
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 0))
	log, want := open(t, reservedOnly{fs})
	for range 50 {
		var change core.Change
		change, want = want.next(random)
		require.NoError(t, log.Write([]core.Change{change}))
	}
	_, got := open(t, fs)
	require.Equal(t, want, got)
}

func TestRestartsDoNotPileUpReservedRoom(t *testing.T) {
	const reserve = 1 << 20
	dir := t.TempDir()
	for term := range uint64(10) {
		log, _, err := Open(vfs.Default, dir, reserve, 0)
		require.NoError(t, err)
		require.NoError(t, log.Write([]core.Change{{State: &core.State{Term: term}, Sync: true}}))
		require.NoError(t, log.Close())
	}
	names, err := vfs.Default.List(dir)
	require.NoError(t, err)
	var taken int64
	for _, name := range names {
		var info syscall.Stat_t
		require.NoError(t, syscall.Stat(vfs.Default.PathJoin(dir, name), &info))
		taken += info.Blocks * 512
	}
	require.Less(t, taken, int64(3*reserve))
}

// sealed returns a log of several segments, all needed, whose last record only moves the commit index.
func sealed(t *testing.T) (*vfs.MemFS, *Log) {
	fs := vfs.NewCrashableMem()
	log, _ := open(t, fs)
	for i := range uint64(22) {
		entry := &pb.Entry{Index: new(i + 1), Data: bytes.Repeat([]byte("x"), 150)}
		require.NoError(t, log.Write([]core.Change{{Entries: []*pb.Entry{entry}, Sync: true}}))
	}
	require.NoError(t, log.Write([]core.Change{{State: &core.State{Commit: 22}}}))
	require.Len(t, log.segments, 3)
	return fs, log
}

func TestEveryChangedByteThatWasSyncedIsFoundOrMended(t *testing.T) {
	fs, log := sealed(t)
	_, want := open(t, fs)
	for _, s := range log.segments {
		whole, err := fs.UnsafeGetFileDataBuffer(log.path(s.number))
		require.NoError(t, err)
		for i := range whole {
			changed := fs.CrashClone(vfs.CrashCloneCfg{})
			data, err := changed.UnsafeGetFileDataBuffer(log.path(s.number))
			require.NoError(t, err)
			data[i] ^= 0x10
			if _, stored, err := Open(changed, testDir, testSegment, 0); err == nil || s.number == 3 && i >= log.durable {
				require.NoError(t, err, "a torn end is no damage")
				require.Equal(t, want.Entries, plainOf(stored).Entries, "byte %d of segment %d", i, s.number)
			} else {
				require.ErrorIs(t, err, ErrDamaged, "byte %d of segment %d", i, s.number)
			}
		}
	}
}

func TestAGarbledBlockIsNeverTakenForATornEnd(t *testing.T) {
	for seed := range uint64(100) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		log, _, err := Open(fs, testDir, DefaultSegmentBytes, 0)
		require.NoError(t, err)
		entries, lastSynced := 1+random.Uint64N(30), 0
		for i := range entries {
			entry := &pb.Entry{Index: new(i + 1), Data: bytes.Repeat([]byte("x"), 1+random.IntN(1<<random.IntN(14)))}
			lastSynced = log.length
			require.NoError(t, log.Write([]core.Change{{Entries: []*pb.Entry{entry}, Sync: true}}))
			for range random.IntN(3) * random.IntN(40) {
				require.NoError(t, log.Write([]core.Change{{State: &core.State{Commit: i}}}))
			}
		}
		require.NoError(t, log.file.SyncData()) // as after the end of the process alone
		for block := 0; block < log.length+2*4096; block += 4096 {
			garbled := fs.CrashClone(vfs.CrashCloneCfg{})
			data, err := garbled.UnsafeGetFileDataBuffer(log.path(1))
			require.NoError(t, err)
			for i := block; i < min(block+4096, len(data)); i++ {
				data[i] = byte(random.Uint32())
			}
			for range 2 { // what is mended stays so
				if _, stored, err := Open(garbled, testDir, DefaultSegmentBytes, 0); err == nil || block+4096 > lastSynced {
					require.NoError(t, err, "seed %d, block at %d", seed, block)
					require.Len(t, stored.Entries, int(entries), "seed %d, block at %d", seed, block)
				} else {
					require.ErrorIs(t, err, ErrDamaged)
				}
			}
		}
	}
}

func TestAMissingSegmentIsFound(t *testing.T) {
	for _, number := range []uint64{1, 2} {
		fs, log := sealed(t)
		require.NoError(t, fs.Remove(log.path(number)))
		_, _, err := Open(fs, testDir, testSegment, 0)
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestANewerFormatIsRefused(t *testing.T) {
	fs, log := sealed(t)
	_, err := log.file.WriteAt(header{version: version + 1}.encode(position{3, log.length}), int64(log.length))
	require.NoError(t, err)
	_, _, err = Open(fs, testDir, testSegment, 0)
	require.ErrorIs(t, err, ErrNewer)
}

func TestADamagedSnapshotIsNeverRestored(t *testing.T) {
	fs := vfs.NewMem()
	inbox := Inbox{fs, "/"}
	require.NoError(t, inbox.Save(strings.NewReader("the whole of the state")))
	var restored []byte
	restore := func(r io.Reader) (err error) { restored, err = io.ReadAll(r); return err }
	require.NoError(t, inbox.Load(restore))
	require.Equal(t, "the whole of the state", string(restored))

	data, err := fs.UnsafeGetFileDataBuffer(inbox.path())
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	restored = nil
	require.Error(t, inbox.Load(restore))
	require.Nil(t, restored)
}

func TestSegmentsOfReplacedEntriesAreFreed(t *testing.T) {
	for _, reopens := range []bool{false, true} {
		fs := vfs.NewMem()
		log, _ := open(t, fs)
		write := func(term, from, to uint64) {
			for index := from; index <= to; index++ {
				require.NoError(t, log.Write([]core.Change{{Entries: []*pb.Entry{{Term: &term, Index: &index, Data: make([]byte, testSegment)}}, Sync: true}}))
			}
		}
		write(1, 1, 30)
		write(2, 3, 6)
		if reopens {
			require.NoError(t, log.Close())
			log, _ = open(t, fs)
		}
		require.NoError(t, log.Write([]core.Change{{Base: &core.Base{Position: core.Position{Term: 2, Index: 4}}, Sync: true}}))
		require.LessOrEqual(t, len(log.segments), 3)
		require.NoError(t, log.Close())
		_, kept := open(t, fs)
		require.Len(t, kept.Entries, 2)
	}
}

func TestAppliedEntriesStayOnTheDiskAndAStartReadsTheirOutlines(t *testing.T) {
	skipped := 0
	for seed := range uint64(10) {
		random, fs, want := rand.New(rand.NewPCG(seed, 1)), vfs.NewMem(), plainOf(core.Stored{})
		for range 12 {
			applied, read := want.last()-random.Uint64N(uint64(len(want.Entries)/2+1)), map[string]bool{}
			log, stored, err := Open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileRead {
					read[op.Path] = true
				}
				if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, outlineSuffix) && random.IntN(4) == 0 {
					return syscall.ENOSPC
				}
				return nil
			})), testDir, testSegment, applied)
			require.NoError(t, err)
			skipped += len(log.segments) - len(read)
			for i, e := range stored.Entries {
				require.Equal(t, e.GetIndex() <= applied, core.IsHollow(e))
				require.Len(t, e.GetData(), len(want.Entries[i]))
			}
			for range 30 {
				if change, after := want.next(random); change.Base == nil || random.IntN(8) == 0 {
					require.NoError(t, log.Write([]core.Change{change}))
					want = after
				}
			}
			var hollow []*pb.Entry
			for index := want.Base + 1; index <= want.last(); index++ {
				hollow = append(hollow, core.Hollow(core.Position{Index: index}, 1))
			}
			filled, err := log.Fill(hollow)
			require.NoError(t, errors.Join(err, log.Close()))
			require.Equal(t, want.Entries, plainOf(core.Stored{Entries: filled}).Entries, "seed %d", seed)
		}
	}
	require.Greater(t, skipped, 100)
}
