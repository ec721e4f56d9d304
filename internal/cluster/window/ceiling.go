package window

import "time"

const (
	// A rate is proven once it has been acknowledged for provenSpan, and counts for half after provenMemory.
	provenSpan, provenMemory = 2 * time.Second, time.Minute
	// leastStep is how far a ceiling lies above a proven rate that has stopped rising.
	leastStep = 1.03
)

// ceiling keeps a sender near the best rate that has lasted. A link that is overfilled drops packets, and some consumer
// then stands still for a second or so, which shuts the window. A sender that came back half as fast again would do so over and over.
type ceiling struct {
	proven, earlier float64 // bytes a second
}

// note takes the rate over the last provenSpan, and the part of the old rates that still counts.
func (c *ceiling) note(rate, thinned float64, elapsed time.Duration) {
	c.proven = max(rate, c.proven*thinned*halved(elapsed, provenMemory))
	c.earlier = c.proven + (c.earlier*thinned-c.proven)*halved(elapsed, provenSpan)
}

// rate lies further above while the proven one rises, or stalls that have nothing to do with the load would hold a drain at its start.
func (c *ceiling) rate() float64 {
	rise := max(c.proven/max(c.earlier, 1), 1)
	return c.proven * rise * rise * leastStep
}
