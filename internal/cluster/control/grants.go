package control

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

// MaxGrants bounds the list that every node fetches at each change.
const MaxGrants = 50_000

// Calls about plans, keys and tokens.
var (
	// SetGrant adds a grant, or changes the quotas that it gives of a plan.
	SetGrant = rpc.Method[model.Grant, None]{Name: "sequencer.SetGrant"}
	// RevokeGrant gives ErrNotFound for a name that was never granted.
	RevokeGrant = rpc.Method[model.GrantName, None]{Name: "sequencer.RevokeGrant"}
	ListGrants  = rpc.Method[None, GrantList]{Name: "sequencer.ListGrants", Lane: rpc.Bulk}
)

// GrantList is all grants, in no order.
type GrantList struct {
	Version model.RulingSet
	Grants  []model.Grant
}

// grantsPatience is how long a caller waits for newer grants before it goes by those at hand.
const grantsPatience = 500 * time.Millisecond

// fetchedGrants are at least as new as the version that a view named.
type fetchedGrants struct {
	*model.Grants
	named model.RulingSet
}

var noGrants = model.NewGrants(model.RulingSet{}, nil)

// Grants returns those of the view or, while no leader answers, the last that the node has had.
// It fails only if ctx ends before the node has had any, since the relay may be private.
func (c *Client) Grants(ctx context.Context) (*model.Grants, error) {
	had := c.grants.Load()
	if had == nil {
		return c.AwaitGrants(ctx)
	} else if had.serve(c.View()) {
		return had.Grants, nil
	}
	ctx, cancel := context.WithTimeout(ctx, grantsPatience)
	defer cancel()
	if newer, err := c.AwaitGrants(ctx); err == nil {
		return newer, nil
	}
	return had.Grants, nil
}

// LastGrants returns the newest that the node has had. It may be called only once Grants has succeeded.
func (c *Client) LastGrants() *model.Grants { return c.grants.Load().Grants }

func (f *fetchedGrants) serve(view *model.View) bool {
	return f != nil && (f.named == view.Grants || f.Version == view.Grants)
}

// AwaitGrants returns those of the view, however long their list takes to come.
func (c *Client) AwaitGrants(ctx context.Context) (*model.Grants, error) {
	if err := c.fetchingGrants.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.fetchingGrants.Release(1)
	for changed := c.Changed(); c.LastHeard().IsZero(); changed = c.Changed() { // another voter's view may be old
		if _, err := wait.Receive(ctx, changed); err != nil {
			return nil, errors.Join(err, errors.New("the cluster has no leader"))
		}
	}
	view := c.View()
	if had := c.grants.Load(); had.serve(view) {
		return had.Grants, nil
	}
	fetched := &fetchedGrants{noGrants, view.Grants}
	if view.Grants.Count > 0 {
		list, err := Call(ctx, c, ListGrants, &None{})
		if err != nil {
			return nil, err
		}
		fetched.Grants = model.NewGrants(list.Version, list.Grants)
	}
	c.grants.Store(fetched)
	return fetched.Grants, nil
}
