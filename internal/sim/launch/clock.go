package launch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// clockVariable names a file that holds seconds to add to the wall clock. Only the build in test/clock reads it.
const clockVariable = "DRIFTSIM_CLOCK_FILE"

func (n *node) clockFile() string { return n.data + ".clock" }

// shiftClock returns once the node's answers are dated by the shifted clock.
func (n *node) shiftClock(ctx context.Context, by time.Duration) error {
	draft := n.clockFile() + ".new"
	if err := errors.Join(os.WriteFile(draft, strconv.AppendInt(nil, int64(by/time.Second), 10), 0o600), os.Rename(draft, n.clockFile())); err != nil {
		return err
	}
	return pace.Retry(ctx, noticeLimit, func() error {
		date, err := n.Date(ctx)
		if err == nil && (time.Until(date)-by).Abs() > scenario.MinJump/2 {
			err = fmt.Errorf("the clock of %s did not move: give --relay-bin the program that 'make shifted' builds", n.name)
		}
		return err
	})
}

// showsBadClock fails unless the cluster has singled out the node's clock.
func (n *node) showsBadClock(ctx context.Context) error {
	state, err := n.Cluster(ctx)
	for _, member := range state.Nodes {
		if member.Addr == n.advertise && slices.Contains(member.Conditions, "bad clock") {
			return nil
		}
	}
	return errors.Join(err, fmt.Errorf("the cluster does not say that %s has a bad clock", n.name))
}
