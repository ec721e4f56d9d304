//go:build regress

package repair

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// widely gives so many accounts a gap, and some commits behind it, which come as one backlog.
func (w *world) widely(count, behind int) (accounts []account) {
	for i := range count {
		accounts = append(accounts, w.account(fmt.Sprint("wide", i)))
		accounts[i].post(1)
	}
	w.awaitHeads(accounts)
	var backlog []func(int64) []byte
	for round := range 1 + behind {
		for _, a := range accounts {
			if commit := a.write(); round > 0 {
				backlog = append(backlog, commit.Frame)
			}
		}
	}
	w.host.stream(backlog...)
	return accounts
}

func TestAReleasedCommitCostsItsOwnBytes(t *testing.T) {
	const count, behind = 300, 8
	w := withDefaults(t)
	w.relay.Do(t, "hosts", "add", w.host.Name)
	w.awaitHeads(w.widely(count, behind))
	time.Sleep(2 * time.Minute) // for the segments
	harness.RequireReplay(t, w.feed.History(), w.relay)

	var sent, read float64
	w.host.change(func() {
		for _, event := range w.host.log {
			sent += float64(len(event.frame))
		}
	})
	for _, match := range regexp.MustCompile(`(?m)^driftwood_store_read_bytes_total\S* (\S+)$`).FindAllStringSubmatch(w.relay.Metrics(t), -1) {
		bytes, err := strconv.ParseFloat(match[1], 64)
		require.NoError(t, err)
		read += bytes
	}
	t.Logf("%.0f bytes were sent, and %.0f read", sent, read)
	require.Greater(t, read, sent/2)
	require.Less(t, read, 8*sent)
	require.Len(t, w.feed.History(), count*(1+behind))
}

// withDefaults is a world whose relay keeps to the directory's rate limit.
func withDefaults(t *testing.T, flags ...string) *world {
	harness.NeedsSimulation(t)
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	w := &world{t: t, directory: harness.NewDirectory(t), host: newHost(t), flags: flags}
	w.relay = harness.StartRelay(t, w.directory.URL, 1, flags...)[0]
	w.feed = harness.Subscribe(t, w.relay.URL, 0)
	return w
}

func (h *host) slowDown(by time.Duration, methods ...string) {
	for _, method := range methods {
		h.replace(method, func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(by)
			h.honest(w, r)
		})
	}
}

// The host allows ten checks a second, so the last account has its turn after 200 s.
func TestAWideGapIsToldInTimeAndMendedAtItsHostsPace(t *testing.T) {
	const count = 2000
	w := withDefaults(t)
	w.relay.Do(t, "hosts", "add", w.host.Name)
	w.host.slowDown(400*time.Millisecond, "getRepoStatus", "getLatestCommit")
	accounts := w.widely(count, 1)
	time.Sleep(2*time.Minute + 10*time.Second)
	mended, told := 0, map[string]bool{}
	for _, e := range w.feed.History() {
		if e.Type == harness.Sync {
			mended++
		}
		if e.Type == harness.Sync || e.Status == "desynchronized" {
			told[e.DID] = true
		}
	}
	assert.Equal(t, count, len(told), "accounts that are mended, or said to be behind")
	assert.Greater(t, mended, count/2)
	time.Sleep(90 * time.Second)
	w.awaitHeads(accounts)
	for _, a := range accounts {
		require.Empty(t, w.feed.History().Of(a.DID).Last().Status)
	}
	require.NoError(t, w.feed.History().Check())
}

func TestASweepGoesOnBehindAccountsThatHaveLeft(t *testing.T) {
	w := withDefaults(t)
	for i := range 1500 {
		a := account{atptest.NewAccount(fmt.Sprint("left", i)), w}
		w.directory.Publish(a.DID, a.Document("http://localhost:1"))
		a.write()
		a.setStatus("deactivated")
	}
	const quiet = 50
	for i := range quiet {
		w.account(fmt.Sprint("quiet", i)).write()
	}
	time.Sleep(time.Minute)
	w.relay.Do(t, "hosts", "add", w.host.Name)
	time.Sleep(2 * time.Minute)
	var list struct{ Repos []struct{ Did string } }
	require.NoError(t, harness.Call(t, w.relay.URL, "", "com.atproto.sync.listRepos", nil, &list))
	require.Len(t, list.Repos, quiet)
}

func TestRepairsKeepWithinTheLeastMemory(t *testing.T) {
	w := withDefaults(t, "--memory", "512MiB")
	w.relay.Do(t, "hosts", "add", w.host.Name)
	w.host.slowDown(time.Second, "getRepoStatus")
	w.widely(400, 1)
	time.Sleep(5 * time.Second)
	require.Equal(t, "driftwood_repair_jobs 256", regexp.MustCompile(`(?m)^driftwood_repair_jobs \d+$`).FindString(w.relay.Metrics(t)))
}

// Each account's commits fit into one step, and together they would fill the edge's link for six seconds.
func TestManyResyncsReleaseNoFasterThanTheEdgeTakes(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	const count, behind, size = 400, 4, 30_000
	w := &world{t: t, directory: harness.NewDirectory(t), host: newHost(t)}
	core, edge := harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)
	harness.Link(core)
	core.Start(t)
	core.Do(t, "cluster", "init")
	edge.Join = core.Join
	edge.Start(t, "--roles", "edge")
	harness.AwaitHealth(t, core, edge)
	harness.SetOneWay(t, kernel.Link{BytesPerSecond: 8e6}, []string{core.Listen}, []string{edge.Listen})
	w.relay, w.feed = core, harness.Subscribe(t, edge.URL, 0)
	others := *w
	others.host = newHost(t)
	core.Do(t, "hosts", "add", w.host.Name)
	core.Do(t, "hosts", "add", others.host.Name)
	other, accounts := others.known("other"), w.widely(count, 0)
	noise := make([]byte, size*3/4)
	for range behind {
		for _, a := range accounts {
			_, _ = rand.Read(noise) // it never fails
			commit := a.Commit(atptest.Write{Path: "a.b.c/" + rand.Text(), Record: atptest.Record(base64.StdEncoding.EncodeToString(noise))})
			w.host.calls.Omit(t, commit.Frame(1), a.Export(0))
			w.host.stream(commit.Frame)
		}
	}
	for posts := 2; len(w.feed.History()) < count*(1+behind)+posts-1; posts++ {
		require.Less(t, posts, 200, "the accounts are not mended")
		time.Sleep(300 * time.Millisecond)
		sent := time.Now()
		other.post(1)
		other.require(commits(posts))
		require.Less(t, time.Since(sent), 2*time.Second)
	}
	w.awaitHeads(accounts)
}
