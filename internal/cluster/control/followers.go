package control

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/rpc"
)

// FollowerLease is how long a follower serves its copies after it has asked for the origin's last word.
const FollowerLease = 5 * time.Minute

// Calls about followers.
var (
	// RenewFollowers notes some followers, and then is ConfirmBounds. So any later redaction finds them noted.
	RenewFollowers = rpc.Method[[]Follower, Bounds]{Name: "sequencer.RenewFollowers"}
	// ListFollowers gives those whose lease may still run.
	ListFollowers = rpc.Method[None, FollowerList]{Name: "sequencer.ListFollowers"}
)

// Follower is what one has last said of itself.
type Follower struct {
	// Keys are the names of its key and of those through which it follows, the origin's end first.
	Keys []string `cbor:",omitempty"`
	// ID is that of its folder. Address is where its parent saw it.
	ID      uint64
	Address string `cbor:",omitempty"`
	// Erased is how many redactions have left nothing in its files.
	Erased uint64        `cbor:",omitempty"`
	Age    time.Duration `cbor:",omitempty"`
}

// FollowerList is in the order of the keys.
type FollowerList struct {
	Followers []Follower
	// Kept is for how long the leader has noted them. Within a FollowerLease it may lack those that were cut off before.
	Kept time.Duration
}
