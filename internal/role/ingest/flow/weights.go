package flow

import (
	"math"
	"time"
)

const (
	// At least leastShared of weight is divided among the hosts by their accounts, on top of 1 for each.
	leastShared = 32
	// A busier network has headroom times what it sends, so that hosts can make up a pause at their assured rates.
	headroom = 2
	// What it sends is averaged over sendingSpan, and its peak counts for half after peakMemory.
	sendingSpan, peakMemory = 2 * time.Second, time.Minute
)

// weights sizes the hosts' turns and assured rates. It takes the node's live hosts for a sample of the network,
// but for those so large that they could raise their own by a flood.
type weights struct {
	bytes         int     // since the last step
	sending, peak float64 // the network's bytes a second
}

// of takes the host's part of the 1.
func (w *weights) of(l *Lane, own float64, p *Pressure) float64 {
	return own + max(leastShared, headroom*w.peak/assuredRate)*l.share(p)
}

// sent takes bytes that went on at a host's assured rate.
func (w *weights) sent(l *Lane, bytes int, p *Pressure) {
	if !l.behind && l.share(p)*float64(max(leastShared, 2*headroom*p.Senders)) < 1 {
		w.bytes += bytes
	}
}

func (w *weights) step(p *Pressure) {
	w.sending += (float64(w.bytes*max(p.Senders, 1)) - w.sending*PressureInterval.Seconds()) / sendingSpan.Seconds()
	w.bytes, w.peak = 0, max(w.sending, w.peak*math.Exp2(-float64(PressureInterval)/float64(peakMemory)))
}
