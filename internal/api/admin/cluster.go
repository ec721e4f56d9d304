package admin

import (
	"net/http"
	"strings"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/control"
	"driftwood.example/driftwood/internal/model"
)

func (a *API) initCluster(r *http.Request) error {
	return refused(a.Operator.InitCluster(r.Context()))
}

func (a *API) skipRecovery(*http.Request) error { return refused(a.Operator.SkipRecovery()) }

func refused(err error) error {
	if err != nil {
		return web.Errorf(http.StatusConflict, "Refused", "%s", err)
	}
	return nil
}

func (a *API) cluster(r *http.Request) (any, error) {
	status, err := web.Ask(r.Context(), a.Control, control.GetStatus, control.None{})
	if err != nil {
		return nil, err
	}
	return describeCluster(status), nil
}

func describeCluster(s *control.ClusterStatus) wire.Cluster {
	c := wire.Cluster{
		Term: s.Term, SyncCopies: s.SyncCopies, Head: s.Bounds.Head, Trimmed: s.Bounds.Trimmed,
		RetentionSeconds: s.Retention.Seconds(), KeptSeconds: s.Kept.Seconds(),
		Bytes: s.Bytes, Extents: s.Extents, UnderReplicated: s.UnderReplicated, Unavailable: s.Unavailable,
		Hosts: map[string]int{}, Accounts: s.Accounts, Marked: s.Marked,
		BacklogRate: s.BacklogRate, DirectoryProblem: s.DirectoryProblem,
	}
	for status, n := range s.Hosts {
		c.Hosts[string(status)] = n
	}
	var room []int64
	for _, n := range s.Nodes {
		if n.ID == s.Leader {
			c.Leader = n.Addr
		}
		if n.Takes(model.Store) {
			room = append(room, n.Vitals.Stored+n.Vitals.DiskFree)
		}
		c.Nodes = append(c.Nodes, describeNode(n))
	}
	c.Copies = min(len(room), model.Copies)
	if s.Bytes > 0 {
		c.FitSeconds = c.KeptSeconds * float64(capacity(room, c.Copies)) / float64(s.Bytes)
	}
	return c
}

// capacity is how many bytes fit on the stores if each byte needs copies on different ones.
func capacity(room []int64, copies int) int64 {
	if copies == 0 {
		return 0
	}
	var total int64
	largest := 0
	for i, size := range room {
		if total += size; size > room[largest] {
			largest = i
		}
	}
	if even := total / int64(copies); room[largest] <= even {
		return even
	}
	// The largest store holds one copy of everything, and still has room to spare.
	return capacity(append(room[:largest:largest], room[largest+1:]...), copies-1)
}

func describeNode(n control.NodeStatus) wire.Node {
	node := wire.Node{
		ID: n.ID.String(), Addr: n.Addr, Roles: strings.Split(n.Roles.String(), ","), Up: !n.Down, Voter: n.Voter,
		Conditions: []string{}, Hosts: n.Hosts, Extents: n.Extents, Consumers: n.Vitals.Consumers,
		Stored: n.Vitals.Stored, DiskFree: n.Vitals.DiskFree, DiskTotal: n.Vitals.DiskTotal,
	}
	for _, condition := range []struct {
		holds bool
		name  string
	}{
		{n.Down, "down"}, {n.Resting, "stopping"}, {n.Draining, "draining"},
		{n.Full, "disk full"}, {n.BadClock, "bad clock"}, {n.Vitals.Lagging, "lagging"},
	} {
		if condition.holds {
			node.Conditions = append(node.Conditions, condition.name)
		}
	}
	return node
}
