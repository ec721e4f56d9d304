//go:build regress

package hosts

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func askToBeCrawled(t *testing.T, n *harness.Node, h *harness.Host) {
	require.NoError(t, harness.Call(t, n.URL, "", "com.atproto.sync.requestCrawl", map[string]string{"hostname": h.Name}, nil))
}

// H2. All hosts of a test are under the domain localhost.
func TestAStrangersHostsShareTheDiskUntilAnOperatorAddsThem(t *testing.T) {
	harness.NeedsSimulation(t)
	directory := harness.NewDirectory(t)
	n := harness.StartRelay(t, directory.URL, 1, "--max-disk", "100MB", "--retention", "30m", "--rewrite-after", "2s")[0]
	hosts, accounts := make([]*harness.Host, 11), make([]*atptest.Account, 11)
	for i := range hosts {
		hosts[i], accounts[i] = harness.NewHost(t), atptest.NewAccount(fmt.Sprint("author", i))
		directory.Publish(accounts[i].DID, accounts[i].Document(hosts[i].URL))
		askToBeCrawled(t, n, hosts[i])
	}
	n.Do(t, "hosts", "add", hosts[0].Name)
	const commits = 40 // 4 MB for each host, which alone may take four times that
	for seq := range int64(commits) {
		for i, h := range hosts {
			noise := make([]byte, 100_000)
			_, _ = rand.Read(noise) // it never fails
			h.Send(t, accounts[i].Commit(atptest.Write{Path: "a.b.c/" + rand.Text(), Record: cbor.AppendBytes([]byte("\xa1\x61a"), noise)}).Frame(seq+1), nil)
		}
		time.Sleep(500 * time.Millisecond)
	}
	n.AwaitCursor(t, hosts[0].URL, commits)
	// At times the stores' room holds a host back too, and only the last cause is shown.
	awaitDomain := func(h *harness.Host) {
		harness.Await(t, func() error {
			if why := n.Do(t, "explain", h.Name); !strings.Contains(why, "under its domain") || !strings.Contains(why, "hosts add "+h.Name) {
				return errors.New(why)
			}
			return nil
		})
	}
	awaitDomain(hosts[1])
	n.Do(t, "hosts", "add", hosts[1].Name)
	n.AwaitCursor(t, hosts[1].URL, commits)
	awaitDomain(hosts[2])

	// They are only delayed.
	time.Sleep(3 * time.Minute)
	for _, h := range hosts {
		n.AwaitCursor(t, h.URL, commits)
	}
	history := harness.Subscribe(t, n.URL, 0).Await(t, "every commit", func(h harness.History) bool { return len(h) >= len(hosts)*commits })
	require.NoError(t, history.Check())
}

func TestARestoreKnowsWhichHostsAreStrangers(t *testing.T) {
	harness.NeedsSimulation(t)
	directory, backup := harness.NewDirectory(t), filepath.Join(t.TempDir(), "backup")
	other := harness.StartRelay(t, directory.URL, 1)[0]
	n := harness.StartRelay(t, directory.URL, 1, "--hosts-from", other.URL)[0]
	early, late, added, listed := harness.NewHost(t), harness.NewHost(t), harness.NewHost(t), harness.NewHost(t)
	askToBeCrawled(t, n, early)
	askToBeCrawled(t, n, listed)
	n.Do(t, "backup", backup)
	askToBeCrawled(t, n, late)
	n.Do(t, "hosts", "add", early.Name, added.Name)
	askToBeCrawled(t, n, added)
	other.Do(t, "hosts", "add", listed.Name)
	time.Sleep(nextList)
	requireOnlyLate := func() {
		var all []wire.Host
		require.NoError(t, json.Unmarshal([]byte(n.Do(t, "hosts", "list", "--json")), &all))
		require.Len(t, all, 4)
		for _, h := range all {
			require.Equal(t, map[string]string{late.Name: "localhost"}[h.Hostname], h.StrangerUnder, h.Hostname)
		}
	}
	requireOnlyLate()
	n.Stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
	_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	n.Start(t)
	harness.AwaitHealth(t, n)
	requireOnlyLate()
}
