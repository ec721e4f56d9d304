package model

import (
	"slices"
	"time"
)

// EstablishedAfter is the age from which an account may move to a host that has its limit of accounts.
const EstablishedAfter = 24 * time.Hour

// Word is the change feed's last on a DID.
type Word struct {
	_        struct{} `cbor:",toarray"`
	Identity Identity
	// Genesis says that it is the account's first operation. Otherwise Amended is its Unix milliseconds, or 0 if they were not kept.
	Genesis bool
	Amended int64
}

// Past is where an account has been before the relay first looked it up. Its times are Unix milliseconds, or 0 if they are unknown.
type Past struct {
	_ struct{} `cbor:",toarray"`
	// Hosts has those that it has left, and Keys the keys under which it did.
	Hosts, Keys Trail
	// Left is when it first left its present host, or if it never has, any host. Since is from when the present one has been named.
	Left, Since int64
}

// UnknownPast may have been at every host between two moments.
func UnknownPast(from, until int64) Past {
	all := make(Trail, fullTrail)
	for i := range all {
		all[i] = uint32(i)
	}
	return Past{Hosts: all, Keys: all, Left: from, Since: until}
}

// Unknown reports an UnknownPast.
func (p *Past) Unknown() bool { return slices.Equal(p.Hosts, UnknownPast(0, 0).Hosts) }
