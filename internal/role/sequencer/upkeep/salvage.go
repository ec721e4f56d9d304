package upkeep

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// salvage is a copy that lacks records which no store gave, and has all others of some stores.
type salvage struct {
	extent model.Extent
	store  model.Node
	from   []model.NodeID
}

// salvages yields those that stores which serve last reported, of extents that are placed on them and whole nowhere.
func (s *StorePlans) salvages(machine State) iter.Seq[salvage] {
	return func(yield func(salvage) bool) {
		for _, n := range machine.Summary().View.Nodes {
			last, ok := s.last.Load(n.ID)
			if !ok || !n.Serves() {
				continue
			}
			for id, from := range last.(sentPlan).salvaged {
				if e, _ := machine.Extent(id); e.PlacedOn(n.ID) && len(e.Whole) == 0 && !yield(salvage{e, n, from}) {
					return
				}
			}
		}
	}
}

// spent names the leaving stores that have nothing more to give of an extent which cannot be made whole.
func (s *StorePlans) spent(machine State) map[model.ExtentID][]model.NodeID {
	view, takers, spent := machine.Summary().View, map[[2]uint64]int{}, map[model.ExtentID][]model.NodeID{}
	for c := range s.salvages(machine) {
		for _, from := range c.from {
			if giver, _ := view.Node(from); giver.Leaves() && !c.store.Leaves() {
				key := [2]uint64{uint64(c.extent.ID), uint64(from)}
				if takers[key]++; takers[key] == max(view.SyncCopies, 1) {
					spent[c.extent.ID] = append(spent[c.extent.ID], from)
				}
			}
		}
	}
	return spent
}

// damaged are the extents of which every holder has said that it lacks some record.
func (s *StorePlans) damaged(machine State) map[model.ExtentID]bool {
	damaged := map[model.ExtentID]bool{}
	for c := range s.salvages(machine) {
		if !slices.ContainsFunc(c.extent.Stores, func(id model.NodeID) bool { return id != c.store.ID && !slices.Contains(c.from, id) }) {
			damaged[c.extent.ID] = true
		}
	}
	return damaged
}

func (s *StorePlans) damageProblem(machine State) string {
	damaged := s.damaged(machine)
	if len(damaged) == 0 {
		return ""
	}
	first := slices.Min(slices.Collect(maps.Keys(damaged)))
	return fmt.Sprintf("%d files are damaged or missing on every store, the first being extents/%012d*: put a good copy back under its own name, if there is one", len(damaged), first)
}

func (s *StorePlans) unwritable() map[model.NodeID][]model.ExtentID {
	copies := map[model.NodeID][]model.ExtentID{}
	for store, sent := range s.last.Range {
		if ids := sent.(sentPlan).unwritable; len(ids) > 0 {
			copies[store.(model.NodeID)] = ids
		}
	}
	return copies
}

func (s *StorePlans) writeProblems(view *model.View) (problems []string) {
	for store, ids := range s.unwritable() {
		if n, member := view.Node(store); member && !n.Down {
			problems = append(problems, fmt.Sprintf("%s cannot write %d files, the first being extents/%012d*: check its file system, or add a store", n.Addr, len(ids), ids[0]))
		}
	}
	return problems
}
