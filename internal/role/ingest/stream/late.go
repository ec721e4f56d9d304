package stream

import "time"

const (
	lateAfter = 5 * time.Second
	// caughtUpAfter is a wait on the socket which shows that the host has no
	// backlog, whatever its clock says.
	caughtUpAfter = 50 * time.Millisecond
)

// Late reports whether an event read now is backlog. Waited is how long the
// socket was empty before it.
func Late(sent, now time.Time, waited time.Duration) bool {
	return waited < caughtUpAfter && !sent.IsZero() && now.Sub(sent) > lateAfter
}
