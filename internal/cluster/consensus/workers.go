package consensus

import (
	"context"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/internal/system/wait"
)

const fullDiskPause = 100 * time.Millisecond

// withRoom repeats an operation for as long as it finds the disk full. An error
// that comes once ctx has ended does not count, so check ctx before going on.
func (n *Node) withRoom(ctx context.Context, operation func() error) error {
	err := operation()
	if volume.IsFull(err) {
		n.log.Error("the sequencer's disk is full; waiting for room", "error", err)
	}
	for volume.IsFull(err) {
		if !wait.Sleep(ctx, fullDiskPause) {
			return nil
		}
		err = operation()
	}
	return err
}

// writeLog lets all changes that gather during one sync share the next.
func (n *Node) writeLog(ctx context.Context) error {
	for changes := n.writes.Wait(ctx); changes != nil; changes = n.writes.Wait(ctx) {
		if err := n.withRoom(ctx, func() error { return n.replica.Log.Write(changes) }); err != nil {
			return fmt.Errorf("writing the sequencer's log: %w", err)
		}
		if ctx.Err() == nil {
			n.events.Put(func() { n.core.Written(len(changes)) })
		}
	}
	return nil
}

func (n *Node) performTasks(ctx context.Context) error {
	for tasks := n.tasks.Wait(ctx); tasks != nil; tasks = n.tasks.Wait(ctx) {
		for _, task := range core.Merge(tasks) {
			if err := n.perform(ctx, task); err != nil || ctx.Err() != nil {
				return err
			}
			n.events.Put(func() { n.core.Applied(task) })
		}
	}
	return nil
}

func (n *Node) perform(ctx context.Context, task core.Task) error {
	if task.Restore == 0 {
		return n.replica.Perform(task)
	}
	n.restoring.Lock()
	defer n.restoring.Unlock()
	n.log.Info("restoring a snapshot from the leader", "index", task.Restore)
	return n.withRoom(ctx, func() error { return n.noteRoom(n.replica.Perform(task)) })
}

func (n *Node) syncMachine(ctx context.Context) error {
	for n.syncs.Wait(ctx) != nil {
		var index uint64
		err := n.withRoom(ctx, func() (err error) {
			n.restoring.RLock()
			defer n.restoring.RUnlock()
			index, err = n.replica.machine.Sync()
			return err
		})
		if err != nil {
			return fmt.Errorf("syncing the sequencer's state: %w", err)
		}
		if ctx.Err() == nil {
			disk := core.Disk{Room: n.room(), State: int(n.replica.machine.Bytes())}
			n.events.Put(func() { n.core.SetDisk(disk); n.core.Synced(index) })
		}
	}
	return nil
}

func (n *Node) room() int {
	usage, err := n.replica.Inbox.FS.GetDiskUsage(n.replica.Inbox.Dir)
	if err != nil {
		return core.AmpleRoom
	}
	return int(int64(usage.AvailBytes) - volume.Reserve(int64(usage.TotalBytes)))
}
