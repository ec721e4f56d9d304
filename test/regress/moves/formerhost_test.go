//go:build regress

package moves

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// Its records are owed when the account leaves. The former host then writes with the key that was left behind, and backdates that.
func TestAFormerHostAddsNoRecordWithTheKeyThatWasLeftBehind(t *testing.T) {
	for _, newKey := range []bool{true, false} {
		t.Run(fmt.Sprint("new key ", newKey), func(t *testing.T) {
			w, next := newWorld(t), newHost(t)
			accounts := w.accounts(8, past{})
			w.start()
			w.addHost()
			w.relay.Do(t, "hosts", "add", next.Name)
			app := harness.NewMirror(t, "", w.relay)
			for _, a := range accounts {
				a.post()
				a.setStatus("deactivated")
			}
			w.requireAsSent(time.Minute, accounts...)
			for _, a := range accounts {
				a.setStatus("")
				w.host.locked(func() { w.host.repos[a.DID].status = "deactivated" }) // so it gives no export yet
				time.Sleep(200 * time.Millisecond)
			}
			forgedAt := time.Now()
			time.Sleep(100 * time.Millisecond)
			for _, a := range accounts {
				moved := &account{Account: a.Fork(), w: w}
				if newKey {
					moved.RotateKey()
				}
				next.locked(func() { next.holdLocked(moved) })
				w.publish(moved, next.URL, 0)
			}
			time.Sleep(time.Second)
			for _, a := range accounts {
				w.host.locked(func() {
					a.Now = func() time.Time { return forgedAt }
					a.Commit(atptest.Write{Path: "app.bsky.feed.post/forged", Record: atptest.Record("forged")})
					w.host.holdLocked(a).status = ""
				})
			}
			time.Sleep(20 * time.Second)
			for _, a := range accounts {
				require.NotContains(t, fmt.Sprintf("%v", app.Messages().Of(a.DID)), "forged")
			}
		})
	}
}
