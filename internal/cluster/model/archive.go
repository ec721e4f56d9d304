package model

import (
	"cmp"
	"errors"
)

// ArchiveAccess is what a node finds at its --archive. It is zero for a node that was given none.
type ArchiveAccess struct {
	ID      uint64 `cbor:",omitempty"` // 0 if it cannot be read
	Problem string `cbor:",omitempty"`
	// Lasting is set once the other nodes have had time to meet the problem too.
	Lasting bool `cbor:",omitempty"`
	// Pending is set until the node has had its first look.
	Pending bool `cbor:",omitempty"`
}

// Fault says why a node that does not read the cluster's archive does not.
func (a ArchiveAccess) Fault() string {
	if a.ID != 0 {
		return "its --archive is another prefix than the cluster's"
	}
	return cmp.Or(a.Problem, "it was started without --archive")
}

// ArchiveStatus is what the leader knows of the archive.
type ArchiveStatus struct {
	// InUse is the id of the archive, once it has the only copy of a segment.
	InUse uint64 `cbor:",omitempty"`
	// Readable is set while some node can read it.
	Readable bool `cbor:",omitempty"`
	// Contested is set while the state records a Contest.
	Contested bool `cbor:",omitempty"`
	// Branch is where new rulings go, and Inherited that of the state from which the relay last went on after a loss.
	Branch, Inherited uint64 `cbor:",omitempty"`
	// BackupDue asks a store to save one in the bucket.
	BackupDue bool `cbor:",omitempty"`
	// Paused keeps all segments on the stores.
	Paused  bool   `cbor:"Held,omitempty"`
	Warning string `cbor:",omitempty"`
}

// Judge returns an error for a node that cannot read part of the window. An outage that all
// nodes share is only a Warning: no consumer gains by moving, and the live feed goes on.
func (s ArchiveStatus) Judge(a ArchiveAccess) error {
	if s.InUse == 0 || a.ID == s.InUse || (a.Problem != "" && (!a.Lasting || !s.Readable)) {
		return nil
	}
	return errors.New("this node cannot read the archived part of the window: " + a.Fault())
}

// ReadsWindow reports whether a node with these roles needs the archive.
func (r Roles) ReadsWindow() bool { return r.Has(Store) || r.Has(Edge) }

// Lease is what the archive says of the newest history that has used it.
type Lease struct {
	History History
	// Contested is set by an earlier history that still runs.
	Contested bool `cbor:",omitempty"`
}

// Contests reports whether the lease shows a history that it shares the archive with another.
func (l Lease) Contests(own History) bool {
	return l.History == own && l.Contested || l.History.After(own)
}

// Contest is why another relay may need the archive's objects. Nothing is deleted there until an operator adopts it.
type Contest struct {
	// Moved is set if this history began with most voters on data folders that were moved or copied, or with a restore elsewhere than at a voter.
	Moved bool `cbor:",omitempty"`
	// Rival is the highest seq at which a contesting lease's history began, or 0.
	Rival Seq `cbor:",omitempty"`
	// Branch is the id of the history in which this relay parted from the others. It names the object of its rulings, and needs Version7.
	Branch uint64 `cbor:",omitempty"`
}
