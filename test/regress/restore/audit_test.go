//go:build regress

package restore

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func (w *world) audit(n *harness.Node, args ...string) (acts []wire.Act) {
	require.NoError(w.t, json.Unmarshal([]byte(n.Do(w.t, append([]string{"audit", "--json"}, args...)...)), &acts))
	return acts
}

func requestsOf(acts []wire.Act) []string {
	return wire.List(acts, func(act wire.Act) string { return act.Request })
}

func subjectsOf(acts []wire.Act) []string {
	return wire.List(acts, func(act wire.Act) string { return act.Subject })
}

func TestEveryNodeListsEachChangeOnceWithItsReason(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	const reason = "case 41 & <b>more</b>\nline two"
	for i, n := range w.nodes {
		n.Do(t, "hosts", "limit", fmt.Sprintf("*.pds%d.example.com", i), "--accounts=7", "--reason", reason)
	}
	w.nodes[1].Do(t, "consumers", "disconnect", "192.0.2.1")
	_, err := w.nodes[0].Try(t, "consumers", "unban", "192.0.2.1")
	require.Error(t, err)
	_, err = w.nodes[0].Try(t, "domains", "ban", "example.org", "--reason", strings.Repeat("x", wire.MaxReason+1))
	require.ErrorContains(t, err, "at most 1000 bytes")
	require.NotContains(t, w.nodes[0].Do(t, "domains", "list"), "example.org")

	time.Sleep(5 * time.Second) // cluster init ends before there is a leader
	for _, n := range w.nodes {
		acts := w.audit(n)
		const limit = "/admin/pds/changeLimits"
		require.Equal(t, []string{"/admin/consumers/disconnect", limit, limit, limit, "/admin/pds/requestCrawl", "/admin/cluster/init"}, requestsOf(acts))
		want := wire.Act{At: acts[1].At, Actor: "admin", From: "127.0.0.1", Request: limit, Subject: "pds2.example.com", Details: map[string]string{"accounts": "7"}, Reason: reason}
		require.Equal(t, want, acts[1])
		require.Equal(t, acts[5:], w.audit(n, "--actor", "cluster secret"))
		require.Equal(t, acts[2:3], w.audit(n, "--subject", "pds1."))
		require.Empty(t, w.audit(n, "--since", "1s"))
	}
}

func TestAChangeAndItsRowOfTheAuditSurviveOrFailTogether(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	for round := range 12 {
		asked := w.nodes[round%3]
		done := make(chan struct{})
		go func() {
			defer close(done)
			for i := range 5 {
				_, _ = asked.Try(t, "domains", "ban", fmt.Sprintf("r%d-%d.example.com", round, i)) // it may fail, and yet be made
			}
		}()
		time.Sleep(time.Duration(round*round) * time.Millisecond)
		for _, n := range w.nodes {
			n.Kill()
		}
		w.start(w.nodes...)
		harness.AwaitHealth(t, w.nodes...)
		<-done
	}
	banned := strings.Fields(w.nodes[0].Do(t, "domains", "list"))
	require.NotEmpty(t, banned)
	require.ElementsMatch(t, banned, subjectsOf(w.audit(w.nodes[0], "--subject", ".example.com")))
}

func TestTheAuditPagesThroughMoreThanOneAnswerHolds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	var domains []string
	for i := range 1100 {
		domains = append(domains, fmt.Sprintf("d%d.example.com", i))
	}
	w.nodes[0].Do(t, append([]string{"domains", "ban"}, domains...)...)
	slices.Reverse(domains)
	require.Equal(t, domains, subjectsOf(w.audit(w.nodes[0], "--subject", ".example.com")))
}

func TestARestoreBringsBackTheAuditFromAfterItsBackup(t *testing.T) {
	w, n, _, _ := archivedWorld(t)
	backup := w.backup()
	n.Do(t, "hosts", "limit", "*.example.com", "--rate=2", "--reason", "it floods")
	n.Do(t, "accounts", "takedown", w.account.DID, "--reason", "case 41")
	before := w.audit(n)
	require.Equal(t, []string{"case 41", "it floods"}, []string{before[0].Reason, before[1].Reason})
	w.loseAndRestore(n, backup)
	require.Equal(t, before, w.audit(n))
}

func TestAMovedRelayThatOnlyLeftRowsOfTheAuditCausesNoQuestion(t *testing.T) {
	w, n, _, _ := archivedWorld(t)
	backup, moved := w.backup(), w.snapshot(n).Data
	w.stop(n)
	n.Data = moved
	w.with(slowRewrite).start(n)
	w.awaitHealth(n, http.StatusOK, movedWarning)
	n.Do(t, "consumers", "disconnect", "192.0.2.1")
	time.Sleep(time.Minute)
	w.loseAndRestore(n, backup)
	require.Empty(t, w.questions(n))
}
