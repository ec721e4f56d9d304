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
	realTemplates       = 4096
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
	if s.Network.RealRepos {
		t.whole = buildTemplates(realTemplates, s.Network.RepoRecords, logNormal, func(i uint64, records int) mst.Tree {
			return repo.NewTemplate(s.LoadSeed()*realTemplates+i, records, 0)
		})
		return t
	}
	padded := s.Load.FrameBytes > 0 || s.Load.RecordBytes > 0
	if padded || len(s.Misbehaviour) > 0 {
		t.whole = buildTemplates(wholeTemplates, s.Network.RepoRecords, quarterToTwice, func(i uint64, records int) mst.Tree {
			return repo.NewTemplate(s.LoadSeed()+i, records, templateRecordBytes)
		})
	}
	if !padded {
		count := min(maxThinTemplates, 1+s.Network.Accounts/accountsPerTemplate)
		t.thin = buildTemplates(count, thinRecords, quarterToTwice, func(i uint64, records int) mst.Tree {
			return repo.NewThinTemplate(s.LoadSeed()*maxThinTemplates+i, records)
		})
	}
	return t
}

func quarterToTwice(rank, count float64) float64 { return math.Exp2(3*rank/count - 2) }

// logNormal has a mean of about 1, and a median of a fifth.
func logNormal(rank, count float64) float64 {
	const sigma = 1.8
	return math.Exp(sigma*math.Sqrt2*math.Erfinv((2*rank+1)/count-1) - sigma*sigma/2)
}

func buildTemplates(count, typical int, scale func(rank, count float64) float64, build func(i uint64, records int) mst.Tree) []mst.Tree {
	trees := make([]mst.Tree, count)
	var builders errgroup.Group
	builders.SetLimit(runtime.GOMAXPROCS(0))
	for i := range trees {
		builders.Go(func() error {
			trees[i] = build(uint64(i), max(2, int(float64(typical)*scale(float64(i), float64(count)))))
			return nil
		})
	}
	_ = builders.Wait() // no call fails
	return trees
}

func (t templates) pick(choice uint32, whole bool) mst.Tree {
	if whole && t.whole != nil || t.thin == nil {
		return t.whole[int(choice)%len(t.whole)]
	}
	return t.thin[int(choice)%len(t.thin)]
}
