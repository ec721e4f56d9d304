package keeping

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// This file has what only nodes of Version7 need: control.KeptList.Due.

// recentHeads are the heads of the last control.KeptLag. It is safe for concurrent use.
type recentHeads struct {
	mu    sync.Mutex
	heads []datedHead
}

type datedHead struct {
	at   time.Time
	head model.Seq
}

// oldest takes the present head.
func (r *recentHeads) oldest(head model.Seq, now time.Time) model.Seq {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heads = append(r.heads, datedHead{now, head})
	for now.Sub(r.heads[0].at) > control.KeptLag {
		r.heads = r.heads[1:]
	}
	return r.heads[0].head
}
