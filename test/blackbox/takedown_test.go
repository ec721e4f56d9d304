package blackbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestTakedownAndReversalSurviveRestarts(t *testing.T) {
	t.Parallel()
	harness.OnBothShapes(t, func(t *testing.T, nodeCount int) {
		w := newWorld(t)
		nodes := w.startRelay(nodeCount)
		desk, reader, culprit := nodes[0], nodes[nodeCount-1], w.authors[0]
		before := w.flow(nodes...)
		requireStatus := func(want string) {
			t.Helper()
			var answer struct{ Status string }
			require.NoError(t, harness.Call(t, reader.URL, "", "com.atproto.sync.getRepoStatus?did="+culprit.DID, nil, &answer))
			require.Equal(t, want, answer.Status)
		}

		desk.Do(t, "accounts", "takedown", culprit.DID)
		restart(t, nodes...)
		requireStatus("takendown")
		w.post()
		desk.AwaitCursor(t, culprit.host.URL, culprit.host.Sent().Last().Seq)

		desk.Do(t, "accounts", "restore", culprit.DID)
		restart(t, nodes...)
		w.heads(reader)
		requireStatus("")
		w.post()
		history := w.heads(reader)
		require.Equal(t, before, history[:len(before)], "a takedown leaves the log as it is")

		var story []string
		for _, e := range history.Of(culprit.DID) {
			story = append(story, e.Type+e.Status)
		}
		require.Equal(t, []string{"#commit", "#accounttakendown", "#account", "#sync", "#commit"}, story)
		for _, a := range w.authors[1:] {
			require.Equal(t, a.host.Sent().Contents(), history.Of(a.DID).Contents())
		}
	})
}
