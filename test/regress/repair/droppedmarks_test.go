//go:build regress

package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// The host's clock is right throughout, and it changes no event of the stream whose backlog was dropped.
func TestADroppedBacklogStaysOutWhateverCameBeforeIt(t *testing.T) {
	for name, before := range map[string]func(*world, account) (resets bool){
		"a commit":       func(_ *world, a account) bool { a.post(1); return false },
		"a deactivation": func(_ *world, a account) bool { a.sendStatus("deactivated"); return false },
		"an active status with a reason": func(w *world, a account) bool {
			w.host.stream(func(seq int64) []byte { return a.AccountFrame(seq, true, "throttled") })
			return false
		},
		"an inactive with no reason": func(w *world, a account) bool {
			w.host.stream(func(seq int64) []byte { return a.AccountFrame(seq, false, "") })
			return false
		},
		"a reset during the ban": func(_ *world, a account) bool { a.post(1); return true },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "--plc-unlimited=false")
			resets := before(w, w.logged("first"))
			w.relay.AwaitCursor(t, w.host.URL, 2)
			w.relay.Do(t, "hosts", "ban", w.host.Name)
			w.host.awaitHangUp(t)
			if resets {
				w.host.change(func() { w.host.log = nil })
			}
			spam := w.account("spam")
			for len(w.host.log) < 40 {
				w.host.stream(func(seq int64) []byte { return spam.IdentityFrame(seq, fmt.Sprint("spam", seq, ".test")) })
			}
			w.mustDrop("40")
			w.relay.Do(t, "hosts", "unban", w.host.Name)
			w.known("lost")
			require.Empty(t, w.feed.History().Of(spam.DID))
			w.host.change(func() { w.host.cut, w.host.log = w.host.dials, w.host.log[:30] })
			w.known("later")
			time.Sleep(10 * time.Second)
			require.Zero(t, len(w.feed.History().Of(spam.DID, harness.Identity)), "dropped events were relayed")
		})
	}
}

// The host has another event at the seq just before the backlog, and its oldest events have expired.
func TestANewStreamEndsTheDropOfATakedownAsThatOfABan(t *testing.T) {
	for _, verb := range []string{"ban", "takedown"} {
		t.Run(verb, func(t *testing.T) {
			w := newWorld(t, "--plc-unlimited=false")
			first := w.logged("first")
			first.post(4)
			first.require(commits(5))
			w.relay.AwaitCursor(t, w.host.URL, 5)
			w.relay.Do(t, append([]string{"hosts", verb, w.host.Name}, map[string][]string{"takedown": {"--yes"}}[verb]...)...)
			w.host.awaitHangUp(t)
			w.account("spam").post(400)
			w.host.change(func() { w.host.expired = 200 })
			if verb == "ban" {
				w.mustDrop("405")
				w.relay.Do(t, "hosts", "unban", w.host.Name)
			} else {
				w.relay.Do(t, "hosts", "restore", w.host.Name)
			}
			w.known("next")
			time.Sleep(10 * time.Second)
			a := w.account("fresh")
			a.Now = func() time.Time { return time.Now().Add(-time.Hour) }
			w.host.change(func() { w.host.cut, w.host.log, w.host.expired = w.host.dials, nil, 0 })
			a.post(100)
			err := a.misses(100, harness.Commit)
			require.NoError(t, err)
		})
	}
}
