//go:build regress

package directory

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// newFirstDay has accounts that are a week old, and no relay. One that starts later reads only the last hour of the feed.
func newFirstDay(t *testing.T, accounts int) (w *world, all []*atptest.Account) {
	harness.NeedsSimulation(t)
	t.Parallel()
	w = &world{directory: newDirectory(t), t: t, home: harness.NewHost(t), other: harness.NewHost(t)}
	for i := range accounts {
		all = append(all, atptest.NewAccount(fmt.Sprint("elder", i)))
		w.publishAgo(all[i], w.home, 7*24*time.Hour)
	}
	return w, all
}

func (w *world) publishAgo(a *atptest.Account, host *harness.Host, age time.Duration) {
	w.publish(a.Fork(), host)
	w.editLastOf(a, func(op *operation) { op.at = op.at.Add(-age) })
}

func (w *world) startMirror() *harness.Node {
	mirror := harness.StartRelay(w.t, w.url, 1, "--directory-mirror")[0]
	mirror.AwaitOutput(w.t, "the directory is imported")
	return mirror
}

func (w *world) export() (file string) {
	mirror, file := w.startMirror(), filepath.Join(w.t.TempDir(), "identities")
	mirror.Do(w.t, "identities", "export", file)
	mirror.Stop(w.t)
	return file
}

func (w *world) startImporter(nodes int) *harness.Node {
	w.nodes = harness.StartRelay(w.t, w.url, nodes)
	w.nodes[0].Do(w.t, "hosts", "add", w.home.Name)
	w.nodes[0].Do(w.t, "hosts", "add", w.other.Name)
	time.Sleep(10 * time.Second)
	return w.nodes[0]
}

// requireOnlyAt has an account write at a host that it has left, and then at its own.
func (w *world) requireOnlyAt(a *atptest.Account, host, left *harness.Host) {
	w.t.Helper()
	stale := w.post(a.Fork(), left)
	w.nodes[0].AwaitCursor(w.t, left.URL, stale.Seq)
	a.Post()
	last := w.post(a, host)
	for _, e := range harness.Follow(w.t, w.nodes[0].URL, 0).AwaitHead(w.t, a.DID, last.Head.CID).Of(a.DID, harness.Commit) {
		require.NotEqual(w.t, stale.Content, e.Content, "an old host was relayed")
	}
}

func ask[Answer any](t *testing.T, n *harness.Node, route string, body any) (answer Answer, err error) {
	text, err := json.Marshal(body)
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, n.URL+"/admin/identities/"+route, bytes.NewReader(text))
	require.NoError(t, err)
	request.SetBasicAuth("admin", n.Password)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if text, _ = io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return answer, fmt.Errorf("%s", text)
	}
	return answer, json.Unmarshal(text, &answer)
}

// exportedParts is export for a test that stops a load halfway.
func (w *world) exportedParts() (first, rows control.ExportedIdentities) {
	mirror := w.startMirror()
	first, err := ask[control.ExportedIdentities](w.t, mirror, "export", control.ExportCursor{})
	require.NoError(w.t, err)
	rows, err = ask[control.ExportedIdentities](w.t, mirror, "export", first.Next)
	require.NoError(w.t, err)
	mirror.Stop(w.t)
	return first, rows
}

func (w *world) loadAllButTheEnd(first, rows control.ExportedIdentities) control.LoadedIdentities {
	part, err := ask[control.LoadedIdentities](w.t, w.nodes[0], "begin", first.Mark)
	require.NoError(w.t, err)
	part.Pages = rows.Pages
	require.NoError(w.t, w.load(part))
	return part
}

func (w *world) load(part control.LoadedIdentities) error {
	_, err := ask[any](w.t, w.nodes[0], "load", part)
	return err
}

func (w *world) awaitStatus(pattern string) {
	w.t.Helper()
	harness.Await(w.t, func() error {
		if status, _ := w.nodes[0].Try(w.t, "cluster", "status"); !regexp.MustCompile(pattern).MatchString(status) {
			return fmt.Errorf("the status lacks %q: %s", pattern, status)
		}
		return nil
	})
}

func TestAFileSparesLookupsAndKnowsNoHostThatWasLeftSince(t *testing.T) {
	w, elders := newFirstDay(t, 5)
	returned, longAgo, lately, later, stayer := elders[0], elders[1], elders[2], elders[3], elders[4]
	w.publishAgo(returned, w.other, 6*24*time.Hour)
	w.publishAgo(returned, w.home, 5*24*time.Hour)
	file := w.export()
	w.publishAgo(longAgo, w.other, 4*24*time.Hour)
	newcomer := atptest.NewAccount("newcomer")
	w.publishAgo(newcomer, w.home, 3*time.Hour)
	relay := w.startImporter(1)
	w.publish(lately.Fork(), w.other)
	time.Sleep(time.Minute)
	require.Contains(t, relay.Do(t, "identities", "import", file), "imported")
	w.publish(later.Fork(), w.other)

	for _, a := range []*atptest.Account{stayer, newcomer} {
		w.awaitHead(a, w.post(a, w.home))
	}
	require.Contains(t, relay.Metrics(t), "driftwood_directory_lookups_total 0\n")
	w.awaitHead(returned, w.post(returned, w.home))
	require.NotContains(t, relay.Metrics(t), "driftwood_directory_lookups_total 0\n", "only the audit log has its past")
	for _, a := range []*atptest.Account{longAgo, lately, later} {
		w.requireOnlyAt(a, w.other, w.home)
	}
	_, err := relay.Try(t, "identities", "import", file)
	require.ErrorContains(t, err, "has imported the identities already")
}

func TestAFileThatIsRefusedChangesNothing(t *testing.T) {
	w, elders := newFirstDay(t, 2)
	sound := w.export()
	w.publishAgo(elders[0], w.other, 3*time.Hour)
	ofLostMove := w.export()
	w.loseLastOperation()
	w.publishAgo(elders[1], w.other, 2*time.Hour)
	foreign := &world{directory: newDirectory(t), t: t}
	foreign.publish(elders[0].Fork(), w.other)
	whole, err := os.ReadFile(sound)
	require.NoError(t, err)
	cut := filepath.Join(t.TempDir(), "cut")
	require.NoError(t, os.WriteFile(cut, whole[:len(whole)-1], 0o600))

	relay := w.startImporter(1)
	for file, why := range map[string]string{cut: "cut short or damaged", ofLostMove: "lacks the operation", foreign.export(): "lacks the operation"} {
		_, err := relay.Try(t, "identities", "import", file)
		require.ErrorContains(t, err, why)
		require.NotContains(t, relay.Do(t, "cluster", "status"), "Identities")
	}
	relay.Do(t, "identities", "import", sound)
	w.requireOnlyAt(elders[0], w.home, w.other)
	w.requireOnlyAt(elders[1], w.other, w.home)
}

func TestRowsOfAFileThatWasNotFinishedNeverCount(t *testing.T) {
	w, elders := newFirstDay(t, 3)
	first, rows := w.exportedParts()
	w.publishAgo(elders[0], w.other, 5*24*time.Hour)
	w.publishAgo(elders[1], w.other, 5*24*time.Hour)
	w.publishAgo(atptest.NewAccount("last"), w.home, 4*24*time.Hour)
	newer := w.export() // it leaves out the two that have moved
	relay := w.startImporter(1)
	stale := w.loadAllButTheEnd(first, rows)
	w.awaitStatus("a file is being loaded")
	w.requireOnlyAt(elders[0], w.other, w.home)
	relay.Do(t, "identities", "import", newer)
	require.ErrorContains(t, w.load(stale), "replaced by another")
	w.requireOnlyAt(elders[1], w.other, w.home)
}

func TestAMirrorStartsAgainAfterAFileThatStopsComing(t *testing.T) {
	w, _ := newFirstDay(t, 1)
	first, rows := w.exportedParts()
	relay := w.startImporter(1)
	w.loadAllButTheEnd(first, rows)
	relay.Stop(t)
	relay.Start(t, "--directory-mirror")
	time.Sleep(2 * time.Minute)
	relay.AwaitOutput(t, "its pages have stopped coming")
	w.awaitStatus(`Identities +imported\n`)
}

func TestAFileIsGivenUpIfTheDirectoryGoesBackDuringItsLoad(t *testing.T) {
	w, _ := newFirstDay(t, 1)
	lost := atptest.NewAccount("lost")
	w.publishAgo(lost, w.other, 2*time.Hour)
	first, rows := w.exportedParts()
	relay := w.startImporter(1)
	part := w.loadAllButTheEnd(first, rows)
	w.loseLastOperation()
	w.publish(lost.Fork(), w.home)
	w.awaitHead(lost, w.post(lost, w.home))
	relay.AwaitOutput(t, "a file of identities is given up, because the directory has gone back")
	part.Last = true
	require.ErrorContains(t, w.load(part), "given up")
}

// Accounts are made and moved from before the export until after the import, and a node of the importer is killed meanwhile.
func TestNoOldHostIsRelayedAfterAnImportAmidMovesAndACrash(t *testing.T) {
	w, accounts := newFirstDay(t, 30)
	random := rand.New(rand.NewPCG(harness.Seed(), 0))
	victim, killAfter := 1+random.IntN(2), time.Duration(random.Int64N(int64(time.Second)))
	moved, stop, stopped := map[*atptest.Account]bool{}, make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			case <-time.After(time.Duration(random.Int64N(int64(800 * time.Millisecond)))):
			}
			if a := accounts[len(accounts)-1-random.IntN(len(accounts))/(1+random.IntN(9))]; random.IntN(2) == 0 && !moved[a] {
				moved[a] = true
				w.publish(a.Fork(), w.other)
			} else {
				accounts = append(accounts, atptest.NewAccount(fmt.Sprint("new", len(accounts))))
				w.publish(accounts[len(accounts)-1].Fork(), w.home)
			}
		}
	}()
	file := w.export()
	relay := w.startImporter(3)
	crash := time.AfterFunc(killAfter, w.nodes[victim].Kill)
	defer crash.Stop()
	relay.Do(t, "identities", "import", file)
	time.Sleep(2 * time.Second)
	close(stop)
	<-stopped
	for _, a := range accounts {
		if moved[a] {
			w.requireOnlyAt(a, w.other, w.home)
		} else {
			w.requireOnlyAt(a, w.home, w.other)
		}
	}
}

// The rate is the one that two relays at one address are given.
func TestABusyRelayThatHasJustStartedExportsItsIdentities(t *testing.T) {
	w := newRoomyWorld(t, "--plc-export-rate=0.75")
	writer := w.register("writer", 1)[0]
	exported := make(chan error, 1)
	time.AfterFunc(30*time.Second, func() {
		_, err := w.nodes[0].Try(t, "identities", "export", filepath.Join(t.TempDir(), "identities"))
		exported <- err
	})
	for len(exported) == 0 {
		w.post(writer, w.home)
		time.Sleep(200 * time.Millisecond)
	}
	require.NoError(t, <-exported)
}

func TestTheStatusForetellsTheEndOfAnImport(t *testing.T) {
	harness.NeedsSimulation(t)
	const operations = 60_000
	a, host, first := atptest.NewAccount("any"), harness.NewHost(t), time.Now().AddDate(-1, 0, 0)
	feed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		after, notASeq := strconv.Atoi(r.FormValue("after"))
		count, _ := strconv.Atoi(r.FormValue("count"))
		for seq := after + 1; notASeq == nil && seq <= min(after+count, operations); seq++ {
			fmt.Fprintln(w, operation{Account: a, host: host, at: first.Add(time.Duration(seq) * time.Second)}.line(seq))
		}
	}))
	t.Cleanup(feed.Close)
	relay := harness.StartRelay(t, feed.URL, 1, "--directory-mirror", "--plc-export-rate=1.55")[0]
	type status struct{ Import control.ImportStatus }
	half := harness.AwaitCluster(t, relay, func(s status) bool { return 0 < s.Import.Left && s.Import.Left <= operations/2 })
	require.Regexp(t, `Identities +imported through .*,000 operations left; it ends about \d+ seconds from now`, relay.Do(t, "cluster", "status"))
	harness.AwaitCluster(t, relay, func(s status) bool { return s.Import.Done })
	require.WithinDuration(t, half.Import.Ends, time.Now(), 5*time.Second)
}
