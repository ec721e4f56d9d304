//go:build regress

package repair

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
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
	harness.NeedsSimulation(t)
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	const count, behind = 300, 8
	w := &world{t: t, directory: harness.NewDirectory(t), host: newHost(t)}
	w.relay = harness.StartRelay(t, w.directory.URL, 1)[0]
	w.feed = harness.Subscribe(t, w.relay.URL, 0)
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
