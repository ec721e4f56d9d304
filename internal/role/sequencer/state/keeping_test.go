package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

func TestTheIDsThatAJumpSkipsAreUnknownForOneRetention(t *testing.T) {
	r := newRig(t)
	r.must(Command{FirstSeq: 1000})
	unknown := func(id model.ExtentID) bool { return r.Summary().IsUnknown(id) }
	require.Equal(t, []bool{false, true, true, false}, []bool{unknown(r.extent), unknown(r.extent + 1), unknown(1000), unknown(1001)})
	r.must(Command{Tick: &Tick{Elapsed: time.Hour, Retention: time.Hour}})
	for i := range model.Seq(2 * model.MaxJumps) {
		r.must(Command{FirstSeq: 2000 + 10*i})
	}
	require.True(t, unknown(500), "no number of restarts shortens it")
	require.Len(t, r.Summary().Unknown, model.MaxJumps)
	r.must(Command{Tick: &Tick{Elapsed: time.Hour + time.Second, Retention: time.Hour}})
	require.False(t, unknown(500) || unknown(2005) || r.Summary().MayHaveUnknown())
}

func TestAnObjectOfALaterHistoryIsOfferedToTheLeader(t *testing.T) {
	objects := []model.Segment{{ID: 1 << 40, Last: 1 << 40}}
	require.Equal(t, objects, newRig(t).Garbage(objects))
}

func TestNoErasureEndsTheKeepingOfUnknownFiles(t *testing.T) {
	rival, redact := Command{Tick: &Tick{Retention: time.Hour, Rival: true}}, Command{Redact: &model.Redaction{DIDs: []string{alice}}}
	for name, steps := range map[string][]Command{
		"a later redaction":         {{FirstSeq: 2000}, redact},
		"a restore":                 {rival, redact, {Disband: true}, {FirstSeq: 2000}},
		"a restore, then the rival": {redact, {Disband: true}, {FirstSeq: 2000}, rival},
		"a snapshot":                {rival, {FirstSeq: 1000}, redact, {FirstSeq: 2000}},
		"a snapshot after a rival":  {{FirstSeq: 1000}, rival, redact, {FirstSeq: 2000}},
	} {
		r := newRig(t)
		for _, step := range append(steps, Command{Erased: 1}) {
			r.must(step)
		}
		require.True(t, r.Summary().IsUnknown(1500), name)
	}
}

func TestAnUnknownFileThatIsWrittenAgainGetsAHigherIDThatIsUnknownToo(t *testing.T) {
	r := newRig(t)
	r.must(Command{FirstSeq: 1000})
	ids := map[model.ExtentID]bool{}
	for range 3 {
		id := r.must(Command{Segment: &SegmentChange{Reissue: 500}}).Segment.ID
		require.True(t, id > 500 && r.Summary().IsUnknown(id) && !ids[id])
		ids[id] = true
	}
}

func TestARestoreDisownsTheExtentsThatWereOpen(t *testing.T) {
	r := newRig(t)
	r.must(Command{Disband: true})
	require.True(t, r.Summary().IsUnknown(r.extent))
}

func TestAnUpgradeBringsTheRetentionFromBeforeIt(t *testing.T) {
	r := newRigAt(t, model.Version4)
	r.must(Command{SetNodes: []model.Node{{ID: node, Roles: model.AllRoles, Retention: time.Second, Voter: true}}})
	r.must(Command{Upgrade: model.Version5, Retention: time.Hour})
	require.Equal(t, ledger.Retention{Kept: time.Hour, Lower: time.Second}, r.Summary().Retention)
}

func TestTheLongestRetentionOutlastsItsVotersRow(t *testing.T) {
	for name, forget := range map[string]Command{"a restore": {Disband: true}, "a new disk": {Tick: &Tick{}}} {
		r := newRig(t)
		set := func(id model.NodeID, addr string, retention time.Duration, voter bool) {
			r.must(Command{SetNodes: []model.Node{{ID: id, Addr: addr, Roles: model.AllRoles, Retention: retention, Voter: voter}}})
		}
		set(1, "short", time.Minute, true)
		set(2, "long", time.Hour, true)
		r.must(forget)
		set(1, "short", time.Minute, true)
		set(3, "long", time.Hour, false)
		set(4, "spare", 72*time.Hour, false)
		r.must(Command{RemoveNode: &RemoveNode{ID: 2}})
		for range 2 {
			r.must(Command{Tick: &Tick{Elapsed: ledger.RetentionDelay}})
		}
		require.Equal(t, ledger.Retention{Kept: time.Hour}, r.Summary().Retention, name)
	}
}

func TestTheRetentionFallsOnlyOnceItHasStood(t *testing.T) {
	for _, version := range []model.ClusterVersion{model.Version4, model.Version5} {
		r := newRigAt(t, version)
		set := func(id model.NodeID, retention time.Duration, voter bool) {
			r.must(Command{SetNodes: []model.Node{{ID: id, Roles: model.AllRoles, Retention: retention, Voter: voter}}})
		}
		keptAfter := func(elapsed time.Duration) time.Duration {
			r.must(Command{Tick: &Tick{Elapsed: elapsed}})
			return r.Summary().Retention.Kept
		}
		set(1, time.Hour, true)
		set(2, time.Minute, true)
		set(3, 72*time.Hour, false)
		if version == model.Version4 {
			require.Zero(t, keptAfter(0))
			r.must(Command{Disband: true})
			require.Equal(t, time.Hour, keptAfter(time.Hour), "a restore keeps that of an older state too")
			continue
		}
		require.Equal(t, time.Hour, keptAfter(0), "a spare has no say")
		set(1, time.Hour, false)
		require.Equal(t, time.Hour, keptAfter(time.Hour), "a voter has, with or without its seat")

		r.must(Command{RemoveNode: &RemoveNode{ID: 1}})
		keptAfter(0)
		require.Equal(t, time.Hour, keptAfter(ledger.RetentionDelay-time.Second))
		set(2, time.Second, true)
		require.Equal(t, time.Hour, keptAfter(ledger.RetentionDelay-time.Second), "each value must stand by itself")
		require.Equal(t, time.Second, keptAfter(time.Second))
		set(2, time.Minute, true)
		require.Equal(t, time.Minute, r.Summary().Retention.Kept)
	}
}
