package admin

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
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
	cluster := describeCluster(status)
	cluster.Version = int(a.Control.View().ClusterVersion)
	return cluster, nil
}

// reach needs no leader.
func (a *API) reach(r *http.Request) (any, error) {
	reach := wire.Reach{Nodes: []wire.Node{}, Silent: a.Survey.Silent(r.Context()), LeaderlessSeconds: a.Survey.Leaderless().Seconds()}
	for _, n := range a.Control.View().Nodes {
		n.Down = slices.Contains(reach.Silent, n.Addr)
		reach.Nodes = append(reach.Nodes, describeNode(control.NodeStatus{Node: n}))
	}
	return reach, nil
}

func (a *API) drain(r *http.Request) (any, error) {
	id, undo, err := a.readNode(r)
	if err == nil {
		_, err = web.Ask(r.Context(), a.Control, control.Drain, control.NodeChange{Node: id, Undo: undo})
		a.record(r, id.String(), err)
	}
	return wire.NodeChange{Node: id.String(), Undo: undo}, err
}

func (a *API) remove(r *http.Request) error {
	id, _, err := a.readNode(r)
	if err == nil {
		_, err = web.Ask(r.Context(), a.Control, control.Remove, id)
		a.record(r, id.String(), err)
	}
	return err
}

// readNode finds a node by id or address. A machine that came back with an empty disk shares its address with its old self.
func (a *API) readNode(r *http.Request) (id model.NodeID, undo bool, err error) {
	body, err := web.Body[wire.NodeChange](r)
	if err != nil {
		return 0, false, err
	}
	if number, err := strconv.ParseUint(body.Node, 16, 64); err == nil {
		return model.NodeID(number), body.Undo, nil
	}
	var found []model.NodeID
	for _, n := range a.Control.View().Nodes {
		if n.Addr == body.Node {
			found = append(found, n.ID)
		}
	}
	switch len(found) {
	case 0:
		return 0, false, web.Errorf(http.StatusNotFound, "NotFound", "no node has the id or cluster address %.80q: `driftwood cluster status` lists them", body.Node)
	case 1:
		return found[0], body.Undo, nil
	}
	return 0, false, web.Invalid("the nodes %v all have the address %s: name one by its id", found, body.Node)
}

func describeCluster(s *control.ClusterStatus) wire.Cluster {
	c := wire.Cluster{
		Term: s.Term, SyncCopies: s.SyncCopies, Head: s.Bounds.Head, Trimmed: s.Bounds.Trimmed,
		RetentionSeconds: s.Retention.Seconds(), KeptSeconds: s.Kept.Seconds(),
		Bytes: s.Bytes, Extents: s.Extents, UnderReplicated: s.UnderReplicated, Unavailable: s.Unavailable, Window: describeWindow(s),
		Hosts: map[string]int{}, Accounts: s.Accounts, Marked: s.Marked, Held: s.Held, Leaders: describeLeaders(s.Leaders),
		DirectoryProblem: s.DirectoryProblem,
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
	if fit := fitSeconds(capacity(room, c.Copies), s); s.Window.Archived > 0 {
		c.BufferSeconds = fit
	} else {
		c.FitSeconds = fit
	}
	return c
}

func describeNode(n control.NodeStatus) wire.Node {
	node := wire.Node{
		ID: n.ID.String(), Addr: n.Addr, Roles: strings.Split(n.Roles.String(), ","), Up: !n.Down, Voter: n.Voter,
		Conditions: []string{}, Hosts: n.Hosts, Extents: n.Extents, Consumers: n.Vitals.Consumers,
		Stored: n.Vitals.Stored, DiskFree: n.Vitals.DiskFree, DiskTotal: n.Vitals.DiskTotal,
	}
	if !n.Down {
		node.Release, node.Version = n.Vitals.Release, int(n.Vitals.Version)
	}
	for _, condition := range []struct {
		holds bool
		name  string
	}{
		{n.Down, "down"}, {n.Resting, "stopping"}, {n.Draining, wire.Draining},
		{n.Full, "disk full"}, {n.Failing, "disk failing"}, {n.BadClock, "bad clock"},
		{n.Degraded != "", "degraded: " + n.Degraded}, {n.Vitals.Delay > time.Second/2, "lagging"},
	} {
		if condition.holds {
			node.Conditions = append(node.Conditions, condition.name)
		}
	}
	return node
}
