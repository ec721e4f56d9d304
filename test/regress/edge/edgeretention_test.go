//go:build regress

package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// Only the voters' --retention applies, so the manual has only sequencers restarted to change it.
func TestAQuietFilterResumesAtAnEdgeThatWasNotToldTheRetention(t *testing.T) {
	const rare = "&collections=test.rare.note&kinds=commit"
	lower := []string{"--retention", "10s"}
	for name, edgeFlags := range map[string][]string{"not told": nil, "told": lower} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := &world{t: t, directory: harness.NewDirectory(t)}
			voter, edge := harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)
			harness.Link(voter)
			voter.Start(t, lower...)
			voter.Do(t, "cluster", "init")
			edge.Join, edge.Flags, w.relay = voter.Join, edgeFlags, edge
			edge.Start(t, "--roles", "edge")
			harness.AwaitHealth(t, voter, edge)

			a, next := w.author(), w.messages(secondVersion+"?"+rare)
			a.send(a.Commit(atptest.Write{Path: "test.rare.note/a", Record: atptest.Record("a")}))
			last := next().Payload.Seq
			for range 200 { // it stays connected for four windows
				a.send(a.Post())
				time.Sleep(200 * time.Millisecond)
			}
			require.True(t, w.tooOld(last, fmt.Sprint(rare, "&shard=0/2")), "the cursor has expired for other filters")
			require.False(t, w.tooOld(last, rare), "this filter has missed nothing")
		})
	}
}
