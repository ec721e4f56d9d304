package model

import (
	"cmp"
	"time"
)

// Anonymous names the plan of each address that brings no key, and what all of them have used.
const Anonymous = "anonymous"

// Quotas are what a plan allows. One that is Unlimited limits nothing, and nor does one that is nil.
type Quotas struct {
	Connections *int64 `cbor:",omitempty"`
	Rate        *int64 `cbor:",omitempty"` // live bytes a second
	Replay      *int64 `cbor:",omitempty"` // seconds
	// The rest are for each day. Only the plan Anonymous has the last, which holds for all addresses together.
	History, BucketRequests, TotalBucketRequests *int64 `cbor:",omitempty"`
}

// DefaultQuotas are those of Anonymous. They let an address replay three days of the whole feed at 6,000 commits a second.
var DefaultQuotas = Quotas{BucketRequests: new(int64(20_000_000)), TotalBucketRequests: new(int64(50_000_000))}

// Over takes those that are not set from others.
func (q Quotas) Over(others Quotas) Quotas {
	return Quotas{
		cmp.Or(q.Connections, others.Connections), cmp.Or(q.Rate, others.Rate), cmp.Or(q.Replay, others.Replay),
		cmp.Or(q.History, others.History), cmp.Or(q.BucketRequests, others.BucketRequests), cmp.Or(q.TotalBucketRequests, others.TotalBucketRequests),
	}
}

// Quotas returns those of a plan. A key can outlive its plan where two histories have met, and then gets what strangers do.
func (all *Grants) Quotas(plan string) Quotas {
	g := all.Named(PlanGrant, plan)
	switch {
	case plan == "":
		return Quotas{}
	case g == nil && plan == Anonymous:
		return DefaultQuotas
	case g == nil:
		return all.Quotas(Anonymous)
	case plan == Anonymous:
		return g.Quotas.Over(DefaultQuotas)
	}
	return g.Quotas
}

// Cost is a kind of thing that is charged for. It is stored, so each keeps its number.
type Cost uint8

// The costs.
const (
	LiveBytes Cost = iota
	ReplayBytes
	BackfillBytes
	QueryBytes
	BucketRequests
	Costs
)

// Usage is how much there has been of each Cost.
type Usage [Costs]int64

// Plus returns the sum.
func (u Usage) Plus(other Usage) Usage {
	for cost := range u {
		u[cost] += other[cost]
	}
	return u
}

// History is the bytes that were not live.
func (u Usage) History() int64 { return u[ReplayBytes] + u[BackfillBytes] + u[QueryBytes] }

// Day counts days in UTC from 1970.
type Day int64

const secondsPerDay = 24 * 60 * 60

// UsageDays is how many days' usage is kept.
const UsageDays = 92

// DayOf returns the day of a time.
func DayOf(t time.Time) Day { return Day(t.Unix() / secondsPerDay) }

// Start is the day's first moment.
func (d Day) Start() time.Time { return time.Unix(int64(d)*secondsPerDay, 0).UTC() }
