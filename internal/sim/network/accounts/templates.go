package accounts

import (
	"math"
	"runtime"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/network/mst"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/scenario"
)

const (
	wholeTemplates      = 64
	templateRecordBytes = 200
	// With this many thin templates, under a tenth of the frames in 8 MB share their proof's hashes with an earlier one.
	maxThinTemplates    = 4096
	accountsPerTemplate = 64
	// thinRecords gives proofs of the size that the public network has. Its active accounts are its large ones.
	thinRecords = 36_000
)

// templates are the trees that accounts start from. Thin ones give realistic frames, and whole ones realistic exports.
type templates struct{ whole, thin []mst.Tree }

func newTemplates(s *scenario.Scenario) templates {
	var t templates
	padded := s.Load.FrameBytes > 0 || s.Load.RecordBytes > 0
	if padded || len(s.Misbehaviour) > 0 {
		t.whole = buildTemplates(wholeTemplates, s.Network.RepoRecords, func(i uint64, records int) mst.Tree {
			return repo.NewTemplate(s.LoadSeed()+i, records, templateRecordBytes)
		})
	}
	if !padded {
		count := min(maxThinTemplates, 1+s.Network.Accounts/accountsPerTemplate)
		t.thin = buildTemplates(count, thinRecords, func(i uint64, records int) mst.Tree {
			return repo.NewThinTemplate(s.LoadSeed()*maxThinTemplates+i, records)
		})
	}
	return t
}

// buildTemplates builds trees from a quarter of the typical size to twice it.
func buildTemplates(count, typical int, build func(i uint64, records int) mst.Tree) []mst.Tree {
	trees := make([]mst.Tree, count)
	var builders errgroup.Group
	builders.SetLimit(runtime.GOMAXPROCS(0))
	for i := range trees {
		builders.Go(func() error {
			trees[i] = build(uint64(i), max(2, int(float64(typical)*math.Exp2(3*float64(i)/float64(count)-2))))
			return nil
		})
	}
	_ = builders.Wait() // no call fails
	return trees
}

func (t templates) pick(choice uint32, whole bool) mst.Tree {
	if whole && t.whole != nil || t.thin == nil {
		return t.whole[choice%wholeTemplates]
	}
	return t.thin[int(choice)%len(t.thin)]
}
