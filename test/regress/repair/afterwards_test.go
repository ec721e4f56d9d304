//go:build regress

package repair

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// toldWithin leaves some slack beyond the two minutes in which consumers are to hear that an account is behind or gone.
const toldWithin = 150 * time.Second

func deleteAfterAMove(t *testing.T, slow time.Duration) error {
	harness.NeedsSimulation(t)
	f := newFollowed(t)
	a := f.settled("leaves")
	require.NoError(t, f.relay.RequestCrawl(t.Context(), f.other.Name))
	f.move(a, f.other)
	a.Now = func() time.Time { return time.Now().Add(-slow) }
	f.other.calls.Omit(t, a.statusFrame("deleted")(1), nil)
	time.Sleep(time.Second)
	f.other.stream(a.statusFrame("deleted"))
	time.Sleep(toldWithin)
	if last := f.feed.History().Of(a.DID).Last(); last.Type != harness.Account || last.Active {
		return errors.New("the account is not hidden")
	}
	time.Sleep(90 * time.Minute)
	require.Equal(t, "deleted", f.feed.History().Of(a.DID).Last().Status)
	return nil
}

func TestADeletionJustAfterAMoveIsToldSoon(t *testing.T) {
	t.Run("by a right clock", func(t *testing.T) { require.NoError(t, deleteAfterAMove(t, 0)) })
	t.Run("by a slow clock", func(t *testing.T) { require.NoError(t, deleteAfterAMove(t, 20*time.Second)) })
}

// fallBehindAfterAMove has the new host make a commit that neither its stream nor an export brings.
func fallBehindAfterAMove(t *testing.T, strays bool) error {
	harness.NeedsSimulation(t)
	f := newFollowed(t)
	a := f.settled("moves")
	require.NoError(t, f.relay.RequestCrawl(t.Context(), f.other.Name))
	if strays {
		fork := a.Fork()
		fork.Now = func() time.Time { return time.Now().Add(time.Minute) }
		f.other.stream(fork.Post().Frame)
	}
	time.Sleep(time.Second / 2)
	f.other.replace("getRepo", answer(http.StatusBadGateway, ""))
	f.other.calls.Omit(t, a.Post().Frame(1), a.Export(0))
	f.move(a, f.other)
	time.Sleep(toldWithin)
	told := f.feed.History().Of(a.DID).Last().Status == "desynchronized"
	if a.require("commit identity active:desynchronized"); !told {
		return errors.New("consumers were told late")
	}
	return nil
}

func TestAMovedAccountThatIsBehindIsCalledDesynchronizedInTime(t *testing.T) {
	t.Run("with no stray", func(t *testing.T) { require.NoError(t, fallBehindAfterAMove(t, false)) })
	t.Run("behind a stray", func(t *testing.T) { require.NoError(t, fallBehindAfterAMove(t, true)) })
}
