package members

import (
	"context"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// awaitVerdict returns once the view is right about whether a node is up. It lags by seconds if the node has just died as leader.
func (l *Leader) awaitVerdict(ctx context.Context, id model.NodeID) error {
	for asked := time.Now(); ctx.Err() == nil; wait.Sleep(ctx, leading.WatchInterval) {
		n, member := l.State.Summary().View.Node(id)
		if _, heard := l.Contacts.VitalsSince(id, asked); heard || n.Down || !member {
			return nil
		}
	}
	return ctx.Err()
}

// Drain answers control.Drain.
func (l *Leader) Drain(ctx context.Context, change *control.NodeChange) (*control.None, error) {
	if err := l.awaitVerdict(ctx, change.Node); err != nil {
		return nil, err
	}
	l.changing.Lock()
	defer l.changing.Unlock()
	view := l.State.Summary().View
	n, member := view.Node(change.Node)
	if view.Awaited.Has(change.Node) {
		return nil, fmt.Errorf("%w: %s has not returned since the restore, and has nothing to drain: if it is lost for good, run cluster remove", control.ErrUnsafe, change.Node)
	} else if !member {
		return nil, fmt.Errorf("node %s: %w", change.Node, control.ErrNotFound)
	}
	n.Draining, n.WrittenOff = !change.Undo, !change.Undo && n.Down
	command := &state.Command{SetNodes: []model.Node{n}}
	if reason := plan.Indispensable(view, n); n.Draining && reason != "" {
		switch {
		case !plan.LeavesOneStore(view, n):
			return nil, fmt.Errorf("%w: without %s %s; add a node first", control.ErrUnsafe, n.Addr, reason)
		case !change.OneCopy:
			const advice = "add a node first or, to keep one copy of each event, which is then lost with that disk, add --yes"
			return nil, fmt.Errorf("%w: without %s %s; %s", control.ErrUnsafe, n.Addr, reason, advice)
		}
		command.OneCopy = true
	}
	_, err := l.Commit(ctx, command)
	return &control.None{}, err
}

// Remove answers control.Remove.
func (l *Leader) Remove(ctx context.Context, id *model.NodeID) (*control.None, error) {
	l.changing.Lock()
	defer l.changing.Unlock()
	summary := l.State.Summary()
	n, member := summary.View.Node(*id)
	switch {
	case summary.WasRemoved(*id):
		return &control.None{}, nil
	case slices.ContainsFunc(summary.Awaited, func(s model.AwaitedStore) bool { return s.ID == *id && l.Runs(ctx, s) }):
		return nil, fmt.Errorf("%w: the store %s runs, and has yet to join: wait for it, see its health and its log, or stop it", control.ErrUnsafe, *id)
	case summary.Awaited.Has(*id): // if it does turn up, its files may be the last copies
		_, err := l.Commit(ctx, &state.Command{RemoveNode: &state.RemoveNode{ID: *id}})
		return &control.None{}, err
	case !member:
		return nil, fmt.Errorf("node %s: %w", *id, control.ErrNotFound)
	case !n.Draining:
		return nil, fmt.Errorf("%w: drain %s first", control.ErrUnsafe, n.Addr)
	}
	for _, n := range l.Census() {
		if n.ID == *id && (n.Voter || n.Extents > 0 || n.Hosts > 0) {
			return nil, fmt.Errorf("%w: %s is still draining (extents %d, hosts %d, voter %t)", control.ErrUnsafe, n.Addr, n.Extents, n.Hosts, n.Voter)
		}
	}
	_, err := l.Commit(ctx, &state.Command{RemoveNode: &state.RemoveNode{ID: *id, ForGood: true}})
	return &control.None{}, err
}
