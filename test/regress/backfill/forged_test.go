//go:build regress

package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The account has replaced its key. Its host then serves a repository with one more record, signed with the former key.
func TestAFormerKeyAddsNoRecordToAnAccountThatTheFeedHas(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	for _, how := range []string{"slow-clock", "no-write", "control-late", "control-write", "control-stranger"} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			alice := w.old(5, notes)
			publish := alice.liveAudit()
			publish(w.hostURL, longAgo())
			w.keepAll()
			w.requireFirstAnswer()
			alice.write(alice.put(notes, 90))
			thief, then := alice.Fork(), time.Now()
			time.Sleep(20 * time.Second)
			alice.RotateKey()
			publish(w.hostURL, time.Now())
			alice.announce()
			time.Sleep(promised)
			thief.Now = func() time.Time { return then.Add(18 * time.Second) }
			switch how {
			case "control-late":
				thief.Now = time.Now
			case "control-stranger":
				thief.RotateKey()
				thief.RotateKey()
			case "slow-clock": // a commit under the new key, from a clock that is 15 s behind
				alice.Now = func() time.Time { return time.Now().Add(-15 * time.Second) }
				fallthrough
			case "control-write":
				alice.write(alice.put(notes, 91))
			}
			w.requireSoon()
			alice.setStatus("deactivated")
			time.Sleep(2 * time.Second)
			w.host.Omit(t, thief.Commit(alice.put(notes, 666)).Frame(1), thief.Export(0))
			alice.setStatus("")
			time.Sleep(40 * time.Second)
			got := newApp()
			require.NoError(t, got.catchUp(t, w.nodes[0], commitsOf(notes)))
			require.NotContains(t, got.records(), alice.DID+"/"+remove(notes, 666).Path)
		})
	}
}
