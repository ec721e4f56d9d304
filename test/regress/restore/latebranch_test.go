//go:build regress

package restore

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// A relay that has rebooted and then redacted keeps its rulings on a branch. Its store must apply them, or have them asked about.
func TestAStoreThatJoinsLateBringsTheRulingsOfItsBranch(t *testing.T) {
	for _, way := range []string{"the bucket is lost", "the bucket refused them", "control: no reboot"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			w, head, store := newSplit(t)
			server := fakebucket.Start(t)
			w.with(archiveEnv(server)...).found().flow(head)
			w.awaitStatus(head, allArchived)
			backup := w.backup()
			if way != "control: no reboot" {
				w.restart()
				time.Sleep(5 * time.Second)
			}
			if way == "the bucket refused them" {
				server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool {
					return r.Method == http.MethodPut
				}))
			}
			w.rule(head)
			w.goBack(head, backup)
			server.SetFault(nil)
			if way != "the bucket refused them" {
				listed, err := server.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
				require.NoError(t, err)
				for _, object := range listed.Contents {
					if !strings.HasSuffix(object.Key, "driftwood.json") { // which the status tells the operator to write
						takeObject(t, server, object.Key)
					}
				}
			}
			w.start(head)
			head.AwaitOutput(t, "msg=leading")
			fresh := harness.NewNode(t, w.directory.URL)
			fresh.Env, fresh.Join = store.Env, store.Join
			w.start(fresh)
			time.Sleep(5 * time.Second)
			w.start(store)
			time.Sleep(20 * time.Second)
			if way != "control: no reboot" {
				require.Contains(t, head.Do(t, "cluster", "status"), "accept-rulings")
				head.Do(t, "cluster", "accept-rulings", w.questions(head)[0].Name, "--yes")
			}
			require.NoError(t, w.lacksBan(head))
			time.Sleep(5 * time.Second)
			require.NotContains(t, head.Do(t, "cluster", "status"), "accept-rulings")
		})
	}
}
