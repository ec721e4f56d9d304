package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (r *rig) rulings(t *testing.T) []model.Ruling {
	all, err := r.RulingsAfter(model.RulingStamp{})
	require.NoError(t, err)
	return all
}

func (r *rig) takenDown(t *testing.T) (dids []string) {
	page, err := r.Takedowns(&control.Page{Limit: 10})
	require.NoError(t, err)
	for _, a := range page.Accounts {
		dids = append(dids, a.DID)
	}
	return dids
}

func ruling(action control.Action, subject string, undo bool) Command {
	return Command{Moderate: &control.Moderation{Action: action, Subject: subject, Undo: undo}}
}

func TestAStateThatWentBackEndsWithTheRulingsOfTheLostOne(t *testing.T) {
	lost, restored := newRig(t), newRig(t)
	for _, c := range []Command{
		ruling(control.TakeDownAccount, "did:web:restored.test", false), ruling(control.TakeDownAccount, "did:web:restored.test", true),
		ruling(control.BanHost, "banned.test", false), ruling(control.BanDomain, "domain.test", false), ruling(control.BanConsumer, "192.0.2.0/24", false),
		{Redact: &model.Redaction{DIDs: []string{alice}}}, {TakeDown: &HostTakedown{DIDs: []string{bob}, Host: "banned.test"}},
		{Import: &control.Import{Takedowns: []string{"did:web:imported.test"}, BannedDomains: []string{"imported.test"}}},
	} {
		lost.must(c)
	}
	restored.must(Command{FirstSeq: 1000})
	for range 2 {
		restored.must(Command{Rulings: lost.rulings(t)})
	}
	require.Len(t, restored.takenDown(t), 3)
	require.Equal(t, lost.takenDown(t), restored.takenDown(t))
	require.Equal(t, lost.Policy(), restored.Policy())
	host, _ := restored.Host("banned.test")
	require.True(t, host.Banned)
	require.EqualValues(t, 1, restored.Summary().Redactions.Made)
	require.Equal(t, lost.Summary().Rulings, restored.Summary().Rulings)
}

func TestARulingThatTurnsUpLateReversesNoLaterOne(t *testing.T) {
	lost, restored := newRig(t), newRig(t)
	lost.must(ruling(control.TakeDownAccount, alice, false))
	lost.must(ruling(control.TakeDownAccount, bob, true))
	restored.must(Command{FirstSeq: 1000})
	restored.must(ruling(control.TakeDownAccount, alice, true))
	restored.must(Command{Redact: &model.Redaction{DIDs: []string{bob}}})
	restored.must(Command{Rulings: lost.rulings(t)})
	require.Equal(t, []string{bob}, restored.takenDown(t))
	require.Len(t, restored.rulings(t), 5) // with the one that added the rig's hosts
}

func TestARedactedCommitThatIsDisputedAfterARestoreIsNotParked(t *testing.T) {
	for _, disputed := range [][]int{nil, {0}} {
		lost, restored := newRig(t), newRig(t)
		lost.submit(lost.commit(alice, 0, 1))
		lost.must(Command{Redact: &model.Redaction{DIDs: []string{alice}}})
		lost.must(ruling(control.TakeDownAccount, alice, true))
		restored.must(Command{Rulings: lost.rulings(t)})
		again := restored.batch(restored.commit(alice, 0, 1))
		again.Disputed = disputed
		require.Equal(t, []model.RefusedClaim{{Verdict: model.TakenDown}}, restored.must(Command{Batch: again}).Receipt.Refused, disputed)
	}
}

func TestAReversalNamesNoRevsAndThoseOfVersion7WithholdNothing(t *testing.T) {
	for _, version := range []model.ClusterVersion{model.Version7, model.Version8} {
		lost, restored := newRigAt(t, version), newRig(t)
		lost.submit(lost.commit(alice, 0, 1))
		lost.must(ruling(control.TakeDownAccount, alice, false))
		require.Len(t, lost.submit(lost.commit(alice, 1, 2)), 1)
		lost.must(ruling(control.TakeDownAccount, alice, true))
		rulings := lost.rulings(t)
		require.Equal(t, version == model.Version7, rulings[len(rulings)-1].Withheld != nil)
		model.NoteReversed(rulings)
		restored.must(Command{Rulings: rulings})
		require.Empty(t, restored.submit(restored.commit(alice, 0, 1), restored.commit(alice, 1, 2)))
	}
}

// The rest hold for the logs of Version7.

func TestALiftedTakedownWithholdsTheSameRevsInAStateThatWentBack(t *testing.T) {
	for name, rule := range map[string]func(undo bool) Command{
		"by name": func(undo bool) Command { return ruling(control.TakeDownAccount, alice, undo) },
		"with a host": func(undo bool) Command {
			return Command{TakeDown: &HostTakedown{DIDs: []string{alice, bob}, Host: "former.test", Undo: undo}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			lost, restored := newRigAt(t, model.Version7), newRigAt(t, model.Version7)
			lost.submit(lost.commit(alice, 0, 1))
			lost.must(rule(false))
			lost.submit(lost.commit(alice, 1, 2), lost.commit(alice, 2, 3))
			lost.must(rule(true))
			rulings := lost.rulings(t)
			model.NoteReversed(rulings)
			restored.must(Command{Rulings: rulings})
			refused := restored.submit(restored.commit(alice, 0, 1), restored.commit(alice, 1, 2), restored.commit(alice, 2, 3), restored.commit(alice, 3, 4))
			require.Equal(t, []model.RefusedClaim{{Index: 1, Verdict: model.TakenDown}, {Index: 2, Verdict: model.TakenDown}}, refused)
			require.EqualValues(t, 1, restored.get(alice).Head.Rev)
			require.EqualValues(t, 1, restored.get(alice).Parked)
		})
	}
}

func TestAReversalWithholdsNothingThatNoTakedownHad(t *testing.T) {
	r := newRigAt(t, model.Version7)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 3))
	r.must(ruling(control.TakeDownAccount, alice, true))
	r.must(ruling(control.TakeDownAccount, alice, false))
	r.submit(r.commit(alice, 2, 3))
	r.must(ruling(control.TakeDownAccount, alice, true))
	for _, made := range r.rulings(t) {
		require.Empty(t, made.Withheld)
	}
}

func TestAStrangersRevIsNotWithheld(t *testing.T) {
	r := newRigAt(t, model.Version7)
	r.submit(r.commit(alice, 0, 1))
	r.must(ruling(control.TakeDownAccount, alice, false))
	r.submit(r.commit(alice, 1, 2), from(hostB, r.commit(alice, 2, 900)))
	r.must(ruling(control.TakeDownAccount, alice, true))
	rulings := r.rulings(t)
	require.Equal(t, []model.WithheldRevs{{DID: alice, Revs: model.RevSpan{After: 1, Last: 2}}}, rulings[len(rulings)-1].Withheld)
}

func TestNoRevIsWithheldAfterTheResyncThatStandsInForThem(t *testing.T) {
	r := newRigAt(t, model.Version7)
	r.submit(r.commit(alice, 0, 1))
	withheld := []model.WithheldRevs{{DID: alice, Revs: model.RevSpan{After: 1, Last: 900}}}
	r.must(Command{Rulings: []model.Ruling{{Stamp: model.RulingStamp{Head: 9}, Kind: model.RuledTakedown, Undo: true, Subjects: []string{alice}, Withheld: withheld}}})
	require.Len(t, r.submit(r.commit(alice, 1, 2)), 1)
	r.resync(r.get(alice), 2)
	require.Empty(t, r.submit(r.commit(alice, 2, 3)))
	require.EqualValues(t, 3, r.get(alice).Head.Rev)
}
