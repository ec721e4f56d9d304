package model

import (
	"math"
	"time"
)

// DiskUse estimates the bytes that a host's events took on the stores at one moment.
type DiskUse struct {
	Bytes int64
	At    time.Time
}

// Left is the estimate at a later moment. It decays smoothly, so that it needs no
// history, and is exact for a host that writes at a steady rate.
func (u DiskUse) Left(now time.Time, retention time.Duration) int64 {
	if age := now.Sub(u.At); age > 0 && retention > 0 {
		return int64(math.Round(float64(u.Bytes) * math.Exp(-float64(age)/float64(retention))))
	}
	return u.Bytes
}

// DiffersMuch reports whether a change between two estimates is worth passing on.
func DiffersMuch(a, b int64) bool { return max(a, b)-min(a, b) > max(a/16, 256<<10) }
