package admin

import (
	"driftwood.example/driftwood/internal/cluster/control"
)

// unrewrittenSeconds is how much of the feed the stores hold as whole frames, beside the segments.
const unrewrittenSeconds = 120

// fitSeconds is how much of the feed so many bytes hold. It goes by the live rate and not by
// the age of what is stored, since a backlog stores hours of events in minutes.
func fitSeconds(bytes int64, s *control.ClusterStatus) float64 {
	if s.LiveRate.Events == 0 && s.LiveRate.WaitsForRoom && s.Bytes > 0 { // no rate can be measured, so that age is all there is
		return s.Kept.Seconds() * float64(bytes) / float64(s.Bytes)
	}
	if s.Window.Events == 0 || s.LiveRate.Events == 0 {
		return 0
	}
	whole := s.LiveRate.Bytes * unrewrittenSeconds
	if float64(bytes) <= whole {
		return float64(bytes) / s.LiveRate.Bytes
	}
	segmentRate := s.LiveRate.Events * float64(s.Window.Bytes) / float64(s.Window.Events)
	return unrewrittenSeconds + (float64(bytes)-whole)/segmentRate
}

// capacity is how many bytes fit on the stores if each byte needs copies on different ones.
func capacity(room []int64, copies int) int64 {
	if copies == 0 {
		return 0
	}
	var total int64
	largest := 0
	for i, size := range room {
		total += size
		if size > room[largest] {
			largest = i
		}
	}
	if even := total / int64(copies); room[largest] <= even {
		return even
	}
	// The largest store holds one copy of everything, and still has room to spare.
	return capacity(append(room[:largest:largest], room[largest+1:]...), copies-1)
}
