package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/sim/admin"
)

// operatorDelay leaves a voter the time to learn that the one that it waits for has been replaced.
const operatorDelay = 5 * time.Second

func (c *Cluster) noteErased(n *node) error {
	var identity struct {
		Node uint64 `json:"node,string"`
	}
	data, err := os.ReadFile(filepath.Join(n.data, "node.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // it was killed before it had an id
	}
	if err == nil {
		err = json.Unmarshal(data, &identity)
	}
	c.lastErased.Store(new(fmt.Sprintf("%016x", identity.Node)))
	return err
}

// forgetReplaced makes a later wait for the erased voter the relay's own fault.
func (c *Cluster) forgetReplaced(ctx context.Context) {
	if erased := c.lastErased.Load(); erased != nil {
		state, err := c.withRole("sequencer")[0].Cluster(ctx)
		if err == nil && !slices.ContainsFunc(state.Nodes, func(m admin.Member) bool { return m.ID == *erased && m.Voter }) {
			c.lastErased.CompareAndSwap(erased, nil)
		}
	}
}

// operator returns a filter for a node's health that does the one thing for which a relay needs a person: one of three
// voters that restarts before an erased one has been replaced waits for it, until it is told to skip its recovery.
func (c *Cluster) operator(ctx context.Context, n *node) func(health error) error {
	var since time.Time
	return func(health error) error {
		erased := c.lastErased.Load()
		switch {
		case health == nil || erased == nil || !strings.Contains(health.Error(), "waits for an answer from "+*erased):
			since = time.Time{}
		case since.IsZero():
			since = time.Now()
		case time.Since(since) >= operatorDelay:
			since = time.Time{}
			c.commandsMu.Lock()
			c.commands = append(c.commands, Strike{What: "skip-recovery on " + n.name, From: time.Now(), To: time.Now()})
			c.commandsMu.Unlock()
			return errors.Join(health, n.SkipRecovery(ctx))
		}
		return health
	}
}

// Commands returns what the simulator has had to do as the operator.
func (c *Cluster) Commands() []Strike {
	c.commandsMu.Lock()
	defer c.commandsMu.Unlock()
	return slices.Clone(c.commands)
}
