//go:build regress

package restore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func TestARemovedStoreHandsOverTheFilesThatANewerBackupNeeds(t *testing.T) {
	t.Parallel()
	for name, rewrite := range map[string]string{"segments": quickRewrite, "a torn extent": slowRewrite} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, head, leaving := newSplit(t)
			w.found().flow(head)
			w.awaitStatus(head, allRewritten)
			older := w.backup()
			w.with(rewrite).restart()
			saved := w.flow(head)
			w.awaitStatus(head, func(c wire.Cluster) bool { return allRewritten(c) || rewrite == slowRewrite })
			newer := w.backup()
			if w.goBack(head, older); rewrite == slowRewrite {
				files := w.files(leaving)
				data, err := os.ReadFile(files[len(files)-1])
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(files[len(files)-1], append(data, "the start of a record"...), 0o600))
			}
			w.with(quickRewrite).start(head, leaving)
			w.awaitStatus(head, hasUnknown)

			w.nodes[1] = w.addStore(leaving)
			w.nodes = append(w.nodes, w.addStore(leaving))
			head.Do(t, "cluster", "remove", leaving.ClusterAddr)
			leaving.AwaitEnd(t)
			w.goBack(head, newer)
			w.start(w.nodes...)
			harness.AwaitHealth(t, head)
			head.Do(t, "cluster", "remove", leaving.ClusterAddr)
			require.Equal(t, saved, w.flow(head)[:len(saved)])
		})
	}
}
