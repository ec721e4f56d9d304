package control

import "time"

// UnrewrittenSeconds is how much of the feed the stores hold as whole frames, beside the segments.
const UnrewrittenSeconds = 120

// Takes is the room that so much of the feed needs, given the size of some segments and the number of their events.
func (r LiveRate) Takes(span time.Duration, segmentBytes, segmentEvents int64) int64 {
	whole := min(span.Seconds(), UnrewrittenSeconds)
	if segmentEvents == 0 {
		return int64(r.Bytes * whole)
	}
	return int64(r.Bytes*whole + r.Events*float64(segmentBytes)/float64(segmentEvents)*(span.Seconds()-whole))
}
