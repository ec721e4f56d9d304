//go:build regress

package restore

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func refusePuts(when func(path string) bool) fakebucket.Fault {
	return fakebucket.RefuseIf(http.StatusForbidden, "QuotaExceeded", func(r *http.Request) bool { return r.Method == http.MethodPut && when(r.URL.Path) })
}

func TestABucketThatIsFullOfBackupsLosesTheExpiredOnes(t *testing.T) {
	const quota = 40
	w, server := backingUp(t, 1, "DRIFTWOOD_RETENTION=15m")
	server.SetFault(refusePuts(func(path string) bool {
		return strings.Contains(path, "/_backups/") && len(w.backupObjects(server, ".json")) >= quota
	}))
	time.Sleep(14 * time.Minute)
	w.nodes[0].AwaitOutput(t, "cannot save a backup")
	time.Sleep(6 * time.Minute)
	w.awaitBackup()
}

func TestExpiredBackupsGoThoughNoNewOneIsSaved(t *testing.T) {
	for name, full := range map[string]bool{"the bucket takes nothing, not even a lease": true, "backups are off": false} {
		t.Run(name, func(t *testing.T) {
			w, server := backingUp(t, 1, "DRIFTWOOD_RETENTION=3m")
			time.Sleep(2 * time.Minute)
			if full {
				server.SetFault(refusePuts(func(string) bool { return true }))
			} else {
				w.with("DRIFTWOOD_BACKUP_EVERY=0")
			}
			w.restart()
			saved := w.backupObjects(server, ".json")
			require.Greater(t, len(saved), 3)
			time.Sleep(11 * time.Minute)
			require.Equal(t, saved[len(saved)-1:], w.backupObjects(server, ".json"))
		})
	}
}

func TestFailedBackupsLeaveNoPartsAndShowInHealth(t *testing.T) {
	w, server := backingUp(t, 1)
	n := w.nodes[0]
	w.flow(n)
	w.awaitBackup()
	server.SetFault(func(answer http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || !strings.Contains(r.URL.Path, ".part") {
			return false
		}
		_, err := server.Backend.PutObject(fakebucket.Name, strings.TrimPrefix(r.URL.Path, "/"+fakebucket.Name+"/"), map[string]string{}, strings.NewReader("part"), 4, nil)
		require.NoError(t, err)
		return fakebucket.Refuse(http.StatusForbidden, "QuotaExceeded")(answer, r) // as the next part would be
	})
	time.Sleep(11 * time.Minute)
	w.awaitHealth(n, http.StatusOK, "no backup has reached the bucket")
	require.LessOrEqual(t, len(w.backupObjects(server, "0")), len(w.backupObjects(server, ".json"))+1)

	server.SetFault(nil)
	harness.Await(t, func() error {
		if w.health(n, http.StatusOK, "no backup") == nil {
			return errors.New("it still warns")
		}
		return nil
	})
}
