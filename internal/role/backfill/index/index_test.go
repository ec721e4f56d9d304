package index

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

var (
	collections = []string{"a.b.c", "a.b.cd", "a.b.e"}
	everything  = &model.Scope{Since: model.FirstLogRow}
)

// world is an index, and the rows that it was given.
type world struct {
	t      *testing.T
	chance *rand.Rand
	dir    string
	*Index
	rows       []jetstream.Row
	redactions Redactions
}

func didOf(i int) string { return fmt.Sprint("did:web:", i) }

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, chance: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), redactions: Redactions{Accounts: map[Account]uint64{}}}
	w.open()
	t.Cleanup(func() { w.Close() })
	return w
}

func (w *world) open() {
	var err error
	w.Index, err = Open(w.dir, 8<<10)
	require.NoError(w.t, err)
}

// row is mostly of the first account, which so fills many blocks.
func (w *world) row() jetstream.Row {
	did, collection := didOf(w.chance.IntN(2)*w.chance.IntN(40)), collections[w.chance.IntN(len(collections))]
	return jetstream.Row{Kind: jetstream.CreateRow, DID: []byte(did), Collection: []byte(collection), Rkey: []byte(w.key())}
}

func (w *world) key() string { return fmt.Sprint("key-", w.chance.IntN(1+w.chance.IntN(2)*1500)) }

func (w *world) addImported() {
	seq := w.Snapshot().Imported()
	var pages [][]jetstream.Row
	for range 1 + w.chance.IntN(8) {
		r, page := w.row(), []jetstream.Row(nil)
		for range 1 + w.chance.IntN(40) {
			seq++
			r.Seq, r.Rkey = seq, []byte(w.key())
			page = append(page, r)
		}
		pages = append(pages, page)
	}
	w.add(model.SeqRange{After: w.Snapshot().Imported(), Last: seq}, pages...)
}

func (w *world) addLogged() {
	seq := w.Snapshot().Logged() + 1
	var page []jetstream.Row
	for range w.chance.IntN(600) {
		r := w.row()
		seq += 1 + w.chance.Int64N(1000)
		r.Seq, r.Kind = seq, jetstream.CreateRow+jetstream.RowKind(w.chance.IntN(3))
		if w.chance.IntN(50) == 0 {
			r.Kind, r.Collection, r.Rkey = jetstream.IdentityRow+jetstream.RowKind(w.chance.IntN(3)), nil, nil
		}
		page = append(page, r)
	}
	w.add(model.SeqRange{After: w.Snapshot().Logged(), Last: seq}, page)
}

func (w *world) add(seqs model.SeqRange, pages ...[]jetstream.Row) {
	var d Draft
	for _, page := range pages {
		for i := range page {
			d.Add(&page[i])
		}
		d.EndPage()
		w.rows = append(w.rows, page...)
	}
	w.Add(d.Finish(seqs, w.redactions.Made, func() {}))
}

func (w *world) settle() {
	for m := w.NextMerge(w.redactions); m != nil; m = w.NextMerge(w.redactions) {
		require.NoError(w.t, m.Run(w.t.Context()))
	}
}

func (w *world) grow(steps int) {
	for range steps {
		if w.addLogged(); w.chance.IntN(3) == 0 {
			w.addImported()
		}
		if w.chance.IntN(3) > 0 {
			w.settle()
		}
	}
}

// requireFinds goes through a query's keys as a lookup does, and wants the seq of each one's newest row.
func (w *world) requireFinds(did string, q Query) {
	want, got := map[string]int64{}, map[string]int64{}
	own := slices.DeleteFunc(slices.Clone(w.rows), func(r jetstream.Row) bool { return string(r.DID) != did || string(r.Collection) != q.Collection })
	for _, r := range own {
		if q.Keys.Has(string(r.Rkey)) {
			want[string(r.Rkey)] = max(want[string(r.Rkey)], r.Seq)
		}
	}
	for q.Account = AccountOf([]byte(did)); !q.Keys.IsEmpty(); {
		found, err := w.Snapshot().Find(q)
		require.NoError(w.t, err)
		require.False(w.t, found.Keys.IsEmpty())
		require.LessOrEqual(w.t, len(found.Singles), q.Count)
		for key, single := range found.Singles {
			require.True(w.t, found.Keys.Has(key))
			got[key] = single.Last
		}
		stretches := records.Spans(found.Stretches)
		stretches.Sort()
		for _, r := range own {
			if r.Seq < model.FirstLogRow && found.Keys.Has(string(r.Rkey)) && stretches.Have(r.Seq) {
				got[string(r.Rkey)] = max(got[string(r.Rkey)], r.Seq)
			}
		}
		q.Keys = q.After(found.Keys)
	}
	require.Equal(w.t, want, got)
}

// seqsOf pages through the spans of some accounts, and gives the seqs of the rows that those have.
func (w *world) seqsOf(accounts Accounts, wanted func(string) bool, most int) (seqs []int64) {
	var all records.Spans
	for rest := (model.SeqRange{Last: 2 * model.FirstLogRow}); rest.After < rest.Last; {
		spans, through, err := w.Snapshot().Spans(accounts, wanted, rest, most)
		require.NoError(w.t, err)
		require.Greater(w.t, through, rest.After)
		all, rest.After = append(all, spans...), through
	}
	require.True(w.t, slices.IsSortedFunc(all, func(a, b records.Span) int { return cmp.Compare(a.After, b.After) }))
	return w.seqsWhere(func(r *jetstream.Row) bool { return all.Have(r.Seq) })
}

func (w *world) seqsWhere(has func(*jetstream.Row) bool) (seqs []int64) {
	for i := range w.rows {
		if has(&w.rows[i]) {
			seqs = append(seqs, w.rows[i].Seq)
		}
	}
	return seqs
}

func (w *world) requireAnswers() {
	for range 6 {
		r, keys := w.row(), AllKeys
		if w.chance.IntN(2) == 0 {
			keys = []Keys{Only(w.key()), {w.key(), AllKeys.To}, {"", w.key()}}[w.chance.IntN(3)]
		}
		w.requireFinds(string(r.DID), Query{Collection: string(r.Collection), Keys: keys, Descending: w.chance.IntN(2) == 0, Count: 5 + w.chance.IntN(100), Scope: everything})
	}
	dids, shard := []string{didOf(w.chance.IntN(2)), didOf(w.chance.IntN(50)), didOf(w.chance.IntN(50))}, model.Shard{Index: w.chance.Uint32N(5), Of: 5}
	wanted := func(topic string) bool { return topic != collections[0] }
	require.Equal(w.t, w.seqsWhere(func(r *jetstream.Row) bool {
		return slices.Contains(dids, string(r.DID)) && wanted(string(r.Collection))
	}), w.seqsOf(Among(dids, model.Shard{}), wanted, 300))
	require.Equal(w.t, w.seqsWhere(func(r *jetstream.Row) bool {
		return shard.Has(model.ShardKey(string(r.DID))) && wanted(string(r.Collection))
	}), w.seqsOf(Within(shard), wanted, 300))
}

func TestTheIndexNamesTheRowsThatAScanFinds(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(t, seed)
		for range 3 {
			w.grow(10)
			w.requireAnswers()
		}
		w.settle()
		require.Less(t, len(slices.Collect(w.Snapshot().runs)), 12)
	}
}

func TestAStartKeepsTheRunsOnDiskAndNoLeftovers(t *testing.T) {
	w := newWorld(t, 1)
	w.grow(20)
	earlier := map[string][]byte{filepath.Join(w.dir, "torn.run"): []byte("torn"), filepath.Join(w.dir, "a.run.new"): nil}
	for path := range maps.Keys(w.files()) {
		earlier[path], _ = os.ReadFile(path)
	}
	w.grow(60)
	w.settle()
	files := w.files()
	w.Close()
	for path, data := range earlier {
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	w.open()
	require.Equal(t, files, w.files())
	now := w.Snapshot()
	w.rows = slices.DeleteFunc(w.rows, func(r jetstream.Row) bool {
		return r.Seq > now.Logged() || r.Seq < model.FirstLogRow && r.Seq > now.Imported()
	})
	require.Greater(t, len(w.rows), 10_000)
	w.grow(5)
	w.requireAnswers()
}

func (w *world) files() map[string][]byte {
	paths, err := filepath.Glob(filepath.Join(w.dir, "*"))
	require.NoError(w.t, err)
	files := map[string][]byte{}
	for _, path := range paths {
		files[path], err = os.ReadFile(path)
		require.NoError(w.t, err)
	}
	return files
}

func TestARedactionLeavesOnlyTheSeqsOfAnAccountsStatuses(t *testing.T) {
	w := newWorld(t, 2)
	w.grow(10)
	secret := jetstream.Row{Seq: w.Snapshot().Logged() + 1, Kind: jetstream.CreateRow, DID: []byte(didOf(3)), Collection: []byte("x.y.secret"), Rkey: []byte("k")}
	w.add(model.SeqRange{After: secret.Seq - 1, Last: secret.Seq}, []jetstream.Row{secret})
	w.grow(20)
	hasSecret := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(w.files())), func(file []byte) bool { return bytes.Contains(file, secret.Collection) })
	}
	require.True(t, hasSecret())
	w.redactions = Redactions{Made: 1, Accounts: map[Account]uint64{AccountOf(secret.DID): 1}}
	require.Zero(t, w.Snapshot().Redactions())
	w.rows = slices.DeleteFunc(w.rows, func(r jetstream.Row) bool {
		return bytes.Equal(r.DID, secret.DID) && (r.HasRecord() || r.Kind == jetstream.IdentityRow)
	})
	for i := range w.rows {
		if r := &w.rows[i]; bytes.Equal(r.DID, secret.DID) {
			r.Kind, r.Collection, r.Rkey = jetstream.AccountRow, nil, nil
		}
	}
	w.grow(10) // its later rows stay
	w.settle()
	require.EqualValues(t, 1, w.Snapshot().Redactions())
	require.False(t, hasSecret())
	for _, topic := range append(collections, records.AccountTopic) {
		require.Equal(t, w.seqsWhere(func(r *jetstream.Row) bool {
			return bytes.Equal(r.DID, secret.DID) && string(records.TopicOf(r)) == topic
		}),
			w.seqsOf(Among([]string{didOf(3)}, model.Shard{}), func(other string) bool { return other == topic }, 1000))
	}
	w.requireAnswers()
}

func searchAll(s Snapshot) error {
	_, _, err := s.Spans(Within(model.Shard{Of: 1}), func(string) bool { return true }, model.SeqRange{Last: 2 * model.FirstLogRow}, 1<<20)
	return err
}

func TestASnapshotOutlastsAMergeForSomeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3)
		w.grow(20)
		earlier := w.Snapshot()
		w.grow(40)
		w.settle()
		require.NoError(t, searchAll(earlier))
		time.Sleep(2 * snapshotTime)
		require.ErrorIs(t, searchAll(earlier), ErrOutdated)
		require.NoError(t, searchAll(w.Snapshot()))
	})
}

func TestDamageFailsASearchAndNeverShortensIt(t *testing.T) {
	w := newWorld(t, 3)
	w.grow(20)
	for path, data := range w.files() {
		data[len(data)/2] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	require.ErrorIs(t, searchAll(w.Snapshot()), ErrDamaged)
}

func TestAPageOfAMillionRecordsNamesAboutAsManyRows(t *testing.T) {
	const rows, pageRows = 1_000_000, 100
	w := newWorld(t, 4)
	var d Draft
	r := jetstream.Row{Kind: jetstream.CreateRow, DID: []byte(didOf(0)), Collection: []byte(collections[0])}
	for i := range rows {
		r.Seq, r.Rkey = int64(i+1), fmt.Appendf(r.Rkey[:0], "%07d", i)
		if d.Add(&r); r.Seq%pageRows == 0 {
			d.EndPage()
		}
	}
	w.Add(d.Finish(model.SeqRange{Last: rows}, 0, func() {}))
	size, _ := w.Snapshot().Size()
	require.Less(t, size, int64(rows/2))
	for _, descending := range []bool{false, true} {
		q := Query{Account: AccountOf(r.DID), Collection: collections[0], Keys: AllKeys, Descending: descending, Count: 100, Scope: everything}
		q.Keys = q.After(Only("0500050"))
		found, err := w.Snapshot().Find(q)
		require.NoError(t, err)
		require.Len(t, found.Stretches, 2)
	}
}

func TestAStretchSpansAGapOnlyIfNoOtherRowLiesThere(t *testing.T) {
	row := func(seq int64, account int, collection string) jetstream.Row {
		return jetstream.Row{Seq: seq, Kind: jetstream.CreateRow, DID: []byte(didOf(account)), Collection: []byte(collection), Rkey: []byte(fmt.Sprint(seq))}
	}
	w := newWorld(t, 1)
	w.add(model.SeqRange{Last: 9}, []jetstream.Row{row(1, 0, "a.b.c"), row(3, 0, "a.b.c"), row(7, 0, "a.b.c"), row(9, 0, "a.b.c")}, []jetstream.Row{row(5, 1, "a.b.e")})
	spans, _, err := w.Snapshot().Spans(Among([]string{didOf(0)}, model.Shard{}), func(string) bool { return true }, model.SeqRange{Last: 9}, 100)
	require.NoError(t, err)
	require.Len(t, spans, 2)
	require.Equal(t, []model.SeqRange{{After: 0, Last: 3}, {After: 6, Last: 9}}, []model.SeqRange{spans[0].SeqRange, spans[1].SeqRange})
}

func TestLittleStaysInMemoryWhateverTheSizesOfTheFiles(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		for range 12 {
			seq, page := w.Snapshot().Logged(), make([]jetstream.Row, 1<<w.chance.IntN(14))
			for i := range page {
				page[i] = w.row()
				page[i].Seq = seq + 1 + int64(i)
			}
			w.add(model.SeqRange{After: seq, Last: seq + int64(len(page))}, page)
			w.settle()
			_, inMemory := w.Snapshot().Size()
			require.LessOrEqual(t, inMemory, 2*w.runBytes, "seed %d", seed)
		}
	}
}
