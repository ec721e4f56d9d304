package pace

import "time"

const (
	// deflateCheck is how often the link of a consumer that is behind is looked at.
	deflateCheck = time.Second
	// narrowChecks in a row outlast a hiccup, and the time that a connection takes to gather speed.
	narrowChecks = 5
	// A link on which a consumer passes log time at goodPace needs no help.
	goodPace = 1.5
	// deflateFor is how long compression outlasts the last sign that the link needs it.
	deflateFor = 10 * time.Minute
)

// DeflateSwitch decides whether to compress for a consumer that allows it but has not asked.
// Inflating costs some clients many times what the rest of reading does, so it is done only
// where the link cannot carry the feed, and never again once the reader has proved slower.
type DeflateSwitch struct {
	checked time.Time
	logTime time.Duration
	narrow  int
	until   time.Time
	harmful bool
}

// Due reports whether it is time for Observe.
func (d *DeflateSwitch) Due(now time.Time) bool {
	return !d.harmful && now.Sub(d.checked) >= deflateCheck
}

// Observe takes the log time of a consumer that is behind, and what limits it.
func (d *DeflateSwitch) Observe(now time.Time, logTime time.Duration, linkIsLimit, readerIsLimit bool) {
	elapsed := now.Sub(d.checked)
	d.narrow++
	if !linkIsLimit || elapsed > narrowChecks*deflateCheck || (logTime-d.logTime).Seconds() >= goodPace*elapsed.Seconds() {
		d.narrow = 0
	}
	d.checked, d.logTime, d.harmful = now, logTime, d.harmful || (readerIsLimit && d.On(now))
	if d.narrow >= narrowChecks {
		d.until = now.Add(deflateFor)
	}
}

// On reports whether to compress.
func (d *DeflateSwitch) On(now time.Time) bool { return !d.harmful && now.Before(d.until) }
