package plan

import "driftwood.example/driftwood/internal/cluster/model"

const (
	// fullIntake, in bytes a second, counts as a full machine: with its copies it fills two gigabits.
	fullIntake = 80 << 20
	// Machines below strained have room to spare, however unlike their loads.
	strained = 0.6
	// Loads within tolerance of the mean are noise.
	tolerance = 0.05
	// maxStep bounds one correction, and the capacities keep every node in use.
	maxStep                  = 1.4
	minCapacity, maxCapacity = 0.1, 4
)

// Capacities holds how many events each node can read for each one of an average node's. Events do not
// show large records, slow processors or other roles, so it is learnt from the load that machines report.
type Capacities map[model.NodeID]float64

// Of returns a node's capacity.
func (c Capacities) Of(id model.NodeID) float64 {
	if capacity, known := c[id]; known {
		return capacity
	}
	return 1
}

// Next lowers the capacity of the readers that are busier than the mean, and raises that of the others.
// Call it once the last moves have taken effect.
func (c Capacities) Next(readers []model.NodeID, contacts map[model.NodeID]Contact) Capacities {
	load := func(id model.NodeID) float64 {
		progress := contacts[id].Vitals.Progress
		return max(progress.Load, progress.Intake/fullIntake)
	}
	mean, busiest := 0.0, 0.0
	for _, id := range readers {
		mean, busiest = mean+load(id)/float64(len(readers)), max(busiest, load(id))
	}
	next, sum := Capacities{}, 0.0
	for _, id := range readers {
		next[id] = c.Of(id)
		if busiest > strained && (load(id) > mean+tolerance || load(id) < mean-tolerance) {
			next[id] *= min(max(mean/load(id), 1/maxStep), maxStep)
		}
		sum += next[id]
	}
	for id := range next {
		next[id] = min(max(next[id]*float64(len(next))/sum, minCapacity), maxCapacity)
	}
	return next
}

// SettledReaders lists the nodes that have their full share of hosts, and whose load therefore shows their capacity.
func SettledReaders(view *model.View, trust map[model.NodeID]float64) (readers []model.NodeID) {
	for _, n := range view.Nodes {
		if n.Takes(model.Ingest) && trust[n.ID] == 1 {
			readers = append(readers, n.ID)
		}
	}
	return readers
}
