package postings

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
)

// someKey is often one whose postings fill several pages.
func someKey(random *rand.Rand) uint32 {
	return []uint32{0, 7 << 20, math.MaxUint32, random.Uint32N(3000) << 20, random.Uint32N(3000) << 20, random.Uint32()}[random.IntN(6)]
}

func some(random *rand.Rand, count int) (list []Posting, _ Table, _ []byte) {
	for range count {
		list = append(list, Posting{Key: someKey(random), At: random.Int64N(1 << (1 + random.IntN(50)))})
	}
	w := Writer{Base: 1000}
	w.Add(slices.Clone(list))
	table, data := w.Finish()
	return slices.Compact(slices.SortedFunc(slices.Values(list), Compare)), table, data
}

func bytesOf(t Table, data []byte) []byte {
	offset, length := t.Range()
	return data[offset:][:length]
}

func TestASearchFindsWhatAScanDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 900, 80_000} {
		all, table, data := some(random, count)
		for range 30 {
			keys := make([]uint32, 1<<random.IntN(9))
			for i := range keys {
				keys[i] = someKey(random)
			}
			slices.Sort(keys)
			var found []Posting
			for _, part := range table.Find(keys) {
				require.NoError(t, part.Search(bytesOf(part, data), keys, func(p Posting) { found = append(found, p) }))
			}
			require.True(t, slices.Equal(found, slices.DeleteFunc(slices.Clone(all), func(p Posting) bool {
				_, wanted := slices.BinarySearch(keys, p.Key)
				return !wanted
			})))
		}
	}
}

func TestASearchPassesOverPostingsOfEveryWidthWithTheirNotes(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	var all []Posting
	for key := uint32(1); key < 1<<31; key += random.Uint32N(1 << random.IntN(24)) {
		all = append(all, Posting{Key: key, At: int64(len(all))<<random.IntN(40) + 1, Note: random.Uint32() >> random.IntN(32)})
	}
	slices.SortFunc(all, Compare)
	all = slices.CompactFunc(all, func(a, b Posting) bool { return Compare(a, b) == 0 })
	w := Writer{Notes: true}
	w.Add(slices.Clone(all))
	table, data := w.Finish()
	for _, wanted := range all {
		var found []Posting
		for _, part := range table.Find([]uint32{wanted.Key}) {
			require.NoError(t, part.Search(bytesOf(part, data), []uint32{wanted.Key}, func(p Posting) { found = append(found, p) }))
		}
		require.Equal(t, slices.DeleteFunc(slices.Clone(all), func(p Posting) bool { return p.Key != wanted.Key }), found)
	}
}

func TestAMergeOfSlicesHasAllTheirPostings(t *testing.T) {
	const first, last = 7 << 20, 2000 << 20
	random, within := rand.New(rand.NewPCG(3, 4)), func(p Posting) bool { return p.Key >= first && p.Key <= last }
	var expected, merged []Posting
	var sources []*Reader
	for _, count := range []int{0, 3, 20_000, 9000} {
		list, table, data := some(random, count)
		table = table.Between(first, last)
		sources = append(sources, table.Read(bytesOf(table, data)))
		expected = append(expected, slices.DeleteFunc(list, func(p Posting) bool { return !within(p) })...)
	}
	var w Writer
	require.NoError(t, w.Merge(sources, func(p *Posting) bool { return within(*p) }, func() {}))
	table, data := w.Finish()
	for r := table.Read(data); r.Next(); {
		merged = append(merged, r.Posting)
	}
	require.Equal(t, slices.Compact(slices.SortedFunc(slices.Values(expected), Compare)), merged)
}

func FuzzReader(f *testing.F) {
	_, _, data := some(rand.New(rand.NewPCG(5, 6)), 20)
	f.Add(data[:len(data)-4], 3)
	f.Fuzz(func(t *testing.T, page []byte, damaged int) {
		page = codec.AppendChecksum(slices.Clone(page), 0)
		table, count := Table{{Length: uint32(len(page))}}, 0
		for r := table.Read(page); r.Next(); {
			count++
		}
		require.Less(t, count, len(page))
		page[uint(damaged)%uint(len(page))]++
		require.ErrorIs(t, table.Search(page, []uint32{0}, func(Posting) {}), ErrCorrupt)
	})
}

func TestOnlyATableWithNotesKeepsThem(t *testing.T) {
	for notes, want := range map[bool]uint32{true: 1<<32 - 1, false: 0} {
		w := Writer{Base: 1 << 52, Notes: notes}
		w.Add([]Posting{{Key: 3, At: 1<<52 + 9, Note: 1<<32 - 1}})
		table, data := w.Finish()
		r := table.Read(data)
		require.True(t, r.Next())
		require.Equal(t, Posting{Key: 3, At: 1<<52 + 9, Note: want}, r.Posting)
	}
}
