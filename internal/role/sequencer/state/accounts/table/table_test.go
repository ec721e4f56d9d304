package table

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table/rowfile"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

var (
	tight = Sizes{Memory: 32 << 10, Step: 8 << 10}
	ample = Sizes{Memory: 64 << 20, Step: 16 << 20}

	dids = func() (all []string) {
		for i := range 600 {
			all = append(all, fmt.Sprintf("%s%c%d", []string{rowfile.PLC, rowfile.PLC, "did:web:"}[i%3], rowfile.Alphabet[i%32], i))
		}
		return all
	}()
)

// rig writes rows that hold the number of their write, which the store has too.
type rig struct {
	*Table
	t *testing.T
}

func open(t *testing.T, disk vfs.FS, sizes Sizes) *rig {
	db, err := kv.Open(disk, "/", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	l := &ledger.Ledger{DB: db}
	require.NoError(t, db.Get(ledger.TotalsRow.Key(), ledger.Into(&l.Totals)))
	l.Flush = func() (err error) {
		l.Mu.Lock()
		defer l.Mu.Unlock()
		if l.Write != nil {
			l.Write.Blind.Set(ledger.TotalsRow.Key(), codec.Marshal(&l.Totals))
			l.Write.Blind.Set(ledger.VersionRow.Key(), codec.Marshal(l.ClusterVersion()))
			err, l.Write = l.Write.Commit(), nil
		}
		return err
	}
	r := &rig{New(l, sizes), t}
	require.NoError(t, r.Load())
	return r
}

func (r *rig) close() {
	r.Stop()
	require.NoError(r.t, errors.Join(r.Flush(), r.Close(), r.DB.Close()))
}

// changedBy is the same in every run, as the entries of a log are.
func changedBy(write uint64) (some []string) {
	random := rand.New(rand.NewPCG(write, 0))
	for range 1 + random.IntN(30) {
		some = append(some, dids[random.IntN(1+random.IntN(len(dids)))])
	}
	return some
}

func rowOf(write uint64) string { return fmt.Sprintf("%0200d", write) }

func after(writes uint64) map[string]string {
	rows := map[string]string{}
	for write := range writes {
		for _, did := range changedBy(write + 1) {
			rows[did] = rowOf(write + 1)
		}
	}
	return rows
}

// upgradeAt is the write that moves to Version6.
const upgradeAt = 40

func (r *rig) apply() error {
	if err := r.awaitRoom(); err != nil {
		return err
	}
	r.Mu.Lock()
	defer r.Mu.Unlock()
	if r.Write == nil {
		r.Write = r.DB.Begin()
	}
	if r.Totals.Applied++; r.Totals.Applied == upgradeAt {
		r.Totals.ClusterVersion = model.Version6
	}
	some := changedBy(r.Totals.Applied)
	r.share(len(some), func(i int, dst []byte) (string, []byte) { return some[i], append(dst, rowOf(r.Totals.Applied)...) })
	return r.Failure
}

func (r *rig) applyMany(writes int) {
	for range writes {
		require.NoError(r.t, r.apply())
	}
}

func (r *rig) check() {
	want := after(r.Totals.Applied)
	for _, get := range []fromFile{r.recall, r.query, r.recall} {
		read := make([]string, len(dids))
		require.NoError(r.t, r.read(dids, get, func(i int, row []byte) error { read[i] = string(row); return nil }))
		for i, did := range dids {
			require.Equal(r.t, want[did], read[i], did)
		}
	}
	left := slices.Sorted(maps.Keys(want))
	require.NoError(r.t, r.Scan(nil, func(key, row []byte) (bool, error) {
		require.Equal(r.t, left[0]+want[left[0]], string(key)+string(row))
		left = left[1:]
		return true, nil
	}))
	require.Empty(r.t, left)
}

func (r *rig) streamOf(image *Image) []byte {
	var data bytes.Buffer
	_, err := image.WriteTo(&data)
	require.NoError(r.t, errors.Join(err, image.Close()))
	return data.Bytes()
}

func (r *rig) image() *Image {
	require.NoError(r.t, r.Flush())
	image, err := r.Image()
	require.NoError(r.t, err)
	return image
}

func (r *rig) files() []string {
	names, err := r.DB.FS.List(r.DB.Dir)
	require.NoError(r.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, rowfile.Suffix) })
}

// The disk is copied before each sync and each removal, as a power cut at that moment would leave it.
func TestEveryPowerCutLeavesTheRowsOfTheStoresLastWrite(t *testing.T) {
	disk, cuts := vfs.NewCrashableMem(), make(chan *vfs.MemFS, 1<<16)
	var count atomic.Uint64
	r := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpRemove {
			n := count.Add(1)
			cuts <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(n % 3 * 50), RNG: rand.New(rand.NewPCG(n, 0))})
		}
		return nil
	})), tight)
	r.applyMany(100)
	r.check()
	require.Greater(t, len(r.files()), 3)
	r.close()
	for len(cuts) > 0 {
		r := open(t, <-cuts, ample)
		r.check()
		r.applyMany(2)
		r.check()
		r.close()
	}
}

func TestRowsOutlastChangesOfMemoryAndEveryKindOfCopy(t *testing.T) {
	random, disk, steady := rand.New(rand.NewPCG(1, 1)), vfs.NewMem(), open(t, vfs.NewMem(), ample)
	defer steady.close()
	for round := range 24 {
		r, writes := open(t, disk, []Sizes{tight, ample}[random.IntN(2)]), 1+random.IntN(40)
		r.check()
		r.applyMany(writes)
		steady.applyMany(writes)
		image, want := r.image(), steady.streamOf(steady.image())
		exported := r.DB.Sub(strconv.Itoa(round))
		require.NoError(t, errors.Join(r.DB.Sync(), r.Export(exported, func(kv.Reader) error { return nil })))
		if round%3 > 0 {
			r.applyMany(30) // neither copy has these, though its files are replaced
		}
		require.Equal(t, want, r.streamOf(image))
		r.Stop()
		require.NoError(t, r.Flush())
		switch round % 3 {
		case 1:
			require.NoError(t, r.DB.Restore(bytes.NewReader(want)))
		case 2:
			require.NoError(t, r.Adopt(exported))
		}
		r.close()
	}
}

func TestOlderProgramsFindEveryRowInTheStore(t *testing.T) {
	r := open(t, vfs.NewMem(), tight)
	defer r.close()
	r.applyMany(upgradeAt - 1)
	require.NoError(t, errors.Join(r.WriteBack(), r.Flush()))
	stored := map[string]string{}
	for _, table := range []ledger.Table{ledger.Accounts, ledger.Journal, ledger.RangesRow} {
		require.NoError(t, r.DB.Scan(table.Key(), nil, func(did, row []byte) (bool, error) { stored[string(did)] = string(row); return true, nil }))
	}
	require.Equal(t, after(upgradeAt-1), stored)
	require.Empty(t, r.files())
}

func TestRacingReadersGetNoOldRowAndMemoryStaysBounded(t *testing.T) {
	r := open(t, vfs.NewMem(), tight)
	defer r.close()
	var applied atomic.Uint64
	var racers errgroup.Group
	ctx, stop := context.WithCancel(t.Context())
	defer func() { stop(); require.NoError(t, racers.Wait()) }()
	racers.Go(func() (err error) {
		for ctx.Err() == nil && err == nil {
			write := applied.Load()
			err = r.read(changedBy(write), []fromFile{r.query, r.recall}[rand.IntN(2)], func(_ int, row []byte) error {
				if write > 0 && string(row) < rowOf(write) {
					return fmt.Errorf("read %q after write %d", row, write)
				}
				return nil
			})
		}
		return err
	})
	for range 600 {
		r.applyMany(1)
		applied.Add(1)
		r.mu.RLock()
		held := r.layout.ring.head - r.layout.ring.tail
		r.mu.RUnlock()
		require.Less(t, held, tight.Memory+8<<10, "one Apply may pass the limit")
	}
	r.check()
}

func TestAFullDiskHoldsWritesBackUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	r := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, rowfile.Suffix) {
			return syscall.ENOSPC
		}
		return nil
	})), tight)
	defer r.close()
	r.applyMany(2 * upgradeAt)
	full.Store(true)
	var cramped atomic.Bool
	time.AfterFunc(retryEvery, func() { cramped.Store(r.Cramped()); full.Store(false) })
	r.applyMany(50)
	require.False(t, full.Load())
	require.True(t, cramped.Load())
	require.Eventually(t, func() bool { return !r.Cramped() }, time.Minute, time.Millisecond)
	r.check()
}

func TestDamageThatAQueryFindsStopsTheNextApply(t *testing.T) {
	r := open(t, vfs.NewMem(), ample)
	defer r.close()
	r.applyMany(upgradeAt)
	require.NoError(t, r.WriteBack())
	file, err := r.DB.FS.OpenReadWrite(r.DB.Path(r.files()[0]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("rot"), 100)
	require.NoError(t, errors.Join(err, file.Close()))
	require.ErrorIs(t, r.Read(dids, func(int, []byte) error { return nil }), rowfile.ErrDamaged)
	require.ErrorContains(t, r.apply(), "empty this node's data folder")
}

func TestARowThatWasQueriedIsNotReadAgainUnlessItsFileIsReplaced(t *testing.T) {
	r := open(t, vfs.NewMem(), ample)
	defer r.close()
	for range 3 {
		r.applyMany(upgradeAt)
		require.NoError(t, r.WriteBack())
		r.check()
	}
	one, ignore := changedBy(1)[:1], func(int, []byte) error { return nil }
	require.NoError(t, r.Read(one, ignore))
	file, err := r.DB.FS.OpenReadWrite(r.DB.Path(r.files()[0]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, r.layout.bytes), 0)
	require.NoError(t, errors.Join(err, file.Close()))
	require.NoError(t, r.read(one, r.recall, ignore))
	require.ErrorIs(t, r.Read(one, ignore), rowfile.ErrDamaged)
}

func TestTheRingKeepsItsEntriesAsItGoesRound(t *testing.T) {
	r := &ring{memory: make([]byte, 3*hugePage), size: 2 * hugePage}
	for i := range 100 {
		key, when := strconv.Itoa(i), r.head
		filler := rowfile.AppendField(rowfile.AppendField(nil, "filler"), make([]byte, 300<<10))
		at := r.address(when)
		require.NoError(t, r.add(rowfile.AppendField(rowfile.AppendField(filler, key), "row")))
		got, _ := r.entry(at + address(len(filler)))
		require.Equal(t, key, string(got))
		require.Equal(t, when+position(len(filler)), r.position(at+address(len(filler))))
		r.tail = when
	}
	err := r.add(make([]byte, hugePage))
	require.Error(t, err, "it would reach the tail's page")
}

// A deletion is cut where the journal's tables are, so one that began at position 0 would grow with the relay's age.
func TestTrimmingAnOldJournalAfterAStartMakesFewFiles(t *testing.T) {
	var created atomic.Int32
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			created.Add(1)
		}
		return nil
	}))
	r := open(t, disk, ample)
	r.mu.Lock()
	r.layout.ring.tail, r.layout.ring.head = 100<<30, 100<<30
	r.mu.Unlock()
	r.applyMany(2 * upgradeAt)
	r.close()
	r = open(t, disk, ample)
	defer r.close()
	require.NoError(t, r.WriteBack())
	r.check()
	require.Less(t, int(created.Load()), 20)
	require.Eventually(t, func() bool { return r.DB.Bytes(ledger.Journal.Key(), (ledger.Journal+1).Key()) == 0 }, time.Minute, time.Millisecond, "its room is freed")
}

func TestAReplicaWithLessMemoryAdoptsALongJournalWithoutAStart(t *testing.T) {
	source := open(t, vfs.NewMem(), ample)
	defer source.close()
	source.applyMany(3 * upgradeAt)
	exported := source.DB.Sub("export")
	require.NoError(t, errors.Join(source.Flush(), source.DB.Sync(), source.Export(exported, func(kv.Reader) error { return nil })))
	// Its own journal has been trimmed to a position within the source's.
	for _, own := range []int{10, 14, 40} {
		t.Run(strconv.Itoa(own), func(t *testing.T) {
			r := open(t, vfs.NewMem(), tight)
			defer r.close()
			r.applyMany(upgradeAt + own)
			r.Stop()
			require.NoError(t, errors.Join(r.Flush(), r.Close(), r.Adopt(exported), r.Load()))
			r.Totals = source.Totals
			r.applyMany(5)
			r.check()
		})
	}
}
