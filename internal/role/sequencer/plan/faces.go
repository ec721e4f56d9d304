package plan

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Face is what a node's clock shows.
type Face struct {
	Node           model.NodeID
	Wall, Believed time.Time
	Bad            bool // in the view
}

// leapt reports whether the clock has been put right, or wrong, since its process began.
func (f Face) leapt() bool { return !model.ClocksAgree(f.Wall, f.Believed) }

// faces is all clocks at one moment, and what the log has against them.
type faces struct {
	heard []Face // this node's first
	most  reading
	log   model.ClockRecord
	at    time.Time
}

func newFaces(own Face, all []Face, log model.ClockRecord, now time.Time) faces {
	f := faces{heard: []Face{own}, log: log, at: now}
	for _, face := range model.Without(all, Face{}) {
		if face.Node == own.Node {
			f.heard[0].Bad = face.Bad
		} else {
			f.heard = append(f.heard, face)
		}
	}
	var steady []time.Time
	for _, face := range f.heard {
		if f.unmarked(face) && !face.leapt() {
			steady = append(steady, face.Believed)
		}
	}
	slices.SortFunc(steady, time.Time.Compare)
	if len(steady) > 1 && agreeing(steady, steady[len(steady)/2]) > len(all)/2 {
		f.most = reading{steady[len(steady)/2], now}
	}
	return f
}

func agreeing(times []time.Time, with time.Time) int {
	return model.Count(times, func(t time.Time) bool { return model.ClocksAgree(t, with) })
}

func (f faces) own() reading { return reading{f.heard[0].Believed, f.at} }

func (f faces) unmarked(face Face) bool { return !face.Bad && f.log.Ahead(face.Node) == 0 }

func (f faces) hear(node model.NodeID) bool {
	return slices.ContainsFunc(f.heard, func(face Face) bool { return face.Node == node })
}

// follows reports whether a time can be right. None is before the log's last, or before this program was written.
func (f faces) follows(t time.Time) bool {
	return t.After(time.UnixMicro(max(f.log.Micros, seqEpoch)).Add(-model.MaxSkew))
}

func (f faces) walls() (walls []reading) {
	for _, face := range f.heard {
		walls = append(walls, reading{face.Wall, f.at})
	}
	return walls
}

func (f faces) show(t, now time.Time) bool {
	return slices.ContainsFunc(f.walls(), func(wall reading) bool { return wall.agrees(t, now) })
}

// corrected is the time by each clock, if that is still as wrong as the log says.
func (f faces) corrected() (times []reading) {
	for _, face := range f.heard {
		if ahead := f.log.Ahead(face.Node); ahead != 0 {
			times = append(times, reading{face.Wall.Add(-ahead), f.at})
		} else if !face.Bad {
			times = append(times, reading{face.Wall, f.at}, reading{face.Believed, f.at}) // it may have leapt before the log's record, or since
		}
	}
	return times
}

// guess chooses among clocks that have no majority, and reports whether nothing is known against that one.
func (f faces) guess() (_ reading, credible bool) {
	var unmarked, leapt, wrong, either []time.Time
	for _, face := range f.heard {
		if ahead := f.log.Ahead(face.Node); ahead != 0 {
			// It may have been put right since.
			wrong, either = append(wrong, face.Wall), append(either, face.Wall, face.Wall.Add(-ahead))
		} else if !face.Bad && face.leapt() {
			leapt = append(leapt, face.Believed)
		} else if !face.Bad {
			unmarked = append(unmarked, face.Believed)
		}
	}
	// One that the log does not name, as it is new or was down, may share the fault of those that it does.
	unmarked = slices.DeleteFunc(unmarked, func(t time.Time) bool { return agreeing(wrong, t) > 0 })
	if t, found := f.earliest(unmarked); found {
		return t, true
	}
	if t, found := f.earliest(append(either, leapt...)); found {
		return t, false
	}
	return f.own(), false
}

// earliest counts among clocks that disagree, since only a time that is too early can be put right.
func (f faces) earliest(times []time.Time) (_ reading, found bool) {
	slices.SortFunc(times, time.Time.Compare)
	if i := slices.IndexFunc(times, f.follows); i >= 0 {
		return reading{times[i], f.at}, true
	}
	return reading{}, false
}
