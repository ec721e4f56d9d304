package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAForeignCommitKeepsTheDateOfItsArrival(t *testing.T) {
	r := newRig(t)
	record := func(refused bool) {
		b := r.batch(r.claim(model.ClaimIdentity, bob))
		b.SetAside = []model.AsideChange{{Host: hostA, Assignment: 1, SetAside: model.SetAside{DID: alice, From: 1, Through: 1, Rev: 7, LastRev: 7, Foreign: true, Refused: refused}}}
		r.must(Command{Batch: b})
	}
	record(false)
	arrived := r.ledger.At
	r.now = arrived.Add(time.Minute)
	record(true)
	r.must(Command{Moderate: &control.Moderation{Action: control.BanHost, Subject: hostNames[hostA]}})
	require.WithinDuration(t, arrived, r.Foreign(alice).Newest.At, time.Millisecond)
}
