package plan

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/catalog"
)

func TestWhatTheLossOfEachZoneWouldDo(t *testing.T) {
	type verdicts = map[model.Zone]string
	const fewVoters, fewStores, onlyThere = "1 of 3 voters would be left", "too few stores with room would be left", "a new event may be synced only there"
	holding := func(e model.Extent, drafts ...model.ExtentID) func(*Survey) {
		e.ID, e.Length = 1, 1
		var c catalog.Catalog
		c.Clear()
		c.File(nil, &catalog.Filing{Extent: e})
		return func(s *Survey) { s.Extents = slices.Values(c.KindsWithout(drafts)) }
	}
	third := func(vitals control.Vitals) func(*Survey) {
		return func(s *Survey) {
			s.Vitals = func(id model.NodeID) control.Vitals { return map[model.NodeID]control.Vitals{3: vitals}[id] }
		}
	}
	for name, c := range map[string]struct {
		zones  string
		voters int
		change func(*Survey)
		want   verdicts // of the zones whose loss would do harm
	}{
		"three nodes": {zones: "abc", voters: 3},
		"nine nodes":  {zones: "abcabcabc", voters: 5},
		"no labels":   {zones: "---", voters: 3},
		"one zone": {zones: "aaa", voters: 3, want: verdicts{
			"a": "0 of 3 voters would be left; " + fewStores + "; no ingest node would be left; no edge node would be left; " + onlyThere}},
		"two zones":             {zones: "aab", voters: 3, want: verdicts{"a": fewVoters + "; " + fewStores + "; " + onlyThere}},
		"two equal zones":       {zones: "abab", voters: 3, want: verdicts{"a": fewVoters + "; " + onlyThere, "b": onlyThere}},
		"most voters in a zone": {zones: "aabc", voters: 3, want: verdicts{"a": fewVoters}},
		"a far edge":            {zones: "abcz", voters: 3, change: func(s *Survey) { s.View.Nodes[3].Roles = model.Edge }},
		"an edge with no label": {zones: "abc-", voters: 3, change: func(s *Survey) { s.View.Nodes[3].Roles = model.Edge }},
		"a store with no label": {zones: "abc-", voters: 3, want: verdicts{
			"a": onlyThere + "; 1 nodes have no --zone, and may be in this one",
			"b": onlyThere + "; 1 nodes have no --zone, and may be in this one",
			"c": onlyThere + "; 1 nodes have no --zone, and may be in this one"}},
		"a zone is down": {zones: "abc", voters: 3, change: func(s *Survey) { s.View.Nodes[2].Down = true },
			want: verdicts{"a": fewVoters + "; " + fewStores, "b": fewVoters + "; " + fewStores}},
		"a voter has yet to catch up": {zones: "abc", voters: 3, want: verdicts{"a": fewVoters, "b": fewVoters}, change: func(s *Survey) {
			s.Behind = ids{3}
		}},
		"the copies that are made lie in one zone": {zones: "abcabc", voters: 5, change: holding(model.Extent{Sealed: true, Stores: ids{1, 2, 3}, Whole: ids{1, 4}}),
			want: verdicts{"a": "1 extents would have no live copy"}},
		"an open extent in three zones": {zones: "abcabc", voters: 5, change: holding(model.Extent{Stores: ids{1, 2, 3}})},
		"one from before the labels": {zones: "abcabc", voters: 5, change: holding(model.Extent{Stores: ids{1, 2, 4}}),
			want: verdicts{"a": "1 extents would have no live copy"}},
		"a disk hangs": {zones: "abc", voters: 3, change: third(control.Vitals{Progress: control.Progress{Disk: deadDisk}}), want: verdicts{"a": fewStores, "b": fewStores}},
		"a disk fails": {zones: "abc", voters: 3, change: third(control.Vitals{Troubled: deadDisk}), want: verdicts{"a": fewStores, "b": fewStores}},
		"a draft":      {zones: "abc", voters: 3, change: holding(model.Extent{Sealed: true, Stores: ids{1, 2, 3}, Whole: ids{1}}, 1)},
	} {
		s := Survey{View: zoned(c.zones, c.voters), Vitals: func(model.NodeID) (none control.Vitals) { return none }, Extents: slices.Values([]catalog.Kind{}), Settled: true}
		if c.change != nil {
			c.change(&s)
		}
		var named string
		for _, zone := range s.Zones() {
			require.Equal(t, c.want[zone.Name], strings.Join(zone.Risks, "; "), "%s, without %s", name, zone.Name)
			named += string(zone.Name)
		}
		require.Empty(t, strings.Trim(c.zones, named+"-"), name)
	}
}
