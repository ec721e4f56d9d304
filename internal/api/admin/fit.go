package admin

import (
	"driftwood.example/driftwood/internal/cluster/control"
)

// fitSeconds is how much of the feed so many bytes hold. It goes by the live rate and not by
// the age of what is stored, since a backlog stores hours of events in minutes.
func fitSeconds(bytes int64, s *control.ClusterStatus) float64 {
	if s.LiveRate.Events == 0 && s.LiveRate.WaitsForRoom && s.Bytes > 0 { // no rate can be measured, so that age is all there is
		return s.Kept.Seconds() * float64(bytes) / float64(s.Bytes)
	}
	if s.Window.Events == 0 || s.LiveRate.Events == 0 {
		return 0
	}
	whole := s.LiveRate.Bytes * control.UnrewrittenSeconds
	if float64(bytes) <= whole {
		return float64(bytes) / s.LiveRate.Bytes
	}
	segmentRate := s.LiveRate.Events * float64(s.Window.Bytes) / float64(s.Window.Events)
	return control.UnrewrittenSeconds + (float64(bytes)-whole)/segmentRate
}
