package records

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

func row(seq int64, kind jetstream.RowKind, did, collection, rkey string) *jetstream.Row {
	return &jetstream.Row{Seq: seq, Kind: kind, DID: []byte(did), Collection: []byte(collection), Rkey: []byte(rkey), Payload: []byte{0xa0}}
}

func TestBlocksHaveEachWantedRowOnce(t *testing.T) {
	for seed := range uint64(6) {
		chance, imported := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		seq := int64(seed%2) * model.FirstLogRow
		selection, seqs := Selection{Collections: model.Patterns{"a.b.c1*"}}, model.SeqRange{After: seq + chance.Int64N(5000), Last: seq + 40_000}
		cutter, want := NewCutter(seqs), 0
		var pages []Page
		var wantedIn [][]int64
		for range 4 {
			var b Builder
			after := seq
			for range chance.IntN(25_000) {
				seq++
				b.Add(row(seq, jetstream.CreateRow, "did:web:a", fmt.Sprint("a.b.c", chance.IntN(2+chance.IntN(2)*3000)), "k"))
			}
			if imported {
				b.Number(after)
			}
			var f model.KeptFile
			file := b.Finish(&f)
			d, err := ParseDirectory(file[:f.HeadSize], f.Size)
			require.NoError(t, err)
			require.Equal(t, f.Rows > 0, Keys(file[d.Keys:]).Has(model.ShardKey("did:web:a")))
			require.False(t, Keys(file[d.Keys:]).Has(model.ShardKey("did:web:b")))
			selected := d.Select(seqs, selection.MayWant)
			for _, p := range d.Pages {
				rows, err := jetstream.ReadBlock(file[p.Offset:][:p.Length])
				require.NoError(t, err)
				var wanted []int64
				for r := range rows {
					if after++; r.Seq > seqs.After && r.Seq <= seqs.Last && r.Collection[5] == '1' {
						want++
					}
					if selection.Wants(&p, r) {
						wanted = append(wanted, r.Seq)
					}
				}
				if slices.ContainsFunc(selected, func(s Page) bool { return s.Offset == p.Offset }) {
					pages, wantedIn = append(pages, p), append(wantedIn, wanted)
				}
			}
			require.Equal(t, seq, after)
			cutter.Add(selected, seed >= 4)
		}
		got, last := 0, seqs.After
		for _, cuts := range cutter.Cuts() {
			name := ParseName((&Name{Selection: selection, Tip: seqs.Last, Cuts: cuts}).String())
			require.GreaterOrEqual(t, name.Cuts[0], last)
			last = name.Cuts[name.Blocks()]
			for i, p := range pages {
				got += model.Count(wantedIn[i], func(s int64) bool { return s > name.Cuts[0] && s <= last && s >= p.First && s <= p.Last })
			}
		}
		require.Positive(t, want)
		require.Equal(t, want, got, "seed %d", seed)
	}
}

func TestTheSieveKeepsWhatAnAppWouldHold(t *testing.T) {
	keeping := &model.Keeping{Scopes: []model.Scope{{Pattern: model.AllCollections, Since: model.FirstLogRow}}}
	dir := t.TempDir()
	for seed := range uint64(200) {
		chance, deaths := rand.New(rand.NewPCG(seed, 0)), NewDeaths(dir, int64(seed%2)<<20)
		var all []*jetstream.Row
		for seq := model.FirstLogRow + 1; seq < model.FirstLogRow+36; seq++ {
			r := row(seq, jetstream.RowKind(1+chance.IntN(3)), fmt.Sprint(chance.IntN(3)), fmt.Sprint(chance.IntN(2)), fmt.Sprint(chance.IntN(2)))
			if chance.IntN(8) == 0 {
				r.Kind, r.Collection, r.Rkey = jetstream.AccountRow+jetstream.RowKind(chance.IntN(2)), nil, nil
			}
			if all = append(all, r); r.Kind != jetstream.CreateRow {
				require.NoError(t, deaths.Add(deaths.AppendItems(nil, r)))
			}
		}
		sieve := Sieve{Keeping: keeping, Deaths: deaths.Search(), AsOf: model.FirstLogRow + 30}
		for i, r := range all {
			ended := r.HasRecord() && slices.ContainsFunc(all[i+1:], func(later *jetstream.Row) bool {
				hits := string(later.DID) == string(r.DID) && (later.Rkey == nil || string(later.Rkey) == string(r.Rkey) && string(later.Collection) == string(r.Collection))
				withdraws := later.Kind == jetstream.DeleteRow || later.Kind == jetstream.AccountRow
				return hits && later.Kind != jetstream.CreateRow && (withdraws || later.Seq <= sieve.AsOf)
			})
			require.Equal(t, !ended, sieve.Counts(r), "seed %d, row %d", seed, i)
		}
		deaths.Close()
	}
}

func TestMergesKeepFilesFewAndWriteEachRowSeldom(t *testing.T) {
	const seconds, fullBytes = 5000, 64 << 20
	for _, rate := range []uint32{1, 350, 20_000} {
		var files []model.KeptFile
		var written float64
		for range seconds {
			files = append(files, model.KeptFile{Rows: rate, Bytes: 300 * rate})
			for _, run := range slices.Backward(Merges(files, fullBytes)) {
				var merged model.KeptFile
				for _, f := range files[run[0]:run[1]] {
					merged.Rows, merged.Bytes = merged.Rows+f.Rows, merged.Bytes+f.Bytes
				}
				require.LessOrEqual(t, merged.Bytes, uint32(fullBytes))
				files, written = slices.Replace(files, run[0], run[1], merged), written+float64(merged.Rows)
			}
		}
		t.Logf("%d rows/s: %d files, and each row merged %.1f times", rate, len(files), written/seconds/float64(rate))
		require.Less(t, written/seconds/float64(rate), 8.0)
		require.Less(t, len(files), 32+2*300*int(rate)*seconds/fullBytes)
	}
}

func TestANewerFileIsRefused(t *testing.T) {
	_, err := ParseDirectory([]byte(Magic+"\x02\xa0"), 7)
	require.ErrorContains(t, err, "run a newer driftwood")
}

func TestNoBitOfAFileFlipsUnseen(t *testing.T) {
	var b Builder
	b.Add(row(1, jetstream.CreateRow, "did:web:a", "a.b.c", "k"))
	file := b.Finish(new(model.KeptFile))
	for bit := range 8 * len(file) {
		require.NoError(t, Check(file))
		file[bit/8] ^= 1 << (bit % 8)
		require.Error(t, Check(file), bit)
		file[bit/8] ^= 1 << (bit % 8)
	}
}

func FuzzParseDirectory(f *testing.F) {
	var b Builder
	var described model.KeptFile
	b.Add(row(1, jetstream.CreateRow, "did:web:a", "a.b.c", "k"))
	file := b.Finish(&described)
	f.Add(file[:described.HeadSize], described.Size)
	f.Fuzz(func(t *testing.T, head []byte, size uint32) {
		if len(head) > directoryAt { // or no change would get past the checksum
			binary.LittleEndian.PutUint64(head[directoryAt-8:], uint64(codec.Checksum(head[directoryAt:]))<<32|uint64(len(head)))
		}
		if d, err := ParseDirectory(head, size); err == nil {
			require.LessOrEqual(t, d.Keys, size)
			for _, p := range d.Pages {
				require.LessOrEqual(t, int64(p.Offset)+int64(p.Length), int64(d.Keys))
			}
		}
	})
}

func FuzzParseName(f *testing.F) {
	f.Add((&Name{Selection: Selection{Collections: model.Patterns{"a.*"}, Keys: []uint32{7}}, Tip: 9, Cuts: []int64{0, 4, 9}}).String())
	f.Add((&Name{Selection: Selection{Shard: model.Shard{Index: 1, Of: 4}}, Tip: 9, Cuts: []int64{0, 9}}).String())
	f.Add((&Name{Selection: Selection{Spans: Spans{{Topic: "a.b.c", SeqRange: model.SeqRange{After: 2, Last: 4}}}}, Tip: 9, Cuts: []int64{2, 4}}).String())
	f.Fuzz(func(t *testing.T, text string) {
		if name := ParseName(text); name != nil {
			require.Equal(t, name, ParseName(name.String()))
			require.LessOrEqual(t, name.Block(name.Blocks()-1).Last, name.Tip)
		}
	})
}

func TestAPurgeTakesNoMoreDeathsThanFit(t *testing.T) {
	hour := SnapshotTime.Microseconds()
	k := &model.Keeping{Through: 100 * hour}
	var files []model.KeptFile
	for i := range int64(100) {
		files = append(files, model.KeptFile{After: i * hour, Last: (i + 1) * hour, Rows: 1000, Deaths: 10})
	}
	require.Zero(t, PurgeThrough(k, files, 2000, SnapshotTime))
	require.Equal(t, 99*hour, PurgeThrough(k, files, 900, SnapshotTime))
	require.Equal(t, 21*hour, PurgeThrough(k, files, 100, SnapshotTime))
	k.Clean = 21 * hour
	require.Equal(t, 42*hour, PurgeThrough(k, files, 100, SnapshotTime))
}

func TestANewRelaysFirstDeathBringsNoPurge(t *testing.T) {
	born := 2 * model.FirstLogRow
	k := &model.Keeping{Scopes: []model.Scope{{Whole: true, Born: born}}, Clean: model.FirstLogRow, Through: born + 3*SnapshotTime.Microseconds()}
	files := []model.KeptFile{{Last: 1000, Rows: 1000}, {After: born, Last: born + 1, Rows: 2, Deaths: 1}}
	require.Zero(t, PurgeThrough(k, files, 1000, SnapshotTime))
	k.Through += purgeTime.Microseconds()
	require.Positive(t, PurgeThrough(k, files, 1000, SnapshotTime))
}

func TestAnyDeathIsWorthAPurgeThatSparesNothing(t *testing.T) {
	k := &model.Keeping{Clean: 1, Through: 2}
	require.Equal(t, k.Through, PurgeThrough(k, []model.KeptFile{{Last: 2, Rows: 4000, Deaths: 1}}, 1000, 0))
	require.Zero(t, PurgeThrough(k, []model.KeptFile{{Last: 2, Rows: 4000}}, 1000, 0))
}
