//go:build regress

package repair

import (
	"errors"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// newUnlistedWorld has a busy host whose accounts the relay knows from its stream alone.
func newUnlistedWorld(t *testing.T) *world {
	w := newRelay(t)
	w.host.replace("listRepos", answer(http.StatusOK, `{"repos":[]}`))
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	w.keepBusy()
	return w
}

// counting returns an account whose revs are a counter.
func (w *world) counting(name string) account {
	a := w.account(name)
	a.Now = func() time.Time { return time.Unix(1, 0) }
	return a
}

func TestAForgeryCausesNoSyncOfAnOldHeadWithACounter(t *testing.T) {
	w := newUnlistedWorld(t)
	a := w.counting("dormant")
	a.write()
	forger := a.Fork()
	forger.Now = time.Now
	forger.RotateKey()
	w.host.stream(forger.Post().Frame)

	checked, outcome := regexp.MustCompile(`checks_total\{outcome="(\w+)"\} [1-9]`), ""
	// A head has confirmed the first commit of the world's own account.
	firstCommit := regexp.MustCompile(`outcome="returned"`)
	harness.Await(t, func() error {
		found := checked.FindStringSubmatch(firstCommit.ReplaceAllString(w.relay.Metrics(t), ""))
		if found == nil {
			return errors.New("no account has been checked")
		}
		outcome = found[1]
		return nil
	})
	require.Equal(t, "in_step", outcome)
}

func TestARefusedFirstCommitWithACounterGivesASync(t *testing.T) {
	w := newUnlistedWorld(t)
	a := w.counting("new")
	first := a.write()
	first.Message.Ops[0].Path += "x"
	w.host.stream(first.Frame)
	a.require("sync")
}
