//go:build regress

// Package backfill stages relays that keep records.
package backfill

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const notes, likes = "com.example.note", "org.example.like"

// promised is the time after which a backfill shows an event.
const promised = 5 * time.Second

// world is one host, and a relay once that is started.
type world struct {
	t          *testing.T
	directory  *harness.Directory
	host       *harness.Lister
	hostURL    string
	seq        int64
	accounts   []*account
	nodes      []*harness.Node
	bucket     *fakebucket.Server
	listsFrom  time.Time // listRepos fails before
	listStatus int       // of that failure

	mu      sync.Mutex // for all that the host's calls read
	byDID   map[string]*account
	slowest time.Duration // of an export
	methods map[string]http.HandlerFunc
}

type account struct {
	*atptest.Account
	w                            *world
	records                      map[string]uint64
	hidden, failing, undescribed bool
	exports, written             int
}

func newWorld(t *testing.T) *world {
	harness.NeedsSimulation(t)
	return newAnyWorld(t)
}

func newAnyWorld(t *testing.T) *world {
	w := &world{t: t, directory: harness.NewDirectory(t), host: harness.NewLister(t), byDID: map[string]*account{}, methods: map[string]http.HandlerFunc{}}
	server := httptest.NewServer(w)
	t.Cleanup(server.Close)
	w.hostURL = strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	return w
}

func (w *world) locked(use func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	use()
}

// on replaces a method of the host's, or with nil restores it.
func (w *world) on(method string, handler http.HandlerFunc) {
	w.locked(func() { w.methods["."+method] = handler })
}

func (w *world) ServeHTTP(answer http.ResponseWriter, r *http.Request) {
	var own http.HandlerFunc
	if w.locked(func() { own = w.methods[path.Ext(r.URL.Path)] }); own != nil {
		own(answer, r)
		return
	}
	switch path.Ext(r.URL.Path) {
	case ".describeRepo":
		collections := []string{}
		w.locked(func() {
			a := w.byDID[r.FormValue("repo")]
			for name := range a.records {
				if !a.undescribed {
					collections = append(collections, path.Dir(name))
				}
			}
		})
		_ = json.NewEncoder(answer).Encode(map[string]any{"did": r.FormValue("repo"), "collections": append([]string{}, model.Patterns(collections).Disjoint()...)})
		return
	case ".listRepos":
		if time.Now().Before(w.listsFrom) {
			http.Error(answer, "not now", cmp.Or(w.listStatus, http.StatusInternalServerError))
			return
		}
	case ".getRepo":
		var fails bool
		w.locked(func() { a := w.byDID[r.FormValue("did")]; a.exports, fails = a.exports+1, a.failing })
		if time.Sleep(w.slowest); fails {
			http.Error(answer, "not now", http.StatusInternalServerError)
			return
		}
	}
	httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: w.host.Name}).ServeHTTP(answer, r)
}

func (w *world) start(nodes int, flags ...string) {
	w.nodes = harness.StartRelay(w.t, w.directory.URL, nodes, flags...)
	for _, n := range w.nodes {
		n.Flags = flags
	}
	w.crawl()
}

// startCluster is start for nodes that have their own flags, and know whom to join.
func (w *world) startCluster() {
	for _, n := range w.nodes {
		n.Start(w.t)
	}
	w.nodes[0].Do(w.t, "cluster", "init")
	harness.AwaitHealth(w.t, w.nodes...)
	w.crawl()
}

func (w *world) crawl() {
	require.NoError(w.t, w.nodes[0].RequestCrawl(w.t.Context(), strings.TrimPrefix(w.hostURL, "http://")))
}

func (w *world) restart(flags ...string) {
	w.nodes[0].Stop(w.t)
	w.nodes[0].Flags = flags
	w.nodes[0].Start(w.t)
	harness.AwaitHealth(w.t, w.nodes[0])
	time.Sleep(promised)
}

// old returns an account with so many records in each of some collections, of which the stream has nothing.
func (w *world) old(count int, collections ...string) *account {
	a := w.fresh()
	var writes []atptest.Write
	for _, collection := range collections {
		for i := range count {
			writes = append(writes, a.put(collection, i))
		}
	}
	a.longAgo(writes...)
	return a
}

func (a *account) longAgo(writes ...atptest.Write) {
	a.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
	a.unseen(writes...)
	a.Now = time.Now
}

func (a *account) put(collection string, key int) atptest.Write {
	a.written++
	return atptest.Write{Path: fmt.Sprint(collection, "/k", key), Record: atptest.Record(fmt.Sprint(a.DID, a.written))}
}

func remove(collection string, key int) atptest.Write {
	return atptest.Write{Path: fmt.Sprint(collection, "/k", key)}
}

// unseen makes a commit that the stream leaves out.
func (a *account) unseen(writes ...atptest.Write) *atptest.Commit {
	commit := a.Commit(writes...)
	a.w.host.Omit(a.w.t, commit.Frame(1), a.Export(0))
	a.w.locked(func() {
		for _, write := range writes {
			digest := sha256.Sum256(write.Record)
			if a.records[write.Path] = record.ShortCID(digest[:]); write.Record == nil {
				delete(a.records, write.Path)
			}
		}
	})
	return commit
}

func (a *account) write(writes ...atptest.Write) {
	a.w.seq++
	a.w.host.Host.Send(a.w.t, a.unseen(writes...).Frame(a.w.seq), nil)
}

func (a *account) setStatus(status string) {
	a.w.seq, a.hidden = a.w.seq+1, status != ""
	a.w.host.Send(a.w.t, a.AccountFrame(a.w.seq, status == "", status), nil)
}

// truth has the visible records of some collections, or of all, by DID and path.
func (w *world) truth(collections ...string) map[string]uint64 {
	all := map[string]uint64{}
	for _, a := range w.accounts {
		for name, cid := range a.records {
			if !a.hidden && (len(collections) == 0 || model.Patterns(collections).Cover(path.Dir(name))) {
				all[a.DID+"/"+name] = cid
			}
		}
	}
	return all
}

// app applies rows as the protocol says.
type app struct {
	consumer.Copy
	tip  int64
	rows []frame.Row
}

func newApp() *app { return &app{Copy: consumer.Copy{Accounts: map[string]*consumer.Held{}}} }

func (a *app) load(t *testing.T, n *harness.Node, blocks []string) {
	t.Helper()
	for _, query := range blocks {
		rows, err := consumer.FetchBlock(t.Context(), n.URL, query)
		require.NoError(t, err)
		for _, row := range rows {
			a.Apply(row, false)
		}
		a.rows = append(a.rows, rows...)
	}
	require.Empty(t, a.Broken)
}

func (a *app) catchUp(t *testing.T, n *harness.Node, asked consumer.Snapshot) error {
	t.Helper()
	asked.AfterSeq = a.tip
	blocks, tip, err := asked.Plan(t.Context(), n.URL)
	a.load(t, n, blocks)
	a.tip = cmp.Or(tip, a.tip)
	require.LessOrEqual(t, a.Last, a.tip)
	return err
}

func (a *app) records() map[string]uint64 {
	all := map[string]uint64{}
	for did, held := range a.Accounts {
		for name, cid := range held.Records {
			if cid != 0 && !held.Hidden {
				all[did+"/"+name] = cid
			}
		}
	}
	return all
}

func commitsOf(collections ...string) consumer.Snapshot {
	return consumer.Snapshot{Collections: collections, Kinds: []string{"commit"}}
}

// compare fails unless a backfill has the truth, and no other record even for a moment.
func (w *world) compare(n *harness.Node, collections ...string) error {
	w.t.Helper()
	a, want := newApp(), w.truth(collections...)
	if err := a.catchUp(w.t, n, commitsOf(collections...)); err != nil {
		return err
	}
	for _, row := range a.rows {
		if row.CID != 0 && row.CID != want[row.DID+"/"+row.Path] {
			return fmt.Errorf("a record was sent that is gone: %+v", row)
		}
	}
	if got := a.records(); !maps.Equal(want, got) {
		return fmt.Errorf("the backfill has %d records, and the host %d", len(got), len(want))
	}
	return nil
}

// requireFirstAnswer waits for the import. The first answer must be whole.
func (w *world) requireFirstAnswer(collections ...string) {
	w.t.Helper()
	harness.Await(w.t, func() error {
		_, _, err := commitsOf(collections...).Plan(w.t.Context(), w.nodes[0].URL)
		return err
	})
	require.NoError(w.t, w.compare(w.nodes[0], collections...))
}

func (w *world) requireSoon(collections ...string) {
	w.t.Helper()
	time.Sleep(promised)
	for _, n := range w.nodes {
		require.NoError(w.t, w.compare(n, collections...))
	}
}

func (w *world) awaitTruth(collections ...string) {
	w.t.Helper()
	harness.Await(w.t, func() error { return w.compare(w.nodes[0], collections...) })
}

func (w *world) status() (status wire.Backfill) {
	require.NoError(w.t, harness.Call(w.t, w.nodes[0].URL, "", "_backfill", nil, &status))
	return status
}

func (w *world) lacking(collections ...string) jetstream.Lacking {
	var plan jetstream.Plan
	require.NoError(w.t, harness.Call(w.t, w.nodes[0].URL, "", jetstream.Namespace+"planSnapshot", jetstream.PlanRequest{Collections: collections}, &plan))
	return plan.Lacking
}
