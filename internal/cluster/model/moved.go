package model

import (
	"strings"
	"time"
)

// MovedTo, followed by the new host, is the Trouble of an account that has moved.
const MovedTo = "moved to "

// MovedWithin reports whether the account moved less than d before now, and
// nothing has marked it since.
func (a *Account) MovedWithin(d time.Duration, now time.Time) bool {
	return strings.HasPrefix(a.Trouble, MovedTo) && now.Sub(a.TroubleAt) < d
}
