package model

import "time"

// A total of exports is paid off at so many bytes a second: for itself, and for each account that it covers.
const exportRate, exportRateOfAccount = 1 << 20, 128

// ExportTally is the bytes that have been fetched under one total, and that time has not yet paid off.
type ExportTally struct {
	Bytes    int64
	Accounts int64
	At       time.Time
}

func (d ExportTally) rate() float64 { return float64(exportRate + exportRateOfAccount*d.Accounts) }

// Plus is the tally at a later moment, with more bytes.
func (d ExportTally) Plus(bytes int64, now time.Time) ExportTally {
	paid := min(max(now.Sub(d.At), 0).Seconds()*d.rate(), float64(d.Bytes))
	return ExportTally{Bytes: d.Bytes - int64(paid) + bytes, Accounts: d.Accounts, At: now}
}

// Over is how long it takes to come down to an allowance.
func (d ExportTally) Over(allowance int64) time.Duration {
	return time.Duration(float64(max(d.Bytes-allowance, 0)) / d.rate() * float64(time.Second))
}
