//go:build regress

package backfill

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

type foundRecord struct {
	URI, CID string
	Value    struct{ Text string }
}

func (r foundRecord) short() uint64 { return record.ShortCID(cid.MustParse(r.CID).Bytes()) }

type recordPage struct {
	Cursor  string
	Records []foundRecord
}

func (a *account) get(n *harness.Node, name string) (found foundRecord, err error) {
	query := fmt.Sprint("com.atproto.repo.getRecord?repo=", a.DID, "&collection=", path.Dir(name), "&rkey=", path.Base(name))
	return found, harness.Call(a.w.t, n.URL, "", query, nil, &found)
}

func (a *account) page(n *harness.Node, collection, options string) (page recordPage, err error) {
	return page, harness.Call(a.w.t, n.URL, "", "com.atproto.repo.listRecords?repo="+a.DID+"&collection="+collection+options, nil, &page)
}

func (p recordPage) addTo(records map[string]uint64) map[string]uint64 {
	for _, r := range p.Records {
		records[path.Base(path.Dir(r.URI))+"/"+path.Base(r.URI)] = r.short()
	}
	return records
}

func (a *account) recordsIn(collection string) map[string]uint64 {
	own := maps.Clone(a.records)
	maps.DeleteFunc(own, func(name string, _ uint64) bool { return path.Dir(name) != collection })
	return own
}

// compareLookups pages through a collection both ways, and gets its first record.
func (a *account) compareLookups(n *harness.Node, collection string, limit int) error {
	want := a.recordsIn(collection)
	names := slices.Sorted(maps.Keys(want))
	for _, reverse := range []bool{true, false} {
		got, order := map[string]uint64{}, []string(nil)
		for cursor, more := "", true; more; more = cursor != "" {
			page, err := a.page(n, collection, fmt.Sprint("&limit=", limit, "&reverse=", reverse, "&cursor=", cursor))
			if err != nil {
				return err
			} else if len(page.Records) != min(limit, len(want)-len(got)) {
				return fmt.Errorf("a page has %d records, after %d of %d", len(page.Records), len(got), len(want))
			}
			for _, r := range page.Records {
				order = append(order, collection+"/"+path.Base(r.URI))
			}
			got, cursor = page.addTo(got), page.Cursor
		}
		if !maps.Equal(want, got) || !slices.Equal(names, order) {
			return fmt.Errorf("the list is %v in the order %v, and the host has %v", got, order, want)
		}
		slices.Reverse(names)
	}
	for _, name := range names[:min(len(names), 1)] {
		if found, err := a.get(n, name); err != nil || found.short() != want[name] {
			return fmt.Errorf("%s is %+v: %w", name, found, err)
		}
	}
	return nil
}

func (a *account) requireLookups() {
	a.w.t.Helper()
	for _, n := range a.w.nodes {
		require.NoError(a.w.t, a.compareLookups(n, notes, 100))
	}
}

func (a *account) requireRefused(text string) {
	a.w.t.Helper()
	for _, n := range a.w.nodes {
		_, err := a.get(n, notes+"/k0")
		require.ErrorContains(a.w.t, err, text)
		_, err = a.page(n, notes, "")
		require.ErrorContains(a.w.t, err, text)
	}
}

func TestLookupsGiveImportedAndLoggedRecordsInOrder(t *testing.T) {
	w, chance := newWorld(t), rand.New(rand.NewPCG(harness.Seed(), 0))
	alice, bob := w.old(150, notes), w.old(3, notes, likes)
	for i := range 3 {
		var writes []atptest.Write
		for key := range 150 {
			writes = append(writes, alice.put(notes, 1000*(i+1)+key))
		}
		alice.longAgo(writes...)
	}
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	feed, relay := harness.Follow(t, w.nodes[0].URL, 0), w.nodes[0]
	for range 25 {
		var writes []atptest.Write
		for _, key := range chance.Perm(300)[:20] {
			if write := remove(notes, key); alice.records[write.Path] != 0 && chance.IntN(2) == 0 {
				writes = append(writes, write)
			} else {
				writes = append(writes, alice.put(notes, key))
			}
		}
		alice.write(writes...)
		feed.AwaitHead(t, alice.DID, alice.Head.Commit.String())
		require.NoError(t, alice.compareLookups(relay, notes, 40+chance.IntN(61)))
		time.Sleep(time.Duration(chance.IntN(1500)) * time.Millisecond)
	}
	require.NoError(t, bob.compareLookups(relay, likes, 1))
	require.NoError(t, bob.compareLookups(relay, "com.example.none", 1))

	found, err := bob.get(relay, notes+"/k0")
	require.NoError(t, err)
	require.Equal(t, bob.DID+"1", strings.ReplaceAll(found.Value.Text, " ", ""))
	require.Equal(t, "at://"+bob.DID+"/"+notes+"/k0", found.URI)
	_, err = bob.get(relay, notes+"/k0&cid="+found.CID)
	require.NoError(t, err)
	for _, name := range []string{notes + "/k1&cid=" + found.CID, notes + "/k", notes + "/k00"} {
		_, err = bob.get(relay, name)
		require.ErrorContains(t, err, `400: {"error":"RecordNotFound"`)
	}
}

func TestALookupShowsAtOnceWhatAConsumerOfAnotherNodeHasSeen(t *testing.T) {
	w := newWorld(t)
	alice := w.old(1, notes)
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	alice.requireLookups()
	feed := harness.Follow(t, w.nodes[0].URL, 0)
	var longest time.Duration
	for i := range 12 {
		alice.write(alice.put(notes, i+1), remove(notes, i))
		feed.AwaitHead(t, alice.DID, alice.Head.Commit.String())
		began := time.Now()
		_, err := alice.get(w.nodes[i%3], remove(notes, i).Path)
		require.ErrorContains(t, err, "RecordNotFound")
		longest = max(longest, time.Since(began))
		alice.requireLookups()
		time.Sleep(time.Duration(i) * 170 * time.Millisecond)
	}
	require.Less(t, longest, 100*time.Millisecond, "none waits for a file")

	alice.setStatus("deactivated")
	feed.AwaitStatus(t, alice.DID, "deactivated")
	alice.requireRefused(`403: {"error":"RepoDeactivated"`)
	alice.setStatus("")
	w.requireSoon()
	alice.requireLookups()
	w.nodes[0].Do(t, "accounts", "takedown", alice.DID)
	alice.requireRefused(`403: {"error":"RepoTakendown"`)
}

func TestALookupSaysWhyItHasNoAnswer(t *testing.T) {
	w := newWorld(t)
	whole, owed, unfit := w.old(2, notes), w.old(2, notes), w.old(2, notes)
	owed.failing = true
	w.start(1, "--keep-records="+notes)
	relay := w.nodes[0]
	whole.requireRefused("the import of those records is under way")
	time.Sleep(time.Minute)
	owed.write(owed.put(notes, 5))
	time.Sleep(time.Second)
	owed.requireRefused(`503: {"error":"RecordsOwed"`)
	whole.requireLookups()
	(&account{Account: atptest.NewAccount("unknown"), w: w}).requireRefused(`404: {"error":"RepoNotFound"`)
	_, err := whole.page(relay, likes, "")
	require.ErrorContains(t, err, `400: {"error":"CollectionNotKept"`)
	for query, text := range map[string]string{
		"listRecords?repo=alice.test&collection=" + notes:                    "alice.test\\\" is a handle",
		"listRecords?repo=" + whole.DID + "&collection=a.*":                  "collection must be an NSID",
		"listRecords?repo=" + whole.DID + "&limit=101&collection=" + notes:   "limit must be",
		"listRecords?repo=" + whole.DID + "&reverse=yes&collection=" + notes: "reverse must be",
		"getRecord?repo=" + whole.DID + "&collection=" + notes:               "rkey must be",
		"getRecord?repo=" + whole.DID + "&rkey=k&cid=x&collection=" + notes:  "cid must be",
	} {
		err := harness.Call(t, relay.URL, "", "com.atproto.repo."+query, nil, nil)
		require.ErrorContains(t, err, `400: {"error":"InvalidRequest"`)
		require.ErrorContains(t, err, text)
	}

	feed, long := harness.Follow(t, relay.URL, 0), notes+"/"+strings.Repeat("k", 300)
	unfit.write(atptest.Write{Path: long, Record: atptest.Record("long")})
	feed.AwaitHead(t, unfit.DID, unfit.Head.Commit.String())
	_, err = unfit.page(relay, notes, "&limit=1")
	require.ErrorContains(t, err, "RecordNotKept")
	_, err = unfit.get(relay, long)
	require.ErrorContains(t, err, "RecordNotKept")
	_, err = unfit.get(relay, long+"k")
	require.ErrorContains(t, err, "RecordNotFound")
	unfit.write(atptest.Write{Path: long})
	feed.AwaitHead(t, unfit.DID, unfit.Head.Commit.String())
	unfit.requireLookups()

	w.locked(func() { owed.failing = false })
	time.Sleep(10 * time.Minute)
	owed.requireLookups()
}

func TestARecordsProofIsAskedOfItsHost(t *testing.T) {
	w := newWorld(t)
	alice := w.fresh()
	w.start(1)
	alice.write(alice.put(notes, 0))
	harness.Follow(t, w.nodes[0].URL, 0).AwaitHead(t, alice.DID, alice.Head.Commit.String())
	w.on("getRecord", func(answer http.ResponseWriter, r *http.Request) {
		fmt.Fprint(answer, r.FormValue("did"), " ", r.FormValue("collection"), " ", r.FormValue("rkey"))
	})
	var answer []byte
	query := "com.atproto.sync.getRecord?did=" + alice.DID + "&collection=" + notes + "&rkey=a:b"
	require.NoError(t, harness.Call(t, w.nodes[0].URL, "", query, nil, &answer))
	require.Equal(t, alice.DID+" "+notes+" a:b", string(answer))
	alice.requireRefused("keeps no records")
	w.nodes[0].Do(t, "accounts", "takedown", alice.DID)
	require.ErrorContains(t, harness.Call(t, w.nodes[0].URL, "", query, nil, nil), "RepoTakendown")
}

// compareNarrow fails unless a plan's blocks, taken from another node, have the truth of some accounts and no row of any other.
func (w *world) compareNarrow(planner, server *harness.Node, asked consumer.Snapshot, has func(did string) bool) error {
	blocks, _, err := asked.Plan(w.t.Context(), planner.URL)
	if err != nil {
		return err
	}
	a, want := newApp(), w.truth(asked.Collections...)
	a.load(w.t, server, blocks)
	maps.DeleteFunc(want, func(name string, _ uint64) bool { did, _, _ := strings.Cut(name, "/"); return !has(did) })
	for _, row := range a.rows {
		if !has(row.DID) {
			return fmt.Errorf("a row was sent of another account: %+v", row)
		}
	}
	if got := a.records(); !maps.Equal(want, got) {
		return fmt.Errorf("the backfill has %d records, and the host %d", len(got), len(want))
	}
	return nil
}

func TestAPlanForManyAccountsOrAShardHasOnlyTheirRows(t *testing.T) {
	w, chance := newWorld(t), rand.New(rand.NewPCG(harness.Seed(), 0))
	for range 40 {
		w.old(3, notes, likes)
	}
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	w.churn(chance)
	w.awaitTruth()
	var dids []string
	for i := range 10_000 {
		if i < 20 {
			dids = append(dids, w.accounts[i].DID)
		} else {
			dids = append(dids, fmt.Sprintf("did:plc:%024d", i))
		}
	}
	isAsked := func(did string) bool { return slices.Contains(dids, did) }
	require.NoError(t, w.compareNarrow(w.nodes[0], w.nodes[1], consumer.Snapshot{DIDs: dids}, isAsked))
	require.NoError(t, w.compareNarrow(w.nodes[0], w.nodes[1], consumer.Snapshot{DIDs: dids, Collections: []string{"com.*"}}, isAsked))
	for _, of := range []uint32{3, 16, 65535} {
		shard := model.Shard{Index: model.ShardKey(dids[0]) % of, Of: of}
		inShard := func(did string) bool { return shard.Has(model.ShardKey(did)) }
		require.NoError(t, w.compareNarrow(w.nodes[0], w.nodes[1], consumer.Snapshot{Shard: shard.String()}, inShard))
		both := func(did string) bool { return inShard(did) && isAsked(did) }
		require.NoError(t, w.compareNarrow(w.nodes[0], w.nodes[1], consumer.Snapshot{Shard: shard.String(), DIDs: dids}, both))
	}
	require.NoDirExists(t, filepath.Join(w.nodes[1].Data, "index"), "a name needs no index")

	feed, alice := harness.Follow(t, w.nodes[2].URL, 0), w.fresh()
	isAlice := func(did string) bool { return did == alice.DID }
	for i := range 6 {
		alice.write(alice.put(notes, i))
		feed.AwaitHead(t, alice.DID, alice.Head.Commit.String())
		began := time.Now()
		require.NoError(t, w.compareNarrow(w.nodes[0], w.nodes[0], consumer.Snapshot{DIDs: dids[:20]}, isAsked))
		require.Less(t, time.Since(began), 200*time.Millisecond, "a plan waits for no other account's commit")
		require.NoError(t, w.compareNarrow(w.nodes[0], w.nodes[1], consumer.Snapshot{DIDs: []string{alice.DID}}, isAlice))
	}
}

func TestALookupInABucketTakesOneRequest(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	for range 4 {
		var writes []atptest.Write
		for key := range 100 {
			writes = append(writes, noisy(chance, notes, key, 1000))
		}
		w.fresh().longAgo(writes...)
	}
	w.startWithBucket(1)
	w.accounts[0].requireLookups()
	var requests, asked atomic.Int64
	w.bucket.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
		var first, last int64
		if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil && strings.HasSuffix(r.URL.Path, ".records") {
			requests.Add(1)
			asked.Add(last - first)
		}
		return false
	})
	for _, a := range w.accounts {
		_, err := a.get(w.nodes[0], notes+"/k50")
		require.NoError(t, err)
	}
	require.EqualValues(t, len(w.accounts), requests.Load())
	require.Less(t, asked.Load(), requests.Load()*32<<10)
}

// indexHolds searches a node's index for a text.
func indexHolds(t *testing.T, n *harness.Node, text string) (holds bool) {
	require.NoError(t, filepath.WalkDir(filepath.Join(n.Data, "index"), func(name string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(name) // a folder has none
		holds = holds || bytes.Contains(data, []byte(text))
		return nil
	}))
	return holds
}

// writeLongKeys makes the index outgrow the memory.
func (a *account) writeLongKeys(chance *rand.Rand) {
	for range 8 {
		var writes []atptest.Write
		for range 100 {
			writes = append(writes, atptest.Write{Path: fmt.Sprint(likes, "/", chance.Uint64(), strings.Repeat("-", 200)), Record: atptest.Record("long")})
		}
		a.write(writes...)
		time.Sleep(1500 * time.Millisecond)
	}
}

func TestTheIndexOutlastsARestartAndDamageButNoRedaction(t *testing.T) {
	w, chance := newWorld(t), rand.New(rand.NewPCG(harness.Seed(), 0))
	alice, bob := w.old(3, notes), w.old(3, notes)
	w.start(1, "--keep-records=all", "--memory=512MiB")
	w.requireFirstAnswer()
	relay := w.nodes[0]
	alice.requireLookups()
	bob.write(bob.put("net.example.secret", 0))
	alice.writeLongKeys(chance)
	require.True(t, indexHolds(t, relay, "net.example.secret"))

	relay.Stop(t)
	runs, err := filepath.Glob(filepath.Join(relay.Data, "index", "*", "*.run"))
	require.NoError(t, err)
	for _, name := range runs {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		data[len(data)/2] ^= 1
		require.NoError(t, os.WriteFile(name, data, 0o600))
	}
	relay.Start(t)
	harness.AwaitHealth(t, relay)
	require.NoError(t, alice.compareLookups(relay, likes, 100))
	alice.writeLongKeys(chance)
	require.True(t, indexHolds(t, relay, "net.example.secret"))

	relay.Stop(t)
	relay.Start(t) // and nothing asks for the index
	harness.AwaitHealth(t, relay)
	relay.Do(t, "accounts", "redact", bob.DID, "--yes")
	require.False(t, indexHolds(t, relay, "net.example.secret"))
	bob.requireRefused("RepoTakendown")
	require.NoError(t, alice.compareLookups(relay, likes, 100))

	w.restart("--keep-records=none")
	require.NoDirExists(t, filepath.Join(relay.Data, "index"))
}

func TestLookupsStayTrueThroughAPurgeAndARestore(t *testing.T) {
	w := newWorld(t)
	alice := w.old(6, notes)
	w.keepAll()
	w.requireFirstAnswer()
	alice.requireLookups()
	alice.write(remove(notes, 3), alice.put(notes, 4), alice.put(notes, 7))
	alice.purge()
	alice.requireLookups()
	backup := w.backup()
	alice.write(remove(notes, 4), alice.put(notes, 8))
	time.Sleep(promised)
	alice.requireLookups()
	w.restore(backup)
	alice.requireLookups()
}

// requireTrueOrRefused lists an account's notes for some time. Each answer must be the host's, and it counts the refusals.
func (a *account) requireTrueOrRefused(length, pause time.Duration) (refusals int) {
	a.w.t.Helper()
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(pause) {
		page, err := a.page(a.w.nodes[0], notes, "&limit=100")
		if err != nil {
			require.ErrorContains(a.w.t, err, "answered 503")
			refusals++
		} else {
			require.Equal(a.w.t, a.recordsIn(notes), page.addTo(map[string]uint64{}))
		}
	}
	return refusals
}

func TestNoListIsShortOfWhatAGapOrTheBudgetHasLeftOut(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	alice, filler := w.old(3, notes), w.old(1, notes)
	w.start(1, "--keep-records=all", "--max-kept=2MB")
	w.requireFirstAnswer()
	feed := harness.Follow(t, w.nodes[0].URL, 0)
	for i := range 4 {
		alice.write(alice.put(notes, 10+i))
		feed.AwaitHead(t, alice.DID, alice.Head.Commit.String())
		alice.requireLookups()
		alice.unseen(remove(notes, 10+i), alice.put(notes, 20+i))
		alice.write(alice.put(notes, 30+i))
		feed.AwaitHead(t, alice.DID, alice.Head.Commit.String())
		alice.requireTrueOrRefused(3*time.Second, 20*time.Millisecond)
	}
	alice.requireLookups()
	for key := range 8 {
		filler.write(noisy(chance, likes, key, 300_000))
		time.Sleep(2 * time.Second)
	}
	alice.write(alice.put(notes, 40))
	feed.AwaitHead(t, alice.DID, alice.Head.Commit.String())
	require.Positive(t, alice.requireTrueOrRefused(3*time.Second, 5*time.Millisecond))
	alice.requireRefused("RecordsOwed")
}

func TestNoListIsShortOfWhatALostFileHad(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	alice.write(remove(notes, 0), alice.put(notes, 5))
	time.Sleep(promised)
	alice.requireLookups()
	w.lose(imported)
	require.Positive(t, alice.requireTrueOrRefused(2*time.Minute, 250*time.Millisecond))
	alice.requireLookups()
}

func TestAPlanForAnAccountThatEndsBeforeItsRedactionHasATakedownForItsDelete(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	relay, asked, first, second := w.nodes[0], consumer.Snapshot{DIDs: []string{alice.DID}}, newApp(), newApp()
	require.NoError(t, first.catchUp(t, relay, asked))
	require.NoError(t, second.catchUp(t, relay, asked))
	alice.write(remove(notes, 0))
	time.Sleep(promised)
	asked.AfterSeq = first.tip
	planned, tip, err := asked.Plan(t.Context(), relay.URL)
	require.NoError(t, err)
	relay.Do(t, "accounts", "redact", alice.DID, "--yes")

	first.load(t, relay, planned)
	require.Empty(t, first.records())
	asked.BeforeSeq = tip
	require.NoError(t, second.catchUp(t, relay, asked))
	require.Empty(t, second.records())
}
