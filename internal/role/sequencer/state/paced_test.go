package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
)

const lumpHead = 100

// beginLump fills a gap with many commits behind it, and returns those that have yet to go out.
func (r *rig) beginLump() (rest []string) {
	first, filler := r.commit(alice, 0, 1), r.commit(alice, 1, 2)
	r.submit(first)
	for rev := tid.TID(3); rev <= lumpHead; rev++ {
		c := r.commit(alice, rev-1, rev)
		r.submit(c)
		rest = append(rest, label(c))
	}
	r.submit(filler)
	require.Len(r.t, r.feed(), 2+accounts.ReleaseStep)
	return rest[accounts.ReleaseStep:]
}

func (r *rig) releaseListed() (commands int) {
	for ; r.Summary().Releasing > 0; commands++ {
		r.must(Command{ReleaseMore: true})
	}
	return commands
}

func TestALumpGoesOutInStepsAndLaterCommitsWaitBehindIt(t *testing.T) {
	r := newRig(t)
	rest := r.beginLump()
	r.submit(r.commit(alice, lumpHead, lumpHead+1), r.commit(alice, lumpHead-1, lumpHead), r.commit(bob, 0, 1))
	r.expect("bob 0>1")
	require.Equal(t, 3, r.releaseListed())
	r.expect(append(rest, "alice 100>101")...)
}

func TestNothingOvertakesALump(t *testing.T) {
	for name, overtake := range map[string]func(*rig){
		"a deletion":  func(r *rig) { r.submit(r.status(alice, "deleted")) },
		"a status":    func(r *rig) { r.submit(r.status(alice, "")) },
		"an identity": func(r *rig) { r.submit(r.claim(model.ClaimIdentity, alice)) },
		"a sync":      func(r *rig) { r.submit(r.sync(alice, lumpHead+5)) },
		"a fork":      func(r *rig) { r.submit(r.commit(alice, r.get(alice).Head.Rev, lumpHead+5)) },
		"a new key":   func(r *rig) { r.resolve(alice, hostA, key2) },
		"a move":      func(r *rig) { r.resolve(alice, hostB, key1) },
		"a check's status": func(r *rig) {
			r.conclude(model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis(), Status: model.Deleted})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			rest := r.beginLump()
			overtake(r)
			r.releaseListed()
			feed := r.feed()
			require.Equal(t, rest, feed[:min(len(feed), len(rest))])
		})
	}
}

func TestALumpTakesNoDisputedCommitWithIt(t *testing.T) {
	r := newRig(t)
	rest := r.beginLump()
	disputed := r.batch(r.commit(alice, lumpHead, lumpHead+1))
	disputed.Disputed = []int{0}
	r.must(Command{Batch: disputed})
	r.releaseListed()
	r.expect(rest...)
}

func TestARestartDuringALumpDropsNoCommit(t *testing.T) {
	for name, next := range map[string]func(*rig) model.Claim{
		"alice sync 105":             func(r *rig) model.Claim { return r.sync(alice, lumpHead+5) },
		`alice own status "deleted"`: func(r *rig) model.Claim { return r.status(alice, "deleted") },
	} {
		r := newRig(t)
		rest, pinned := r.beginLump(), r.extent
		r.restart()
		r.releaseListed()
		r.submit(next(r))
		r.expect()
		r.must(Command{Copies: &control.StoreReport{Node: node, Whole: []model.ExtentID{pinned}}})
		r.must(Command{Tick: &Tick{Elapsed: 1, Retention: parkTime}})
		r.resync(r.get(alice), lumpHead+5)
		r.expect(append(rest, name)...)
	}
}

func TestManySmallLumpsShareTheirStepsAndLoseNothingToNewKeys(t *testing.T) {
	const count = 2000
	r := newRig(t)
	var fillers []model.Claim
	for i := range count {
		did := fmt.Sprint("did:plc:", i)
		r.resolve(did, hostA, key1)
		first, filler := r.commit(did, 0, 1), r.commit(did, 1, 2)
		r.submit(first, r.commit(did, 2, 3))
		fillers = append(fillers, filler)
	}
	r.feed()
	r.submit(fillers...)
	feed := r.feed()
	require.Less(t, len(feed), count+count/4)
	for _, c := range fillers[count-100:] {
		r.resolve(c.DID, hostA, key2)
	}
	require.LessOrEqual(t, r.releaseListed(), 8)
	feed = append(feed, r.feed()...)
	for i := range count {
		require.Contains(t, feed, fmt.Sprint(i, " 2>3"))
	}
}

func TestAResyncWithNoExportForgetsNoRefusedCommit(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 3))
	refusal := r.claim(model.ClaimRefusal, alice)
	refusal.Head.Rev = 4
	r.submit(refusal)
	r.conclude(model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: model.Head{Rev: 3}})
	r.expect("alice 0>1", "alice 2>3 as sync")
	require.Equal(t, []string{alice}, r.markedOn(hostA))
}
