package pace

// leastAppetite is what a consumer costs that only looks at the feed.
const leastAppetite = 0.02

// Appetite is how many bytes a consumer has lately been given for each byte of the feed's frames, before any
// compression. It follows bytes and not time, so a flood that the consumer wants shows at once.
type Appetite struct{ taken, passed float64 }

// Note takes a stretch of the feed: what the consumer wanted of it, and its size as frames.
func (a *Appetite) Note(taken, passed float64) {
	const memory = 4 << 20
	kept := memory / (memory + passed)
	a.taken, a.passed = a.taken*kept+taken, a.passed*kept+passed
}

// Share is 1 for a consumer of the whole feed, and for one of which nothing is known yet.
func (a *Appetite) Share() float64 {
	if a.passed == 0 {
		return 1
	}
	return max(a.taken/a.passed, leastAppetite)
}
