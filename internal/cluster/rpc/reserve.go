package rpc

import (
	"context"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/system/memory"
)

// replyRoom bounds the replies that wait for one connection. So a full link holds up only its own.
type replyRoom struct {
	size int64
	free *semaphore.Weighted
}

type roomKey struct{}

func newReplyRoom() *replyRoom {
	size := min(memory.Shares().Total/64, 32*memory.MiB)
	return &replyRoom{size, semaphore.NewWeighted(size)}
}

// Reserve is for a handler that is about to make a reply of so many bytes. If the call yields, it waits until
// earlier replies have left. The room is taken until the call ends.
func Reserve(ctx context.Context, bytes int) error {
	room, yields := ctx.Value(roomKey{}).(*replyRoom)
	if !yields {
		return nil
	}
	taken := min(int64(bytes), room.size)
	if err := room.free.Acquire(ctx, taken); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { room.free.Release(taken) })
	return nil
}
