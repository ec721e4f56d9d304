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
	// Stamp differs between a prefix and its copy, once a store has started on either. It outlasts a failed look, and is 0 before Version5.
	Stamp uint64 `cbor:",omitempty"`
	// Unstamped is why a store has not written its stamp yet. Until then it uploads nothing.
	Unstamped string `cbor:",omitempty"`
	// Rival is set while a store knows that another history of the cluster uses the archive.
	Rival bool `cbor:",omitempty"`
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
	// Level is the highest to which an upload has raised it.
	Level uint64 `cbor:",omitempty"`
	// Readable is set while some node can read it.
	Readable bool `cbor:",omitempty"`
	// Split is set unless all nodes that are up are known to look at the same place. Nothing there is then changed, or called lost.
	Split bool `cbor:",omitempty"`
	// History is the seq of the last jump since Version5, or 1. It is 0 until the leader has looked.
	History Seq `cbor:",omitempty"`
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
