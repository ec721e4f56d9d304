package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestExpiredEventsStayReadableForThoseWhoHaveBegun(t *testing.T) {
	r := newSealedRig(t)
	r.age(r.Self.Retention + 5*time.Second)
	r.eventually(func() bool { return call(r, control.ConfirmBounds, control.None{}).Trimmed == 6 })
	require.NotEmpty(t, call(r, control.ReadOrder, control.OrderRequest{}).Records)
	r.age(30 * time.Second)
	r.awaitTrimmed(6)
	require.Empty(t, call(r, control.ReadOrder, control.OrderRequest{}).Records)
}

func TestCommitsAfterAGapAreRelayedBeforeTheirRoomIsTaken(t *testing.T) {
	r := newRig(t, Config{})
	head := func(rev tid.TID) model.Head {
		return model.Head{Rev: rev, Commit: cid.Sum([]byte{byte(rev)}), Root: cid.Sum([]byte{byte(rev)})}
	}
	account := func() model.Account { return call(r, control.Accounts, []string{alice.DID})[0] }
	for _, rev := range []tid.TID{2, 4, 5} {
		<-r.sendClaim(model.Claim{Kind: model.ClaimCommit, Key: account().Identity.Key, Since: rev - 1, PrevData: head(rev - 1).Root, Head: head(rev)})
	}
	for _, named := range []tid.TID{2, 5} { // the directory has no audit log
		call(r, control.Conclude, model.Finding{Kind: model.Named, Basis: account().Basis(), Head: head(named)})
	}
	require.EqualValues(t, 2, account().Parked)
	call(r, control.BeginSession, r.Self.ID)

	r.age(90 * time.Minute)
	r.eventually(func() bool { return account().Head == head(5) })
	require.Equal(t, []model.Seq{2, 3, 4, 5}, r.orderLog(), "both commits, and that it is desynchronized and mended")
	require.NotZero(t, account().Mark)
	r.age(90 * time.Minute)
	r.eventually(func() bool { return call(r, control.GetStatus, control.None{}).Extents == 0 })
}
