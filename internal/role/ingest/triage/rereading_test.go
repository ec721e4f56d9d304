package triage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
)

func (h *testHost) status(did, reason string) {
	h.send(event.NewAccount(did, reason == "", reason), nil)
}

func TestAMissedFrameLosesNothingThatIsSetAside(t *testing.T) {
	for _, commits := range []tid.TID{1, 3} {
		w, h := twoAccounts()
		w.failsFor = site
		var sent []int64
		for rev := range commits {
			h.commitAt(site, rev+1)
			sent = append(sent, h.seq)
			h.epoch++
			h.send(nil, nil)
		}
		w.pass(2 * patience)
		w.failsFor = ""
		w.know(site, h, key1)
		w.pass(longestProbe)
		require.Equal(t, sent, w.accepted(site))
		w.requireIdle(t, h)
	}
}

func TestADeactivationWaitsBehindCommitsThatLackTheirDocument(t *testing.T) {
	w, h := twoAccounts()
	h.commitAt(site, 1)
	h.status(site, "deactivated")
	h.status(site, "")
	h.commitAt(site, 2)
	h.status(site, "deactivated")
	w.pass(5 * patience)
	w.know(site, h, key1)
	w.pass(longestProbe)
	require.Equal(t, []int64{1, 2, 3, 4, 5}, w.accepted(site))
	w.requireIdle(t, h)
}

func TestTheDeletionOfAnAccountWithNoDocumentOutlastsItsReader(t *testing.T) {
	for commits := range tid.TID(2) {
		w, h := twoAccounts()
		for rev := range commits {
			h.commitAt(site, rev+1)
		}
		h.status(site, "deleted")
		w.pass(10 * time.Second)
		h.handOver()
		w.pass(10 * patience)
		require.Equal(t, []int64{h.seq}, w.accepted(site))
		require.Equal(t, 1, h.reread)
	}
}
