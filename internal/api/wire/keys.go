package wire

import "time"

// NoQuota lifts a quota of a plan.
const NoQuota = -1

// Plan is a plan's quotas, or a change of those that it gives.
type Plan struct {
	Name string `json:"name"`
	Quotas
	Keys int `json:"keys"` // that have it; only in a list
}

// Quotas has the fields of model.Quotas. One that is left out is not set.
type Quotas struct {
	Connections         *int64 `json:"connections,omitempty"`
	Rate                *int64 `json:"bytesPerSecond,omitempty"`
	Replay              *int64 `json:"replaySeconds,omitempty"`
	History             *int64 `json:"historyBytesPerDay,omitempty"`
	BucketRequests      *int64 `json:"bucketRequestsPerDay,omitempty"`
	TotalBucketRequests *int64 `json:"totalBucketRequestsPerDay,omitempty"`
}

// Key describes one, or asks for one.
type Key struct {
	Name    string    `json:"name"`
	Plan    string    `json:"plan,omitempty"`
	Follow  bool      `json:"follow,omitempty"`
	Added   time.Time `json:"added,omitzero"`
	Revoked bool      `json:"revoked,omitempty"`
}

// AddedKey has the secret, which no later answer does.
type AddedKey struct {
	Saving
	Name   string `json:"name"`
	Secret string `json:"key"`
}

// Usage is what a key has cost on one day. The key "anonymous" stands for all who have none.
type Usage struct {
	Day            string `json:"day,omitempty"` // in UTC
	Key            string `json:"key"`
	LiveBytes      int64  `json:"liveBytes"`
	ReplayBytes    int64  `json:"replayBytes"`
	BackfillBytes  int64  `json:"backfillBytes"`
	QueryBytes     int64  `json:"queryBytes"`
	BucketRequests int64  `json:"bucketRequests"`
}

// Bytes is all that was sent.
func (u Usage) Bytes() int64 { return u.LiveBytes + u.ReplayBytes + u.BackfillBytes + u.QueryBytes }
