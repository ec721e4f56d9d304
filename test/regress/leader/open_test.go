//go:build regress

package leader

import (
	"errors"
	"testing"
	"time"

	"driftwood.example/driftwood/test/testkit"
)

func (w *world) bothServe(one, other *node) error {
	time.Sleep(30 * time.Second)
	if one.Health(w.t.Context()) == nil && other.Health(w.t.Context()) == nil {
		return errors.New("both sides of a partition have a leader")
	}
	return nil
}

// K21 and K7 are open for old disks that reach no member and no bucket, since a power cut looks the same.
func TestAnOldDiskThatReachesNobodyLeadsNoSecondFeed(t *testing.T) {
	g := grow(t, false, 30*time.Second, allRoles, allRoles)
	g.cutFirstFrom(g.others...)
	g.start(g.first)
	testkit.OpenBug(t, "K21", g.bothServe(g.first, g.others[0]))
}
