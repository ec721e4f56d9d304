package stream

import "time"

const (
	lateAfter = 5 * time.Second
	// caughtUpAfter is a wait on the socket which shows that the host has no
	// backlog, whatever its clock says.
	caughtUpAfter = 50 * time.Millisecond
	// maxSlip bounds the lost ground that a host may make up without credit.
	maxSlip = time.Second
)

// Late reports whether an event read now is backlog. Waited is how long the
// socket was empty before it.
func Late(sent, now time.Time, waited time.Duration) bool {
	return waited < caughtUpAfter && !sent.IsZero() && now.Sub(sent) > lateAfter
}

// Pace says how long a late event may be kept waiting for backlog credit. A host
// needs credit to catch up, but none to stay as far behind as it is, so one whose
// clock is slow is never starved. The zero value is ready to use.
type Pace struct {
	lag time.Duration // the age of its events at which the host is held
}

// Patience is the longest wait for an event of this age.
func (p *Pace) Patience(age time.Duration) time.Duration {
	if p.lag == 0 {
		p.lag = age
	}
	p.lag = max(p.lag, age-maxSlip)
	return p.lag - age
}

// Credited records that an event got credit, at this age.
func (p *Pace) Credited(age time.Duration) { p.lag = age }
