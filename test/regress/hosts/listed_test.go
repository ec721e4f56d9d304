//go:build regress

package hosts

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

const nextList = 6 * time.Minute

func TestHostsFromAnotherRelayUndoNoRemovalOrBan(t *testing.T) {
	harness.NeedsSimulation(t)
	directory := harness.NewDirectory(t)
	other := harness.StartRelay(t, directory.URL, 1)[0]
	listed := func(name string) *harness.Host {
		h := harness.NewHost(t)
		if name != "" {
			a := atptest.NewAccount(name)
			directory.Publish(a.DID, a.Document(h.URL))
			h.Send(t, a.Post().Frame(1), a.Export(0))
		}
		other.Do(t, "hosts", "add", h.Name)
		return h
	}
	kept, removed, silent, banned, bannedThere := listed("kept"), listed("removed"), listed(""), listed("banned"), listed("spam")
	other.Do(t, "hosts", "ban", bannedThere.Name)
	other.AwaitCursor(t, banned.URL, 1)
	relay := harness.StartRelay(t, directory.URL, 1, "--hosts-from", other.URL)[0]
	for _, h := range []*harness.Host{kept, removed, banned} {
		relay.AwaitCursor(t, h.URL, 1)
	}
	relay.AwaitCursor(t, silent.URL, 0)
	relay.Do(t, "hosts", "remove", removed.Name)
	relay.Do(t, "hosts", "remove", silent.Name)
	relay.Do(t, "hosts", "ban", banned.Name)
	late := listed("late")
	time.Sleep(nextList)
	relay.AwaitCursor(t, late.URL, 1)

	relay.Do(t, "crawl", "close")
	afterClosing := listed("closed")
	relay.Stop(t)
	relay.Start(t, "--hosts-from", other.URL)
	time.Sleep(time.Minute)
	require.NotContains(t, relay.Do(t, "hosts", "list"), afterClosing.Name)
	relay.Do(t, "crawl", "open")
	time.Sleep(nextList)
	relay.AwaitCursor(t, afterClosing.URL, 1)

	list := relay.Do(t, "hosts", "list")
	for _, h := range []*harness.Host{removed, silent, bannedThere} {
		require.NotContains(t, list, h.Name)
	}
	require.Regexp(t, banned.Name+" +banned", list)
}

func TestOnlyListedHostsThatAnswerAreAdded(t *testing.T) {
	harness.NeedsSimulation(t)
	directory, first, second := harness.NewDirectory(t), harness.NewHost(t), harness.NewHost(t)
	var mended atomic.Bool
	var other *httptest.Server
	other = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !mended.Load() || !strings.HasSuffix(r.URL.Path, "listHosts"):
			fmt.Fprint(w, "<html>")
		case r.FormValue("cursor") == "":
			noHost := strings.Replace(other.URL, "http://127.0.0.1", "localhost", 1)
			fmt.Fprintf(w, `{"cursor":"1","hosts":[{"hostname":"no name"},{"hostname":%q},{"hostname":%q}]}`, noHost, first.Name)
		case r.FormValue("cursor") == "1":
			fmt.Fprint(w, `{"cursor":"2","hosts":[]}`)
		default:
			fmt.Fprintf(w, `{"cursor":"2","hosts":[{"hostname":%q}]}`, second.Name)
		}
	}))
	t.Cleanup(other.Close)
	relay := harness.StartRelay(t, directory.URL, 1, "--hosts-from", strings.Replace(other.URL, "127.0.0.1", "localhost", 1))[0]
	relay.AwaitOutput(t, "the answer is not a list of hosts")
	mended.Store(true)
	time.Sleep(nextList)
	require.Equal(t, 2, strings.Count(relay.Do(t, "hosts", "list"), "localhost:"))
	relay.AwaitCursor(t, first.URL, 0)
	relay.AwaitCursor(t, second.URL, 0)
}
