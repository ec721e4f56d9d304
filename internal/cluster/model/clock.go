package model

import "time"

// MaxSkew is well within the five minutes by which a rev may lie ahead.
const MaxSkew = time.Minute

// ClocksAgree reports whether two times that were read together can both be right.
func ClocksAgree(a, b time.Time) bool { return a.Round(0).Sub(b.Round(0)).Abs() <= MaxSkew }
