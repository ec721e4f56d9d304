package rulings

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
)

const folder = "0000000000000001/_rulings/"

// fixed are the marker, and the two closed objects.
const fixed = 3

// memory is a bucket that can leave some changes unanswered, and carry them out at any later time.
type memory struct {
	archive.Bucket
	mu         sync.Mutex
	objects    map[string][]byte
	slow       *rand.Rand // nil if it answers all
	late       []func()
	gets, sent int
}

func newMemory() *memory {
	return &memory{objects: map[string][]byte{"driftwood.json": []byte(`{"format":2,"cluster":"0000000000000001","id":"1"}`)}}
}

func (m *memory) String() string { return "memory/" }

func (m *memory) change(do func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.slow != nil && m.slow.IntN(12) == 0 {
		m.late = append(m.late, do)
		return errors.New("no answer")
	}
	do()
	return nil
}

func (m *memory) Put(_ context.Context, name string, data []byte) error {
	if !strings.HasPrefix(name, folder) {
		return nil
	}
	return m.change(func() { m.objects[name], m.sent = data, m.sent+len(data) })
}

func (m *memory) Delete(_ context.Context, name string) error {
	return m.change(func() { delete(m.objects, name) })
}

func (m *memory) Get(_ context.Context, name string, _, _ int64) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gets++
	if data, has := m.objects[name]; has {
		return data, nil
	}
	return nil, bucket.ErrNotFound
}

func (m *memory) Has(_ context.Context, name string) (bool, error) {
	return m.objects[name] != nil, nil
}

func (m *memory) List(_ context.Context, names bucket.Names) (listed []bucket.Object, _ error) {
	for _, name := range slices.Sorted(maps.Keys(m.objects)) {
		if strings.HasPrefix(name, names.Folder) {
			listed = append(listed, bucket.Object{Name: name, Size: int64(len(m.objects[name]))})
		}
	}
	return listed, nil
}

type store struct {
	*Keeper
	held holdings
}

func newStore(t *testing.T, m *memory) store {
	file, err := Open(vfs.NewMem(), "rulings")
	require.NoError(t, err)
	a := &archive.Archive{Bucket: m, Cluster: func() uint64 { return 1 }}
	return store{&Keeper{File: file, Archive: a, Log: slog.New(slog.DiscardHandler)}, holdings{}}
}

func (s store) save(t *testing.T, to target, rulings []model.Ruling) error {
	require.NoError(t, s.File.Add(to.branch, rulings))
	_, err := s.exchange(t.Context(), s.held, to, []uint64{to.branch})
	return err
}

// restored reads every page, as a restore does.
func (s store) restored(t *testing.T, after model.RulingStamp, branches ...uint64) (all []model.Ruling) {
	for {
		page, err := readPage(t.Context(), s.Archive, after, branches...)
		require.NoError(t, err)
		if len(page) == 0 {
			return all
		}
		all, after = append(all, page...), page[len(page)-1].Stamp
	}
}

var common = target{writes: true}

func TestNoOrderOfLateUploadsAndDeletesLosesASavedRuling(t *testing.T) {
	for seed := range uint64(8) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newMemory()
		m.slow = rand.New(rand.NewPCG(seed, 1))
		stores := []store{newStore(t, m), newStore(t, m), newStore(t, m)}
		var made, saved []model.Ruling
		merges := 0
		for range 300 {
			s := stores[random.IntN(len(stores))]
			switch kind := random.IntN(10); {
			case kind < 6:
				made = append(made, numbered(uint64(len(made)+1))...)
				known := made[:max(1, len(made)-random.IntN(3))] // a store may lag
				if s.save(t, common, known) == nil && len(known) > len(saved) {
					saved = known
				}
			case kind < 8:
				if found, _ := merge(t.Context(), s.Archive, 0, map[object]bool{}); found {
					merges++
				}
			case len(m.late) > 0:
				i := random.IntN(len(m.late))
				m.late[i]()
				if random.IntN(2) == 0 { // or else another try of it is still on its way
					m.late = slices.Delete(m.late, i, i+1)
				}
			}
			require.Empty(t, lacking(s.restored(t, model.RulingStamp{}, 0), saved), "seed %d", seed)
		}
		require.NotZero(t, merges)
	}
}

func TestAMergeThatAddsNothingKeepsTheObjectThatHasItAll(t *testing.T) {
	s := newStore(t, newMemory())
	var all []model.Ruling
	for i := range uint64(mostSmall + 1) {
		all = append(all, numbered(i+1)...)
		_, _, err := writeObject(t.Context(), s.Archive, 0, all, fullObject)
		require.NoError(t, err)
	}
	found, err := merge(t.Context(), s.Archive, 0, map[object]bool{})
	require.NoError(t, err)
	require.True(t, found)
	require.Equal(t, all, s.restored(t, model.RulingStamp{}, 0))
}

func TestYearsOfRulingsCostFewObjectsAndFewReads(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 0)), newMemory()
	s := newStore(t, m)
	var made []model.Ruling
	for i := range uint64(1500) {
		r, subjects := numbered(i + 1)[0], 1
		if random.IntN(10) == 0 { // as in an import
			subjects += random.IntN(2000)
		}
		r.Subjects = slices.Repeat([]string{fmt.Sprintf("did:plc:%024d", i)}, subjects)
		made = append(made, r)
		require.NoError(t, s.save(t, common, made[i:]))
		_, err := merge(t.Context(), s.Archive, 0, map[object]bool{})
		require.NoError(t, err)
	}
	size := len(appendRulings(nil, made))
	t.Logf("%d bytes are in %d objects, for %d bytes of uploads", size, len(m.objects)-fixed, m.sent)
	require.Greater(t, size, 4*fullObject)
	require.LessOrEqual(t, len(m.objects)-fixed, mostSmall+size/fullObject)
	require.Less(t, m.sent, 20*size)
	require.Equal(t, made, s.restored(t, model.RulingStamp{}, 0))

	m.gets = 0
	require.Empty(t, s.restored(t, made[len(made)-1].Stamp, 0))
	require.Zero(t, m.gets)
	require.Equal(t, made[1490:], s.restored(t, made[1489].Stamp, 0))
	require.LessOrEqual(t, m.gets, 10)
}

func TestTooManySmallObjectsOfAnySizesCanBeMerged(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 0)), newStore(t, newMemory())
	sample, _, err := writeObject(t.Context(), s.Archive, 0, numbered(1), fullObject)
	require.NoError(t, err)
	for range 10_000 {
		objects, spread := slices.Repeat([]object{sample}, mostSmall+1), 1+random.IntN(15)
		for i := range objects {
			objects[i].Size = (fullObject - 1 - random.Int64N(fullObject/4)) >> random.IntN(spread)
		}
		require.Greater(t, len(mergeable(objects, 0)), 1, objects)
	}
}

func TestABranchHasOnlyWhatTheCommonOneLacks(t *testing.T) {
	m := newMemory()
	original, trial := newStore(t, m), newStore(t, m)
	require.NoError(t, original.save(t, common, numbered(1, 2)))
	require.NoError(t, trial.save(t, target{branch: 7, writes: true}, numbered(1, 3)))
	require.Equal(t, numbered(3), trial.restored(t, model.RulingStamp{}, 7))
	require.NoError(t, original.save(t, common, numbered(4)))
	require.Equal(t, numbered(1, 2, 4), original.restored(t, model.RulingStamp{}, 0))
	own, _ := trial.File.Line(7)
	require.Equal(t, numbered(1, 3), own)
}

func TestAStoreReliesOnNoObjectThatCanBeWrittenOver(t *testing.T) {
	m := newMemory()
	s, rulings := newStore(t, m), numbered(1, 2)
	rulings[1].Kind = model.RuledHost
	m.objects[folder+"all"] = appendRulings(slices.Clone(header), rulings[:1])
	m.objects[folder+"0000000000000000"] = appendRulings(slices.Clone(header), rulings[1:])
	require.Equal(t, rulings, s.restored(t, model.RulingStamp{}, 0))

	require.NoError(t, newStore(t, m).save(t, common, nil))
	require.Equal(t, closed, m.objects[folder+"all"])
	m.objects[folder+"all"] = appendRulings(slices.Clone(header), rulings[:1])
	require.Equal(t, rulings, s.restored(t, model.RulingStamp{}, 0))
}

func TestADamagedObjectIsReportedAndNeverMerged(t *testing.T) {
	m := newMemory()
	s := newStore(t, m)
	for i := range uint64(mostSmall + 2) {
		require.NoError(t, s.save(t, common, numbered(i+1)))
	}
	name := slices.Sorted(maps.Keys(m.objects))[1]
	m.objects[name] = m.objects[name][:len(m.objects[name])-1]
	damaged := map[object]bool{}
	for range 2 {
		_, err := merge(t.Context(), s.Archive, 0, damaged)
		require.NoError(t, err)
	}
	require.Len(t, m.objects, fixed+2)
	page, err := readPage(t.Context(), s.Archive, model.RulingStamp{}, 0)
	require.ErrorContains(t, err, name)
	require.Len(t, page, mostSmall+1)
}
