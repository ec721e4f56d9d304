//go:build regress

package restore

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// A relay goes back and forth among the backups of a tree of histories, with redactions in all of them. Each
// backup must still have every event of the bystander, and no history may serve or keep what any has redacted.
func TestNoMixOfRestoresAndRedactionsLosesOrBringsBackAnEvent(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(harness.Seed(), 0))
	w, settled := newWorld(t, 1+2*random.IntN(2), "DRIFTWOOD_REWRITE_AFTER=3s"), allRewritten
	var server *fakebucket.Server
	if random.IntN(2) == 0 {
		server, settled = fakebucket.Start(t), allArchived
		w.with(archiveEnv(server)...)
	}
	n := w.found().nodes[0]
	type backup struct {
		file  string
		saved harness.History
	}
	var backups []backup
	var offenders, redacted []culprit
	secrets := map[string][]byte{}
	save := func() {
		saved := w.flow(n)
		w.awaitStatus(n, func(c wire.Cluster) bool { return settled(c) && voters(len(w.nodes))(c) })
		backups = append(backups, backup{w.backup(), saved})
	}
	save()
	for step := range 14 {
		switch kind := random.IntN(10); {
		case kind < 3:
			c := w.newCulprit(fmt.Sprint("culprit", step))
			w.post()
			secrets[c.DID], offenders = c.offend(t, n), append(offenders, c)
		case kind < 5 && len(offenders) > len(redacted):
			redacted = offenders[:len(redacted)+1]
			n.Do(t, "accounts", "redact", redacted[len(redacted)-1].DID, "--yes", "--no-wait")
		case kind < 7:
			save()
		default:
			b := backups[random.IntN(len(backups))]
			w.goBack(n, b.file)
			w.start(w.nodes...)
			harness.AwaitHealth(t, w.nodes...)
			n.GiveWord(t)
			replay := w.flow(n)
			saved := b.saved.Of(w.account.DID, harness.Commit)
			require.Equal(t, saved, replay.Of(w.account.DID, harness.Commit)[:len(saved)], "step %d", step)
			for _, c := range redacted {
				require.Empty(t, replay.Of(c.DID, harness.Commit), "step %d", step)
			}
		}
		time.Sleep(time.Duration(random.IntN(2)*random.IntN(30_000)) * time.Millisecond)
		status := w.awaitStatus(n, func(c wire.Cluster) bool { return step < 13 || c.Window.Erased == c.Window.Redactions })
		require.Len(t, redacted, int(status.Window.Redactions), "step %d", step)
		for _, c := range redacted[:status.Window.Erased] {
			require.Empty(t, w.holders(server, secrets[c.DID]), "step %d", step)
		}
	}
}

// Whatever was ruled in between, a restore brings back each commit that had gone out and was not redacted.
func TestNoMixOfRulingsAndRestoresLosesACommitThatWasRelayed(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(harness.Seed(), 0))
	w := newWorld(t, 1).found()
	n, did, host := w.nodes[0], w.account.DID, w.host.Name
	rulings := [][2][]string{
		{{"accounts", "takedown", did}, {"accounts", "restore", did}},
		{{"accounts", "redact", did, "--yes", "--no-wait"}, {"accounts", "restore", did}},
		{{"hosts", "ban", host}, {"hosts", "unban", host}},
		{{"hosts", "takedown", host, "--yes"}, {"hosts", "restore", host}},
		{{"hosts", "remove", host}, {"hosts", "add", host}},
	}
	relayed := func() []harness.Content {
		w.post()
		harness.AwaitHealth(t, n)
		return harness.Subscribe(t, n.URL, 0).AwaitHead(t, did, w.account.Head.Commit.String()).Of(did, harness.Commit).Contents()
	}
	relayed()
	backup := w.backup()
	for step := range 10 {
		before := relayed()
		switch kind := random.IntN(len(rulings) + 3); {
		case step == 9 || kind > len(rulings):
			w.goBack(n, backup)
			w.start(n)
			require.Subset(t, relayed(), before, "step %d", step)
		case kind == len(rulings):
			backup = w.backup()
		default:
			if n.Do(t, rulings[kind][0]...); random.IntN(2) == 0 {
				w.post()
				time.Sleep(time.Second)
			}
			if random.IntN(4) == 0 {
				backup = w.backup()
			}
			n.Do(t, rulings[kind][1]...)
		}
	}
}
