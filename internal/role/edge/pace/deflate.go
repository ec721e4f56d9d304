package pace

import "time"

const (
	// DeflateCheck is how often the link of a consumer that is behind is looked at.
	DeflateCheck = time.Second
	// deflateFor is how long compression outlasts the last sign that the link needs it.
	deflateFor = 10 * time.Minute
)

// DeflateSwitch decides whether to compress for a consumer that allows it but has not asked.
// Inflating costs some clients many times what the rest of reading does, so it is done only
// where the link holds the consumer back, and never where its own reading does.
type DeflateSwitch struct {
	narrow time.Time // when the link was last seen to be the limit
	until  time.Time
}

// Observe takes what limits a consumer that is behind.
func (d *DeflateSwitch) Observe(now time.Time, linkIsLimit, readerIsLimit bool) {
	switch {
	case readerIsLimit:
		*d = DeflateSwitch{}
	case linkIsLimit:
		if now.Sub(d.narrow) < 3*DeflateCheck { // once may be a hiccup
			d.until = now.Add(deflateFor)
		}
		d.narrow = now
	}
}

// On reports whether to compress.
func (d *DeflateSwitch) On(now time.Time) bool { return now.Before(d.until) }
