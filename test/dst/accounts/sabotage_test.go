package accounts

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/legacy"
)

// sabotage breaks the product from outside. The zero value breaks nothing.
type sabotage struct {
	noFence, anyKey, anyChain, sinceNotFilled bool
	noStatus, noTakedown, noRelease           bool
	noChecks, noSweeps, noPatience            bool
	version5, version6, undated               bool
	replicaSkips, version2, version7          bool
	version8, lateHeads                       bool
	miscount                                  int64
}

// TestSabotageIsCaught shows that each check can fail.
func TestSabotageIsCaught(t *testing.T) {
	const seeds = 300
	for _, c := range []struct {
		name     string
		sabotage sabotage
		symptom  string
	}{
		{"no fence", sabotage{noFence: true}, "old host relayed"},
		{"any signature passes", sabotage{anyKey: true}, "wrong key relayed"},
		{"any commit chains", sabotage{anyChain: true}, "broken chain"},
		{"a null since stays", sabotage{sinceNotFilled: true}, "broken chain"},
		{"statuses are ignored", sabotage{noStatus: true}, "relayed while inactive"},
		{"takedowns are ignored", sabotage{noTakedown: true}, "relayed while taken down"},
		{"repair does not wait for a backlog", sabotage{noPatience: true}, "needless resync"},
		{"the rules of version 5 apply", sabotage{version5: true}, "lost: "},
		{"the rules of version 6 apply to statuses", sabotage{version6: true}, "a status from an absence relayed"},
		{"they apply to strays", sabotage{version6: true}, "a commit from an absence relayed"},
		{"they apply to valid commits", sabotage{version6: true}, "lost: "},
		{"they apply to commits before a status", sabotage{version6: true}, "overtaken: "},
		{"moves have no dates", sabotage{undated: true}, "a commit from an absence relayed"},
		{"the rules of version 7 apply to strays", sabotage{version7: true}, "a commit from an absence relayed"},
		{"marks are not checked", sabotage{noChecks: true}, "incomplete"},
		{"lists are not compared", sabotage{noSweeps: true}, "incomplete"},
		{"held accounts stay held", sabotage{noRelease: true}, "has room for its held accounts"},
		{"a new key is not announced", sabotage{version2: true}, "unannounced identity"},
		{"a count is off", sabotage{miscount: 1}, "miscounted"},
		{"a replica skips an entry", sabotage{replicaSkips: true}, "the replicas differ"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(seeds) {
				if _, err := simulate(*first+seed, c.sabotage, io.Discard); err != nil && strings.Contains(err.Error(), c.symptom) {
					t.Logf("%.120s", err)
					return
				}
			}
			require.Fail(t, "not caught", "none of %d seeds failed with %q", seeds, c.symptom)
		})
	}
}

// command changes what the state machine is told.
func (s sabotage) command(l *leader, c *state.Command) {
	if m := c.Moderate; s.noTakedown && m != nil && m.Action == control.TakeDownAccount {
		m.Undo = true
	}
	if s.version2 && c.Upgrade != 0 {
		c.Upgrade = model.Version2
	}
	if s.version5 && c.Upgrade != 0 {
		c.Upgrade = model.Version5
	}
	if s.version6 && c.Upgrade != 0 {
		c.Upgrade = model.Version6
	}
	if s.version7 && c.Upgrade != 0 {
		c.Upgrade = model.Version7
	}
	if s.version8 && c.Upgrade != 0 {
		c.Upgrade = model.Version8
	}
	if f := c.Finding; s.lateHeads && f != nil && f.Kind == model.Named && l.world.now < faultTime {
		f.Kind = 0
	}
	if s.undated && c.Identities != nil {
		c.Identities.Since, c.Identities.WasAway = nil, nil
	}
	if f := c.Finding; f != nil && !l.Summary().View.Reached(model.Version6) {
		b := &f.Basis
		basis := legacy.Basis{DID: b.DID, Identity: b.Identity, Head: b.Head, StatusSeq: b.StatusSeq, Mark: b.Mark, ParkedRev: b.ParkedRev}
		c.Finding, c.Conclude = nil, &legacy.Finding{Kind: f.Kind, Basis: basis, Status: f.Status, Head: f.Head, Frame: f.Frame}
	}
	if c.Batch == nil {
		return
	}
	if !l.Summary().View.Reached(model.Version7) {
		c.Batch.Repeated, c.Batch.Mislaid = nil, nil
	}
	for i := range c.Batch.Claims {
		claim := &c.Batch.Claims[i]
		if s.noStatus {
			claim.Status = model.Status{}
		}
		if s.anyChain && claim.Kind == model.ClaimCommit {
			claim.Kind = model.ClaimSync
		}
	}
}

func (s sabotage) replicated(log []consensus.Entry) []consensus.Entry {
	if s.replicaSkips {
		log = slices.Clone(log)
		log[2].Data = nil
	}
	return log
}
