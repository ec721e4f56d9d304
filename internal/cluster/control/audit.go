package control

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

var (
	// RecordAct stores an act, unless a command has brought it already.
	RecordAct = rpc.Method[model.Act, None]{Name: "sequencer.RecordAct"}
	// ListActs gives a page of the audit.
	ListActs = rpc.Method[ActQuery, ActPage]{Name: "sequencer.ListActs"}
)

// Acted is a request that an operator has caused. The first command that the leader commits for it also stores the act.
type Acted[Q any] struct {
	Act     model.Act
	Request Q
}

// AsAct gives the form of a leader's method that takes an act.
func AsAct[Q, A any](method rpc.Method[Q, A]) rpc.Method[Acted[Q], A] {
	return rpc.Method[Acted[Q], A]{Name: method.Name + "+Act", Lane: method.Lane}
}

// ActQuery asks for acts, newest first. Its zero values leave none out.
type ActQuery struct {
	Before      model.ActID
	SinceMicros int64
	Actor       string
	Subject     string // a part of it
	Limit       int
}

// ActPage has a zero Next if it is the last. A page of a search may be short, or empty, before that.
type ActPage struct {
	Acts []model.Act
	Next model.ActID
}
