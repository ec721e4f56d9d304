//go:build regress

package restore

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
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

func TestARestoreRelaysNothingThatWasWrittenDuringATakedown(t *testing.T) {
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
			var withheld []string
			for range c.takedowns {
				if !c.unknown {
					w.flow(n)
				}
				if n.Do(t, "accounts", "takedown", w.account.DID); c.during {
					backup = w.backup()
				}
				if withheld = append(withheld, w.postUnrelayed(n)...); c.redact {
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
			require.Subset(t, before, commits)
			for _, rev := range withheld[:len(withheld)-1] { // the last may be the head
				require.NotContains(t, syncs, rev, "the records feed would give its ops")
			}
			require.Subset(t, append(commits, syncs...), before)
			require.Len(t, syncs, c.takedowns)
		})
	}
}

func TestATakedownThatEndsBeforeItsHostIsReadAgainRelaysNothingThatItHadWithheld(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	backup := w.backup()
	n.Do(t, "accounts", "takedown", w.account.DID)
	withheld := w.postUnrelayed(n)
	n.Do(t, "hosts", "ban", w.host.Name)
	w.goBack(n, backup)
	w.start(n)
	harness.AwaitHealth(t, n)
	n.Do(t, "accounts", "restore", w.account.DID)
	n.Do(t, "hosts", "unban", w.host.Name)
	var relayed error
	if slices.Contains(revsOf(w.awaitHead(n).Of(w.account.DID, harness.Commit)), withheld[0]) {
		relayed = errors.New("the withheld commits are relayed")
	}
	testkit.OpenBug(t, "withheld commits", relayed)
}
