package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
)

func TestReviewOfOneSealedExtent(t *testing.T) {
	type ids = []model.NodeID
	proven, unproven := disk.Copy{Size: 100, Sound: 100}, disk.Copy{Size: 100}
	damaged := disk.Copy{Size: 100, Damaged: true}
	for name, c := range map[string]struct {
		stores, whole ids
		held          disk.Copy
		want          []string
	}{
		"just written":              {ids{1}, nil, proven, []string{"whole"}},
		"longer than its seal":      {ids{1}, nil, disk.Copy{Size: 150, Sound: 120}, []string{"whole"}},
		"written before a restart":  {ids{1}, nil, unproven, []string{"mend"}},
		"reported before a restart": {ids{1}, ids{1}, unproven, []string{"scrub"}},
		"newly assigned":            {ids{1}, ids{2}, disk.Copy{}, []string{"mend"}},
		"short on an old disk":      {ids{1}, ids{1}, disk.Copy{Size: 99}, []string{"lost", "mend"}},
		"damaged":                   {ids{1}, ids{1, 2}, damaged, []string{"lost", "mend"}},
		"leaving, but damaged":      {ids{2}, ids{1}, damaged, []string{"lost", "mend"}},
	} {
		plan := &control.StorePlan{Issued: 9, Extents: []model.Extent{{ID: 5, Sealed: true, Length: 100, Stores: c.stores, Whole: c.whole}}}
		f := Review(1, plan, map[model.ExtentID]disk.Copy{5: c.held})
		var got []string
		for action, n := range map[string]int{"whole": len(f.Report.Whole), "lost": len(f.Report.Lost), "mend": len(f.Mend), "scrub": len(f.Scrub), "stray": len(f.Report.Unplaced)} {
			if n > 0 {
				got = append(got, action)
			}
		}
		require.ElementsMatch(t, c.want, got, name)
	}
}

func TestReviewSparesOpenExtentsAndThoseNewerThanThePlan(t *testing.T) {
	plan := &control.StorePlan{Issued: 4, Extents: []model.Extent{{ID: 2, Stores: []model.NodeID{1}, Length: 50}}}
	f := Review(1, plan, map[model.ExtentID]disk.Copy{1: {}, 2: {}, 3: {}, 4: {}, 5: {}})
	require.Equal(t, Findings{Report: control.StoreReport{Node: 1, Unplaced: []model.ExtentID{1, 3}}}, f)
}
