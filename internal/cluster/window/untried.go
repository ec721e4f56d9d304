package window

// Untried is the bytes a second that a sender may pass without having measured anything, though every consumer wants them all.
func (r *Report) Untried() float64 { return r.guess(max(r.Consumers, 1)) }
