package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// hostFor is the host whose event ingest would take.
func (r *rig) hostFor(a *atptest.Account) string {
	if stored := r.stored(a); stored.Fresh > 0 {
		return stored.Identity.Host
	}
	return call(r, control.Lookup, a.DID).Host
}

// loseLastOperation has the directory go on with another in its place. Lookups still give the lost document.
func (r *rig) loseLastOperation() {
	r.directory.do(func() { r.directory.feed, r.directory.age = r.directory.feed[:len(r.directory.feed)-1], -time.Second })
	r.directory.publish(atptest.NewAccount("next"), oldHost)
}

func loseBobsMove(t *testing.T, age time.Duration) *rig {
	r := newRig(t, Config{})
	r.readFeed()
	r.directory.publish(bob, newHost)
	r.readFeed()
	r.requireBobAt(newHost)
	r.age(age)
	r.loseLastOperation()
	return r
}

// G23.
func TestALostChangeCountsOnlyWhileLookupsShowItUnderAnyLeader(t *testing.T) {
	for name, c := range map[string]struct {
		age     time.Duration
		leaders int
	}{"a new change": {}, "an old change": {age: 3 * time.Hour}, "a new leader": {leaders: 1}, "two new leaders": {leaders: 2}} {
		t.Run(name, func(t *testing.T) {
			r := loseBobsMove(t, c.age)
			for range c.leaders {
				r.readFeed()
				require.Equal(t, newHost, r.hostFor(bob))
				r.restart()
			}
			r.readFeed()
			r.directory.cache(bob, oldHost)
			require.Equal(t, oldHost, r.hostFor(bob))
			require.Equal(t, oldHost, r.account(bob).Identity.Host)
		})
	}
}

func TestADIDWhoseCreationIsLostKeepsNoHost(t *testing.T) {
	r := loseBobsMove(t, 0)
	r.directory.do(func() { delete(r.directory.documents, bob.DID) })
	r.readFeed()
	require.Empty(t, r.hostFor(bob))

	r.directory.publish(bob, newHost)
	r.readFeed()
	require.Positive(t, r.stored(bob).Fresh, "the feed's word ends the doubt")
}

func TestAnEventThatWasJudgedBeforeTheDoubtIsNotSequenced(t *testing.T) {
	r := newRigWith(t, Config{}, func(d *fakeDirectory) { d.publish(bob, oldHost) })
	r.directory.publish(alice, oldHost)
	require.Equal(t, model.Sequenced, <-r.send())
	r.loseLastOperation()
	require.Equal(t, model.WrongHost, <-r.send())

	r.batch.Watermark = r.beatReply().Watermark
	require.Equal(t, model.Sequenced, <-r.send())
}

// H4.
func TestOnlyAFormerHostsRefusedCommitCanCauseASync(t *testing.T) {
	for name, c := range map[string]struct{ audits, former, believed bool }{
		"a stranger": {audits: true}, "a former host": {true, true, true}, "no audit log": {believed: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigWith(t, Config{}, func(d *fakeDirectory) { d.audits = c.audits })
			if c.former {
				r.directory.publish(bob, oldHost)
			}
			r.directory.publish(bob, newHost)
			r.readFeed()
			r.requireBobAt(newHost)
			host := call(r, control.GetHost, oldHost).Host
			var former []int
			believed := func() bool {
				batch := model.Batch{Claims: model.Claims{{Kind: model.ClaimRefusal, DID: bob.DID, Host: host.ID, Head: model.Head{Rev: tid.TID(7)}}}}
				require.NoError(t, r.leadership.Load().identities.Screen(&batch, time.Now(), 0))
				former = batch.Former
				return batch.Claims[0].Head.Rev != 0
			}
			require.True(t, believed())
			require.Equal(t, c.former, len(former) == 1, "the first lookup keeps the log of an account that has moved")
			r.restart()
			r.readFeed()
			require.True(t, believed(), "nothing speaks against it yet")
			unaudited := func() []string { return call(r, control.Dispute, []string{bob.DID, "did:web:example.com"}).Unaudited }
			require.Equal(t, []string{bob.DID}, unaudited())
			r.eventually(func() bool { return len(unaudited()) == 0 })
			require.Equal(t, c.believed, believed())
			require.Equal(t, c.former, len(former) == 1)

			r.directory.publish(bob, oldHost)
			r.directory.publish(bob, newHost)
			r.readFeed()
			require.True(t, believed(), "it has been there since")
		})
	}
}

// X15.
func TestACacheThatOutlastsTheFeedsWordUndoesNoMove(t *testing.T) {
	r := newRigWith(t, Config{}, func(d *fakeDirectory) { d.audits = true; d.publish(bob, oldHost) })
	r.readFeed()
	r.requireBobAt(oldHost)
	r.directory.moveBehindACache()
	r.readFeed()
	r.age(2 * time.Hour)
	r.eventually(func() bool { changed, _ := r.state.RecentChange(bob.DID); return changed == nil })
	r.requireBobAt(newHost)

	r.directory.do(func() { r.directory.auditsFrom = 1 })
	_, err := try(r, control.Lookup, bob.DID)
	require.ErrorIs(t, err, control.ErrDirectoryUnavailable, "the audit log is as stale")
	require.Equal(t, newHost, r.account(bob).Identity.Host)
}

func TestALookupCorrectsAStaleIdentityThatTheAuditLogHasLeftBehind(t *testing.T) {
	r := newRigWith(t, Config{}, func(d *fakeDirectory) {
		d.audits, d.auditsFrom, d.age = true, 1, 24*time.Hour
		d.publish(bob, oldHost)
		d.moveBehindACache()
	})
	r.readFeed()
	r.requireBobAt(oldHost)
	r.directory.do(func() { r.directory.auditsFrom = 0 })
	r.directory.cache(bob, newHost)
	r.requireBobAt(newHost)
}
