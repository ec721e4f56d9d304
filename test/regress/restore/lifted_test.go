//go:build regress

package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

// postUnrelayed returns the revs of some commits, once the node has read them.
func (w *world) postUnrelayed(n *harness.Node) (revs []string) {
	for range 3 {
		sent := w.host.Send(w.t, w.account.Post().Frame(w.host.Sent().Last().Seq+1), w.account.Export(0))
		n.AwaitCursor(w.t, w.host.URL, sent.Seq)
		revs = append(revs, w.account.Head.Rev.String())
	}
	return revs
}

func (w *world) awaitHead(n *harness.Node) harness.History {
	harness.AwaitHealth(w.t, n)
	return harness.Subscribe(w.t, n.URL, 0).AwaitHead(w.t, w.account.DID, w.account.Head.Commit.String())
}

func revsOf(h harness.History) (revs []string) {
	for _, ev := range h {
		revs = append(revs, ev.Rev)
	}
	return revs
}

func TestARestoreAfterALiftedTakedownLosesNoCommitAndBringsBackNoRedactedOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		takedowns                    int
		unknown, during, redact, end bool
	}{
		"at the head":                   {takedowns: 1, end: true},
		"between other commits":         {takedowns: 1},
		"twice":                         {takedowns: 2},
		"that ended in a redaction":     {takedowns: 1, redact: true},
		"from a backup during it":       {takedowns: 1, during: true},
		"of an account that was unseen": {takedowns: 1, unknown: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1).found()
			n := w.nodes[0]
			if !c.unknown {
				w.flow(n)
			}
			backup := w.backup()
			var meanwhile []string
			for range c.takedowns {
				if !c.unknown {
					w.flow(n)
				}
				n.Do(t, "accounts", "takedown", w.account.DID)
				if c.during {
					backup = w.backup()
				}
				meanwhile = append(meanwhile, w.postUnrelayed(n)...)
				if c.redact {
					n.Do(t, "accounts", "redact", w.account.DID, "--yes")
				}
				n.Do(t, "accounts", "restore", w.account.DID)
				w.awaitHead(n)
			}
			if !c.end {
				w.flow(n)
			}
			before := revsOf(w.awaitHead(n).Of(w.account.DID, harness.Commit))

			w.goBack(n, backup)
			w.start(n)
			after := w.awaitHead(n)
			require.NoError(t, after.Check())
			commits, syncs := revsOf(after.Of(w.account.DID, harness.Commit)), revsOf(after.Of(w.account.DID, harness.Sync))
			require.Subset(t, append(meanwhile, before...), commits)
			require.Subset(t, append(commits, syncs...), before)
			require.LessOrEqual(t, len(syncs), c.takedowns)
		})
	}
}

func TestWhatWasWrittenDuringATakedownGoesOutOnlyOnceThatIsLifted(t *testing.T) {
	t.Parallel()
	for name, readFirst := range map[string]bool{"after its host is read again": true, "before": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1).found()
			n := w.nodes[0]
			saved := w.flow(n).Of(w.account.DID, harness.Commit)
			backup := w.backup()
			n.Do(t, "accounts", "takedown", w.account.DID)
			w.postUnrelayed(n)
			n.Do(t, "hosts", "ban", w.host.Name)
			w.goBack(n, backup)
			w.start(n)
			harness.AwaitHealth(t, n)
			if readFirst {
				n.Do(t, "hosts", "unban", w.host.Name)
				w.postUnrelayed(n)
			}
			head := w.awaitStatus(n, func(wire.Cluster) bool { return true }).Head
			standing := harness.Subscribe(t, n.URL, 0).Await(t, "the head", func(h harness.History) bool { return h.Last().Seq >= head })
			require.Equal(t, saved, standing.Of(w.account.DID, harness.Commit))
			require.Empty(t, standing.Of(w.account.DID, harness.Sync))
			require.Equal(t, "takendown", standing.Last().Status)

			n.Do(t, "accounts", "restore", w.account.DID)
			if !readFirst {
				n.Do(t, "hosts", "unban", w.host.Name)
			}
			require.NoError(t, w.awaitHead(n).Check())
		})
	}
}
