package model

import "time"

// A total of exports is paid off at so many bytes a second: for itself, and for each account that it covers.
const exportRate, exportRateOfAccount = 1 << 20, 128

// ExportDebt is the bytes that have been fetched under one total, and that time has not yet paid off.
type ExportDebt struct {
	Bytes    int64
	Accounts int64
	At       time.Time
}

func (d ExportDebt) rate() float64 { return float64(exportRate + exportRateOfAccount*d.Accounts) }

// Plus is the debt at a later moment, with more bytes.
func (d ExportDebt) Plus(bytes int64, now time.Time) ExportDebt {
	paid := min(max(now.Sub(d.At), 0).Seconds()*d.rate(), float64(d.Bytes))
	return ExportDebt{Bytes: d.Bytes - int64(paid) + bytes, Accounts: d.Accounts, At: now}
}

// Over is how long it takes to come down to an allowance.
func (d ExportDebt) Over(allowance int64) time.Duration {
	return time.Duration(float64(max(d.Bytes-allowance, 0)) / d.rate() * float64(time.Second))
}
