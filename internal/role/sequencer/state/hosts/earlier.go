package hosts

import "driftwood.example/driftwood/internal/cluster/model"

// This file has what only the data of earlier releases needs.

// passedInVersion7 is the value of model.Landmarks.Passed.
func (m *Machine) passedInVersion7(h *Row, newest int64) int64 {
	now := m.At.UnixMicro()
	if m.Reached(model.Version8) || now >= newest || h.Dropped != 0 {
		return 0
	}
	return now
}

// PresumeFloors is for the step to Version8. No backlog's end was recorded before, so it may lie anywhere up to the cursor.
func (m *Machine) PresumeFloors() {
	for _, h := range m.hosts {
		if h.Dropped != 0 {
			h.landmarks.Marks.Floor, m.dirty.progress[h] = model.FloorAt(h.Position), true
		}
	}
}

// PresumeDrops is for the step to Version7. No drop was recorded before, so any host's epoch may have begun at one.
func (m *Machine) PresumeDrops() {
	for _, h := range m.hosts {
		if h.Position.Epoch > 0 {
			h.Dropped, m.dirty.settings[h] = h.Position.Epoch, true
		}
	}
}
