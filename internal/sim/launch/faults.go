package launch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// inflict does a fault and undoes it. The nodes are running again when it returns nil.
func (s striker) inflict(ctx context.Context, fault scenario.Fault, victims []*node) error {
	wait := func() error { return pace.Sleep(ctx, fault.For) }
	if fault.Kind == scenario.RollingRestart {
		return s.roll(ctx, victims, fault.For)
	}
	if fault.Kind.Degrades() {
		return s.degrade(ctx, fault, victims)
	}
	if fault.Kind.Cuts() {
		for _, unit := range units(fault, victims) {
			defer s.links.add(&cut{nodes: unit, in: fault.Kind != scenario.PartitionOut, out: fault.Kind != scenario.PartitionIn})()
		}
		return wait()
	}
	return eachNode(victims, func(n *node) error {
		kill := func() error { n.kill(); return nil }
		start := func() error { return n.start() }
		// waitNoticed is wait, in which the relay must show that it knows of the fault.
		waitNoticed := func(shows func(context.Context) error) func() error {
			return func() error {
				end := time.Now().Add(fault.For)
				err := pace.Retry(ctx, noticeLimit, func() error { return shows(ctx) })
				return errors.Join(blameRelay(err), pace.Until(ctx, end))
			}
		}
		switch fault.Kind {
		case scenario.Kill:
			return inTurn(kill, wait, start)
		case scenario.Stop:
			return inTurn(n.terminate, wait, start)
		case scenario.Pause:
			defer n.child.Load().Pause()()
			return wait()
		case scenario.EmptyDisk:
			if fault.Followers != nil {
				return inTurn(kill, n.eraseDisk, wait, start)
			}
			return inTurn(kill, func() error { return s.noteErased(n) }, n.eraseDisk, wait, start)
		case scenario.OldDisk:
			old := &oldDisk{data: n.data, apart: s.redacts}
			return inTurn(kill, old.keep, start, wait, kill, old.restore, start)
		case scenario.FlipByte:
			flipped, err := n.flipByte(s.random)
			s.damaged(flipped)
			return err
		case scenario.FullDisk:
			return inTurn(n.terminate, n.startFull, waitNoticed(n.showsFull), n.terminate, start)
		case scenario.ClockJump:
			shift := func(by time.Duration) func() error { return func() error { return n.shiftClock(ctx, by) } }
			if len(victims) > 1 || len(s.nodes) < 3 { // no majority can tell whose clock is wrong
				return inTurn(shift(fault.By), wait, shift(0))
			}
			return inTurn(shift(fault.By), waitNoticed(n.showsBadClock), shift(0))
		}
		return fmt.Errorf("unknown fault %s", fault.Kind)
	})
}

func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// roll restarts one node at a time, as an operator would, and waits between them.
func (s striker) roll(ctx context.Context, nodes []*node, between time.Duration) error {
	for _, n := range nodes {
		err := inTurn(n.terminate,
			func() error { return n.start() },
			func() error { return s.awaitRecovery(ctx, false) },
			func() error { return pace.Sleep(ctx, between) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *node) eraseDisk() error { return os.RemoveAll(n.data) }

// extents returns the node's extent files that hold anything, and their total size.
func (n *node) extents() (paths []string, size int64, err error) {
	err = filepath.WalkDir(filepath.Join(n.data, "extents"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths, size = append(paths, path), size+info.Size()
		}
		return nil
	})
	return paths, size, err
}

// startFull starts the node with no more room than its extents already take.
func (n *node) startFull() error {
	_, size, err := n.extents()
	if err != nil {
		return err
	}
	return n.start("--max-disk", strconv.FormatInt(max(size, 1), 10))
}

// showsFull fails unless the node's health names its full disk.
func (n *node) showsFull(ctx context.Context) error {
	err := n.Health(ctx)
	if refusal := new(admin.StatusError); errors.As(err, &refusal) && strings.Contains(refusal.Answer, "full") {
		return nil
	}
	return errors.Join(err, fmt.Errorf("the health of %s does not say that its disk is full", n.name))
}
